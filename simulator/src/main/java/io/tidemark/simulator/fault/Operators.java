package io.tidemark.simulator.fault;

import io.tidemark.cluster.Change;
import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * People who add and remove nodes. They ask any node, often two at once, and ask again when they
 * hear nothing. They start a new node some time after it has joined, and destroy a removed one's
 * disk, though sometimes only after leaving it to run for a while.
 */
public final class Operators {
  private static final Logger LOG = LoggerFactory.getLogger(Operators.class);
  private static final int MOST_JOINERS = 6;
  private static final long ASK_AGAIN_MICROS = 2 * Micros.SECOND;

  private final Fleet fleet;
  private final World world;
  private final Dice dice;
  private final Power power;
  private Layout handled;
  private int joiners;

  Operators(Fleet fleet, Power power, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.dice = dice;
    this.power = power;
    handled = world.layout();
    world.onNewLayout(this::follow);
  }

  /**
   * Adds up to three nodes, unless the cluster has only one. Returns what makes the operators give
   * up asking.
   */
  Runnable add() {
    int count = Math.min(dice.pick(1, 1, 2, 3), MOST_JOINERS - joiners);
    int regions = world.layout().cluster().regions().names().size();
    List<Change.Joiner> nodes =
        IntStream.range(0, count)
            .mapToObj(i -> new Change.Joiner("new-" + joiners++, dice.below(regions), Map.of()))
            .toList();
    return count == 0 || fleet.size() == 1 ? () -> {} : insist(new Change.Join(nodes));
  }

  Runnable remove(int node) {
    int other = dice.below(fleet.size());
    return insist(
        new Change.Leave(dice.oneIn(4) && other != node ? List.of(node, other) : List.of(node)));
  }

  private Runnable insist(Change change) {
    LOG.info("An operator asks for {}", change);
    fleet.excuses().changeAskedFor();
    boolean[] decided = {false};
    Runnable ask =
        () -> {
          for (int i = dice.pick(1, 1, 2); i > 0 && !decided[0]; i--) {
            fleet.call(
                dice.below(fleet.size()),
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
      Machine machine = world.machine(node);
      if (node >= handled.cluster().size()) {
        world.loop().schedule(dice.roughly(1, 2 * Micros.SECOND), power.stop(Machine::kill, node));
      }
      if (!layout.isMember(node) && (node >= handled.cluster().size() || handled.isMember(node))) {
        world.loop().schedule(dice.pick(0, 0, 3) * Micros.SECOND, () -> scrap(machine));
      }
    }
    handled = layout;
  }

  private void scrap(Machine machine) {
    LOG.info("Node {} is removed, and its disk is destroyed", machine.node());
    power.stop(Machine::crash, machine.node());
    machine.disk().wipe();
  }
}
