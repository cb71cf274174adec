package io.tidemark.simulator.fault;

import io.tidemark.host.Topic;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that long fault sequences share. They make one lane change its holders, and wait for
 * the cluster to react. Each step runs the world until it is done.
 */
final class LaneFaults {
  enum Absence {
    CRASH,
    CUT,
    SIGTERM
  }

  private static final Logger LOG = LoggerFactory.getLogger(LaneFaults.class);
  private static final long POLL_MICROS = 100 * Micros.MILLI;
  private static final long WHOLE_LIMIT_MICROS = 20 * Micros.SECOND;

  private final Fleet fleet;
  private final World world;
  private final Power power;
  private final Dice dice;
  private final int lane;
  private final List<Runnable> returns = new ArrayList<>();
  private final List<Integer> absent = new ArrayList<>();

  LaneFaults(Fleet fleet, Power power, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.power = power;
    this.dice = dice;
    lane = dice.pick(world.layout().members());
    LOG.info("The sequence aims at lane {}", lane);
  }

  /** The lane's voters, as its latest leader has named them. */
  List<Integer> voters() {
    return IntStream.of(fleet.ledger().holders(lane)).boxed().toList();
  }

  /** One of these nodes, and if possible one that has not been taken away. */
  int pickPresent(List<Integer> nodes) {
    List<Integer> present = nodes.stream().filter(node -> !absent.contains(node)).toList();
    return dice.pick(present.isEmpty() ? nodes : present);
  }

  /** Whether a node is left that could stand in for one more holder. */
  boolean hasSpare() {
    return world.layout().members().length - absent.size() > world.layout().settings().replicas();
  }

  /** Whether this is a message of the lane protocol about this lane. */
  boolean isSubjectOf(byte[] message) {
    byte[] start = Topic.LANE.message(8).varint(lane).toBytes();
    return Arrays.equals(
        message, 0, Math.min(start.length, message.length), start, 0, start.length);
  }

  Absence anyAbsence() {
    return dice.pick(List.of(Absence.values()));
  }

  /** The node stays away until {@link #bringAllBack}. */
  void takeAway(int node, Absence how) {
    LOG.info("Node {} goes away by {}. The voters are {}", node, how, voters());
    absent.add(node);
    returns.add(
        switch (how) {
          case CRASH -> power.stop(Machine::crash, node);
          case CUT -> world.network().isolate(node)::cancel;
          case SIGTERM -> power.terminate(fleet, node);
        });
  }

  void bringAllBack() {
    LOG.info("Nodes {} come back. The voters are {}", absent, voters());
    returns.forEach(Runnable::run);
    returns.clear();
    absent.clear();
  }

  /**
   * Returns in the midst of a change of holders or soon after it, or once a change is overdue. A
   * swap alters the voters twice: when it begins, and when it ends.
   */
  void awaitMomentInSwap() {
    awaitVoterChanges(dice.pick(1, 2, 2));
    world.runFor(dice.oneIn(4) ? 0 : dice.between(0, dice.pick(100, 300, 1_000) * Micros.MILLI));
  }

  /** Returns once a swap is over or overdue. */
  void awaitSwap() {
    awaitVoterChanges(2);
    world.runFor(dice.between(300 * Micros.MILLI, Micros.SECOND));
  }

  /** Returns at the moment when the leader is seen to have made another node a voter. */
  void awaitNewVoter() {
    List<Integer> before = voters();
    world.runUntil(() -> !before.containsAll(voters()), swapLimitMicros());
  }

  private long swapLimitMicros() {
    return world.layout().settings().awayAfter() + 3 * Micros.SECOND;
  }

  private void awaitVoterChanges(int changes) {
    long deadline = world.now() + swapLimitMicros();
    for (int i = 0; i < changes; i++) {
      int[] before = fleet.ledger().holders(lane);
      world.runUntil(
          () -> !Arrays.equals(before, fleet.ledger().holders(lane)), deadline - world.now());
    }
  }

  /** Whether every node came to say that it is whole, so that another disk may be lost. */
  boolean awaitWhole() {
    boolean whole = await(fleet::isWhole, WHOLE_LIMIT_MICROS);
    LOG.info("Every node is whole: {}. The voters are {}", whole, voters());
    world.runFor(dice.between(Fleet.LOOK_AGAIN, Micros.SECOND));
    return whole;
  }

  boolean await(BooleanSupplier condition, long limitMicros) {
    long deadline = world.now() + limitMicros;
    do {
      world.runFor(POLL_MICROS);
    } while (!condition.getAsBoolean() && world.now() < deadline);
    return condition.getAsBoolean();
  }
}
