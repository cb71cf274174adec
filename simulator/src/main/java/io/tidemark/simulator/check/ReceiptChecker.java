package io.tidemark.simulator.check;

import io.tidemark.clock.ClockWitnesses;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Every copy that reached a node, and what the node said of it. */
public final class ReceiptChecker {
  private record Copy(int lane, Event event) {
    /** All that a log keeps of a copy, apart from its stamp. */
    Copy unstamped() {
      return new Copy(lane, asSaved(event, null));
    }
  }

  /** A reading counts for 5 s, may have been on its way, and may have moved a frontier ahead. */
  private static final long READING_COUNTS_MICROS = 7 * Micros.SECOND;

  private static final int MOST_WITNESSES = 128;

  private final World world;
  private final Settings settings;
  private final ReplicationChecker replication;
  private final FaultAllowances allowances;
  private final Map<Integer, Set<Integer>> witnesses = new HashMap<>();
  private final List<Copy> saved = new ArrayList<>();
  private final Map<Copy, Integer> undecided = new HashMap<>();
  private final Set<Oracle.Identity> withSent = new LinkedHashSet<>();
  private final Map<Oracle.Identity, Long> firstSent = new HashMap<>();

  /**
   * Ids that came again with another {@code sent}, which makes another event after two horizons.
   */
  private final Set<Oracle.Identity> reused = new HashSet<>();

  private final Map<Map.Entry<Integer, Layout>, ClockWitnesses> witnessesByLayout = new HashMap<>();

  private final List<SimulatedGateway> gateways;
  private final Set<SimulatedGateway> gatewaysThatLied = new LinkedHashSet<>();
  private StampWatcher watcher = (arrivalMicros, stamp) -> {};

  /** Is told of each batch that was saved with a stamp of the cluster's. */
  public interface StampWatcher {
    /** {@code arrivalMicros} is when it first reached a gateway or a node, by true time. */
    void stamped(long arrivalMicros, Stamp stamp);
  }

  /**
   * A batch's arrival at a gateway.
   *
   * @param mayBeWrong whether a clock that the gateway may stamp by has an excuse
   */
  record Entry(long timeMicros, boolean mayBeWrong) {}

  ReceiptChecker(
      World world,
      ReplicationChecker replication,
      FaultAllowances allowances,
      List<SimulatedGateway> gateways) {
    this.gateways = gateways;
    this.world = world;
    this.settings = world.layout().settings();
    this.replication = replication;
    this.allowances = allowances;
  }

  /** Notes that a batch reaches a node now. Returns what takes its receipts, as they are given. */
  public Consumer<Receipts> arrived(int node, List<Event> batch) {
    long arrival = world.nowMicros();
    Stamp own = world.machine(node).clock().read();
    boolean mayBeWrong = mayStampWrongly(node);
    return expect(
        node,
        batch,
        arrival,
        (copy, stamp, receipts) -> {
          replication.requireSynced(node, asSaved(copy, stamp));
          if (copy.stamp() == null) {
            requireTrue(node, stamp, mayBeWrong ? null : arrival, own);
          }
        });
  }

  public void watchStamps(StampWatcher watcher) {
    this.watcher = watcher;
  }

  /** Notes that a batch reaches a gateway of that region now. */
  Entry enter(int region, boolean bothClocksLied) {
    return new Entry(
        world.nowMicros(),
        bothClocksLied
            || IntStream.of(world.layout().nodesIn(region))
                .anyMatch(
                    node -> world.machine(node).findHost().isPresent() && mayStampWrongly(node)));
  }

  /**
   * Notes that a gateway's batch reaches a node now. Its receipts come only after their way back,
   * when the disks may have changed, so they are held against the logs alone.
   */
  Consumer<Receipts> passedOn(int node, List<Event> batch, Entry entry) {
    long arrival = world.nowMicros();
    boolean mayBeWrong = entry.mayBeWrong() || mayStampWrongly(node);
    return expect(
        node,
        batch,
        entry.timeMicros(),
        (copy, stamp, receipts) -> {
          // Only a batch that has kept its gateway's stamp has that gateway's own reading.
          long stampedAt = receipts.ownClock() != null ? entry.timeMicros() : arrival;
          Promise.TRUE_STAMPS.require(
              copy.stamp() != null
                  || mayBeWrong
                  || (stamp.earliest() <= stampedAt && stampedAt <= stamp.latest()),
              "a batch that reached a gateway at %d, and node %d at %d, was stamped %s by the %s",
              entry.timeMicros(),
              node,
              arrival,
              stamp,
              receipts.ownClock() != null ? "gateway" : "node");
        });
  }

  private interface SavedCheck {
    void check(Event copy, Stamp stamp, Receipts receipts);
  }

