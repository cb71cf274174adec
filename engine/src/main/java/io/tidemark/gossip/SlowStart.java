package io.tidemark.gossip;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node takes its work on, after it has started, joined, been out of touch or been
 * impaired. As in a load balancer's slow start, it does so in steps, while other nodes still do
 * that work:
 *
 * <ol>
 *   <li>its own lane, so that it takes events;
 *   <li>its seat in each of its other lanes, one lane at a time, or a few if it has many;
 *   <li>its place as a relay, and the stand-ins for its partitions stop.
 * </ol>
 *
 * <p>Meanwhile it warms up in roles that nobody waits for: as a learner in its lanes, and as one
 * more owner of its partitions. Before each step, its loop must have been on time for a while.
 * Nodes that start together take turns. All waits are bounded, and they only delay work that
 * another node is doing: where that one fails, or there is none, this node is used at once.
 */
public final class SlowStart {
  private static final Logger LOG = LoggerFactory.getLogger(SlowStart.class);

  /**
   * The times below are counted in steps, of which this many make {@code Settings.returnMicros}.
   */
  private static final int STEPS_IN_RETURN = 5;

  /** Nodes that start together begin a step apart, or closer if the last would wait longer. */
  private static final int LAST_TURN_STEPS = 15;

  /** So long after its first step, a node usually leads its lane and gives its finals. */
  private static final int CATCH_UP_STEPS = 3;

  /** A node in a hub has seven lanes, and its stand-ins work until it has taken them all. */
  private static final int MAX_LANE_STEPS = 3;

  /** A node that is late or behind for this long in all takes its work on even so. */
  private static final int MAX_DELAY_STEPS = 10;

  /** The loop is probed this often in a step, and is late if a probe takes twice its time. */
  private static final int PROBES_IN_STEP = 20;

  private final Host host;
  private final FailureDetector failureDetector;
  private final BooleanSupplier caughtUp;
  private final BooleanSupplier isCopying;
  private final long stepMicros;

  /** The nodes that have been seen in their slow start during this one, this node among them. */
  private final BitSet cohort = new BitSet();

  private boolean wasActiveAndInTouch;
  private long begunAtMicros;
  private long turnsFromMicros;
  private long probedAtMicros;
  private long onTimeSinceMicros;
  private long delayMicros;
  private int stepsTaken;
  private boolean over;

  /**
   * The steps after the first also wait for {@code caughtUp}: that the node leads its own lane, and
   * gives the finals of its partitions. While it {@code isCopying} what those have missed, which
   * ends by itself, that wait has no limit.
   */
  public SlowStart(
      Host host,
      FailureDetector failureDetector,
      BooleanSupplier caughtUp,
      BooleanSupplier isCopying) {
    this.host = host;
    this.failureDetector = failureDetector;
    this.caughtUp = caughtUp;
    this.isCopying = isCopying;
    stepMicros =
        host.layout().settings().paced(host.layout().settings().returnMicros()) / STEPS_IN_RETURN;
    probedAtMicros = host.loop().nowMicros();
    begin();
    failureDetector.countAsStartingWhile(() -> !over || !wasActiveAndInTouch);
    host.loop().every(stepMicros / PROBES_IN_STEP, this::probe);
  }

  /** Whether this node would rather not yet vote in that lane, or lead it. */
  public boolean defers(int lane) {
    if (over || isMostOfTheCluster()) {
      return false;
    }
    return lane == host.self()
        ? stepsTaken == 0 && !failureDetector.keepsLane(lane)
        : stepsTaken <= 1 + otherLanes().takeWhile(other -> other != lane).count() / lanesInStep();
  }

  private long lanesInStep() {
    return Math.max(1, (otherLanes().count() + MAX_LANE_STEPS - 1) / MAX_LANE_STEPS);
  }

  private void begin() {
    begunAtMicros = host.loop().nowMicros();
    turnsFromMicros = begunAtMicros;
    onTimeSinceMicros = begunAtMicros;
    delayMicros = 0;
    stepsTaken = 0;
    over = false;
    cohort.clear();
    cohort.set(host.self());
  }

  private void probe() {
    long now = host.loop().nowMicros();
    boolean late = now - probedAtMicros > 2 * stepMicros / PROBES_IN_STEP;
    probedAtMicros = now;
    boolean activeAndInTouch =
        failureDetector.inTouchMicros() > 0
            && host.layout().state(host.self()) != MemberState.JOINING;
    if ((activeAndInTouch && !wasActiveAndInTouch) || failureDetector.isImpaired(host.self())) {
      begin();
    }
    wasActiveAndInTouch = activeAndInTouch;
    if (over) {
      return;
    }
    if (stepsTaken == 0) {
      IntStream.of(host.layout().members())
          .filter(node -> failureDetector.isStarting(node) && !failureDetector.isImpaired(node))
          .forEach(cohort::set);
    }
    boolean unfit = late || (stepsTaken > 0 && !caughtUp.getAsBoolean());
    if (stepsTaken > 0 && isCopying.getAsBoolean()) {
      onTimeSinceMicros = now;
    } else if (unfit && delayMicros < MAX_DELAY_STEPS * stepMicros) {
      delayMicros += Math.min(stepMicros, now - onTimeSinceMicros);
      if (stepsTaken == 0) {
        // Else nodes that are late together would all go as soon as they are on time.
        turnsFromMicros = begunAtMicros + delayMicros;
      }
      onTimeSinceMicros = now;
    } else if (now - onTimeSinceMicros >= stepMicros && now >= nextTurnAtMicros()) {
      takeStep(now);
    }
  }

  private void takeStep(long nowMicros) {
    stepsTaken++;
    onTimeSinceMicros = nowMicros;
    over = isMostOfTheCluster() || (stepsTaken - 2) * lanesInStep() >= otherLanes().count();
    if (over) {
      LOG.debug(
          "It has taken all of its work on, in {} ms and among {} nodes that started together.",
          (nowMicros - begunAtMicros) / 1_000,
          cohort.cardinality());
    }
  }

  /**
   * Catching up takes some nodes a step longer than others, which would bunch their later steps.
   */
  private long nextTurnAtMicros() {
    boolean keepsItsPlace = stepsTaken > 0 && cohort.cardinality() > 1;
    return turnAtMicros() + (keepsItsPlace ? CATCH_UP_STEPS * stepMicros : 0);
  }

  /** When this node may take its first step. */
  private long turnAtMicros() {
    int ahead = isMostOfTheCluster() ? 0 : cohort.get(0, host.self()).cardinality();
    long spacing = Math.min(stepMicros, LAST_TURN_STEPS * stepMicros / cohort.cardinality());
    return turnsFromMicros + stepMicros + ahead * spacing;
  }

  /** When most nodes start together, the others can't have been doing their work. */
  private boolean isMostOfTheCluster() {
    return 2 * cohort.cardinality() > host.layout().members().length;
  }

  private IntStream otherLanes() {
    Layout layout = host.layout();
    return IntStream.of(layout.lanesHeldBy(host.self())).filter(lane -> lane != host.self());
  }
}
