package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.views.sql.SqlChange;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Statements take effect alike on every node, and stay in force. */
@Tag("slow")
class StatementsTest {
  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("horizon", "5s", "keep", "1m")), 0, 1, 2, 3, 4, 5);
  private final World world = cluster.world;

  @Test
  void ofTwoScriptsAtOnceAllNodesTakeTheSameOneWhole() {
    List<ChangeOutcome> outcomes = new ArrayList<>();
    for (int asked : List.of(0, 4)) {
      MemberChange change = script("f" + asked);
      cluster.on(asked, node -> node.propose(change, outcomes::add));
    }
    cluster.await("both verdicts", () -> outcomes.size() == 2);
    assertThat(awaitInForce(0)).isTrue();

    assertThat(outcomes).containsOnlyOnce(new ChangeOutcome.Rejected(Schema.OVERTAKEN));
    Schema schema = world.layout().schema();
    assertThat(schema.views())
        .map(Schema.SavedView::name)
        .containsExactly("by_" + schema.fields().get(0).name());
    assertThat(schema.views().get(0).sinceMicros())
        .isBetween(world.nowMicros() - 2 * SECOND, world.nowMicros());
    assertAllHave(schema);
  }

  @Test
  void aNodeThatWasCutOffDoesNotVouchForItsSchemaOnceTheAnswerIsOut() {
    Cancellable cut = world.network().isolate(5);
    cluster.agree(script("card"));
    assertThat(awaitInForce(0)).isTrue();

    assertThat(schemaAt(5)).isEqualTo(Schema.EMPTY);
    assertThat(confirms(5)).isFalse();
    cut.cancel();
    cluster.await("the schema", () -> schemaAt(5).version() == 1);
    assertThat(confirms(5)).isTrue();
  }

  @Test
  void aStatementIsNotInForceWhileANodeBeyondACutWouldVouchForTheOldSchema() {
    Set<Integer> far = Set.of(5, world.layout().holders(5)[1]);
    int asked = far.contains(0) ? 1 : 0;
    List<ChangeOutcome> outcomes = new ArrayList<>();
    world
        .network()
        .drop(
            (from, to, message) ->
                far.contains(to)
                    && new String(message, StandardCharsets.ISO_8859_1).contains("by_card")
                    && message[0] != MessageTopic.LANE.code());
    cluster.on(asked, node -> node.propose(script("card"), outcomes::add));
    cluster.await("the verdict", () -> !outcomes.isEmpty());
    world.network().drop((from, to, message) -> far.contains(from) != far.contains(to));

    assertThat(outcomes.get(0)).isInstanceOf(ChangeOutcome.Accepted.class);
    assertThat(awaitInForce(asked)).isFalse();
    assertThat(schemaAt(5)).isEqualTo(Schema.EMPTY);
  }

  @Test
  void theSavedValuesOfALostFieldNeverGetTheNameOfALaterOne() {
    BareCluster three = new BareCluster(Settings.of(Map.of("horizon", "5s")), 0, 1, 2);
    World small = three.world;
    Cancellable deaf =
        small
            .network()
            .drop(
                (from, to, message) ->
                    to == 2 && (from == 0 || message[0] != MessageTopic.LANE.code()));
    three.agreeAt(0, script("card"));
    long lostView = small.layout().schema().views().get(0).id();
    small.runFor(SECOND / 2);
    long sent = small.nowMicros();
    EventWriter batch = new EventWriter(64);
    batch.add(Event.signal("e", "k").withFields(List.of("4111")).withSent(sent));
    three.on(1, node -> node.submit(batch.batch(), receipts -> {}));
    small.runFor(SECOND);
    three.empty(Set.of(0, 1));
    small.runFor(SECOND);
    deaf.cancel();
    acceptLoss(three, Set.of(0, 1));
    three.awaitEndOfLoss();
    three.agreeAt(2, script("country"));

    List<Answer> answers = new ArrayList<>();
    int partition = small.layout().partitionOf("k");
    for (Query query :
        List.of(
            new Query.FindEvent(partition, "k", Kind.SIGNAL, "e", sent),
            new Query.Alerts(
                partition,
                lostView,
                AlertPosition.before(small.nowMicros() / SECOND * SECOND + 2 * SECOND)))) {
      int before = answers.size();
      three.on(2, node -> node.querySender().ask(2, query, 5 * SECOND, answers::add));
      three.await("an answer", () -> answers.size() > before);
    }
    assertThat(((Answer.Found) answers.get(0)).event().fields()).isEmpty();
    assertThat(answers.get(1)).isEqualTo(AlertSubscription.OVER);
  }

  @Test
  void nodesVouchForTheirSchemaWhileAHoldKeepsFinalsBack() {
    cluster.on(1, node -> node.hold("h", world.nowMicros(), "token"));
    world.runFor(7 * SECOND / 2);

    assertThat(cluster.finalsFlow()).isFalse();
    assertThat(confirms(3)).isTrue();
  }

  @Test
  void theyOutliveKeepARestartOfAllAJoinAndAnAcceptedLoss() {
    cluster.agree(script("card"));
    Schema schema = world.layout().schema();
    world.runFor(150 * SECOND);
    world.machines().forEach(machine -> machine.crash());
    world.machine(2).disk().wipe();
    world.machines().forEach(machine -> machine.start());
    world.runFor(SECOND);
    cluster.awaitWhole();
    assertAllHave(schema);

    cluster.agree(BareCluster.join(1));
    world.machine(6).start();
    world.runFor(10 * SECOND);
    cluster.awaitWhole();
    assertAllHave(schema);

    Set<Integer> lost = Set.of(0, world.layout().holders(0)[1]);
    cluster.empty(lost);
    acceptLoss(cluster, lost);
    assertAllHave(schema);
  }

  private static void acceptLoss(BareCluster cluster, Set<Integer> lost) {
    cluster.world.runFor(6 * SECOND);
    cluster.await(
        "a record of the loss",
        () -> {
          cluster.tellAll(lost, DiskLoss.Declaration.ACCEPT_LOSS);
          return cluster.running().stream().allMatch(node -> cluster.node(node).lossCount() > 0);
        });
    cluster.await("finals", cluster::finalsFlow);
  }

  private MemberChange script(String field) {
    String text =
        "ALTER TABLE events ADD X STRING; CREATE VIEW by_X AS SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY X, window_start, window_end";
    return SqlChange.compile(
            text.replace("X", field),
            world.layout().schema(),
            world.layout().settings(),
            world.nowMicros())
        .orElseThrow();
  }

  private boolean awaitInForce(int asked) {
    List<Boolean> done = new ArrayList<>();
    long beginMicros =
        schemaAt(asked).views().stream().mapToLong(Schema.SavedView::sinceMicros).max().orElse(0);
    cluster.on(asked, node -> node.awaitInForce(beginMicros, done::add));
    cluster.await("the answer", () -> !done.isEmpty());
    return done.get(0);
  }

  private boolean confirms(int asked) {
    List<Boolean> answers = new ArrayList<>();
    cluster.on(asked, node -> node.confirmNewest(schemaAt(asked), answers::add));
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.get(0);
  }

  private Schema schemaAt(int node) {
    return world.machine(node).host().layout().schema();
  }

  private void assertAllHave(Schema schema) {
    assertThat(cluster.running()).map(this::schemaAt).containsOnly(schema);
  }
}
