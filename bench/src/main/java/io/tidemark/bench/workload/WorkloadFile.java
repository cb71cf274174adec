package io.tidemark.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.bench.workload.Workload.Flags;
import io.tidemark.bench.workload.Workload.Hot;
import io.tidemark.bench.workload.Workload.Merchants;
import io.tidemark.bench.workload.Workload.Range;
import io.tidemark.bench.workload.Workload.Shares;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Field;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.UnaryOperator;

/** Reads and scales a workload as {@code workloads/README.md} says. Errors are fit for the user. */
public final class WorkloadFile {
  private static final int MAX_SECONDS = 100_000;
  private static final int MAX = Integer.MAX_VALUE;
  private static final int MAX_GATEWAYS = 10_000;
  private static final int MAX_HOT_ENTRIES = 100;
  private static final long DATA_LOSS_GAP_MICROS = 30 * Micros.SECOND;
  private static final double ROUNDING = 1e-9;
  private static final String CARD_COLUMNS =
      "\n;ALTER TABLE events ADD IF NOT EXISTS card STRING;\nALTER TABLE events ADD IF NOT EXISTS country STRING;";

  private final Flags flags;
  private final long seed;
  private final int nodesInFile;
  private final int nodes;
  private final int gatewaysInFile;
  private final int gateways;
  private final int zones;
  private final Map<String, String> settings;
  private final long length;
  private final RateSchedule rate;
  private final double factor;
  private final WorkloadNodes workloadNodes;

  private WorkloadFile(StrictJsonObject file, Flags flags) {
    this.flags = flags;
    seed =
        Objects.requireNonNullElse(
            flags.seed(), file.whole("seed", Long.MIN_VALUE, Long.MAX_VALUE));
    nodesInFile = (int) file.whole("nodes", Workload.REGIONS, 100_000);
    nodes = Objects.requireNonNullElse(flags.nodes(), nodesInFile);
    int listedGateways = file.count("gateways", 0, MAX_GATEWAYS, 0);
    gatewaysInFile = listedGateways > 0 ? listedGateways : nodesInFile;
    gateways = Objects.requireNonNullElse(flags.gateways(), listedGateways);
    require(
        gateways == 0 || (gateways >= Workload.REGIONS && gateways <= MAX_GATEWAYS),
        "--gateways must be 0, or from 6, one in each region, to " + MAX_GATEWAYS + ".");
    zones =
        Objects.requireNonNullElse(
            flags.zones(), file.count("zones", 0, Cluster.MAX_STANDARD_ZONES, 0));
    require(
        zones >= 0 && zones <= Cluster.MAX_STANDARD_ZONES,
        "--zones must be from 0 to " + Cluster.MAX_STANDARD_ZONES + ".");
    settings = file.texts("settings");
    settings.putAll(flags.settings());
    workloadNodes = new WorkloadNodes(nodes);
    length =
        seconds(
            Objects.requireNonNullElse(flags.seconds(), file.number("seconds", 1, MAX_SECONDS)));
    rate = rate(file);
    factor = flags.rate() == null ? 1 : flags.rate() / rate.highest();
    require(
        nodes >= Workload.REGIONS,
        "--nodes is " + nodes + ", but a workload needs at least 6, one in each region.");
    require(
        length >= Micros.SECOND && length <= seconds(MAX_SECONDS),
        "--seconds must be from 1 to " + MAX_SECONDS + ".");
    require(
        factor > 0 && rate.highest() * factor <= 1e8,
        "The rate must be above 0 and at most 100 million.");
  }

  /** For a workload that names no other file. */
  public static Workload parse(String json, Flags flags) {
    return parse(
        json,
        flags,
        name -> {
          throw new IllegalArgumentException("There is no file " + name + " beside this workload.");
        });
  }

  /** {@code beside} gives the text of a file that the workload names. */
  public static Workload parse(String json, Flags flags, UnaryOperator<String> beside) {
    JsonNode tree;
    try {
      tree =
          new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(json);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("The workload is not JSON: " + e.getOriginalMessage(), e);
    }
    return StrictJsonObject.read(
        tree, "", file -> new WorkloadFile(file, flags).workload(file, beside));
  }

