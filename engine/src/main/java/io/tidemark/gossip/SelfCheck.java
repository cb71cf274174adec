package io.tidemark.gossip;

import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Latency;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is <i>impaired</i>: in some {@link Trouble} that most others are free
 * of, so that they had better do its work. Only the node can tell a slow disk from a late loop or a
 * slow link, so it judges itself, and gossip carries the verdict. Like every verdict of the {@link
 * FailureDetector}, this one only moves work.
 *
 * <pre>
 *        in trouble, and clearly worse than all but a few
 * well  -------------------------------------------------->  out
 *  ^ |                                                       | ^
 *  | | sluggish for long                          recovered  | | in trouble
 *  | '------------------------>  spared  <-------------------' |
 *  '--- {@link SlowStart} <--------' '-------------------------'
 *       for a while no worse than most
 * </pre>
 *
 * <p>So trouble that many nodes share, such as overload, impairs none of them. A <i>spared</i> node
 * keeps its own lane, so its clients notice nothing, unless they are all gateways, which move to a
 * neighbour by themselves. Where no node can be spared, one that has recovered is well at once, and
 * so is any if too many are out.
 */
public final class SelfCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SelfCheck.class);

  /** A delay from this level on is trouble. */
  private static final int TROUBLE_LEVEL = RecentDelays.levelOf(Timing.HEARTBEAT_MICROS);

  /** A node whose usual wait is this long gives up its own lane too. */
  private static final int GRAVE_WAIT_MILLIS = (int) (Timing.HEARTBEAT_MICROS / Micros.MILLI);

  /** Half to all of a round trip's delay is on a final's way. So 150 ms of it are trouble. */
  private static final double LINK_WEIGHT = 2.0 / 3;

  /** Another node is clearly better by this many levels, which is a factor of over four. */
  private static final int CLEAR_MARGIN = 3;

  /** A node judges itself by the delay that it has for this share of the time. */
  private static final double JUDGED_SHARE = 1.0 / 3;

  /** It tells others of a rarer one, so shared trouble is known before any node acts on its own. */
  private static final double REPORTED_SHARE = JUDGED_SHARE / 2;

  /** The wait before a node that has recovered returns doubles up to this many times. */
  private static final int MAX_DOUBLINGS = 5;

  /**
   * But one that refuses events waits for at most this many, so that it is ready within half a
   * minute of any trouble's end.
   */
  private static final int MAX_UNREADY_DOUBLINGS = 3;

  /**
   * A machine that is short of cores looks well without its work. So where its region can spare it,
   * it waits this many times as long.
   */
  private static final int SPARE_WAIT_FACTOR = 32;

  /** Each stretch of this length at work undoes one doubling. */
  private static final long BACKOFF_DECAY_MICROS = Timing.BACKGROUND_MICROS / 5;

  private final Host host;
  private final FailureDetector detector;
  private final BooleanSupplier diskFull;
  private final RecentDelays loop;
  private final RecentDelays disk;
  private final RecentDelays link;
  private final StrainCheck strain;
  private final long startedAtMicros;
  private long probedAtMicros;
  private long troubleSinceMicros = Micros.NEVER;

  /** Since when the verdict has seemed wrong, without a break. */
  private long doubtedSinceMicros = Micros.NEVER;

  private Trouble impairment = Trouble.NONE;
  private boolean spared;
  private long sparedAtMicros = Micros.BEGINNING;
  private long missedAtMicros = Micros.BEGINNING;
  private int impairments;
  private long forgivenAtMicros;

  public SelfCheck(
      Host host, FailureDetector detector, BooleanSupplier diskFull, LongSupplier journalBytes) {
    this.host = host;
    this.detector = detector;
    this.diskFull = diskFull;
    startedAtMicros = host.loop().nowMicros();
    probedAtMicros = startedAtMicros;
    forgivenAtMicros = startedAtMicros;
    loop = new RecentDelays(startedAtMicros);
    disk = new RecentDelays(startedAtMicros);
    link = new RecentDelays(startedAtMicros);
    strain = new StrainCheck(host, detector, journalBytes);
    host.loop().every(Timing.TICK_MICROS, this::probe);
  }

  /** Takes the time for which a write to the journal has waited for the disk. */
  public void noteWrite(long delayMicros) {
    host.counters().observe(Latency.JOURNAL_SYNC, delayMicros);
    long unpacedMicros = delayMicros / host.layout().settings().pace();
    disk.add(host.loop().nowMicros(), unpacedMicros);
    strain.noteWrite(unpacedMicros);
  }

  /** The wait by which it judges whether it is {@link Trouble#SLUGGISH}. */
  public long usualWaitMicros() {
    return host.layout().settings().paced(strain.waitMillis() * Micros.MILLI);
  }

  /** What is wrong with this node, whether or not others are any better. */
  public Trouble trouble() {
    Condition own = condition(JUDGED_SHARE);
    return troubles()
        .filter(kind -> has(own, kind))
        .findFirst()
        .orElse(impairment.isMild() ? impairment : Trouble.NONE);
  }

  /** Says whether this node's own lane can move without any producer noticing. */
  public void mayMoveLaneWhile(BooleanSupplier servesOnlyGateways) {
    strain.mayMoveLaneWhile(servesOnlyGateways);
  }

  public boolean mayMoveLane() {
    return strain.mayMoveLane();
  }

  /** Whether it is impaired so mildly that this is routine, and it counts as ready. */
  public boolean isSpared() {
    return spared;
  }

  public boolean isImpaired() {
    return impairment != Trouble.NONE;
  }

  /** Whether this node is spared, or may still be taking back what it gave up then. */
  public boolean wasLatelySpared() {
    return host.loop().nowMicros() - sparedAtMicros
        < host.layout().settings().paced(Timing.GIVE_UP_MICROS);
  }

  /**
   * Whether more disks are full than the cluster can do without. They then keep their lanes, and an
   * event in any of those would use up the room that the frontiers of all of them need. A node that
   * is away writes nothing, so it does not count as full, whatever it last said.
   */
  public boolean tooManyDisksAreFull() {
    int[] nodes = host.layout().nodes(MemberState.ACTIVE);
    IntPredicate isFull = node -> detector.condition(node).diskFull() && !detector.isAway(node);
    return IntStream.of(nodes).filter(isFull).count() > 1
        && IntStream.of(nodes).filter(isFull.or(detector::isAway).or(this::needsToBeOut)).count()
            > mostOut();
  }

  private void probe() {
    long now = host.loop().nowMicros();
    loop.add(now, (now - probedAtMicros - Timing.TICK_MICROS) / host.layout().settings().pace());
    probedAtMicros = now;
    link.add(
        now, (long) (detector.linkDelayMicros() * LINK_WEIGHT) / host.layout().settings().pace());
    strain.tick(now);
    Condition reported = condition(REPORTED_SHARE);
    if (isImpaired()) {
      considerReturning(now);
    } else if (reported.equals(Condition.WELL)) {
      troubleSinceMicros = Micros.NEVER;
      doubtedSinceMicros = Micros.NEVER;
    } else {
      considerSteppingAside(now);
    }
    detector.setCondition(host.self(), reported);
    sparedAtMicros = spared ? now : sparedAtMicros;
  }

  private void considerSteppingAside(long nowMicros) {
    Condition own = condition(JUDGED_SHARE);
    troubleSinceMicros =
        trouble() == Trouble.NONE ? Micros.NEVER : Math.min(troubleSinceMicros, nowMicros);
    Trouble found =
        troubles()
            .filter(kind -> has(own, kind) && mayJudge(kind, nowMicros))
            .filter(kind -> kind != Trouble.SLOW_LINK || !strain.sharesAQueue())
            .filter(kind -> hasRoomWithout(node -> !isBetter(node, own, kind, nowMicros)))
            .findFirst()
            .orElseGet(() -> isSluggish(nowMicros) ? Trouble.SLUGGISH : Trouble.NONE);
    if (hasLasted(found != Trouble.NONE, Timing.SILENCE_MICROS, nowMicros)) {
      stepAside(found, nowMicros);
    }
  }

  private void stepAside(Trouble symptom, long nowMicros) {
    long forgiven = (nowMicros - forgivenAtMicros) / BACKOFF_DECAY_MICROS;
    impairments = (int) Math.min(Math.max(0, impairments - forgiven) + 1, MAX_DOUBLINGS + 1);
    host.counters().add(Counter.IMPAIRMENTS, 1);
    strain.noteSteppingAside();
    setImpairment(causeOf(symptom), nowMicros);
    spared = symptom == Trouble.SLUGGISH && strain.waitMillis() < GRAVE_WAIT_MILLIS;
    LOG.warn(
        "{}, unlike most nodes'. Work usually waits {} ms here, so other nodes take it over.",
        impairment.description(),
        usualWaitMicros() / Micros.MILLI);
  }

  private boolean isSluggish(long nowMicros) {
    boolean wasLatelyMissed = nowMicros - missedAtMicros < BACKOFF_DECAY_MICROS;
    return mayJudge(Trouble.SLUGGISH, nowMicros)
        && (!wasLatelyMissed || strain.waitMillis() >= GRAVE_WAIT_MILLIS)
        && strain.isSluggish()
        && hasRoomWithout(node -> detector.isAway(node) || detector.isImpaired(node));
  }

  /**
   * The thread that writes is short of cores too, so a busy node's disk may look slow. Heavy
   * partitions also fill its link, and would fill a stand-in's.
   */
  private Trouble causeOf(Trouble symptom) {
    boolean mayBeLoad =
        symptom != Trouble.DISK_FULL
            && (symptom != Trouble.SLOW_DISK || loop.levelFor(REPORTED_SHARE) > 0);
    return mayBeLoad && strain.hasHeavyPartitions(impairment == Trouble.BUSY)
        ? Trouble.BUSY
        : symptom;
  }

  /** It takes less to stay impaired than to become so, or a node at the limit would come and go. */
  private Trouble graveTrouble() {
    Condition own = condition(JUDGED_SHARE);
    int halvings = spared ? 0 : 1;
    boolean isExcused = spared && strain.isHandingOver();
    boolean waitsLong = !isExcused && strain.waitMillis() >= GRAVE_WAIT_MILLIS >> halvings;
    return Stream.concat(Stream.of(impairment), troubles())
        .filter(kind -> !isExcused || kind != Trouble.SLOW_LINK)
        .filter(kind -> own.level(kind) >= TROUBLE_LEVEL - halvings && isWorseThanMost(own, kind))
        .findFirst()
        .orElseGet(() -> waitsLong && strain.isStillSluggish() ? Trouble.SLUGGISH : Trouble.NONE);
  }

  private void considerReturning(long nowMicros) {
    Trouble grave = graveTrouble();
    Trouble left =
        grave == Trouble.NONE && spared && strain.isStillSluggish() ? Trouble.SLUGGISH : grave;
    if (!hasRoomWithout(node -> detector.isAway(node) || staysOutFirst(node))) {
      LOG.info("Too many nodes are out, so this one takes its work back.");
      setImpairment(Trouble.NONE, nowMicros);
    } else if (spared && grave == Trouble.NONE && strain.isMissedByNeighbours()) {
      LOG.info("Its neighbours can't do without this node, so it takes its work back.");
      missedAtMicros = nowMicros;
      setImpairment(Trouble.NONE, nowMicros);
    } else if (hasLasted(left == Trouble.NONE, returnWaitMicros(), nowMicros)) {
      recover(nowMicros);
    } else if (spared && grave != Trouble.NONE) {
      stepAside(grave, nowMicros);
    } else if (left != Trouble.NONE) {
      impairment = causeOf(left);
    }
  }

  private void recover(long nowMicros) {
    // Neither a full disk nor a slow link looks any better without work.
    boolean isCertain = impairment == Trouble.DISK_FULL || impairment == Trouble.SLOW_LINK;
    // A small region misses a node more, so a first spell is forgiven there.
    boolean isForgiven = strain.isRegionSmall() && impairments == 1;
    if (spared || isCertain || isForgiven || strain.spares() == 0) {
      LOG.info("This node is no worse off than most any more, and takes its work back.");
      setImpairment(Trouble.NONE, nowMicros);
    } else {
      LOG.info("This node has recovered, and takes events again. Its other work follows later.");
      setImpairment(causeOf(Trouble.SLUGGISH), nowMicros);
      spared = true;
    }
  }

  /** If too many have stepped aside, the sluggish return first, and then the highest numbers. */
  private boolean staysOutFirst(int node) {
    return impairment == Trouble.SLUGGISH
        ? needsToBeOut(node) || (node < host.self() && detector.isImpaired(node))
        : needsToBeOut(node) && node < host.self();
  }

  /** A sluggish node could do its work, so it takes no place from one that is worse off. */
  private boolean needsToBeOut(int node) {
    return detector.isImpaired(node) && detector.impairment(node) != Trouble.SLUGGISH;
  }

  private long returnWaitMicros() {
    int factor = spared && strain.spares() > 0 ? SPARE_WAIT_FACTOR : 1;
    long firstMicros = factor * (2 * host.layout().settings().returnMicros() / 5);
    int doublings = Math.min(impairments - 1, spared ? MAX_DOUBLINGS : MAX_UNREADY_DOUBLINGS);
    return Math.min(Timing.BACKGROUND_MICROS, firstMicros << doublings);
  }

  private void setImpairment(Trouble trouble, long nowMicros) {
    impairment = trouble;
    spared = false;
    forgivenAtMicros = nowMicros;
    doubtedSinceMicros = Micros.NEVER;
  }

  private boolean hasLasted(boolean doubt, long micros, long nowMicros) {
    doubtedSinceMicros = doubt ? Math.min(doubtedSinceMicros, nowMicros) : Micros.NEVER;
    return nowMicros - doubtedSinceMicros >= host.layout().settings().paced(micros);
  }

  /** A new process is late while it warms up, and a node must run its lane in order to join. */
  private boolean mayJudge(Trouble kind, long nowMicros) {
    Settings settings = host.layout().settings();
    long warmUpMicros = 2 * settings.returnMicros();
    return host.layout().state(host.self()) != MemberState.JOINING
        && (kind == Trouble.DISK_FULL
            || nowMicros - startedAtMicros > settings.paced(warmUpMicros));
  }

  /** News from before this node's trouble began says nothing: the other may have it by now. */
  private boolean isBetter(int node, Condition own, Trouble kind, long nowMicros) {
    long freshMicros = nowMicros - host.layout().settings().paced(Timing.EXPIRY_MICROS);
    return detector.hasWorkedSince(node, Math.max(troubleSinceMicros, freshMicros))
        && !detector.isAway(node)
        && !needsToBeOut(node)
        && levelToBeat(detector.condition(node), kind) <= own.level(kind) - CLEAR_MARGIN;
  }

  /**
   * A starved node's disk or link looks slow or quick by whether its use happens to span its
   * pauses. So a quick one behind a late loop is no better place for a lane.
   */
  private static int levelToBeat(Condition other, Trouble kind) {
    return kind == Trouble.SLOW_DISK || kind == Trouble.SLOW_LINK
        ? Math.max(other.level(kind), other.level(Trouble.STARVED))
        : other.level(kind);
  }

  private boolean isWorseThanMost(Condition own, Trouble kind) {
    return 2 * others().filter(node -> own.isWorseThan(detector.condition(node), kind)).count()
        > others().count();
  }

  /** Whether the cluster can do without this node and those others. */
  private boolean hasRoomWithout(IntPredicate isOut) {
    return others().filter(isOut).count() < mostOut();
  }

  /** A third of the nodes. In a large cluster it is about a sixth, which is a region's worth. */
  private long mostOut() {
    long nodes = others().count() + 1;
    return Math.min(nodes / 3, others().filter(detector::isAway).count() + 2 + nodes / 6);
  }

  private IntStream others() {
    return IntStream.of(host.layout().nodes(MemberState.ACTIVE))
        .filter(node -> node != host.self());
  }

  private Condition condition(double share) {
    int linkLevel = link.levelFor(share);
    return new Condition(
        loop.levelFor(share),
        disk.levelFor(share),
        // A late loop lengthens round trips too.
        linkLevel > loop.levelFor(share) + 1 ? linkLevel : 0,
        diskFull.getAsBoolean(),
        strain.own(),
        impairment,
        spared && !strain.mayMoveLane());
  }

  private static boolean has(Condition condition, Trouble kind) {
    return condition.level(kind) >= TROUBLE_LEVEL;
  }

  private static Stream<Trouble> troubles() {
    return Stream.of(Trouble.values()).filter(kind -> kind != Trouble.NONE);
  }
}
