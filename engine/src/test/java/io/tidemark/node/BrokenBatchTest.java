package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrokenBatchTest {
  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final List<Receipt> receipts = new ArrayList<>();
  private Node node;

  @Test
  void nothingOfABatchThatBreaksOffIsSavedThoughItsNeighboursInTheEntryAre() {
    world.boot(
        host -> {
          node = Node.open(host);
          return node::receive;
        });
    world.runFor(3_500 * Micros.MILLI);
    submit(0, 1);
    assertThatThrownBy(() -> submit(1, 10, 20, 30)).isInstanceOf(MalformedException.class);
    submit(0, 100);
    world.runFor(2 * Micros.SECOND);

    long window = ((Receipt.Saved) receipts.get(0)).stamp().window(Micros.SECOND);
    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf("m"), "m", window);
    node.querySender().ask(0, query, Micros.SECOND, answers::add);
    world.runFor(2 * Micros.SECOND);

    assertThat(receipts).hasSize(2);
    assertThat(((Answer.OneResult) answers.get(0)).result().totals().sum()).isEqualTo(101);
  }

  private void submit(int cutBytes, long... amounts) {
    EventWriter rows = new EventWriter(64);
    for (long amount : amounts) {
      rows.add(Event.authorization("a" + amount, "m", amount).withSent(world.nowMicros()));
    }
    node.submit(
        new EventBatch(rows.array(), 0, rows.size() - cutBytes), all -> receipts.add(all.get(0)));
  }
}
