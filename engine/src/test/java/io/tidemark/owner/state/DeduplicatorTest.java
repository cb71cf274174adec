package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.result.Totals;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One id comes again and again, while the pages with its earlier copies spill. */
class DeduplicatorTest {
  private static final Settings LONG_WINDOWS = Settings.of(Map.of("window", "1h", "horizon", "1s"));

  private static List<Event> copy(long timeMicros, long amount) {
    return List.of(
        Event.authorization("a", "m", amount).withStamp(new Stamp(timeMicros, timeMicros)));
  }

  @ParameterizedTest
  @CsvSource({"60999999, 1", "61000000, 0"})
  void aPageIsReadAndHoldsTheFrontierOnlyIfItMayDropTheCopy(long secondAt, int reads)
      throws IOException {
    TestPartition partition = new TestPartition(Settings.DEFAULTS, new TableHash(1));
    partition.take(copy(999_999, 1)).spillPages();
    partition.take(copy(secondAt, 1));
    assertThat(partition.reads).hasSize(reads);
    assertThat(partition.deduplicator.settledBeforeMicros())
        .isEqualTo(reads == 1 ? secondAt : Micros.NEVER);
  }

  @ParameterizedTest
  @CsvSource({
    // The same copy; a resend; one into the next window; an earlier one; one with another amount.
    "500000, 500000, 1, 1",
    "600000, 600000, 1, 1",
    "990000, 1020000, 1, 1",
    "400000, 400000, 7, 7",
    "600000, 600000, 7, 1"
  })
  void aRepeatCountsOnceWhetherOrNotItWasLookedForFirst(
      long earliest, long latest, long amount, long sum) {
    for (boolean areCommon : new boolean[] {false, true}) {
      TestPartition partition = new TestPartition(Settings.DEFAULTS, new TableHash(1));
      partition.take(copy(500_000, 1));
      partition.state.ids.noteRound(1, areCommon ? 1 : 0);
      assertThat(partition.state.ids.areRepeatsCommon()).isEqualTo(areCommon);
      partition.take(
          List.of(Event.authorization("a", "m", amount).withStamp(new Stamp(earliest, latest))));

      assertThat(partition.totals(0).of("m")).isEqualTo(new Totals(1, sum, sum, sum, 0));
      assertThat(partition.state.windows.all.tailMap(1L).values())
          .allMatch(later -> later.totals().of("m").equals(Totals.ZERO));
    }
  }

  @Test
  void idsAreLookedForFirstOnlyWhileRepeatsAreCommon() {
    TestPartition partition = new TestPartition(Settings.DEFAULTS, new TableHash(1));
    List<Event> events =
        LongStream.range(0, 20_000)
            .mapToObj(n -> Event.authorization("a" + n, "m", 1).withStamp(new Stamp(0, 0)))
            .toList();
    partition.take(events.subList(0, 1_000)).take(events.subList(999, 1_200));
    assertThat(partition.state.ids.areRepeatsCommon()).isFalse();

    partition.take(events.subList(0, 2_000));
    assertThat(partition.state.ids.areRepeatsCommon()).isTrue();

    partition.take(events.subList(2_000, 20_000));
    assertThat(partition.state.ids.areRepeatsCommon()).isFalse();
    assertThat(partition.totals(0).of("m").count()).isEqualTo(20_000);
  }

  @Test
  void checksThatComeJustAfterAReadShareTheNextAndHoldTheFrontierMeanwhile() throws IOException {
    TestPartition partition = new TestPartition(LONG_WINDOWS, new TableHash(1));
    List<Event> events =
        LongStream.range(0, 10).mapToObj(n -> Event.authorization("a" + n, "m", 1)).toList();
    partition.take(events.stream().map(one -> one.withStamp(new Stamp(0, 0))).toList());
    partition.spillPages();
    for (int n = 0; n < events.size(); n++) {
      partition.take(List.of(events.get(n).withStamp(new Stamp(100 + n, 100 + n))));
      if (n == 0) {
        partition.reads.remove().run();
      }
    }
    assertThat(partition.reads).isEmpty();
    assertThat(partition.deduplicator.settledBeforeMicros()).isEqualTo(101);

    partition.afterGathering.remove().run();
    partition.reads.remove().run();
    assertThat(partition.deduplicator.settledBeforeMicros()).isEqualTo(Micros.NEVER);
    assertThat(partition.totals(0).of("m").count()).isEqualTo(10);
  }

