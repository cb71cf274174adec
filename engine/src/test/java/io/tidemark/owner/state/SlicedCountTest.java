package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.pairs.CountFromPages;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.window.IndexedResults;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A window that is counted in little memory has the finals of one that is counted at once. */
class SlicedCountTest {
  private static final long LIMIT = 512 << 10;

  private final TableHash hash = new TableHash(1);
  private final Archive archive = Archive.none(hash);

  @Test
  void aHotKeyIsJoinedWithinTheLimit() throws IOException {
    for (boolean matchDevice : List.of(false, true)) {
      PartitionState state = stateOf(Map.of("match_device", String.valueOf(matchDevice)), 1);
      WindowJoin join = new WindowJoin(state.settings, hash);
      byte[] atOnce = count(state, join, Long.MAX_VALUE);
      assertThat(join.peakBytes()).isGreaterThan(6 * LIMIT);

      assertThat(count(state, join, LIMIT)).isEqualTo(atOnce);
      assertThat(join.peakBytes()).isLessThan(2 * LIMIT);
    }
  }

  @Test
  void slicesThatAreShorterThanWithinComeToTheSameCounts() throws IOException {
    PartitionState state = stateOf(Map.of("match_device", "true", "within", "200ms"), 2);
    WindowJoin join = new WindowJoin(state.settings, hash);

    assertThat(count(state, join, 0)).isEqualTo(count(state, join, Long.MAX_VALUE));
  }

  @Test
  void neighboursWithOneKeyAndStampCountAsTheyDoApart() throws IOException {
    Random draws = new Random(1);
    List<Event> events = new ArrayList<>();
    for (int batch = 0; batch < 300; batch++) {
      long from = draws.nextLong(30_000);
      Stamp stamp = new Stamp(from, from + draws.nextLong(batch % 9 == 0 ? 25_000 : 4_000));
      for (int i = draws.nextInt(40); i >= 0; i--) {
        String id = "e" + events.size();
        String key = !events.isEmpty() && draws.nextInt(20) == 0 ? "rare" : "hot";
        events.add(
            (batch % 2 == 0 ? Event.signal(id, key) : Event.authorization(id, key, i))
                .withStamp(stamp));
      }
    }
    PartitionState together = new TestPartition(Settings.DEFAULTS, hash).take(events).state;
    Collections.shuffle(events.subList(1, events.size()), draws);
    PartitionState apart = new TestPartition(Settings.DEFAULTS, hash).take(events).state;
    WindowJoin join = new WindowJoin(Settings.DEFAULTS, hash);

    byte[] expected = count(apart, join, Long.MAX_VALUE);
    assertThat(count(together, join, Long.MAX_VALUE)).isEqualTo(expected);
    assertThat(count(together, join, 1)).isEqualTo(expected);
  }

  @Test
  void pagesWithoutSignalsAreNotReadAgainForEachSlice() throws IOException {
    for (int signals : List.of(0, 1)) {

      List<Event> run = new ArrayList<>();
      for (int i = 0; i < 30_000; i++) {
        Event event = i < signals ? Event.signal("s", "m") : Event.authorization("a" + i, "m", 1);
        run.add(event.withStamp(new Stamp(5, 5)));
      }
      PartitionState state = new TestPartition(Settings.DEFAULTS, hash).take(run).state;
      WindowJoin join = new WindowJoin(state.settings, hash);
      byte[] atOnce = count(state, join, Long.MAX_VALUE);
      AtomicInteger reads = new AtomicInteger();
      archive.beforeEachStep(events -> reads.incrementAndGet());

      assertThat(count(state, join, 0)).isEqualTo(atOnce);
      assertThat(reads.get()).isLessThanOrEqualTo((2 + 2 * signals) * pages(state).size());
    }
  }

  @Test
  void manyKeysAreCountedFromThePagesInRounds() throws IOException {
    PartitionState state = stateOf(Map.of("match_device", "true"), 3_000);
    ResultBlock atOnce = block(count(state, new WindowJoin(state.settings, hash), Long.MAX_VALUE));

    ResultBlock inRounds =
        block(
            new CountFromPages(state.settings, archive, 0, pages(state))
                .ofMany(new CountFromPages.Wanted(KeyFilter.ALL, true, false), 0, Long.MAX_VALUE)
                .orElseThrow());

    assertThat(inRounds.bytes()).hasSameSizeAs(atOnce.bytes());
    assertThat(IndexedResults.digestOf(inRounds)).isEqualTo(IndexedResults.digestOf(atOnce));
  }

  private byte[] count(PartitionState state, WindowJoin join, long limitBytes) throws IOException {
    WindowTotals totals = requireNonNull(state.windows.all.get(0L)).totals();
    return totals.encode(KeyFilter.ALL, join.count(totals, pages(state), archive, limitBytes));
  }

  private List<PageView> pages(PartitionState state) throws IOException {
    return state.scopeOf(0).pages(archive);
  }

  private static ResultBlock block(byte[] bytes) {
    return new ResultBlock(0, 0, Stage.FINAL, true, bytes);
  }

  /** The events come roughly in order, each with a stamp of its own, and a few are repeats. */
  private PartitionState stateOf(Map<String, String> settings, int keys) {

    SplittableRandom random = new SplittableRandom(1);
    List<Event> run = new ArrayList<>();
    for (int i = 0; i < 30_000; i++) {
      String id = "e" + random.nextInt(300_000);
      String key = "m" + random.nextInt(keys);
      long earliest = 40L * i - 200 * Micros.MILLI + random.nextLong(200 * Micros.MILLI);
      run.add(
          (random.nextBoolean() ? Event.signal(id, key) : Event.authorization(id, key, i - 9_000))
              .withDevice("d" + random.nextInt(3))
              .withStamp(new Stamp(earliest, earliest + random.nextLong(30 * Micros.MILLI))));
    }
    return new TestPartition(Settings.of(settings), hash).take(run).state;
  }
}
