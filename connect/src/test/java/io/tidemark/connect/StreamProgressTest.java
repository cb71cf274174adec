package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StreamProgressTest {
  private final StreamProgress<String> progress = new StreamProgress<>(2 * SECOND);

  @Test
  void theSlowestPartitionDecidesUntilItFallsSilent() {
    progress.assigned("fast");
    progress.assigned("slow");
    listen(100, 101);
    progress.settled("fast", 100 * SECOND);
    assertThat(progress.lowWaterMicros(101 * SECOND)).isNegative();

    progress.settled("slow", 90 * SECOND);
    listen(101, 102);
    assertThat(progress.lowWaterMicros(102 * SECOND)).isEqualTo(88 * SECOND);

    listen(102, 104);
    progress.settled("fast", 103 * SECOND);
    assertThat(progress.lowWaterMicros(104 * SECOND)).isEqualTo(101 * SECOND);
    listen(104, 110);
    assertThat(progress.lowWaterMicros(110 * SECOND)).isEqualTo(108 * SECOND);
  }

  @Test
  void aWorkerThatStoodStillTakesNoPartitionForSilent() {
    progress.assigned("behind");
    listen(100, 101);
    progress.settled("behind", 90 * SECOND);

    listen(120, 120);
    assertThat(progress.lowWaterMicros(120 * SECOND)).isEqualTo(88 * SECOND);
  }

  @Test
  void aSilentPartitionStopsWhereItIsOnceThePollsBringABacklog() {
    progress.assigned("busy");
    progress.assigned("idle");
    listen(90, 100);

    // A put took five seconds. What came to "idle" meanwhile waits behind the other's records.
    for (long now = 105 * SECOND; now < 115 * SECOND; now += SECOND / 10) {
      progress.polled(now, 500, now - 5 * SECOND, Map.of("busy", now - 5 * SECOND));
    }
    assertThat(progress.lowWaterMicros(115 * SECOND)).isEqualTo(98 * SECOND);

    listen(115, 120);
    assertThat(progress.lowWaterMicros(120 * SECOND)).isEqualTo(118 * SECOND);
  }

  @Test
  void aFewSlowClocksDoNotKeepASilentPartitionFromCatchingUp() {
    progress.assigned("idle");

    for (long now = 100 * SECOND; now <= 110 * SECOND; now += SECOND / 10) {
      progress.polled(now, 3, now % SECOND == SECOND / 2 ? 0 : now, Map.of());
    }

    assertThat(progress.lowWaterMicros(110 * SECOND)).isEqualTo(108 * SECOND);
  }

  @Test
  void aFastClocksRecordThatIsAloneInItsPollIsNoProgress() {
    progress.assigned("behind");
    progress.polled(100 * SECOND, 500, 80 * SECOND, Map.of("behind", 80 * SECOND));

    progress.polled(100 * SECOND, 1, 100 * SECOND, Map.of("behind", 100 * SECOND));

    assertThat(progress.lowWaterMicros(100 * SECOND)).isEqualTo(78 * SECOND);
  }

  /** The other broker answers, so the consumer's count of fetches rises and the polls are fresh. */
  @Test
  void aPartitionWhoseBrokerIsUnreachableIsNotTakenAsCaughtUp() {
    progress.assigned("reachable");
    progress.assigned("unreachable");
    long cut = 100 * SECOND;
    for (long now = 90 * SECOND; now <= 110 * SECOND; now += SECOND / 10) {
      Map<String, Long> saved =
          now <= cut ? Map.of("reachable", now, "unreachable", now) : Map.of("reachable", now);
      progress.polled(now, saved.size(), now, saved);
    }

    long lowWater = progress.lowWaterMicros(110 * SECOND);
    KnownBug.expectFailure(
        "sink-takes-unreachable-broker-for-silence",
        () -> assertThat(lowWater).as("the hold covers the backlog").isLessThanOrEqualTo(cut));
  }

  private void listen(int fromSecond, int toSecond) {
    for (long now = fromSecond * SECOND; now <= toSecond * SECOND; now += SECOND / 10) {
      progress.polled(now);
    }
  }
}
