package io.tidemark.liveview;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.owner.archive.Run;
import io.tidemark.result.ViewKey;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.views.Partial;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.sql.SqlScript;
import io.tidemark.views.sql.ViewLimits;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StepMergeTest {
  /** Of every length that a key can have, and 2.6 MB in all. */
  private final List<ViewKey> keys =
      IntStream.range(0, 5_000).mapToObj(i -> ViewKey.of(List.of("k".repeat(i % 1_031)))).toList();

  private final ViewScratch views = new ViewScratch(new SimulatedDisk(1), 1);
  private final ViewScratch.Share scratch = views.open(1);
  private final StepStore store = new StepStore(scratch, 10, 0, true);

  @Test
  void aMergeCombinesKeysOfEveryLengthAndPausesOnItsWay() throws IOException {
    addRound();
    addRound();
    store.advance(1, 0, 0, 0);

    AtomicInteger pauses = new AtomicInteger();
    store.merge(true, bytes -> {}, pauses::incrementAndGet);

    List<ViewKey> merged = new ArrayList<>();
    Run.readMerged(
        store.steps(0, 0),
        (hash, step, entry, offset, length) -> merged.add(Entry.key(entry, offset)));
    assertThat(merged).isEqualTo(keys);
    assertThat(pauses).hasValue(2);
  }

  @Test
  void aWriteBackIsDueAfterAFewMegabytesAndAnotherViewsMergeDoesItToo() throws IOException {
    addRound();
    assertThat(scratch.needsWriteBack()).isFalse();
    addRound();
    assertThat(scratch.needsWriteBack()).isTrue();
    views.open(2).writeBack();
    assertThat(scratch.needsWriteBack()).isFalse();
  }

  @Test
  void aBusyKeysDistinctValuesAreMergedInSmallEntriesAndPieces() throws IOException {
    addDistinctValues(100, 600);
    store.advance(1, 0, 0, 0);
    AtomicLong charged = new AtomicLong();

    store.merge(true, charged::set, () -> {});

    Partial all = new Partial();
    Run.readMerged(
        store.steps(0, 0),
        (hash, step, entry, offset, length) -> {
          assertThat(length).isLessThan(20_000);
          all.merge(Entry.partial(entry, offset, length));
        });
    assertThat(all.pieces()).isEqualTo(60_000);
    assertThat(store.steps(0, 0).get(0).pieces()).allMatch(piece -> piece.lengthBytes() < 300_000);
    assertThat(charged.get()).isBetween(1L << 20, 8L << 20);
  }

  @Test
  void aStepOfVeryManyRunsIsMergedAFewAtATime() throws IOException {
    addDistinctValues(1_000, 1);
    store.advance(1, 0, 0, 0);

    store.merge(true, bytes -> {}, () -> {});

    assertThat(store.steps(0, 0)).hasSizeGreaterThan(800);

    int merges = 1;
    while (store.merge(true, bytes -> {}, () -> {})) {
      merges++;
    }

    assertThat(store.steps(0, 0)).hasSize(1);
    assertThat(merges).isLessThan(10);
  }

  @Test
  void aCopyThatIsWithinAKeyIsRefusedOnceAMergeHasMovedItsEntries() throws IOException {
    addDistinctValues(10, 600);
    store.advance(1, 0, 0, 0);
    StepMessages.Place within = copyFrom(StepMessages.Place.startOf(0));

    assertThat(within.isStartOfStep()).isFalse();
    assertThat(copyFrom(within)).isNotEqualTo(within);

    store.merge(true, bytes -> {}, () -> {});

    assertThat(copyFrom(within)).isEqualTo(within);
  }

  private StepMessages.Place copyFrom(StepMessages.Place place) throws IOException {
    return StepSource.read(store, 7, new StepMessages.Ask(1, 1, 0, 0, place, 1, 50_000)).next();
  }

  /** So many runs, each with one entry of the same key. */
  private void addDistinctValues(int runs, int valuesInEach) throws IOException {
    View view =
        SqlScript.apply(
                """
      CREATE VIEW v AS SELECT key, COUNT(DISTINCT device) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
      GROUP BY key, window_start, window_end""",
                ViewCatalog.EMPTY,
                new ViewLimits(1, Long.MAX_VALUE))
            .views()
            .get(0);
    Object[] row = ViewCatalog.newRow();
    for (int run = 0; run < runs; run++) {
      Partial partial = new Partial();
      for (int value = 0; value < valuesInEach; value++) {
        row[ViewCatalog.DEVICE] = "%064d".formatted(run * valuesInEach + value);
        partial.add(view, row, view.hop().roles(1, 1, 0, view.hop().stepMicros()));
      }
      WireWriter entry = new WireWriter().bytes(keys.get(1).bytes());
      partial.write(entry);
      store.add(0, scratch.write(writer -> writer.add(0, 0, entry.array(), 0, entry.size())));
    }
  }

  private void addRound() throws IOException {
    store.add(
        0,
        scratch.write(
            run -> {
              for (int hash = 0; hash < keys.size(); hash++) {
                WireWriter entry = new WireWriter().bytes(keys.get(hash).bytes());
                new Partial().write(entry);
                run.add(hash, 0, entry.array(), 0, entry.size());
              }
            }));
  }
}
