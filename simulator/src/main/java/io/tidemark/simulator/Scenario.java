package io.tidemark.simulator;

import io.tidemark.cluster.ClockFaults;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Settings;
import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.fault.Fault;
import io.tidemark.simulator.fault.FaultSequence;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed's cluster, load and kinds of fault. Each seed leaves most faults out, because a run with
 * all of them at once is down for too much of the time to reach any deep state.
 *
 * @param sequence if there is one, the faults are brief and the run ends when it does
 * @param tolerable whether no more fails at a time than the cluster outlives, so that finals must
 *     go on
 * @param memoryBudget of each node's owner
 * @param batchGapMicros the mean time between batches, over the whole cluster
 */
record Scenario(
    Cluster cluster,
    List<Fault> faults,
    FaultSequence sequence,
    boolean tolerable,
    long durationMicros,
    long memoryBudget,
    long segmentBytes,
    int merchants,
    long batchGapMicros) {

  /** More bytes of memory, or of a segment, than any run needs. */
  static final long AMPLE = 64 << 20;

  /** Above this, runs are short and the faults few, so that they stay affordable. */
  private static final int LARGE = 40;

  private static final int SEEDS_PER_DISASTER = 8;
  private static final int SEEDS_PER_CONFIGURE = 7;

  private static final List<Fault> WRONG_CLOCKS = List.of(Fault.NODE_CLOCK, Fault.REGION_CLOCKS);
  private static final List<Fault> OUTAGES =
      List.of(
          Fault.KILL,
          Fault.CRASH,
          Fault.REGION_CRASH,
          Fault.PAUSE,
          Fault.NODE_CUT,
          Fault.REGION_CUT,
          Fault.LINK_CUT,
          Fault.ONE_WAY_CUT,
          Fault.SLOW_NODE,
          Fault.HUNG_DISK,
          Fault.READ_ERRORS,
          Fault.WIPED_DISK);

  /** Faults that harm no data, and so can go on beside a sequence. */
  private static final List<Fault> DISTURBANCES =
      List.of(
          Fault.KILL,
          Fault.CRASH,
          Fault.CRASH_WHILE_WRITING,
          Fault.PAUSE,
          Fault.LINK_CUT,
          Fault.ONE_WAY_CUT,
          Fault.SLOW_NODE,
          Fault.STORM,
          Fault.CONNECTION_RESETS,
          Fault.SLOW_DISK);

  /** With {@code nodes} of 0, the seed chooses the size too. */
  static Scenario draw(long seed, RandomDraws draws, int nodes) {
    if (seed % SEEDS_PER_DISASTER == 0 && nodes != 1 && nodes <= LARGE) {
      return withDisasters(draws, nodes);
    }
    int size = nodes > 0 ? nodes : draws.pick(1, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6, 6, 7, 9, 13);
    if (size > LARGE) {
      return new Scenario(
          Cluster.standard(size, Settings.DEFAULTS),
          List.of(Fault.KILL, Fault.PAUSE, Fault.WIPED_DISK, Fault.NODE_CLOCK),
          FaultSequence.NONE,
          true,
          3 * Micros.SECOND,
          AMPLE,
          AMPLE,
          size,
          10 * Micros.MILLI);
    }
    if (size >= 3 && draws.oneIn(4)) {
      return withSequence(draws, nodes > 0 ? nodes : draws.pick(3, 4, 5, 6, 6, 7, 9, 9, 12));
    }
    boolean tolerable = size >= 3 && draws.oneIn(4);
    return new Scenario(
        spread(
            draws,
            Cluster.standard(size, settings(draws, size, !tolerable, draws.pick(1, 1, 2, 5)))),
        tolerable ? draws.pick(List.of(WRONG_CLOCKS, OUTAGES)) : someFaults(draws),
        FaultSequence.NONE,
        tolerable,
        (draws.oneIn(40) ? 70 : draws.between(6, size > 6 ? 12 : 20)) * Micros.SECOND,
        draws.oneIn(4) ? draws.roughly(1 << 10, 1 << 20) : AMPLE,
        draws.oneIn(3) ? AMPLE : draws.roughly(1 << 10, 1 << 16),
        (int) draws.roughly(2, 100),
        draws.roughly(25 * Micros.MILLI, 250 * Micros.MILLI));
  }

  /** With {@code nodes} of 0, the seed chooses the size too. */
  static Scenario withDisasters(RandomDraws draws, int nodes) {
    int size = nodes > 0 ? nodes : draws.pick(3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 9);
    return new Scenario(
        spread(
            draws,
            Cluster.standard(size, settings(draws, size, draws.oneIn(2), draws.pick(1, 2, 5)))),
        List.of(),
        FaultSequence.DISASTERS,
        false,
        0,
        draws.oneIn(6) ? draws.roughly(1 << 10, 1 << 20) : AMPLE,
        draws.oneIn(2) ? AMPLE : draws.roughly(1 << 12, 1 << 16),
        (int) draws.roughly(2, 30),
        draws.roughly(60 * Micros.MILLI, 250 * Micros.MILLI));
  }

  /** Holders are swapped soon and the load is light, so that the many steps stay affordable. */
  private static Scenario withSequence(RandomDraws draws, int size) {
    FaultSequence sequence =
        draws.oneIn(2)
            ? FaultSequence.SUCCESSIVE_DISK_LOSSES
            : draws.pick(List.of(FaultSequence.ONE_DISK_GONE, FaultSequence.MOST_DISKS_GONE));
    if (draws.oneIn(6)) {
      sequence = FaultSequence.OWNERS_START_OVER;
    }
    // The last copy of an entry must stay where it was found, when all the others are destroyed.
    boolean lastCopies = sequence == FaultSequence.MOST_DISKS_GONE;
    List<Fault> faults = new ArrayList<>();
    if (!lastCopies && draws.oneIn(2)) {
      faults.addAll(draws.shuffled(DISTURBANCES).subList(0, 3));
    }
    if (sequence == FaultSequence.SUCCESSIVE_DISK_LOSSES && draws.oneIn(4)) {
      faults.add(draws.pick(List.of(Fault.ADD_NODES, Fault.REMOVE_NODES)));
    }
    return new Scenario(
        spread(draws, Cluster.standard(size, settings(draws, size, !lastCopies, 1))),
        faults,
        sequence,
        false,
        Micros.SECOND * 60,
        AMPLE,
        draws.oneIn(2) ? AMPLE : draws.roughly(1 << 12, 1 << 16),
        (int) draws.roughly(2, 100),
        draws.roughly(100 * Micros.MILLI, 400 * Micros.MILLI));
  }

  /**
   * Now and then the nodes share three regions, so that they have near peers to narrow clocks by.
   */
  private static Cluster spread(RandomDraws draws, Cluster standard) {
    if (standard.size() < 6 || !draws.oneIn(3)) {
      return standard;
    }
    List<String> regions = standard.regions().names();
    List<Member> members =
        IntStream.range(0, standard.size())
            .mapToObj(node -> new Member(regions.get(node % 3) + "-" + node / 3, node % 3))
            .toList();
    return new Cluster(members, standard.regions(), standard.settings());
  }

  private static List<Fault> someFaults(RandomDraws draws) {
    return Stream.generate(() -> draws.pick(List.of(Fault.values())))
        .limit(draws.between(2, 9))
        .toList();
  }

  private static Settings settings(
      RandomDraws draws, int size, boolean mayExpire, int awayAfterSeconds) {
    long horizon = draws.pick(1, 1, 2, 2, 4, 30) * Micros.SECOND;
    return new Settings(
        draws.pick(100, 250, 1_000, 1_000, 1_000, 2_000) * Micros.MILLI,
        draws.pick(0, 10, 10, 10, 300) * Micros.MILLI,
        draws.pick(250, 500, 500) * Micros.MILLI,
        horizon,
        draws.oneIn(4) ? Math.min(horizon, draws.pick(200, 1_000, 2_000) * Micros.MILLI) : 0,
        size >= 5 && draws.oneIn(4) ? 5 : 3,
        Settings.DEFAULTS.survive(),
        Settings.DEFAULTS.ownerRegions(),
        draws.oneIn(3),
        Settings.DEFAULTS.authorizationKind(),
        Settings.DEFAULTS.signalKind(),
        mayExpire && draws.oneIn(3) ? draws.pick(1, 2, 3, 4, 5, 600, 7_776_000) * Micros.SECOND : 0,
        0,
        1,
        Settings.DEFAULTS.partitions(),
        awayAfterSeconds * Micros.SECOND,
        Settings.DEFAULTS.copyRate(),
        draws.pick(0, 1, 3, 300) * Micros.SECOND,
        new ClockFaults(draws.pick(List.of("auto", "auto", "auto", "auto", "2", "off"))),
        Settings.DEFAULTS.markDir(),
        Settings.DEFAULTS.cold());
  }

  /** The same with a cold store, and with chunks that close soon. */
  Scenario withColdStore(RandomDraws draws) {
    return new Scenario(
        new Cluster(
            cluster.members(), cluster.regions(), ColdStoreRun.settings(cluster.settings(), draws)),
        faults,
        sequence,
        tolerable,
        durationMicros,
        memoryBudget,
        Math.min(segmentBytes, 1 << 15),
        merchants,
        batchGapMicros);
  }

  /** The same, with a placement that the seed chooses, and that an operator may change. */
  Scenario withPlacement(long seed) {
    boolean changes =
        seed % SEEDS_PER_CONFIGURE == 0
            && (isChaos() || sequence == FaultSequence.SUCCESSIVE_DISK_LOSSES);
    int share = changes ? 1 + faults.size() / 3 : 0;
    return new Scenario(
        cluster.size() > LARGE ? cluster : PlacementDraw.of(cluster, seed, tolerable),
        Stream.concat(faults.stream(), Collections.nCopies(share, Fault.CONFIGURE).stream())
            .toList(),
        sequence,
        tolerable,
        durationMicros,
        memoryBudget,
        segmentBytes,
        merchants,
        batchGapMicros);
  }

  /** Those of the outages that strike just one node. Five holders outlive any two of them. */
  List<Fault> outagesOfOneNode() {
    return faults.stream()
        .filter(OUTAGES::contains)
        .filter(fault -> fault != Fault.REGION_CRASH && fault != Fault.REGION_CUT)
        .toList();
  }

  boolean hasWrongClocks() {
    return faults.stream().anyMatch(WRONG_CLOCKS::contains);
  }

  /** Whether the faults come at random, so that nothing is promised about time until they end. */
  boolean isChaos() {
    return !tolerable && sequence == FaultSequence.NONE;
  }

  /** In a third of the seeds, each size has an even chance of being far smaller than usual. */
  Map<SizeLimit, Integer> drawSizes(RandomDraws draws) {
    Map<SizeLimit, Integer> sizes = new EnumMap<>(SizeLimit.class);
    boolean tiny = draws.oneIn(3);
    for (SizeLimit size : SizeLimit.values()) {
      // A reader gets one answer each round trip, so tiny answers can't keep up with short windows.
      boolean limitsPace =
          tolerable
              && (size == SizeLimit.ANSWER_BYTES || size == SizeLimit.ANSWER_WINDOWS)
              && cluster.settings().windowMicros() < 500 * Micros.MILLI;
      boolean comesLater =
          size == SizeLimit.FINALS_PART_BYTES
              || size == SizeLimit.FORK_BACKLOG_BYTES
              || size == SizeLimit.FORK_JOIN_EVENTS
              || size == SizeLimit.RUNNING_JOIN_EVENTS;
      if (tiny && size.least() < size.usual() && !comesLater && draws.oneIn(2) && !limitsPace) {
        sizes.put(
            size,
            (int)
                draws.roughly(
                    size.least(), Math.min(size.usual(), Math.max(size.least() * 16L, 1 << 10))));
      }
    }
    // As on a real node, what is read at a time is small beside the memory that it fills.
    if (sizes.containsKey(SizeLimit.FEED_MEMORY_BYTES)) {
      sizes.merge(
          SizeLimit.LANE_READ_BYTES, sizes.get(SizeLimit.FEED_MEMORY_BYTES) / 16, Math::min);
    }
    // Else a run is so short that all of its history is recent.
    if (draws.oneIn(2)) {
      sizes.put(
          SizeLimit.RECENT_HISTORY_MARGIN_SECONDS, SizeLimit.RECENT_HISTORY_MARGIN_SECONDS.least());
    }
    // A window has only a few keys here.
    if (tiny && draws.oneIn(2)) {
      sizes.put(
          SizeLimit.FINALS_PART_BYTES,
          (int) draws.roughly(SizeLimit.FINALS_PART_BYTES.least(), 128));
    }
    // Each start of a node draws its number of threads. No load here is large enough to use them.
    if (draws.oneIn(2)) {
      sizes.put(SizeLimit.FORK_BACKLOG_BYTES, SizeLimit.FORK_BACKLOG_BYTES.least());
      sizes.put(SizeLimit.FORK_JOIN_EVENTS, SizeLimit.FORK_JOIN_EVENTS.least());
    }
    if (tiny) {
      sizes.put(SizeLimit.RUNNING_JOIN_EVENTS, SizeLimit.RUNNING_JOIN_EVENTS.least());
    }
    return sizes;
  }
}
