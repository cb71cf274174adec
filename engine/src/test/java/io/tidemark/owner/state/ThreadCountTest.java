package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.pairs.ParallelJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.ShuffledForkJoin;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.window.IndexedResults;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Totals, pairs, digests and the events that views read do not depend on the number of threads. */
@Tag("slow")
class ThreadCountTest {
  private static final int EVENTS = 40_000;
  private static final List<Long> WINDOWS = List.of(0L, Micros.SECOND);

  private final TableHash hash = new TableHash(1);
  private final ExecutorService pool = Executors.newFixedThreadPool(4);

  /** {@code results} is a digest of a window's finals, and {@code counted} are its events. */
  private record Outcome(long results, List<String> counted) {}

  /** Runs the parts truly at once, and notes the most that it was given. */
  private final class Threads implements ForkJoin {
    int mostParts;

    @Override
    public int threads() {
      return 4;
    }

    @Override
    public void run(int parts, IntConsumer part) {
      mostParts = Math.max(mostParts, parts);
      CompletableFuture.allOf(
              IntStream.range(0, parts)
                  .mapToObj(number -> CompletableFuture.runAsync(() -> part.accept(number), pool))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  @AfterEach
  void stop() {
    pool.shutdown();
  }

  /** A run of 1 gives each event a stamp of its own. */
  @ParameterizedTest
  @CsvSource({
    "1, 100, false, 15",
    "1, 1, false, 15",
    "1, 100, true, 15",
    "3, 1, true, 400",
    "2000, 20, false, 15",
    "2000, 1, true, 100"
  })
  void theFinalsAreThoseOfOneThread(int keys, int run, boolean matchDevice, int widestMs)
      throws IOException {
    Settings settings = Settings.of(Map.of("match_device", String.valueOf(matchDevice)));
    List<SavedBatch> batches = batches(keys, run, widestMs);
    TestPartition alone = takenAlone(settings, batches);
    List<Outcome> expected = outcomes(alone, ForkJoin.NONE, Long.MAX_VALUE);
    assertThat(expected).allMatch(one -> one.counted().size() > EVENTS / 4);

    Threads taking = new Threads();
    Threads joining = new Threads();
    TestPartition together = taken(settings, batches, taking, Long.MAX_VALUE);
    assertThat(outcomes(together, joining, Long.MAX_VALUE)).isEqualTo(expected);
    assertThat(taking.mostParts).isGreaterThan(4);
    assertThat(joining.mostParts).isEqualTo(4);
    for (int threads : List.of(2, 3, 7)) {
      ForkJoin shuffled = new ShuffledForkJoin(threads, keys);
      TestPartition partition = taken(settings, batches, shuffled, threads << 20);
      assertThat(outcomes(partition, shuffled, Long.MAX_VALUE)).isEqualTo(expected);
      assertThat(outcomes(partition, shuffled, 1 << 20)).isEqualTo(expected);
    }
  }

  @Test
  void aFeedThatIsDoubledWithinOneRoundCountsOnce() throws IOException {
    SavedBatch batch = SavedBatch.of(payments(3_000, "m"));
    TestPartition partition =
        taken(Settings.DEFAULTS, List.of(batch, batch), new Threads(), Long.MAX_VALUE);

    assertThat(partition.totals(0).of("m").count()).isEqualTo(3_000);
    assertThat(partition.counters.get(Counter.REPEATED_COPIES)).isEqualTo(3_000);
  }

  @Test
  void aRoundFillsItsPages() throws IOException {
    List<SavedBatch> batches = List.of(SavedBatch.of(payments(10 * EventPage.MAX_EVENTS, "m")));

    assertThat(taken(Settings.DEFAULTS, batches, new Threads(), Long.MAX_VALUE).pages(0))
        .hasSize(10);
  }

  @Test
  void aRoundEndsPagesOfLargeEventsByTheirBytes() throws IOException {
    String wide = "\u20ac".repeat(80);
    List<Event> events =
        payments(5_000, wide).stream().map(event -> event.withDevice(wide)).toList();
    TestPartition partition =
        taken(Settings.DEFAULTS, List.of(SavedBatch.of(events)), new Threads(), Long.MAX_VALUE);

    assertThat(partition.totals(0).of(wide).count()).isEqualTo(5_000);
    for (PageView view : partition.pages(0)) {
      assertThat(partition.archive.load(view).events.roughSizeBytes())
          .isLessThan(EventPage.FULL_BYTES + 1_000);
    }
  }

  @Test
  void aRoundStaysWithinItsMemoryHoweverWellItsKeysWerePacked() {
    TestPartition partition = new TestPartition(Settings.DEFAULTS, hash);
    List<SavedBatch> batches = List.of(SavedBatch.of(payments(50_000, "k".repeat(128))));

    int next =
        new DeliveryReader(partition.state, partition.intake)
            .takeRound(batches, 0, Micros.BEGINNING, new Threads(), 1, 2 << 20);

    assertThat(next).isZero();
    assertThat(partition.totals(0).of("k".repeat(128)).count()).isBetween(2_000L, 8_000L);
  }

  private static List<Event> payments(int count, String key) {
    return IntStream.range(0, count)
        .mapToObj(i -> Event.authorization("e" + i, key, 1).withStamp(new Stamp(5, 9)))
        .toList();
  }

  private TestPartition takenAlone(Settings settings, List<SavedBatch> batches) {
    TestPartition partition = new TestPartition(settings, hash);
    DeliveryReader reader = new DeliveryReader(partition.state, partition.intake);
    for (int next = 0; next < batches.size(); ) {
      next = reader.takeRound(batches, next, Micros.BEGINNING);
    }
    return partition;
  }

  private TestPartition taken(
      Settings settings, List<SavedBatch> batches, ForkJoin forkJoin, long roundBytes) {
    TestPartition partition = new TestPartition(settings, hash);
    DeliveryReader reader = new DeliveryReader(partition.state, partition.intake);
    for (int next = 0; next < batches.size(); ) {
      next = reader.takeRound(batches, next, Micros.BEGINNING, forkJoin, 4 << 10, roundBytes);
    }
    return partition;
  }

  private List<Outcome> outcomes(TestPartition partition, ForkJoin forkJoin, long limitBytes)
      throws IOException {
    ParallelJoin join = new ParallelJoin(partition.state.settings, hash, forkJoin, 1);
    List<Outcome> outcomes = new ArrayList<>();
    for (long window : WINDOWS) {
      WindowTotals totals = partition.totals(window);
      List<PageView> pages = partition.state.scopeOf(window).pages(partition.archive);
      byte[] finals =
          totals.encode(KeyFilter.ALL, join.count(totals, pages, partition.archive, limitBytes));
      outcomes.add(
          new Outcome(
              IndexedResults.digestOf(new ResultBlock(0, window, Stage.FINAL, true, finals)),
              counted(partition, window)));
    }
    return outcomes;
  }

  private static List<String> counted(TestPartition partition, long window) throws IOException {
    List<String> counted = new ArrayList<>();
    for (PageView view : partition.pages(window)) {
      EventPage page = partition.archive.load(view);
      IntStream.range(0, view.count())
          .filter(view.marks()::counts)
          .mapToObj(page::event)
          .forEach(one -> counted.add(one.id() + " " + one.amount() + " " + one.savedStamp()));
    }
    Collections.sort(counted);
    return counted;
  }

  /**
   * Two windows and their edges, out of order. A tenth of the events repeat a near or a far one,
   * some with another amount, and a tenth of the batches come twice.
   */
  private static List<SavedBatch> batches(int keys, int run, int widestMs) {
    SplittableRandom random = new SplittableRandom(keys + run);
    List<Event> sent = new ArrayList<>();
    List<SavedBatch> batches = new ArrayList<>();
    Stamp stamp = new Stamp(0, 0);
    for (int i = 0, from = 0; i < EVENTS; i++) {
      if (i % run == 0) {
        long earliest = 55L * i - random.nextLong(100 * Micros.MILLI);
        stamp = new Stamp(earliest, earliest + random.nextLong(widestMs * Micros.MILLI));
      }
      String key = "m" + random.nextInt(1 + random.nextInt(keys));
      Event event =
          (random.nextBoolean() ? Event.signal("e" + i, key) : Event.authorization("e" + i, key, i))
              .withDevice("d" + random.nextInt(5));
      if (i > 0 && random.nextInt(10) == 0) {
        event = sent.get(i - 1 - random.nextInt(random.nextBoolean() ? i : Math.min(i, 500)));
        if (event.amount() > 0 && random.nextInt(4) == 0) {
          event = Event.authorization(event.id(), event.key(), -i).withDevice("d0");
        }
      }
      sent.add(event.withStamp(stamp));
      if (random.nextInt(600) == 0 || i == EVENTS - 1) {
        SavedBatch batch = SavedBatch.of(sent.subList(from, i + 1));
        batches.addAll(Collections.nCopies(random.nextInt(10) == 0 ? 2 : 1, batch));
        from = i + 1;
      }
    }
    return batches;
  }
}
