package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.Set;
import org.apache.kafka.connect.errors.RetriableException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A backlog outlives the node that has its hold. */
@Tag("slow")
class HoldFailoverTest extends TaskFixture {
  @Test
  void aBacklogOutlivesTheNodeThatItWasBeingSentTo() throws Exception {
    startCluster(spec(3).perProcess(1));
    Task sink = sink(holdNear(0), 0);
    long start = beginABacklog(sink);

    cluster.kill(0);
    Thread.sleep(2_000);
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** The seventh node shares the first one's region, and so holds no copy of its lane. */
  @Test
  void aBacklogOutlivesANodeThatTakesHoldsButNoRecords() throws Exception {
    startCluster(7);
    Task sink = sink(holdNear(0), 0);
    unread.add(partition(0));
    put(sink, plain(0, now()));
    TidemarkClient client = client();
    var name = new MovingHold(client, "kafka/test").nameOf(partition(0));
    int[] near = client.layout().nodesIn(client.layout().cluster().region(0));
    int home = client.findHold(near[0], name).get().isPresent() ? near[0] : near[1];
    for (int holder : client.layout().holders(home)) {
      while (client.findHold(holder, name).get().isEmpty()) {
        Thread.sleep(100);
        put(sink);
      }
    }
    long start = now();

    cluster.faults().jumpClock(home, 3_600_000);
    Thread.sleep(3_000);
    int retries = 0;
    for (int poll = 0; poll < 10; poll++) {
      try {
        sink.put(List.of(stamped(0, start)));
      } catch (RetriableException again) {
        retries++;
      }
      Thread.sleep(300);
    }

    assertThat(retries).isLessThan(5);
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void aBacklogOutlivesANodeThatHasLostItsHoldsUnnoticed() throws Exception {
    startCluster(3);
    subscribed = Set.of(partition(0));
    Task sink = sink(holdNear(0), 0);
    long start = beginABacklog(sink);
    awaitHoldOfTopics(sink, false);

    var hold = new MovingHold(client(), "kafka/test");
    assertThat(client().liftHold(0, hold.nameOf(partition(0))).get()).isTrue();
    assertThat(client().liftHold(0, hold.sharedName()).get()).isTrue();
    Thread.sleep(2_000);
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }
}
