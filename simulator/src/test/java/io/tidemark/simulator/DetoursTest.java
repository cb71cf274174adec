package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whole nodes beside broken links. The lanes' own stories are in {@code lane.BrokenLinksTest}. */
@Tag("slow")
class DetoursTest {
  private World world;
  private Node[] nodes;

  /** Its clock must be checked against most regions, which only gossip can do. */
  @Test
  void aNodeThatReachesOnlyOneOtherGossipsThroughItAndLeadsItsLane() {
    boot(6);
    world.network().drop((from, to, message) -> from * to == 0 && from + to < 5);
    assertThat(world.runUntil(() -> nodes[0].status().clockTrusted(), 10 * SECOND)).isTrue();
    assertThat(world.runUntil(() -> nodes[0].lanes().get(0).leads(), 10 * SECOND)).isTrue();
  }

  @Test
  void aNodeThatHearsButIsNotHeardAsksThroughAProxy() {
    askAcrossACut(0, 1);
  }

  @Test
  void aNodeThatIsHeardButDoesNotHearGetsItsAnswersThroughAProxy() {
    askAcrossACut(1, 0);
  }

  private void askAcrossACut(int from, int to) {
    boot(3);
    awaitReady();
    world.network().cutOneWay(from, to);
    world.runFor(2 * SECOND);
    List<Answer> answers = new ArrayList<>();
    Query query =
        new Query.FindEvent(world.layout().partitionOf("k"), "k", Kind.AUTHORIZATION, "id", null);
    call(0, node -> node.querySender().ask(1, query, 2 * SECOND, answers::add));
    world.runFor(3 * SECOND);
    assertThat(answers).singleElement().isInstanceOf(Answer.NotFound.class);
  }

  @Test
  void anEmptiedNodeCopiesItsHistoryThoughItReachesNoHolderOfItsLane() {
    boot(6);
    awaitReady();
    world.runFor(5 * SECOND);
    world.machine(0).crash();
    world.machine(0).disk().wipe();
    for (int holder : world.layout().holders(0)) {
      world.network().cutOneWay(0, holder);
      world.network().cutOneWay(holder, 0);
    }
    world.machine(0).start();
    world.runFor(SECOND);
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 30 * SECOND)).isTrue();
  }

  @Test
  void aNodeThatReturnsBehindBrokenLinksGetsItsSeatsBack() {
    boot(6, Settings.of(Map.of("away_after", "1s")));
    awaitReady();
    BooleanSupplier seated =
        () -> IntStream.of(nodes[1].lanes().get(1).holders()).anyMatch(n -> n == 0);
    assertThat(seated.getAsBoolean()).isTrue();
    world.machine(0).crash();
    assertThat(world.runUntil(() -> !seated.getAsBoolean(), 10 * SECOND)).isTrue();
    world.network().drop((from, to, message) -> from * to == 0 && from + to < 5);
    // The one node that it reaches forwards its messages, but has no news of it to pass on.
    world
        .network()
        .drop((from, to, message) -> from * to == 0 && message[0] == MessageTopic.GOSSIP.code());
    world.machine(0).start();
    assertThat(world.runUntil(seated, 30 * SECOND)).isTrue();
    assertThat(world.runUntil(() -> !seated.getAsBoolean(), 10 * SECOND)).isFalse();
  }

  @Test
  void nothingIsForwardedInCalm() {
    boot(12);
    awaitReady();
    long before = forwarded();
    world.runFor(10 * SECOND);
    assertThat(forwarded()).isEqualTo(before);
  }

  private long forwarded() {
    return IntStream.range(0, nodes.length)
        .mapToLong(node -> world.machine(node).host().counters().get(Counter.MESSAGES_FORWARDED))
        .sum();
  }

  private void call(int node, Consumer<Node> call) {
    world.machine(node).host().loop().execute(() -> call.accept(nodes[node]));
  }

  private void boot(int size) {
    boot(size, Settings.DEFAULTS);
  }

  private void boot(int size, Settings settings) {
    world = new World(1, Cluster.standard(size, settings));
    nodes = new Node[size];
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
  }

  private void awaitReady() {
    assertThat(
            world.runUntil(
                () -> Stream.of(nodes).allMatch(node -> node.status().ready()), 30 * SECOND))
        .isTrue();
  }
}