  @Test
  void neitherChecksNorRememberedCopiesGrowWithTheRoundsOfSpilling() throws IOException {
    TestPartition partition = new TestPartition(LONG_WINDOWS, new TableHash(1));
    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 20; i++) {
        partition.take(copy(round, 20 * round + i));
      }
      assertThat(partition.deduplicator.pendingCheckBytes()).isLessThan(384 * 2 * 20);
      assertThat(partition.state.copiesOf(copy(0, 0).get(0)).size()).isLessThan(20);
      partition.readAll();
      partition.spillPages();
    }
    assertThat(partition.totals(0).of("m").count()).isOne();
  }

  /** No copy in a run is ever forgotten, so each round leaves two more. */
  @Test
  void onlyTheFirstCopyAfterASpillOfIdsIsHeldAgainstThoseOnTheDisk() throws IOException {
    TestPartition partition = new TestPartition(LONG_WINDOWS, new TableHash(1));
    for (int round = 0; round < 20; round++) {
      long first = 100L * round;
      partition.take(
          LongStream.range(0, 50).mapToObj(n -> copy(0, first + 49 - n).get(0)).toList());
      for (int n = 50; n < 100; n++) {
        partition.take(copy(0, first + n));
      }
      assertThat(partition.deduplicator.pendingCheckBytes())
          .isLessThanOrEqualTo(384L * 2 * 2 * round);
      partition.readAll();
      partition.spillPages();
      partition.spillIds();
    }
    assertThat(partition.totals(0).of("m")).isEqualTo(new Totals(1, 0, 0, 0, 0));
  }

  @Test
  void theFirstCopyAfterASpillOfIdsCostsNoMoreForEachEarlierSpill() throws IOException {
    TestPartition partition = new TestPartition(LONG_WINDOWS, new TableHash(1));
    long[] checkBytes = new long[20];
    for (int round = 0; round < checkBytes.length; round++) {
      partition.take(copy(0, 2L * round));
      checkBytes[round] = partition.deduplicator.pendingCheckBytes();
      partition.take(copy(0, 2L * round + 1));
      partition.readAll();
      partition.spillPages();
      partition.spillIds();
    }
    assertThat(partition.totals(0).of("m").count()).isOne();
    assertThat(checkBytes[5]).isPositive();

    KnownBug.expectFailure(
        "spilled-ids-multiply-checks",
        () -> assertThat(checkBytes[19]).isLessThanOrEqualTo(checkBytes[5]));
  }

  /** If each walked past all earlier ones, they would take hours. */
  @Test
  @Tag("slow")
  void aMillionCopiesOfOneIdUseUpNoRoomAmongTheIds() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long cpuLimitNanos = threads.getCurrentThreadCpuTime() + TimeUnit.SECONDS.toNanos(60);
    TestPartition partition = new TestPartition(LONG_WINDOWS, new TableHash(1));
    for (int round = 0; round < 1_000; round++) {
      partition.take(
          LongStream.range(1_000L * round, 1_000L * round + 1_000)
              .mapToObj(time -> copy(time, 1).get(0))
              .toList());
      assertThat(threads.getCurrentThreadCpuTime()).isLessThan(cpuLimitNanos);
    }
    assertThat(partition.totals(0).of("m").count()).isOne();
    assertThat(partition.state.ids.heapBytes()).isLessThan(200 << 10);
  }

  /** Some stretches of time are crowded, and gaps of about two horizons lie between them. */
  @Test
  void inAnyOrderJustTheCopiesCountThatFollowNoOtherWithinTwoHorizons() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Event> copies = new ArrayList<>();
      long expected = 0;
      for (long i = 0, time = 0; i < 150; i++) {
        long gap =
            random.nextInt(12) == 0
                ? 2 * Micros.SECOND + random.nextInt(-1, 2)
                : 1 + random.nextLong(Micros.SECOND / 4);
        time += gap;
        long amount = random.nextInt(1_000_000);
        expected += i == 0 || gap > 2 * Micros.SECOND ? amount : 0;
        copies.addAll(random.nextInt(copies.size() + 1), copy(time, amount));
      }

      TestPartition partition = new TestPartition(LONG_WINDOWS, new TableHash(1));
      for (int from = 0, to; from < copies.size(); from = to) {
        to = Math.min(copies.size(), from + 1 + random.nextInt(1 + seed % 4));
        partition.take(copies.subList(Math.max(0, from - random.nextInt(2)), to));
        switch (random.nextInt(9)) {
          case 0, 1, 2 -> partition.spillPages();
          case 3 -> partition.spillIds();
          case 4 -> partition.state.ids.freeze(seed % 2 == 0 ? Long.MAX_VALUE : 128);
          default -> {}
        }
        if (random.nextInt(6) == 0 && !partition.reads.isEmpty()) {
          partition.reads.remove().run();
          Optional.ofNullable(partition.afterGathering.poll()).ifPresent(Runnable::run);
        }
      }
      partition.readAll();
      assertThat(partition.totals(0).of("m").sum()).as("seed %d", seed).isEqualTo(expected);
    }
  }
}
