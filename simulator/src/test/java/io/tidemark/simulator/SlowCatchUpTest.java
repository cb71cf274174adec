package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An owner hears its peers again long before its feeds bring what it has missed. */
@Tag("slow")
class SlowCatchUpTest {
  private static final String KEY = "shop";

  private final BareCluster cluster = new BareCluster(0, 1, 2, 3, 4);
  private final World world = cluster.world;
  private final int partition = world.layout().partitionOf(KEY);
  private final int owner = world.layout().owners(partition)[0];
  private final int home = (owner + 1) % 5;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void itRefusesUntilItHasThoseEventsAndNoLonger(boolean isPause, boolean isHeld) {
    if (isHeld) {
      cluster.on(home, node -> node.hold("batch", node.promisedMicros(), ""));
    }
    Cancellable feeds =
        world
            .network()
            .drop((from, to, message) -> to == owner && message[0] == MessageTopic.ROUTE.code());
    Cancellable outage = isPause ? pause() : world.network().isolate(owner);
    world.runFor(3 * SECOND);
    long window = pay();
    outage.cancel();

    for (int i = 0; i < 30; i++) {
      // It may get the payment from another owner's snapshot.
      if (totals(window) instanceof Answer.Blocks answer) {
        assertHasPayment(answer);
      }
      world.runFor(SECOND / 2);
    }
    feeds.cancel();
    cluster.await("an answer", () -> totals(window) instanceof Answer.Blocks);

    var answer = (Answer.Blocks) totals(window);
    assertHasPayment(answer);
    assertThat(answer.blocks().get(0).completeBeforeMicros() < window).isEqualTo(isHeld);
  }

  private static void assertHasPayment(Answer.Blocks answer) {
    assertThat(answer.blocks().get(0).toList())
        .map(one -> one.totals().sum())
        .containsExactly(900L);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aHoldDoesNotProlongTheRefusal(boolean isPause) {
    cluster.on(home, node -> node.hold("batch", node.promisedMicros(), ""));
    Cancellable outage = isPause ? pause() : world.network().isolate(owner);
    world.runFor(3 * SECOND);
    long window = pay();
    outage.cancel();
    world.runFor(4 * SECOND);

    assertThat(totals(window))
        .isInstanceOfSatisfying(
            Answer.Blocks.class,
            held -> assertThat(held.blocks().get(0).completeBeforeMicros()).isLessThan(window));
  }

  private Cancellable pause() {
    world.machine(owner).pause();
    return world.machine(owner)::resume;
  }

  private long pay() {
    var batch = new EventWriter(64);
    batch.add(Event.authorization("a", KEY, 900).withSent(world.nowMicros()));
    List<Receipts> receipts = new ArrayList<>();
    cluster.on(home, node -> node.submit(batch.batch(), receipts::add));
    cluster.await("a receipt", () -> !receipts.isEmpty());
    var saved = (Receipt.Saved) receipts.get(0).get(0);
    return world.layout().settings().windowOf(saved.stamp().midpoint());
  }

  private Answer totals(long window) {
    var query = new Query.RecentTotals(partition, List.of(KEY), window, 1, false);
    List<Answer> answers = new ArrayList<>();
    cluster.on(owner, node -> node.querySender().ask(owner, query, 0, answers::add));
    assertThat(world.runUntil(() -> !answers.isEmpty(), SECOND)).isTrue();
    return answers.get(0);
  }
}
