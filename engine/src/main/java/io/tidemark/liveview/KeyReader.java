package io.tidemark.liveview;

import io.tidemark.event.Field;
import io.tidemark.owner.archive.Run;
import io.tidemark.result.ViewKey;
import io.tidemark.views.ViewTotals;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Reads single keys from runs, for one job. It is quickest if their hashes rise. */
final class KeyReader {
  private static final long BEFORE_ALL = -1;

  private final List<Run> runs;
  private final Run.Cursor[] cursors;

  /** The hash of the entry at each cursor, which has not been passed on. */
  private final long[] hashes;

  private long lastHash = Long.MAX_VALUE;

  /** {@code runs} are oldest first. */
  KeyReader(List<Run> runs) {
    this.runs = runs;
    cursors = new Run.Cursor[runs.size()];
    hashes = new long[runs.size()];
  }

  /** Passes on all entries with that hash, in the order of their steps. */
  void read(int hash, Run.Entries entries) throws IOException {
    if (hash <= lastHash) {
      Arrays.setAll(cursors, i -> runs.get(i).read(hash, Long.MAX_VALUE));
      Arrays.fill(hashes, BEFORE_ALL);
    }
    lastHash = hash;
    for (int i = 0; i < cursors.length; i++) {
      Run.Cursor cursor = cursors[i];
      if (hashes[i] < hash) {
        cursor.skipTo(hash);
        hashes[i] = cursor.next() ? cursor.key() : Long.MAX_VALUE;
      }
      while (hashes[i] == hash) {
        cursor.passTo(entries);
        hashes[i] = cursor.next() ? cursor.key() : Long.MAX_VALUE;
      }
    }
  }

  /**
   * A key's measures in the window that ends with that step. If its distinct values take more than
   * {@code mostBytes}, it counts them in slices, each of which reads the key again.
   */
  ViewTotals count(ViewPlan plan, int hash, ViewKey key, long lastStep, long mostBytes)
      throws IOException {
    return count(plan, hash, key, lastStep - plan.stepsInWindow() + 1, lastStep, mostBytes);
  }

  /**
   * The same for a window's first steps. A stamp that goes on beyond them counts as a straddler.
   */
  ViewTotals count(
      ViewPlan plan, int hash, ViewKey key, long firstStep, long lastStep, long mostBytes)
      throws IOException {
    ViewTotals sum = new ViewTotals(plan.aggregates());
    Deque<ViewTotals.Slice> slices = new ArrayDeque<>(List.of(ViewTotals.Slice.ALL));
    long limitBytes = mostBytes + 2L * plan.aggregates() * Field.MAX_TEXT_BYTES;
    long steps = lastStep - firstStep + 1;
    boolean areFew =
        steps < plan.stepsInWindow()
            && steps <= plan.settings.maxUncertaintyMicros() / plan.outline.stepMicros();
    while (!slices.isEmpty()) {
      ViewTotals.Slice slice = slices.pop();
      ViewTotals part = new ViewTotals(plan.aggregates());
      boolean[] fits = {true};
      read(
          hash,
          (same, step, entry, offset, length) -> {
            if (fits[0]
                && step >= firstStep
                && step <= lastStep
                && Entry.hasKey(entry, offset, key)) {
              WireReader partial = Entry.partial(entry, offset, length);
              if (areFew) {
                part.includeAmongFew(partial, step == firstStep, slice);
              } else {
                part.include(partial, step == firstStep, step == lastStep, slice);
              }
              fits[0] = part.heapBytes() <= limitBytes;
            }
          });
      if (fits[0]) {
        WireWriter measures = new WireWriter();
        part.writeMeasures(measures);
        sum.addMeasures(new WireReader(measures.array()));
      } else {
        IntStream.range(0, 4)
            .forEach(
                i ->
                    slices.push(
                        new ViewTotals.Slice(slice.number() + i * slice.of(), 4 * slice.of())));
      }
    }
    return sum;
  }
}
