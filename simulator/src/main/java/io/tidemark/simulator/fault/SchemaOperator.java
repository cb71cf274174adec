package io.tidemark.simulator.fault;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Field;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.IntStream;

/** Adds fields one by one. It asks two nodes at once, each under the schema that the node has. */
public final class SchemaOperator {
  private static final List<Field> FIELDS =
      List.of(
          new Field("card", Field.Type.STRING),
          new Field("score", Field.Type.BIGINT),
          new Field("note", Field.Type.STRING),
          new Field("vpn", Field.Type.BOOLEAN));

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;

  public SchemaOperator(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.draws = draws;
  }

  /** It goes on asking until it is cancelled. */
  public Cancellable start() {
    return world.loop().every(draws.roughly(200 * Micros.MILLI, 2 * Micros.SECOND), this::askTwo);
  }

  /**
   * Returns once every disk has all fields. The world has one list of changes, so a disaster must
   * not take the only nodes that know of one.
   */
  public void addAll() {
    Cancellable asking = world.loop().every(200 * Micros.MILLI, this::askTwo);
    world.runUntil(this::allHaveAll, 30 * Micros.SECOND);
    asking.cancel();
    Promise.RECOVERY.require(allHaveAll(), "waited 30 s for fields to be added");
    world.runFor(Micros.SECOND);
  }

  private boolean allHaveAll() {
    return IntStream.of(world.layout().members())
        .allMatch(node -> schemaAt(node).fields().equals(FIELDS));
  }

  private void askTwo() {
    for (int i = 0; i < 2; i++) {
      int node = draws.pick(world.layout().members());
      Schema schema = schemaAt(node);
      FIELDS.stream()
          .filter(field -> !schema.fields().contains(field))
          .findFirst()
          .map(
              field ->
                  new MemberChange.Define(
                      schema.version(), 0, 0, List.of(field), List.of(), List.of()))
          .ifPresent(change -> nodes.call(node, service -> service.propose(change, outcome -> {})));
    }
  }

  private Schema schemaAt(int node) {
    return world.machine(node).findHost().map(host -> host.layout().schema()).orElse(Schema.EMPTY);
  }
}
