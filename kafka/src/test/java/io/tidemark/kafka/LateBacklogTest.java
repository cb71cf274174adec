package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.connect.connector.Task;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A task has more late records than it can keep. */
@Tag("slow")
class LateBacklogTest extends TaskFixture {
  /**
   * The hold would otherwise stand for the whole horizon, which is longer than this test may take.
   */
  @Test
  void aTaskThatKeepsTooManyLateRecordsDoesNotWaitForItsOwnHold() throws Exception {
    hasNoDisk = true;
    startCluster(1);
    Task sink = sink(HOLD, 0);
    long sent = beginABacklog(sink) - client().layout().settings().horizonMicros();
    // They are past the horizon, but can't be ruled out while the frontier stands.
    Thread.sleep(1_000);

    for (int count = 0; count <= LateRecords.ALWAYS_KEPT; count += 2_000) {
      put(sink, Stream.generate(() -> plain(0, sent)).limit(2_000).toList());
    }

    assertThat(deadLetters).isNotEmpty().allMatch(letter -> letter.startsWith("past-horizon"));
  }

  @Test
  void aBacklogStillCountsBehindAnyNumberOfRecordsThatCannotBeRuledOutYet() throws Exception {
    startCluster(1);
    Task sink = sink(HOLD, 0);
    long start = beginABacklog(sink);
    long sent = start - client().layout().settings().horizonMicros();
    Thread.sleep(1_000);

    int late = LateRecords.ALWAYS_KEPT + 4_000;
    for (int count = 0; count < late; count += 2_000) {
      put(sink, Stream.generate(() -> plain(0, sent)).limit(2_000).toList());
    }
    var punctual = stamped(0, start);
    put(sink, punctual);

    assertThat(isSaved(eventOf(punctual, List.of()))).isTrue();
    unread.clear();
    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(late)
        .allMatch(letter -> letter.startsWith("past-horizon"));
  }

  /** Another's hold stands for longer than this test may take, and the task has no room. */
  @Test
  void aTaskCatchesUpAfterAnOutageHoweverSmallItsHeap() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long horizon = client.layout().settings().horizonMicros();
    long sent = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from() - horizon;
    var beforeTheOutage =
        SendLimit.first(SendLimit.hash(List.of(), FilingTime.ARRIVAL), sent - 2 * horizon);
    committed.put(
        partition(0),
        new Bookmark(0, null, beforeTheOutage, 0, null, null, "", Optional.empty()).toCommit());
    Task sink = sink(Map.of(), 0);
    Thread.sleep(1_000);

    int backlog = LateRecords.ALWAYS_KEPT + 4_000;
    for (int count = 0; count < backlog; count += 2_000) {
      put(sink, Stream.generate(() -> plain(0, sent)).limit(2_000).toList());
    }
    put(sink, plain(0, now()));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(backlog)
        .allMatch(letter -> letter.startsWith("past-horizon"));
  }
}