  private Consumer<Receipts> expect(int node, List<Event> batch, long arrival, SavedCheck check) {
    batch.forEach(event -> undecided.merge(new Copy(node, event).unstamped(), 1, Integer::sum));
    batch.forEach(this::noteSent);
    return receipts -> {
      if (receipts.usual() instanceof Receipt.Saved usual) {
        watcher.stamped(arrival, usual.stamp());
      }
      for (int i = 0; i < batch.size(); i++) {
        Copy copy = new Copy(node, batch.get(i));
        if (receipts.get(i) instanceof Receipt.Saved receipt) {
          check.check(copy.event, receipt.stamp(), receipts);
          saved(copy, receipt.stamp());
        } else if (receipts.get(i) instanceof Receipt.Refused receipt) {
          refused(copy, receipt, arrival);
        }
      }
    };
  }

  boolean hasReceipt(Event copy) {
    return saved.stream().anyMatch(one -> one.event.equals(copy));
  }

  public int savedCopies() {
    return saved.size();
  }

  /** For the end of a run, when every lane has committed all that it ever will. */
  public void compareWithLogs(Oracle oracle) {
    Map<Copy, Integer> logged = new LinkedHashMap<>();
    for (int lane = 0; lane < world.machines().size(); lane++) {
      for (Event event : replication.events(lane)) {
        logged.merge(new Copy(lane, event), 1, Integer::sum);
      }
    }
    Set<Event> sinceLoss = replication.eventsSinceLoss();
    for (Copy copy : saved) {
      boolean isLogged = logged.getOrDefault(copy, 0) > 0;
      Promise.RECEIPTS_MATCH_LOGS.require(
          isLogged || sinceLoss.contains(copy.event), "%s was saved, and is lost", copy);
      if (isLogged) {
        logged.merge(copy, -1, Integer::sum);
      }
    }
    requireNoneInvented(sinceLoss);
    logged.forEach(
        (copy, extra) ->
            Promise.RECEIPTS_MATCH_LOGS.require(
                undecided.merge(copy.unstamped(), -extra, Integer::sum) >= 0,
                "%s is logged, but was refused or never sent",
                copy));
    for (Oracle.Identity identity : withSent) {
      List<Event> counted = oracle.counted(identity);
      Promise.COUNTED_ONCE.require(
          counted.size() == 1 || reused.contains(identity), "%s counts as %s", identity, counted);
    }
  }

  /** A salvaged copy may be in any lane, and there more than once. */
  private void requireNoneInvented(Set<Event> logged) {
    Set<Event> possible = new HashSet<>();
    saved.forEach(copy -> possible.add(copy.event));
    undecided.forEach(
        (copy, count) -> {
          if (count > 0) {
            possible.add(copy.event);
          }
        });
    for (Event event : logged) {
      Promise.RECEIPTS_MATCH_LOGS.require(
          possible.contains(event) || possible.contains(asSaved(event, null)),
          "%s is logged, but was refused or never sent",
          event);
    }
  }

  private void noteSent(Event event) {
    Oracle.Identity identity = Oracle.Identity.of(event);
    Long sent = event.sent();
    if (sent != null && !firstSent.computeIfAbsent(identity, unused -> sent).equals(sent)) {
      reused.add(identity);
    }
  }

  private void saved(Copy copy, Stamp stamp) {
    Event event = copy.event;
    undecided.merge(copy.unstamped(), -1, Integer::sum);
    saved.add(new Copy(copy.lane, asSaved(event, stamp)));
    Promise.FAIR_JUDGEMENT.require(
        isWellFormed(event)
            && stamp.uncertainty() <= settings.maxUncertaintyMicros()
            && (event.stamp() == null || event.stamp().equals(stamp))
            && (event.sent() == null
                || Math.abs(stamp.earliest() - event.sent()) <= settings.horizonMicros()),
        "%s was saved with %s",
        event,
        stamp);
    if (event.sent() != null) {
      withSent.add(Oracle.Identity.of(event));
    }
  }

  /** However many clocks lie, a stamp stays inside its node's own interval. */
  private static void requireTrue(int node, Stamp stamp, @Nullable Long arrivalMicros, Stamp own) {
    Promise.TRUE_STAMPS.require(
        stamp.earliest() >= own.earliest() && stamp.latest() <= own.latest(),
        "node %d stamped with %s while its clock read %s",
        node,
        stamp,
        own);
    Promise.TRUE_STAMPS.require(
        arrivalMicros == null
            || (stamp.earliest() <= arrivalMicros && arrivalMicros <= stamp.latest()),
        "node %d stamped an arrival at %d with %s",
        node,
        arrivalMicros,
        stamp);
  }

