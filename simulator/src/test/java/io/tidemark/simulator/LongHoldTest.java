package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A hold keeps finals far behind, and the owners have no room for the events in between. */
@Tag("slow")
class LongHoldTest {
  private static final long SECOND = Micros.SECOND;
  private static final String KEY = "shop";
  private static final int SECONDS = 30;
  private static final int EVENTS_PER_SECOND = 3_000;

  private final World world =
      new World(1, Cluster.standard(3, Settings.of(Map.of("partitions", "1", "horizon", "60s"))));
  private final Node[] nodes = new Node[3];

  @Test
  void lookUpsDenyWhatIsAbsentAndNothingThatWasSaved() {
    world.machines().forEach(machine -> machine.setMemoryBudget(4 << 20));
    world.boot(host -> (nodes[host.self()] = Node.open(host, 4096))::receive);
    assertThat(world.runUntil(this::areReady, 30 * SECOND)).isTrue();
    world.runFor(SECOND);
    long heldFrom = nodes[1].promisedMicros() + SECOND;
    onLoop(1, node -> assertThat(node.hold("slow", heldFrom, "token")).isNull());
    for (int second = 0; second < SECONDS; second++) {
      save(second + "-", EVENTS_PER_SECOND);
      world.runFor(SECOND / 2);
    }
    for (int owner = 0; owner < nodes.length; owner++) {
      assertThat(find(owner, "unpaid")).isInstanceOf(Answer.NotFound.class);
      save(owner + "new", 1);
      assertThat(find(owner, owner + "new0")).isInstanceOf(Answer.Found.class);
    }
    for (int second = 0; second < SECONDS; second++) {
      assertThat(find(0, second + "-0"))
          .isInstanceOfAny(Answer.Found.class, Answer.Unavailable.class);
    }
  }

  private boolean areReady() {
    return List.of(nodes).stream().allMatch(node -> node.status().ready());
  }

  private void save(String prefix, int count) {
    EventWriter run = new EventWriter(1 << 10);
    for (int i = 0; i < count; i++) {
      run.add(Event.authorization(prefix + i, KEY, 1).withSent(world.nowMicros()));
    }
    List<Receipt> got = new ArrayList<>();
    onLoop(
        2,
        node ->
            node.submit(
                run.batch(), all -> IntStream.range(0, count).forEach(i -> got.add(all.get(i)))));
    assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
    assertThat(got).hasOnlyElementsOfType(Receipt.Saved.class);
  }

  private Answer find(int owner, String id) {
    Query query = new Query.FindEvent(0, KEY, Kind.AUTHORIZATION, id, null);
    List<Answer> got = new ArrayList<>();
    onLoop(owner, node -> node.querySender().ask(owner, query, 0, got::add));
    assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
    return got.get(0);
  }

  private void onLoop(int node, Consumer<Node> call) {
    world.machine(node).host().loop().execute(() -> call.accept(nodes[node]));
  }
}
