package io.tidemark.gossip;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Measures this node's {@link Strain} for its {@link SelfCheck}, and compares it with others'.
 *
 * <p>A final waits for every node of a hub, so one machine that is merely short of cores sets its
 * time. Such a machine's timers may be punctual, while messages queue beneath the process. So it
 * goes by how late the feeds' messages arrive. The yardstick is the node's own region, which has
 * the same roles and the same links.
 */
final class StrainCheck {
  /** A shorter wait is not worth moving any work. */
  static final int SLUGGISH_MILLIS = 10;

  /**
   * Most spells are over before any work could have moved. So a node steps aside only once its
   * waits, one for each second, add up to this. See journal/calm-without-churn.md.
   */
  private static final int WORTH_MOVING_MILLIS = 300;

  /** Each prompt second takes this off the sum. */
  private static final int FORGIVEN_MILLIS = SLUGGISH_MILLIS / 2;

  /** A neighbour is prompt if its wait is shorter by this factor. */
  private static final double PROMPT_FACTOR = 2.5;

  /** A region can spare one in so many of its nodes. */
  private static final int NODES_PER_SPARE = 8;

  /** So can a smaller one of this size, for as long as the others bear it. */
  private static final int LEAST_REGION = 3;

  /** A usual wait this long is a queue, even on a noisy machine. */
  private static final int QUEUED_MILLIS = (int) (Timing.TICK_MICROS / Micros.MILLI);

  /** A load of so many times the median explains a long wait. */
  private static final int HEAVY_FACTOR = 3;

  /** After a snapshot, an owner has a backlog to compute, and its waits take a while to pass. */
  private static final long CATCH_UP_MICROS = 2 * Timing.GIVE_UP_MICROS;

  private final Host host;
  private final FailureDetector detector;
  private final UsualWait writes = new UsualWait();
  private final Load ownerLoad;
  private final Load laneLoad;
  private final long startedAtMicros;
  private BooleanSupplier mayMoveLane = () -> false;
  private long roundAtMicros;
  private long waitingSinceMicros = Micros.NEVER;
  private long maintainedAtMicros = Micros.BEGINNING;
  private long snapshotBytes;
  private long copiedAtMicros = Micros.BEGINNING;
  private int waitedMillis;
  private int leftAtMillis;
  private long leftAtMicros = Micros.BEGINNING;
  private Strain own = Strain.NONE;

  /** A rate that rises quickly and falls slowly, since a node suffers on after a flood. */
  private final class Load {
    private static final double RISE = 1.0 / 2;
    private static final double FALL = 1.0 / 30;

    private final LongSupplier totalBytes;
    private long countedBytes;
    private double bytesPerSecond;

    Load(LongSupplier totalBytes) {
      this.totalBytes = totalBytes;
      countedBytes = totalBytes.getAsLong();
    }

    int after(long elapsedMicros) {
      long bytes = totalBytes.getAsLong() - countedBytes;
      countedBytes += bytes;
      double excess = (double) bytes * Micros.SECOND / elapsedMicros - bytesPerSecond;
      bytesPerSecond += excess * (excess > 0 ? RISE : FALL);
      return (int) (bytesPerSecond / host.tuning().get(SizeLimit.MIN_INTAKE_BYTES_PER_SECOND));
    }
  }

  StrainCheck(Host host, FailureDetector detector, LongSupplier journalBytes) {
    this.host = host;
    this.detector = detector;
    ownerLoad = new Load(() -> host.counters().get(Counter.EVENT_BYTES_COMPUTED));
    laneLoad = new Load(journalBytes);
    startedAtMicros = host.loop().nowMicros();
    roundAtMicros = startedAtMicros;
  }

  void mayMoveLaneWhile(BooleanSupplier condition) {
    mayMoveLane = condition;
  }

  boolean mayMoveLane() {
    return mayMoveLane.getAsBoolean();
  }

  void noteWrite(long delayMicros) {
    writes.add(delayMicros);
  }

  void tick(long nowMicros) {
    long elapsedMicros = nowMicros - roundAtMicros;
    if (elapsedMicros < host.layout().settings().paced(Timing.REFRESH_MICROS)) {
      return;
    }
    roundAtMicros = nowMicros;
    noteUnusualWork(nowMicros);
    writes.endRound();
    detector.arrivals().endRound();
    int wait = waitMillis();
    waitingSinceMicros =
        wait < SLUGGISH_MILLIS ? Micros.NEVER : Math.min(waitingSinceMicros, nowMicros);
    int counted = wait < SLUGGISH_MILLIS || hasExcuse() ? -FORGIVEN_MILLIS : wait;
    waitedMillis = Math.max(0, Math.min(WORTH_MOVING_MILLIS, waitedMillis + counted));
    // Gossip need not carry a wait that is prompt beside any sluggish node's.
    own =
        new Strain(
            wait * PROMPT_FACTOR <= SLUGGISH_MILLIS ? 0 : wait,
            ownerLoad.after(elapsedMicros),
            laneLoad.after(elapsedMicros));
  }

  private void noteUnusualWork(long nowMicros) {
    if (host.layout().movingFrom().isPresent()) {
      maintainedAtMicros = nowMicros;
    }
    maintainedAtMicros = Math.max(maintainedAtMicros, detector.lastPlannedStopMicros());
    long copiedBytes = host.counters().get(Counter.SNAPSHOT_BYTES_COPIED);
    copiedAtMicros = copiedBytes > snapshotBytes ? nowMicros : copiedAtMicros;
    snapshotBytes = copiedBytes;
  }

