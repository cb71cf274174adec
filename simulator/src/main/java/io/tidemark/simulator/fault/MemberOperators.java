package io.tidemark.simulator.fault;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * People who add and remove nodes, and change the placement. They ask any node, often two at once,
 * and ask again when they hear nothing. They start a new node some time after it has joined, and
 * destroy a removed one's disk, though sometimes only after leaving it to run for a while.
 */
public final class MemberOperators {
  private static final Logger LOG = LoggerFactory.getLogger(MemberOperators.class);
  private static final int MAX_JOINERS = 6;
  private static final long ASK_AGAIN_MICROS = 2 * Micros.SECOND;

  private final SimulatedCluster simulatedCluster;
  private final World world;
  private final RandomDraws draws;
  private final PowerFaults power;
  private Layout handled;
  private int joiners;

  MemberOperators(SimulatedCluster nodes, PowerFaults power, RandomDraws draws) {
    this.simulatedCluster = nodes;
    this.world = nodes.world();
    this.draws = draws;
    this.power = power;
    handled = world.layout();
    world.onNewLayout(this::follow);
  }

  /**
   * Adds up to three nodes, unless the cluster has only one. Returns what makes the operators give
   * up asking.
   */
  Runnable add() {
    int regions = world.layout().cluster().regions().names().size();
    return add(() -> draws.below(regions));
  }

  private Runnable add(IntSupplier region) {
    int count = Math.min(draws.pick(1, 1, 2, 3), MAX_JOINERS - joiners);
    List<MemberChange.Joiner> nodes =
        IntStream.range(0, count)
            .mapToObj(i -> new MemberChange.Joiner("new-" + joiners++, region.getAsInt(), Map.of()))
            .toList();
    return count == 0 || simulatedCluster.size() == 1
        ? () -> {}
        : insist(new MemberChange.Join(nodes));
  }

  Runnable remove(int node) {
    int other = draws.below(simulatedCluster.size());
    return insist(
        new MemberChange.Leave(
            draws.oneIn(4) && other != node ? List.of(node, other) : List.of(node)));
  }

  /** A region that is added gets nodes soon afterwards. */
  Runnable configure() {
    int regions = world.layout().cluster().regions().names().size();
    List<Runnable> giveUp =
        new ArrayList<>(List.of(insist(ConfigurationDraw.of(world.layout(), draws))));
    Runnable populate =
        () -> {
          if (world.layout().cluster().regions().names().size() > regions) {
            giveUp.add(add(() -> regions));
          }
        };
    giveUp.add(
        world.loop().schedule(draws.roughly(Micros.SECOND / 2, 3 * Micros.SECOND), populate)
            ::cancel);
    return () -> giveUp.forEach(Runnable::run);
  }

  Runnable insist(MemberChange change) {
    LOG.info("An operator asks for {}", change);
    simulatedCluster.allowances().changeAskedFor();
    boolean[] decided = {false};
    Runnable ask =
        () -> {
          for (int i = draws.pick(1, 1, 2); i > 0 && !decided[0]; i--) {
            simulatedCluster.call(
                draws.below(simulatedCluster.size()),
                service -> service.propose(change, outcome -> decided[0] |= isDecided(outcome)));
          }
        };
    ask.run();
    Cancellable again = world.loop().every(ASK_AGAIN_MICROS, ask);
    return again::cancel;
  }

  private boolean isDecided(ChangeOutcome outcome) {
    if (outcome instanceof ChangeOutcome.Accepted accepted) {
      Promise.MEMBERS_AGREE.require(
          accepted.layout().version() <= world.layout().version(),
          "a change was called accepted that no node has adopted");
    }
    return !(outcome instanceof ChangeOutcome.Unknown);
  }

  private void follow(Layout layout) {
    for (int node = 0; node < layout.cluster().size(); node++) {
      SimulatedMachine machine = world.machine(node);
      if (node >= handled.cluster().size()) {
        world
            .loop()
            .schedule(
                draws.roughly(1, 2 * Micros.SECOND), power.stop(SimulatedMachine::kill, node));
      }
      if (!layout.isMember(node) && (node >= handled.cluster().size() || handled.isMember(node))) {
        world.loop().schedule(draws.pick(0, 0, 3) * Micros.SECOND, () -> destroy(machine));
      }
    }
    handled = layout;
  }

  private void destroy(SimulatedMachine machine) {
    LOG.info("Node {} is removed, and its disk is destroyed", machine.node());
    simulatedCluster.allowances().destroying(machine.node(), machine.disk());
    power.stop(SimulatedMachine::crash, machine.node());
    machine.disk().wipe();
  }
}
