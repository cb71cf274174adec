package io.tidemark.simulator.fault;

import io.tidemark.recovery.identity.FoundOutcome;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Optional;
import java.util.stream.IntStream;

/** Operators who found a cluster on empty nodes. They ask any node, often two at once. */
public final class Founder {
  private static final long ASK_AGAIN_MICROS = 700 * Micros.MILLI;

  private final SimulatedCluster nodes;
  private final RandomDraws draws;
  private boolean founded;

  public Founder(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.draws = draws;
  }

  /** Runs the world until a node has the new identity. Nodes may fail meanwhile. */
  public void found(Nemesis nemesis) {
    World world = nodes.world();
    for (int i = draws.below(4); i > 0; i--) {
      Fault fault = draws.pick(Disasters.DURING_A_COMMAND);
      int node = draws.below(nodes.size());
      long lastingMicros = draws.roughly(Micros.MILLI, Micros.SECOND);
      world
          .loop()
          .schedule(
              draws.between(0, Micros.SECOND), () -> nemesis.strike(fault, node, lastingMicros));
    }
    ask();
    Cancellable asking = world.loop().every(ASK_AGAIN_MICROS, this::ask);
    world.runFor(2 * Micros.SECOND);
    for (int second = 0; second < 30 && waiting().count() == nodes.size(); second++) {
      world.runFor(Micros.SECOND);
    }
    asking.cancel();
  }

  private IntStream waiting() {
    return IntStream.range(0, nodes.size())
        .filter(
            node -> !nodes.world().machine(node).isUp() || nodes.status(node).foundCode() != null);
  }

  private void ask() {
    for (int i = draws.pick(1, 2); i > 0; i--) {
      nodes.call(
          draws.below(nodes.size()),
          service ->
              Optional.ofNullable(service.status().foundCode())
                  .ifPresent(code -> service.found(code, this::note)));
    }
  }

  private void note(FoundOutcome outcome) {
    if (outcome.kind() == FoundOutcome.Kind.FOUNDED) {
      Promise.FOUNDED_ONLY_ON_REQUEST.require(!founded, "two clusters were founded");
      founded = true;
    }
  }
}
