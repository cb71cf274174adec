package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a large batch leaves behind in an owner is small, or is in the budget. */
class LargeBatchesTest {
  private static final String TEXT = "x".repeat(250);

  @Test
  void partitionsDoNotKeepTheBuffersOfTheirLargestBatch() {
    OwnerFixture fixture = withPartitions(32);
    fixture.machine.setMemory(32 << 20, Long.MAX_VALUE);
    for (int merchant = 0; merchant < 60; merchant++) {
      send(fixture, "m" + merchant, 600, List.of());
    }
    fixture.settle(EventFixtures.ms(20_000));
    fixture.settle(EventFixtures.ms(40_000));

    assertThat(fixture.result("m0", EventFixtures.ms(0)).totals().count()).isEqualTo(600);
    assertThat(
            ReachableBytes.sum(
                fixture, each -> each instanceof EventColumns columns ? columns.memoryBytes() : 0))
        .isLessThan(fixture.heldBytes() + (1 << 20));
  }

  @Test
  void pagesOfWideEventsStaySmall() {
    OwnerFixture fixture = withPartitions(1);
    send(fixture, "m", 300, Collections.nCopies(64, TEXT));

    assertThat(
            ReachableBytes.sum(
                fixture,
                each ->
                    each instanceof EventPage page && page.events.roughSizeBytes() < 512 << 10
                        ? page.count()
                        : 0))
        .isEqualTo(300);
    fixture.settle(EventFixtures.ms(20_000));
    assertThat(fixture.result("m", EventFixtures.ms(0)).totals().count()).isEqualTo(300);
  }

  /** All partitions store their windows at once when a stall ends, each from its own slice. */
  @Test
  void aLargeWindowIsStoredInSlicesOfItsPartitionsShare() {
    OwnerFixture fixture = withPartitions(32);
    fixture.machine.setMemory(64 << 20, Long.MAX_VALUE);
    send(fixture, "m", 300, Collections.nCopies(64, TEXT));
    LongSummaryStatistics writes = new LongSummaryStatistics();

    fixture.feed().deliver(EventFixtures.ms(20_000), EventFixtures.ms(20_000), 1);
    fixture.world.runUntil(
        () -> {
          writes.accept(archivedBytes(fixture) - writes.getSum());
          return false;
        },
        Micros.SECOND);

    assertThat(writes.getSum()).isGreaterThan(4 << 20);
    assertThat(writes.getMax()).isLessThan(1 << 20);
  }

  private static long archivedBytes(OwnerFixture fixture) {
    var disk = fixture.machine.disk();
    return disk.paths().stream()
        .filter(path -> path.startsWith("history/"))
        .mapToLong(disk::size)
        .sum();
  }

  private static OwnerFixture withPartitions(int partitions) {
    Settings settings =
        Settings.of(Map.of("partitions", String.valueOf(partitions), "horizon", "2s"));
    OwnerFixture fixture = new OwnerFixture(1, settings, 64 << 20, List.of());
    fixture.settle(EventFixtures.ms(0));
    return fixture;
  }

  private static void send(OwnerFixture fixture, String key, int count, List<Object> fields) {
    Stamp stamp = new Stamp(EventFixtures.ms(1), EventFixtures.ms(1));
    List<Event> events =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    Event.authorization("e" + i, key, 1)
                        .withDevice(TEXT + i)
                        .withFields(fields)
                        .withStamp(stamp))
            .toList();
    OwnerFixture.Feed feed = fixture.feed();
    feed.sink.events(fixture.partitionOf(key), SavedBatch.of(events));
    feed.sink.frontier(feed.frontier());
    fixture.world.runFor(10 * Micros.MILLI);
  }
}