  int waitMillis() {
    return detector.arrivals().millis() + writes.millis();
  }

  Strain own() {
    return own;
  }

  /**
   * How many nodes this one's region can do without. None for a while after a planned stop or a
   * change of placement, since an operator then waits for every node to be whole. Nor outside the
   * hubs, where finals wait only for a node's own lane, unless that may move.
   */
  int spares() {
    boolean isInHub =
        IntStream.of(region()).anyMatch(node -> host.layout().partitionsOf(node).length > 0);
    return host.loop().nowMicros() - maintainedAtMicros < Timing.BACKGROUND_MICROS
            || !(isInHub || mayMoveLane())
        ? 0
        : Math.max(region().length / NODES_PER_SPARE, region().length < LEAST_REGION ? 0 : 1);
  }

  /** Whether a node's work is a large part of what each of its neighbours has. */
  boolean isRegionSmall() {
    return isInSmallRegion(host.layout(), host.self());
  }

  static boolean isInSmallRegion(Layout layout, int node) {
    return layout.nodesIn(layout.cluster().region(node)).length < NODES_PER_SPARE;
  }

  void noteSteppingAside() {
    leftAtMillis = Math.max(SLUGGISH_MILLIS, waitMillis());
    leftAtMicros = host.loop().nowMicros();
  }

  /** Those who take its work over first copy from it, which lengthens its waits and round trips. */
  boolean isHandingOver() {
    return roundAtMicros - leftAtMicros <= host.layout().settings().paced(CATCH_UP_MICROS);
  }

  /** Whether a neighbour has failed, or waits much longer with this node's work than this does. */
  boolean isMissedByNeighbours() {
    int bearableMillis = 2 * Math.max(leftAtMillis, own.waitMillis());
    return isRegionSmall()
        && neighbours().anyMatch(node -> isOut(node) || strain(node).waitMillis() > bearableMillis);
  }

  /**
   * Whether two thirds of its neighbours are known to be prompt, it is among the worst of the rest,
   * and that is likely to last.
   */
  boolean isSluggish() {
    return own.waitMillis() >= SLUGGISH_MILLIS
        && (waitedMillis == WORTH_MOVING_MILLIS || hasHeavyPartitions(false))
        && neighbours().filter(node -> isOut(node) || goesFirst(node)).count() < spares()
        && 3 * neighbours().filter(this::isPrompt).count() >= 2 * neighbours().count()
        && !hasExcuse();
  }

  /** Warming up, a flooded lane, a catch-up or shared load would do the same to the next node. */
  private boolean hasExcuse() {
    Settings settings = host.layout().settings();
    return roundAtMicros - startedAtMicros <= settings.paced(6 * settings.returnMicros())
        || hasHeavyLanes()
        || roundAtMicros - copiedAtMicros <= settings.paced(CATCH_UP_MICROS)
        || waitMillis() < PROMPT_FACTOR * median(neighbours(), Strain::waitMillis);
  }

  /** It takes less to stay out than to step aside, or a node at the limit would come and go. */
  boolean isStillSluggish() {
    return spares() > 0
        && 3 * own.waitMillis() >= 2 * SLUGGISH_MILLIS
        && own.waitMillis() > 2 * median(neighbours(), Strain::waitMillis);
  }

  /** Each change of this answer starts or stops stand-ins, so it takes less to stay heavy. */
  boolean hasHeavyPartitions(boolean hadThem) {
    Layout layout = host.layout();
    IntStream owners =
        IntStream.of(layout.members())
            .filter(node -> node != host.self() && layout.partitionsOf(node).length > 0);
    return own.ownerLoad()
        >= (hadThem ? 1 : HEAVY_FACTOR) * (median(owners, Strain::ownerLoad) + 1L);
  }

  /**
   * Whether messages queue here and at a node with the same kind of load: a neighbour, or another
   * owner of its partitions. Its link is then full and not faulty, and stand-ins would only add
   * copies to other links that are as full.
   */
  boolean sharesAQueue() {
    Layout layout = host.layout();
    IntStream owners =
        IntStream.of(layout.partitionsOf(host.self()))
            .flatMap(partition -> IntStream.of(layout.owners(partition)));
    return waitMillis() >= QUEUED_MILLIS
        && IntStream.concat(neighbours(), owners)
            .filter(node -> node != host.self() && !detector.isAway(node))
            .anyMatch(node -> strain(node).waitMillis() >= QUEUED_MILLIS);
  }

  private boolean hasHeavyLanes() {
    return own.laneLoad() >= HEAVY_FACTOR * (median(neighbours(), Strain::laneLoad) + 1L);
  }

  private boolean isOut(int node) {
    return detector.isAway(node) || detector.isImpaired(node);
  }

  private boolean goesFirst(int node) {
    int longerMillis = strain(node).waitMillis() - own.waitMillis();
    return longerMillis > 0 || (longerMillis == 0 && node < host.self());
  }

  private boolean isPrompt(int node) {
    return !isOut(node)
        && detector.hasWorkedSince(node, waitingSinceMicros)
        && strain(node).waitMillis() * PROMPT_FACTOR <= own.waitMillis();
  }

  private int median(IntStream nodes, ToIntFunction<Strain> figure) {
    int[] sorted = nodes.mapToObj(this::strain).mapToInt(figure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private Strain strain(int node) {
    return detector.condition(node).strain();
  }

  private IntStream neighbours() {
    return IntStream.of(region()).filter(node -> node != host.self());
  }

  private int[] region() {
    return host.layout().nodesIn(host.layout().cluster().region(host.self()));
  }
}
