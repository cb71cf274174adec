package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.node.DiskLoss.Declaration;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All disks of a lane come back with a statement that was lost, and nobody empties them. */
@Tag("slow")
class ReturningHoldersTest {
  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("horizon", "5s")), 0, 1, 2, 3);
  private final World world = cluster.world;
  private final List<Integer> lost = IntStream.of(world.layout().holders(0)).boxed().toList();
  private final int survivor =
      IntStream.range(0, 4).filter(node -> !lost.contains(node)).findFirst().orElseThrow();

  @Test
  void theyNeitherSaveNorAnswer() {
    List<SimulatedDisk> givenUp = loseAStatement();
    long window = world.layout().settings().windowOf(world.nowMicros());
    List<Receipt> receipts = new ArrayList<>();
    send(survivor, receipts);
    world.runFor(3 * SECOND);
    assertThat(receipts.remove(0)).isNotInstanceOf(Receipt.Refused.class);

    lost.forEach(node -> world.machine(node).crash());
    for (int node : lost) {
      world.machine(node).disk().rollBackTo(givenUp.get(lost.indexOf(node)));
      world.machine(node).start();
    }
    assertThat(world.runUntil(() -> lost.stream().allMatch(this::asksToBeEmptied), 5 * SECOND))
        .isTrue();
    world.network().isolate(survivor);
    for (int round = 0; round < 400; round++) {
      lost.stream().filter(cluster.running()::contains).forEach(node -> send(node, receipts));
      world.runFor(50 * MILLI);
    }

    assertThat(receipts).isNotEmpty().hasOnlyElementsOfType(Receipt.Refused.class);
    assertThat(lost).allMatch(this::asksToBeEmptied);
    assertThat(lost)
        .map(node -> totalAt(node, window))
        .hasOnlyElementsOfType(Answer.Unavailable.class);
  }

  private boolean asksToBeEmptied(int node) {
    return cluster.node(node).status().notReady().stream()
        .anyMatch(why -> why.endsWith("start it empty."));
  }

  private List<SimulatedDisk> loseAStatement() {
    world.machine(survivor).crash();
    world.runFor(SECOND);
    String text = "ALTER TABLE events ADD card STRING";
    cluster.agree(
        SqlChange.compile(text, Schema.EMPTY, world.layout().settings(), world.nowMicros())
            .orElseThrow());
    world.runFor(SECOND);
    lost.forEach(node -> world.machine(node).crash());
    var givenUp = lost.stream().map(node -> world.machine(node).disk().snapshot()).toList();
    cluster.empty(Set.copyOf(lost));
    world.machine(survivor).start();
    world.runFor(5 * SECOND);
    for (int round = 0; round < 30 && !cluster.finalsFlow(); round++) {
      cluster.tellAll(Set.copyOf(lost), Declaration.ACCEPT_LOSS);
      world.runFor(SECOND);
    }
    cluster.awaitWhole();
    cluster.awaitEndOfLoss();
    assertThat(world.machine(survivor).host().layout().schema()).isEqualTo(Schema.EMPTY);
    return givenUp;
  }

  private void send(int node, List<Receipt> into) {
    EventWriter batch = new EventWriter(64);
    batch.add(
        Event.authorization(node + "-" + world.nowMicros(), "k", 5).withSent(world.nowMicros()));
    cluster.on(node, one -> one.submit(batch.batch(), receipts -> into.add(receipts.get(0))));
  }

  private Answer totalAt(int node, long window) {
    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf("k"), "k", window);
    cluster.on(node, one -> one.querySender().ask(node, query, SECOND, answers::add));
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.get(0);
  }
}