  /** Its own lie lives on in the frontier that it has moved. A witness's is soon forgotten. */
  private boolean mayStampWrongly(int node) {
    Set<Integer> ever = witnesses.computeIfAbsent(node, unused -> new HashSet<>());
    ClockWitnesses now =
        witnessesByLayout.computeIfAbsent(
            Map.entry(node, world.machine(node).host().layout()),
            key -> {
              ClockWitnesses found = ClockWitnesses.of(key.getValue(), node);
              ever.addAll(found.nodes());
              return found;
            });
    long since = world.nowMicros() - READING_COUNTS_MICROS;
    long liars = ever.stream().filter(one -> allowances.hasLiedSince(one, since)).count();
    return allowances.hasLied(node)
        || (gateways.isEmpty() ? liars > now.faults() : haveTooManyLied(node, ever, now));
  }

  /** Each of many witnesses is asked less often, and a gateway keeps its node's reading a while. */
  private boolean haveTooManyLied(int node, Set<Integer> everPeers, ClockWitnesses peers) {
    long since = world.nowMicros() - 2 * READING_COUNTS_MICROS;
    int region = world.layout().cluster().region(node);
    long liars = everPeers.stream().filter(one -> allowances.hasLiedSince(one, since)).count();
    for (SimulatedGateway gateway : gatewaysThatLied) {
      liars += gateway.region() == region && gateway.hasLiedSince(since) ? 1 : 0;
    }
    if (liars <= peers.faults()) {
      return false;
    }
    long witnesses =
        peers.nodes().size()
            + gateways.stream()
                .filter(one -> one.region() == region && one.machine().isUp())
                .count();
    return liars
        > settings.clockFaults().inRegionOf((int) Math.min(witnesses, MOST_WITNESSES)).orElse(0);
  }

  void noteLiar(SimulatedGateway gateway) {
    gatewaysThatLied.add(gateway);
  }

  private void refused(Copy copy, Receipt.Refused receipt, long arrivalMicros) {
    undecided.merge(copy.unstamped(), -1, Integer::sum);
    Promise.FAIR_JUDGEMENT.require(
        !receipt.detail().isBlank() && mayRefuse(copy, receipt.refusal(), arrivalMicros),
        "%s arrived at %d and got %s",
        copy,
        arrivalMicros,
        receipt);
  }

  /** A node judges by its own clock, so the time rules hold only to within its uncertainty. */
  private boolean mayRefuse(Copy copy, Refusal refusal, long arrivalMicros) {
    Event event = copy.event;
    long doubt = allowances.hasLied(copy.lane) ? Micros.NEVER : settings.maxUncertaintyMicros();
    long earliest = event.stamp() == null ? arrivalMicros : event.stamp().earliest();
    long sent = event.sent() == null ? earliest : event.sent();
    long horizon = settings.horizonMicros() - doubt;
    return switch (refusal) {
      case MALFORMED -> !isWellFormed(event);
      case TOO_UNCERTAIN ->
          event.stamp() != null && event.stamp().uncertainty() > settings.maxUncertaintyMicros();
      case PAST_HORIZON -> world.nowMicros() - Math.min(earliest, sent) > horizon;
      case FRONTIER_PASSED ->
          event.stamp() != null
              && (earliest < world.nowMicros() || allowances.liars() != FaultAllowances.Liars.NONE);
      case IN_THE_FUTURE ->
          earliest > arrivalMicros || sent - Math.min(earliest, arrivalMicros) > horizon;
      case CLOCK_UNTRUSTED, OVERLOADED, DISK_FULL, UNAVAILABLE -> true;
    };
  }

  private boolean isWellFormed(Event event) {
    return (event.sent() != null || event.stamp() != null)
        && isName(event.id())
        && isKey(event.key())
        && (event.device() == null || isKey(event.device()))
        && Math.abs(event.amount()) < 100_000_000_000L
        && IntStream.range(0, event.fields().size())
            .allMatch(position -> fits(event.fields().get(position), position));
  }

  private boolean fits(@Nullable Object value, int position) {
    Field.Type type = world.layout().schema().fields().get(position).type();
    boolean isText = type == Field.Type.STRING;
    return value == null
        || (value instanceof Long number
            ? type == Field.Type.BOOLEAN
                ? number == 0 || number == 1
                : !isText && Math.abs(number) < 100_000_000_000L
            : isText
                && StandardCharsets.UTF_8.newEncoder().canEncode((String) value)
                && ((String) value).getBytes(StandardCharsets.UTF_8).length <= 256);
  }

  private static boolean isKey(String text) {
    return !text.isEmpty()
        && text.getBytes(StandardCharsets.UTF_8).length <= 256
        && text.chars().noneMatch(c -> c < 32 || (c >= 127 && c < 160) || c == 0xFFFD);
  }

  private static boolean isName(String text) {
    return !text.isEmpty() && text.length() <= 64 && text.chars().allMatch(c -> c >= 32 && c < 127);
  }

  private static Event asSaved(Event event, @Nullable Stamp stamp) {
    return new Event(
        event.id(),
        event.key(),
        event.kind(),
        event.amount(),
        event.device(),
        null,
        stamp,
        event.fields());
  }
}
