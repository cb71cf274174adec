package io.tidemark.kafka;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.result.Stage;
import io.tidemark.server.runtime.ClockSpec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The holds of tasks and partitions that get no records. */
@Tag("slow")
class IdleHoldTest extends TaskFixture {
  @Test
  void aTaskWithoutPartitionsLetsFinalsComeAndStillCoversItsFirst() throws Exception {
    startCluster(1);
    Task idle = sink(HOLD);
    pollForAWhile(idle);
    TidemarkClient client = client();
    long window = client.layout().settings().windowOf(now());
    while (client.result("m42", window, Duration.ZERO).get().stage() != Stage.FINAL) {
      Thread.sleep(100);
      put(idle);
    }

    hasUnassignedPartition = true;
    long start = now();
    pollForAWhile(idle);
    idle.open(List.of(partition(0)));
    hasUnassignedPartition = false;
    put(idle, stamped(0, start));

    assertThat(deadLettersOnceCommitted(idle)).isEmpty();
  }

  @Test
  void emptyPollsOfAConsumerThatDoesNotFetchAreNoSilence() throws Exception {
    startCluster(3);
    Task sink = sink(HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    put(sink);
    long start = now();
    unread.add(partition(0));

    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void anIdlePartitionsHoldFollowsTheNodesClockAndNotAFastWorkers() throws Exception {
    long behind = 60 * SECOND;
    startCluster(spec(1).clocks(List.of(new ClockSpec(-behind, MILLI, 0, behind))));
    Task sink = sink(HOLD, 0);
    put(sink, plain(0, now() - behind));
    pollUntilTheHoldMoves(sink);
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }
    long start = now() - behind;
    Thread.sleep(1_000);

    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }
}