  private Workload workload(StrictJsonObject file, UnaryOperator<String> beside) {
    String sql =
        (file.has("sql") ? beside.apply(file.text("sql")) : "")
            + (file.has("cards") ? CARD_COLUMNS : "");
    Merchants merchants = file.object("merchants", this::merchants);
    return new Workload(
        file.text("name"),
        seed,
        length,
        warmupMicros(file),
        nodes,
        gateways,
        zones,
        Collections.unmodifiableMap(settings),
        rate.times(factor),
        regionWeights(file),
        shares(file),
        merchants,
        hot(file, merchants),
        file.object("clocks", WorkloadFile::clocks),
        ids(file),
        keys(file),
        file.has("cards") ? cards(file, sql) : null,
        sql,
        faults(file));
  }

  private Workload.Cards cards(StrictJsonObject file, String sql) {
    List<String> fields =
        SqlChange.compile(sql, Schema.EMPTY, Settings.of(settings), 0)
            .orElseThrow()
            .added()
            .stream()
            .map(Field::name)
            .toList();
    return new Workload.Cards(
        scaled(file.whole("cards", 1, MAX), factor),
        fields.indexOf("card"),
        fields.indexOf("country"));
  }

  /** A run too short for its warm-up measures its second half. */
  private long warmupMicros(StrictJsonObject file) {
    long warmup = seconds(file.number("warmup_seconds", 0, MAX_SECONDS, 10));
    return warmup + Micros.SECOND <= length ? warmup : length / 2 / Micros.SECOND * Micros.SECOND;
  }

  private static RateSchedule rate(StrictJsonObject file) {
    List<RateSchedule.Point> points = new ArrayList<>();
    for (List<Double> row : file.rows("rate", 2)) {
      if (!points.isEmpty() && seconds(row.get(0)) < points.get(points.size() - 1).time()) {
        throw file.bad("rate", "must have its points in order of time");
      }
      points.add(new RateSchedule.Point(seconds(row.get(0)), row.get(1)));
    }
    if (points.stream().noneMatch(point -> point.perSecond() > 0)) {
      throw file.bad("rate", "needs a point above 0");
    }
    return new RateSchedule(points);
  }

  private static List<Double> regionWeights(StrictJsonObject file) {
    if (!file.has("region_weights")) {
      return Collections.nCopies(Workload.REGIONS, 1.0);
    }
    List<Double> weights = file.numbers("region_weights", Workload.REGIONS);
    if (Collections.max(weights) == 0) {
      throw file.bad("region_weights", "needs a weight above 0");
    }
    return weights;
  }

  private static Shares shares(StrictJsonObject file) {
    Shares shares =
        new Shares(
            file.share("authorization_share", 0.5),
            file.share("paired_share", 0.8),
            file.share("refund_share", 0),
            file.share("resend_share", 0),
            file.has("resend_ms") ? range(file, "resend_ms") : new Range(0, millis(2000)),
            file.share("late_share", 0),
            file.has("late_ms") ? range(file, "late_ms") : new Range(millis(200), millis(5000)),
            file.share("invalid_share", 0),
            file.share("scored_share", 0));
    if (shares.authorization() * (1 + shares.paired()) > 1 + ROUNDING) {
      throw file.bad(
          "paired_share", "needs more signals than authorization_share leaves; lower one of them");
    }
    if (shares.scored() > 0 && !file.has("sql")) {
      throw file.bad("scored_share", "needs views to read; name their statements in sql");
    }
    if (shares.late() + shares.invalid() > 1 + ROUNDING) {
      throw file.bad("late_share", "and invalid_share add up to more than 1");
    }
    return shares;
  }

  private Merchants merchants(StrictJsonObject merchants) {
    return new Merchants(
        scaled(merchants.whole("count", 1, MAX), factor),
        merchants.number("zipf", 0, 10),
        scaled(merchants.count("devices", 1, MAX, 100_000), factor));
  }

