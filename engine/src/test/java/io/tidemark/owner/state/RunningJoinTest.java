package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.pairs.RunningJoin;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.testkit.world.ShuffledForkJoin;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pairs and digests that are counted as a window goes are those that are counted at its end. */
class RunningJoinTest {
  private static final long START = Micros.SECOND;
  private static final long END = 2 * Micros.SECOND;
  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final TableHash hash = new TableHash(1);

  private record Arrival(long atMicros, Event event) {}

  /** One window and its neighbours. Copies come up to 150 ms late, and a tenth are repeats. */
  private final class Story {
    final TestPartition partition;
    final RunningJoin join;
    final List<Arrival> arrivals = new ArrayList<>();
    int taken;
    boolean hasBegun;

    /** Times are whole multiples of {@code grainMicros}, so that a coarse one hits every border. */
    Story(Settings settings, long seed, int events, int keys, long widestMicros, long grainMicros) {
      partition = new TestPartition(settings, hash);
      join = new RunningJoin(settings, hash, new ShuffledForkJoin(1 + (int) seed % 4, seed), 100);
      SplittableRandom random = new SplittableRandom(seed);
      for (int i = 0; i < events; i++) {
        int id = random.nextInt(5 * events);
        String key = "m" + id % (1 + id / 7 % keys);
        long earliest = random.nextLong(START / 2, END + START / 2) / grainMicros * grainMicros;
        long width = random.nextLong(widestMicros + 1) / grainMicros * grainMicros;
        Event event =
            id % 2 == 0 ? Event.signal("e" + id, key) : Event.authorization("e" + id, key, id);
        arrivals.add(
            new Arrival(
                earliest + random.nextLong(150 * Micros.MILLI),
                event.withDevice("d" + id % 3).withStamp(new Stamp(earliest, earliest + width))));
      }
      arrivals.sort(Comparator.comparingLong(Arrival::atMicros));
    }

    void takeUpTo(long frontier) {
      int from = taken;
      while (taken < arrivals.size()
          && arrivals.get(taken).atMicros() < frontier + 150 * Micros.MILLI) {
        taken++;
      }
      partition.take(arrivals.subList(from, taken).stream().map(Arrival::event).toList());
    }

    boolean advance(long frontier, long limitBytes) throws IOException {
      takeUpTo(frontier);
      List<PageView> views = needed(frontier);
      if (!hasBegun) {
        join.begin(START, views);
        hasBegun = true;
      }
      return join.advance(frontier, totals().keys().size(), views, partition.archive, limitBytes);
    }

    void close(long frontier) throws IOException {
      takeUpTo(frontier);
      assertThat(join.close(frontier, totals(), needed(frontier), partition.archive, NO_LIMIT))
          .isTrue();
    }

    /** No more pages than the join asks for. */
    List<PageView> needed(long toMicros) throws IOException {
      long from = hasBegun ? join.neededFromMicros() : Micros.BEGINNING;
      if (from == Micros.BEGINNING) {
        return partition.state.scopeToCount(START, toMicros).pages(partition.archive);
      }
      return partition.state.scope(from, toMicros).pages(partition.archive).stream()
          .filter(view -> view.window() >= START)
          .toList();
    }

    byte[] finish() throws IOException {
      takeUpTo(2 * END);
      return totals()
          .encode(
              KeyFilter.ALL,
              requireNonNull(join.finish(totals(), needed(2 * END), partition.archive, NO_LIMIT)));
    }

    byte[] atOnce() throws IOException {
      WindowJoin whole = new WindowJoin(partition.state.settings, hash);
      return totals()
          .encode(KeyFilter.ALL, whole.count(totals(), pages(), partition.archive, NO_LIMIT));
    }

    WindowTotals totals() {
      return partition.totals(START);
    }

    List<PageView> pages() throws IOException {
      return partition.state.scopeOf(START).pages(partition.archive);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "20000, 1, false, 10ms, 30000, 1",
    "20000, 3000, false, 10ms, 30000, 1",
    "20000, 300, true, 10ms, 15000, 5000",
    "20000, 3000, false, 10ms, 0, 10000",
    "20000, 50, true, 200ms, 400000, 1000",
    "5000, 500, false, 700ms, 400000, 1000",
    "2000, 200, false, 0ms, 20000, 5000",
    "300, 20, false, 10ms, 100000, 10000"
  })
  void theResultsAreThoseOfOneJoinAtTheEnd(
      int events, int keys, boolean matchDevice, String within, long widestMicros, long grainMicros)
      throws IOException {
    Settings settings =
        Settings.of(Map.of("match_device", String.valueOf(matchDevice), "within", within));
    for (long seed = 0; seed < 12; seed++) {
      Story story = new Story(settings, seed, events, keys, widestMicros, grainMicros);
      SplittableRandom random = new SplittableRandom(seed);
      // Frontiers fall on the stamps' edges, and one microsecond to either side.
      for (long step = START + 10_000; step < END; step += 10_000 * random.nextLong(1, 30)) {
        assertThat(story.advance(step + random.nextLong(-1, 2), NO_LIMIT)).isTrue();
      }
      if (seed % 3 > 0) {
        story.close(END + Math.max(0, 10_000 * random.nextLong(4) + random.nextLong(-1, 2)));
      }

      assertThat(story.finish()).isEqualTo(story.atOnce());
    }
  }

  @Test
  void theEndReadsOnlyThePagesAtTheWindowsEdges() throws IOException {
    Story story = new Story(Settings.DEFAULTS, 1, 400_000, 3_000, 15_000, 1);
    story.advance(END - 30 * Micros.MILLI, NO_LIMIT);
    AtomicLong read = new AtomicLong();
    story.partition.archive.beforeEachStep(read::addAndGet);

    byte[] results = story.finish();
    long afterTheEnd = read.getAndSet(0);

    assertThat(results).isEqualTo(story.atOnce());
    assertThat(afterTheEnd).isLessThan(read.get() * 3 / 4);
  }

  @Test
  void aClosedWindowWaitsOnlyForThePagesAroundItsEnd() throws IOException {
    Story story = new Story(Settings.DEFAULTS, 1, 400_000, 3_000, 15_000, 1);
    story.advance(END - 30 * Micros.MILLI, NO_LIMIT);
    story.close(END);
    AtomicLong read = new AtomicLong();
    story.partition.archive.beforeEachStep(read::addAndGet);

    byte[] results = story.finish();
    long afterTheEnd = read.getAndSet(0);

    assertThat(results).isEqualTo(story.atOnce());
    assertThat(afterTheEnd).isLessThan(read.get() / 8);
  }

  @Test
  void itGivesUpBeyondItsMemory() throws IOException {
    Story story = new Story(Settings.DEFAULTS, 1, 20_000, 3_000, 15_000, 1);

    assertThat(story.advance(END - 30 * Micros.MILLI, 64 << 10)).isFalse();
  }

  @Test
  void itGivesUpIfPagesThatItNeedsHaveLeftTheMemory() throws IOException {
    Story story = new Story(Settings.DEFAULTS, 1, 20_000, 3_000, 15_000, 1);
    assertThat(story.advance(START + 300 * Micros.MILLI, NO_LIMIT)).isTrue();

    story.partition.spillPages();

    assertThat(story.advance(START + 600 * Micros.MILLI, NO_LIMIT)).isFalse();
  }
}
