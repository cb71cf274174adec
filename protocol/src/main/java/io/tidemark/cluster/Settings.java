package io.tidemark.cluster;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Kind;
import io.tidemark.time.Micros;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A cluster's settings, with durations in microseconds.
 *
 * @param replicas how many nodes compute each key. With five, each lane has five holders too
 * @param survive empty if the cluster's size decides, at its founding
 * @param keepMicros how long logs and finals are kept; 0 keeps them for ever
 * @param memoryBytes what a node's owner may hold before it spills; 0 derives it from the heap
 * @param pace how many times longer nodes batch, and wait for each other: for nodes short of a core
 * @param partitions the least number of partitions that a new cluster gets; it gets more if it
 *     needs them to give every node one
 * @param awayAfterMicros how long a node is silent before others take over its lanes and partitions
 * @param copyDelayMicros how long a node stands in for an absent one before it copies its history
 * @param markDir a folder on another device than the data, in which each node notes how far it has
 *     synced; empty for none
 */
public record Settings(
    long windowMicros,
    long withinMicros,
    long maxUncertaintyMicros,
    long horizonMicros,
    long graceMicros,
    int replicas,
    Optional<Survive> survive,
    OwnerRegions ownerRegions,
    boolean matchDevice,
    String authorizationKind,
    String signalKind,
    long keepMicros,
    long memoryBytes,
    int pace,
    int partitions,
    long awayAfterMicros,
    CopyRate copyRate,
    long copyDelayMicros,
    ClockFaults clockFaults,
    String markDir,
    ColdSettings cold) {

  /**
   * One event has a result in each window that its stamp touches, and the heap keeps a little of
   * each window within its reach until its pairs are final. So without a limit, one event can fill
   * any heap.
   */
  private static final long MAX_REACH_WINDOWS = 10_000;

  public static final Settings DEFAULTS =
      new Settings(
          Micros.SECOND,
          10 * Micros.MILLI,
          500 * Micros.MILLI,
          30 * Micros.SECOND,
          // grace is off. It lets events with their own stamps be that late without a refusal; how
          // many it saves was not measured. It is off because every final waits that much longer.
          // Set it if producers stamp events and can't place holds. See
          // journal/late-events-and-the-horizon.md.
          0,
          3,
          Optional.empty(),
          OwnerRegions.AUTO,
          // match_device is off. It leaves out the pairs of different devices; how many was not
          // measured. It is off because events need not have a device, and a hot key's pages of
          // pairs are slower: a median of 56 ms against 15 to 17. Turn it on, when founding, if
          // both kinds of event carry the device. See journal/stalls-and-memory.md.
          false,
          "authorization",
          "signal",
          // keep is off. It bounds the use of disk; the saving depends on the load, and was not
          // measured. It is off because what it deletes can't be read or audited again. Set it
          // before the disks would fill. See journal/clock-jumps.md.
          0,
          0,
          // pace is off at 1. It lets nodes share a core: with 400 on 32 cores, totals took 629 ms
          // at p99 at pace 5, and 2,529 at pace 3. It is off because receipts and takeovers are
          // slower with it. Raise it if nodes have well under a core each. See
          // journal/four-hundred-on-one-machine.md.
          1,
          8,
          5 * Micros.SECOND,
          CopyRate.AUTO,
          300 * Micros.SECOND,
          ClockFaults.AUTO,
          // mark_dir is off. With it, a node notices that its disk was reverted to a block
          // snapshot, at no further sync. It is off because only the operator knows a second
          // device. Set it wherever data disks have snapshots. See journal/copied-folders.md.
          "",
          ColdSettings.OFF);

  /**
   * These change only timing and space, so they may differ between starts and, but for {@code
   * keep}, between nodes.
   */
  private static final Set<String> FREE =
      Set.of(
          "grace",
          "keep",
          "memory_mb",
          "pace",
          "away_after",
          "copy_mb_per_s",
          "copy_delay",
          "clock_faults",
          "mark_dir",
          "cold",
          "keep_local");

  public Settings {
    require(
        windowMicros >= 10 * Micros.MILLI && windowMicros <= 3_600 * Micros.SECOND,
        "window must be from 10ms to 1h");
    require(
        horizonMicros > 0 && horizonMicros <= 86_400 * Micros.SECOND,
        "horizon must be above 0 and at most 1d");
    require(withinMicros >= 0 && withinMicros <= horizonMicros, "within must be from 0 to horizon");
    require(
        maxUncertaintyMicros > 0 && maxUncertaintyMicros <= horizonMicros,
        "max_uncertainty must be above 0 and at most horizon");
    require(
        Math.max(withinMicros, maxUncertaintyMicros) <= MAX_REACH_WINDOWS * windowMicros,
        "within and max_uncertainty must each be at most 10,000 windows; choose a longer window");
    require(graceMicros >= 0 && graceMicros <= horizonMicros, "grace must be from 0 to horizon");
    require(
        replicas == 3 || replicas == 5,
        "replicas must be 3 or 5, so that a majority of the copies outlives a lost disk");
    require(
        survive.isEmpty() || survive.get().holders() >= replicas,
        "survive=one has three holders, so it can't go with replicas=5");
    require(
        !authorizationKind.isBlank()
            && !signalKind.isBlank()
            && !authorizationKind.equals(signalKind),
        "authorization_kind and signal_kind must be two different names");
    require(partitions >= 1 && partitions <= 4096, "partitions must be from 1 to 4096");
    require(awayAfterMicros >= Micros.SECOND, "away_after must be at least 1s");
    require(pace >= 1 && pace <= 10, "pace must be from 1 to 10");
    require(keepMicros >= 0 && memoryBytes >= 0, "keep and memory_mb can't be negative");
    require(copyDelayMicros >= 0, "copy_delay can't be negative");
    require(markDir.matches("|/\\P{Cntrl}*"), "mark_dir must be an absolute path, or empty");
  }

  /**
   * The defaults, changed by {@code values}. Throws a message fit for the user.
   *
   * <p>Where {@code replicas} is all that they say of placement, it is the number of holders too,
   * and owners are in all regions. The files and folders of clusters from before {@code survive}
   * are such, and so keep their placement.
   */
  public static Settings of(Map<String, String> values) {
    Map<String, String> all = DEFAULTS.toMap();
    if (values.containsKey("replicas") && !namesPlacement(values)) {
      boolean five = number(values, "replicas") == Survive.TWO_REGIONS.holders();
      all.put("survive", (five ? Survive.TWO_REGIONS : Survive.ONE).text());
      all.put("owner_regions", OwnerRegions.ALL.text());
    }
    values.forEach(
        (name, value) ->
            require(
                all.replace(name, value) != null,
                "'" + name + "' is unknown; the settings are " + all.keySet()));
    require(text(all, "match_device").matches("true|false"), "match_device must be true or false");
    return new Settings(
        durationMicros(all, "window"),
        durationMicros(all, "within"),
        durationMicros(all, "max_uncertainty"),
        durationMicros(all, "horizon"),
        durationMicros(all, "grace"),
        number(all, "replicas"),
        Survive.parse(text(all, "survive")),
        new OwnerRegions(text(all, "owner_regions")),
        Boolean.parseBoolean(text(all, "match_device")),
        text(all, "authorization_kind"),
        text(all, "signal_kind"),
        durationMicros(all, "keep"),
        (long) number(all, "memory_mb") << 20,
        number(all, "pace"),
        number(all, "partitions"),
        durationMicros(all, "away_after"),
        new CopyRate(text(all, "copy_mb_per_s")),
        durationMicros(all, "copy_delay"),
        new ClockFaults(text(all, "clock_faults")),
        text(all, "mark_dir"),
        new ColdSettings(text(all, "cold"), durationMicros(all, "keep_local")));
  }

  /** These settings, but for {@code values}. Throws a message fit for the user. */
  public Settings with(Map<String, String> values) {
    Map<String, String> all = toMap();
    all.putAll(values);
    return of(all);
  }

  /** Whether some settings name {@code survive} or {@code owner_regions}. */
  private static boolean namesPlacement(Map<String, String> values) {
    return values.containsKey("survive") || values.containsKey("owner_regions");
  }

  public Map<String, String> toMap() {
    Map<String, String> map = new LinkedHashMap<>();
    map.put("window", Micros.format(windowMicros));
    map.put("within", Micros.format(withinMicros));
    map.put("max_uncertainty", Micros.format(maxUncertaintyMicros));
    map.put("horizon", Micros.format(horizonMicros));
    map.put("grace", Micros.format(graceMicros));
    map.put("replicas", String.valueOf(replicas));
    map.put("survive", survive.map(Survive::text).orElse("auto"));
    map.put("owner_regions", ownerRegions.text());
    map.put("match_device", String.valueOf(matchDevice));
    map.put("authorization_kind", authorizationKind);
    map.put("signal_kind", signalKind);
    map.put("keep", Micros.format(keepMicros));
    map.put("memory_mb", String.valueOf(memoryBytes >> 20));
    map.put("pace", String.valueOf(pace));
    map.put("partitions", String.valueOf(partitions));
    map.put("away_after", Micros.format(awayAfterMicros));
    map.put("copy_mb_per_s", copyRate.text());
    map.put("copy_delay", Micros.format(copyDelayMicros));
    map.put("clock_faults", clockFaults.text());
    map.put("mark_dir", markDir);
    map.put("cold", cold.text());
    map.put("keep_local", Micros.format(cold.keepLocalMicros()));
    return map;
  }

  /**
   * The settings on which all nodes and their disks must agree: those that affect results, and
   * those from which the layout starts.
   */
  public Map<String, String> binding() {
    Map<String, String> map = toMap();
    map.keySet().removeAll(FREE);
    return map;
  }

  /** The settings that the files of all running nodes must share. */
  public Map<String, String> shared() {
    Map<String, String> map = binding();
    map.put("keep", Micros.format(keepMicros));
    return map;
  }

  /** What to add when a cluster file differs in that, since a user may have meant to change it. */
  public static String adviceOn(String changed) {
    return changed.matches(".*(keep|survive|owner_regions|regions|round_trip_ms)")
        ? " The file keeps what the cluster was founded with, and `tidemark configure` changes that while it runs."
        : "";
  }

  /** A period, or a lag of frontiers, as the {@code pace} setting stretches it. */
  public long paced(long micros) {
    return micros * pace;
  }

  /**
   * The measure of the waits of a node that starts or returns. A short {@code away_after} shortens
   * them. A long one asks for patience with silent nodes, and keeps no working node from its work.
   */
  public long returnMicros() {
    return Math.min(awayAfterMicros, DEFAULTS.awayAfterMicros);
  }

  /** How far back computing a window reads: its neighbours, and two horizons of ids before them. */
  public long recomputeMicros() {
    return 2 * (horizonMicros + maxUncertaintyMicros + withinMicros + windowMicros);
  }

  /** The start of the window that holds {@code timeMicros}. */
  public long windowOf(long timeMicros) {
    return Math.floorDiv(timeMicros, windowMicros) * windowMicros;
  }

  /** Whether a frontier that moves from one time to the other passes a window's end. */
  public boolean endsWindow(long fromMicros, long toMicros) {
    return windowOf(toMicros) > fromMicros;
  }

  /** At the time {@code nowMicros}, {@code keepMicros} has passed all before this. */
  public long keptFrom(long nowMicros) {
    return keepMicros == 0 ? Micros.BEGINNING : Math.max(Micros.BEGINNING, nowMicros - keepMicros);
  }

  public String nameOf(Kind kind) {
    return kind == Kind.SIGNAL ? signalKind : authorizationKind;
  }

  private static String text(Map<String, String> all, String name) {
    return requireNonNull(all.get(name), name);
  }

  private static long durationMicros(Map<String, String> all, String name) {
    try {
      return Micros.parse(text(all, name));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("Bad setting " + name + ": " + e.getMessage(), e);
    }
  }

  private static int number(Map<String, String> all, String name) {
    require(text(all, name).matches("\\d{1,9}"), name + " must be a whole number");
    return Integer.parseInt(text(all, name));
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("Bad setting: " + rule + ".");
    }
  }

  /** When a statement from that time begins: at the next second, or a sooner edge of a window. */
  public long statementBeginMicros(long timeMicros) {
    long secondMicros = timeMicros - Math.floorMod(timeMicros, Micros.SECOND) + Micros.SECOND;
    return Math.min(secondMicros, windowOf(timeMicros) + windowMicros());
  }
}