  private List<Hot> hot(StrictJsonObject file, Merchants merchants) {
    List<Hot> entries =
        file.objects(
            "hot",
            (entry, position) ->
                new Hot(
                    seconds(entry.number("from", 0, MAX_SECONDS)),
                    seconds(entry.number("to", 0, MAX_SECONDS)),
                    (int) entry.whole("merchants", 1, 10_000_000),
                    entry.number("share", 0, 1),
                    region(entry),
                    entry.has("devices")
                        ? scaled(entry.whole("devices", 1, MAX), factor)
                        : merchants.devices()));
    if (entries.size() > MAX_HOT_ENTRIES) {
      throw file.bad("hot", "has " + entries.size() + " entries; the limit is " + MAX_HOT_ENTRIES);
    }
    for (Hot entry : entries) {
      if (entries.stream().mapToDouble(other -> other.shareAt(entry.from())).sum() > 1 + ROUNDING) {
        throw file.bad("hot", "has overlapping shares that add up to more than 1");
      }
    }
    return entries;
  }

  private static IdStyle ids(StrictJsonObject file) {
    String name = file.has("ids") ? file.text("ids") : "hex";
    if (!List.of("hex", "uuid", "text").contains(name)) {
      throw file.bad("ids", "is '" + name + "', but must be hex, uuid or text");
    }
    return IdStyle.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private static KeyStyle keys(StrictJsonObject file) {
    String name = file.has("keys") ? file.text("keys") : "hex";
    if (!List.of("hex", "names").contains(name)) {
      throw file.bad("keys", "is '" + name + "', but must be hex or names");
    }
    return KeyStyle.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private static ClockSpec.Limits clocks(StrictJsonObject clocks) {
    long offset = millis(clocks.number("offset_ms", 0, 1e6));
    Range bound = range(clocks, "bound_ms");
    if (bound.most() < offset) {
      throw clocks.bad("bound_ms", "must reach at least offset_ms");
    }
    return new ClockSpec.Limits(
        offset,
        bound.least(),
        bound.most(),
        Math.round(clocks.number("drift_ppm", 0, 1e6, 0)),
        clocks.has("error_share")
            ? OptionalDouble.of(clocks.number("error_share", 0, 1))
            : OptionalDouble.empty());
  }

  /** Faults that would start after the last event are left out. */
  private List<WorkloadFault> faults(StrictJsonObject file) {
    List<WorkloadFault> faults =
        file.objects("faults", this::fault).stream().filter(fault -> fault.at() < length).toList();
    for (int i = 0; i < faults.size(); i++) {
      for (int k = 0; k < i; k++) {
        requireApart(faults.get(k), faults.get(i));
      }
    }
    return faults;
  }

  private WorkloadFault fault(StrictJsonObject fault, int position) {
    WorkloadFault.Type type = type(fault);
    long at = seconds(fault.number("at", 0, MAX_SECONDS));
    long wantedEnd = at + seconds(fault.number("for", 0, MAX_SECONDS));
    long end = flags.seconds() == null ? wantedEnd : Math.min(wantedEnd, length);
    int region = region(fault);
    int count = fault.count("nodes", 1, MAX, MAX);
    if (count == MAX && region == Workload.ANY_REGION) {
      throw fault.bad("nodes", "or region is needed");
    }
    long pick = fault.has("pick") ? fault.whole("pick", Long.MIN_VALUE, Long.MAX_VALUE) : position;
    if (isOfGateways(fault, type)) {
      List<Integer> candidates = new WorkloadNodes(gateways).in(region);
      int wanted =
          count == 1 || count == MAX ? count : scaled(count, (double) gateways / gatewaysInFile);
      return new WorkloadFault(
          at,
          end,
          type,
          size(fault, type),
          region,
          WorkloadFault.chooseVictims(seed, pick, candidates, wanted),
          true);
    }
    boolean ofOneLane = fault.flag("of_one_lane");
    int wanted =
        count == 1 || count == MAX || ofOneLane
            ? count
            : scaled(count, (double) nodes / nodesInFile);
    if (type == WorkloadFault.Type.ADD && count == MAX) {
      throw fault.bad("nodes", "is needed for an add");
    }
    if (ofOneLane && (type == WorkloadFault.Type.ADD || workloadNodes.haveChanged())) {
      throw fault.bad("of_one_lane", "can't be in an add, or follow a change to the members");
    }
    List<Integer> candidates = ofOneLane ? holdersOfALane(pick, region) : workloadNodes.in(region);
    List<Integer> victims =
        type == WorkloadFault.Type.ADD
            ? workloadNodes.add(wanted, region)
            : WorkloadFault.chooseVictims(seed, pick, candidates, wanted);
    if (type == WorkloadFault.Type.REMOVE) {
      workloadNodes.remove(victims);
    }
    if (type.losesData() && victims.size() != 1) {
      throw fault.bad("nodes", "must be 1 for a wipe or a rollback");
    }
    return new WorkloadFault(at, end, type, size(fault, type), region, victims, false);
  }

  private boolean isOfGateways(StrictJsonObject fault, WorkloadFault.Type type) {
    String tier = fault.has("tier") ? fault.text("tier") : "nodes";
    if (tier.equals("nodes")) {
      return false;
    } else if (!tier.equals("gateways")) {
      throw fault.bad("tier", "is '" + tier + "', but must be nodes or gateways");
    } else if (gateways == 0) {
      throw fault.bad("tier", "is gateways, so the run needs --gateways");
    } else if (!type.fitsGateways()) {
      throw fault.bad("do", "is '" + type.label() + "', which can't be done to gateways");
    }
    return true;
  }

  private List<Integer> holdersOfALane(long pick, int region) {
    int lane = WorkloadFault.chooseVictims(seed, pick, workloadNodes.in(region), 1).get(0);
    Layout layout = new Layout(Cluster.standard(nodes, zones, Settings.of(settings)));
    return Arrays.stream(layout.holders(lane)).boxed().toList();
  }

  private static WorkloadFault.Type type(StrictJsonObject fault) {
    List<String> labels =
        Arrays.stream(WorkloadFault.Type.values()).map(WorkloadFault.Type::label).toList();
    int index = labels.indexOf(fault.text("do"));
    if (index < 0) {
      throw fault.bad("do", "is '" + fault.text("do") + "', but must be one of " + labels);
    }
    return WorkloadFault.Type.values()[index];
  }

  private static long size(StrictJsonObject fault, WorkloadFault.Type type) {
    return switch (type) {
      case ROLLBACK, SLOW, CLOCK_WIDEN -> millis(fault.number("ms", 0, 1e9));
      case CLOCK_JUMP -> millis(fault.number("ms", -1e12, 1e12));
      case CLOCK_DRIFT -> Math.round(fault.number("ppm", -1e9, 1e9));
      default -> 0;
    };
  }

  private static void requireApart(WorkloadFault a, WorkloadFault b) {
    if (a.ofGateways() != b.ofGateways()) {
      return;
    }
    long gap = Math.max(a.at() - b.endMicros(), b.at() - a.endMicros());
    String both =
        "The %s at %s and the %s at %s"
            .formatted(
                a.type().label(), Micros.format(a.at()), b.type().label(), Micros.format(b.at()));
    require(
        (!a.type().changesMembers() && !b.type().changesMembers()) || a.at() <= b.at(),
        both + " must be listed in order of time, since one changes the members.");
    require(
        !a.type().losesData() || !b.type().losesData() || gap >= DATA_LOSS_GAP_MICROS,
        both + " must be at least 30 s apart.");
    require(
        !a.type().stopsProcess()
            || !b.type().stopsProcess()
            || gap >= 0
            || Collections.disjoint(a.victims(), b.victims()),
        both + " stop the same node at once. Move one, or change its pick.");
  }

  private static int region(StrictJsonObject fields) {
    return fields.count("region", 0, Workload.REGIONS - 1, Workload.ANY_REGION);
  }

  private static Range range(StrictJsonObject fields, String name) {
    List<Double> ends = fields.numbers(name, 2);
    if (ends.get(0) > ends.get(1)) {
      throw fields.bad(name, "must have its smaller number first");
    }
    return new Range(millis(ends.get(0)), millis(ends.get(1)));
  }

  private static int scaled(long count, double factor) {
    return (int) Math.max(1, Math.min(MAX, Math.round(count * factor)));
  }

  private static long seconds(double seconds) {
    return Math.round(seconds * Micros.SECOND);
  }

  private static long millis(double millis) {
    return Math.round(millis * Micros.MILLI);
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
