package io.tidemark.simulator.fault;

import io.tidemark.host.MessageTopic;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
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

  private final SimulatedCluster nodes;
  private final World world;
  private final PowerFaults power;
  private final RandomDraws draws;
  private final int lane;
  private final List<Runnable> returns = new ArrayList<>();
  private final List<Integer> absent = new ArrayList<>();

  LaneFaults(SimulatedCluster nodes, PowerFaults power, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.power = power;
    this.draws = draws;
    lane = draws.pick(world.layout().members());
    LOG.info("The sequence aims at lane {}", lane);
  }

  /** The lane's voters, as its latest leader has named them. */
  List<Integer> voters() {
    return IntStream.of(nodes.replication().holders(lane)).boxed().toList();
  }

  /** One of these nodes, and if possible one that has not been taken away. */
  int pickPresent(List<Integer> nodes) {
    List<Integer> present = nodes.stream().filter(node -> !absent.contains(node)).toList();
    return draws.pick(present.isEmpty() ? nodes : present);
  }

  /** Whether a node is left that could stand in for one more holder. */
  boolean hasSpare() {
    return world.layout().members().length - absent.size() > world.layout().holdersPerLane();
  }

  /** Whether this is a message of the lane protocol about this lane. */
  boolean isSubjectOf(byte[] message) {
    byte[] start = MessageTopic.LANE.message(8).varint(lane).toBytes();
    return Arrays.equals(
        message, 0, Math.min(start.length, message.length), start, 0, start.length);
  }

  Absence anyAbsence() {
    return draws.pick(List.of(Absence.values()));
  }

  /** The node stays away until {@link #bringAllBack}. */
  void takeAway(int node, Absence how) {
    LOG.info("Node {} goes away by {}. The voters are {}", node, how, voters());
    absent.add(node);
    returns.add(
        switch (how) {
          case CRASH -> power.stop(SimulatedMachine::crash, node);
          case CUT -> world.network().isolate(node)::cancel;
          case SIGTERM -> power.terminate(nodes, node);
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
    awaitVoterChanges(draws.pick(1, 2, 2));
    world.runFor(draws.oneIn(4) ? 0 : draws.between(0, draws.pick(100, 300, 1_000) * Micros.MILLI));
  }

  /** Returns once a swap is over or overdue. */
  void awaitSwap() {
    awaitVoterChanges(2);
    world.runFor(draws.between(300 * Micros.MILLI, Micros.SECOND));
  }

  /** Returns at the moment when the leader is seen to have made another node a voter. */
  void awaitNewVoter() {
    List<Integer> before = voters();
    world.runUntil(() -> !before.containsAll(voters()), swapLimitMicros());
  }

  private long swapLimitMicros() {
    return world.layout().settings().awayAfterMicros() + 3 * Micros.SECOND;
  }

  private void awaitVoterChanges(int changes) {
    long deadline = world.nowMicros() + swapLimitMicros();
    for (int i = 0; i < changes; i++) {
      int[] before = nodes.replication().holders(lane);
      world.runUntil(
          () -> !Arrays.equals(before, nodes.replication().holders(lane)),
          deadline - world.nowMicros());
    }
  }

  /** Whether every node came to say that it is whole, so that another disk may be lost. */
  boolean awaitWhole() {
    boolean whole = await(nodes::isWhole, WHOLE_LIMIT_MICROS);
    LOG.info("Every node is whole: {}. The voters are {}", whole, voters());
    world.runFor(draws.between(SimulatedCluster.LOOK_AGAIN_MICROS, Micros.SECOND));
    return whole;
  }

  boolean await(BooleanSupplier condition, long limitMicros) {
    long deadline = world.nowMicros() + limitMicros;
    do {
      world.runFor(POLL_MICROS);
    } while (!condition.getAsBoolean() && world.nowMicros() < deadline);
    return condition.getAsBoolean();
  }
}
