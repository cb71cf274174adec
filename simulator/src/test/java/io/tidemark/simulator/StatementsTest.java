package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.node.DiskLoss;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.views.sql.SqlChange;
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
    awaitInForce(0);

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
    awaitInForce(0);

    assertThat(schemaAt(5)).isEqualTo(Schema.EMPTY);
    assertThat(confirms(5)).isFalse();
    cut.cancel();
    cluster.await("the schema", () -> schemaAt(5).version() == 1);
    assertThat(confirms(5)).isTrue();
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
    world.runFor(6 * SECOND);
    cluster.await(
        "a record of the loss",
        () -> {
          cluster.tellAll(lost, DiskLoss.Declaration.ACCEPT_LOSS);
          return cluster.running().stream().allMatch(node -> cluster.node(node).lossCount() > 0);
        });
    cluster.await("finals", cluster::finalsFlow);
    assertAllHave(schema);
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

  private void awaitInForce(int asked) {
    List<Boolean> done = new ArrayList<>();
    cluster.on(asked, node -> node.awaitInForce(() -> done.add(true)));
    cluster.await("the answer", () -> !done.isEmpty());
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
