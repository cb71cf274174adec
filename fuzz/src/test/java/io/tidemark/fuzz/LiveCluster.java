package io.tidemark.fuzz;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.event.EventBatch;
import io.tidemark.node.Node;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Production nodes in a simulated world, with a little of every kind of work. Always the same. */
final class LiveCluster {
  private static final long SEGMENT_BYTES = 2 << 10;

  private final World world;
  private final Map<Integer, Node> nodes = new HashMap<>();

  LiveCluster(int size) {
    this(size, Map.of());
  }

  LiveCluster(int size, Map<String, String> settings) {
    // Nodes that are close together get through more protocol in each simulated second.
    Regions nearby = new Regions(List.of("here"), List.of(List.of(4)));
    List<Member> members =
        IntStream.range(0, size).mapToObj(node -> new Member("n" + node, 0)).toList();
    world = new World(1, new Cluster(members, nearby, Settings.of(settings)));
  }

  /** For inputs that lie in good form, which no decoder can see through. */
  LiveCluster mayHaltByName() {
    world.onHalt(
        (node, reason, cause) -> {
          if (!isNamed(cause)) {
            throw new AssertionError("Node " + node + " halted by a stray exception.", cause);
          }
        });
    return this;
  }

  /** Whether our own code threw it on purpose, and says why. */
  static boolean isNamed(Throwable cause) {
    return cause == null
        || cause.getMessage() != null
            && cause.getStackTrace()[0].getClassName().startsWith("io.tidemark.")
            && (cause instanceof IllegalStateException
                || cause instanceof IOException
                || cause.getClass().getName().startsWith("io.tidemark."));
  }

  /** Every message passes through {@code wire} before its node sees it. */
  LiveCluster boot(UnaryOperator<byte[]> wire) {
    world.boot(
        host -> {
          Node node = Node.open(host, SEGMENT_BYTES);
          nodes.put(host.self(), node);
          host.loop().every(300 * Micros.MILLI, () -> submit(node));
          if (host.self() == 0) {
            host.loop().every(1_300 * Micros.MILLI, () -> inquire(node));
          }
          return (from, message) -> node.receive(from, wire.apply(message));
        });
    return this;
  }

  World world() {
    return world;
  }

  Node node(int number) {
    return nodes.get(number);
  }

  void propose(MemberChange change) {
    world.machine(0).host().loop().execute(() -> node(0).propose(change, outcome -> {}));
  }

  private void submit(Node node) {
    byte[] events = SeedSamples.events(world.nowMicros());
    node.submit(new EventBatch(events), receipts -> {});
  }

  private void inquire(Node node) {
    node.status();
    node.survey(seen -> {});
    for (Query query : SeedSamples.queries(world.layout())) {
      node.querySender()
          .ask(world.layout().founding().size() - 1, query, 100 * Micros.MILLI, answer -> {});
    }
  }
}
