package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.server.local.LocalCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Saved records are delivered again with fewer fields ignored. */
@Tag("slow")
class ShorterIgnoreListTest extends TaskFixture {
  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItsUnknownFieldIsNoLongerIgnored() throws Exception {
    startClusterWithAShortHorizon();
    var record = withTill();
    put(sink(Map.of("tidemark.ignore", "till"), 0), record);

    Task after = sink(Map.of(), 0);
    put(after, record, withTill());

    assertThat(deadLettersOnceCommitted(after))
        .singleElement()
        .asString()
        .startsWith("malformed: An event has no member 'till'.");
  }

  /** By the fields that are read again, the task refuses two, and the node the third. */
  @Test
  void recordsThatCountAreNoDeadLettersWhateverTheyAreNowRefusedFor() throws Exception {
    startCluster(1);
    var poll =
        List.of(
            withTill(),
            record(0, now(), Map.of("kind", "signal", "device", 7)),
            record(0, now(), Map.of("kind", "signal", "device", "caf\t")));
    put(sink(Map.of("tidemark.ignore", "till,device"), 0), poll);

    Task after = sink(Map.of(), 0);
    put(after, poll);
    assertThat(deadLettersOnceCommitted(after)).isEmpty();

    // Offsets that expire take with them what the tasks have noted.
    committed.clear();
    kafka.copies.clear();
    Task afterReset = sink(Map.of(), 0);
    put(afterReset, poll);
    assertThat(deadLettersOnceCommitted(afterReset)).isEmpty();
  }

  @Test
  void aRecordIsNoDeadLetterIfACopyWithoutItsFieldArrivesAfterItsLookUp() throws Exception {
    startCluster(1);
    var record = withTill();
    dieJustBeforeSending(sink(Map.of("tidemark.ignore", "till"), 0), record);
    // A further restart must not forget the earlier list.
    dieJustBeforeSending(sink(Map.of(), 0), record);
    Task after = sink(Map.of(), 0);
    put(after, record);
    pollForAWhile(after);

    Event copy = eventOf(record, List.of("till"));
    assertThat(client().send(copy).get()).isInstanceOf(Receipt.Saved.class);

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  /** For a dead letter that must wait until the frontier is a horizon past its record. */
  private void startClusterWithAShortHorizon() {
    cluster = LocalCluster.start(spec(1).settings(Map.of("horizon", "60s"))).awaitReady();
  }
}
