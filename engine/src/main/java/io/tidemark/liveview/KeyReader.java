package io.tidemark.liveview;

import io.tidemark.event.Field;
import io.tidemark.owner.archive.Run;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.views.View;
import io.tidemark.views.ViewTotals;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads single keys from runs, for one job. It is quickest if their hashes rise. */
final class KeyReader {
  private static final long BEFORE_ALL = -1;

  private final List<Run> runs;
  private final ViewScratch.Share scratch;
  private final Run.Cursor[] cursors;

  /** The hash of the entry at each cursor, which has not been passed on. */
  private final long[] hashes;

  private long lastHash = Long.MAX_VALUE;

  /** {@code runs} are oldest first. */
  KeyReader(List<Run> runs, ViewScratch.Share scratch) {
    this.runs = runs;
    this.scratch = scratch;
    cursors = new Run.Cursor[runs.size()];
    hashes = new long[runs.size()];
  }

  /**
   * Those keys in the window with that end, as finals of what is stored before a time. Empty if the
   * store no longer keeps that window.
   */
  static Optional<List<ViewResult>> results(
      ViewContext context,
      ViewPlan plan,
      StepStore store,
      List<ViewKey> keys,
      long endMicros,
      long storedBeforeMicros)
      throws IOException {
    long step = plan.stepOf(endMicros) - 1;
    long firstStep = step - plan.stepsInWindow() + 1;
    long lastStored = Math.min(step, plan.stepOf(storedBeforeMicros - 1));
    Optional<List<Run>> runs = store.covering(firstStep, step);
    if (runs.isEmpty()) {
      return Optional.empty();
    }
    KeyReader reader = new KeyReader(runs.get(), store.scratch());
    List<ViewResult> results = new ArrayList<>();
    for (ViewKey key : keys.stream().sorted(Comparator.comparingInt(context.order::of)).toList()) {
      ViewTotals totals =
          reader.count(
              plan, context.order.of(key), key, firstStep, lastStored, context.memory.keyBytes());
      results.add(plan.result(key, endMicros, totals));
    }
    return Optional.of(results);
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
   * {@code mostBytes}, it sorts them on the disk, and counts some at a time.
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
    return count(
        plan, firstStep, lastStep, mostBytes, to -> readKey(hash, key, firstStep, lastStep, to));
  }

  /**
   * The same for a whole window, with more than the runs have.
   *
   * @param inHand all pieces of some events
   * @param tail what follows the runs, oldest first
   */
  ViewTotals count(
      ViewPlan plan,
      int hash,
      ViewKey key,
      long lastStep,
      List<TailPiece> inHand,
      List<TailPiece> tail,
      long mostBytes)
      throws IOException {
    long firstStep = lastStep - plan.stepsInWindow() + 1;
    return count(
        plan,
        firstStep,
        lastStep,
        mostBytes,
        to -> {
          passOn(inHand, plan, firstStep, lastStep - 1, to);
          readKey(hash, key, firstStep, lastStep, to);
          passOn(tail, plan, firstStep, lastStep, to);
          passOn(inHand, plan, lastStep, lastStep, to);
        });
  }

  private static void passOn(
      List<TailPiece> pieces, ViewPlan plan, long firstStep, long lastStep, StepPartials partials)
      throws IOException {
    for (TailPiece piece : pieces) {
      long step = plan.stepOf(piece.fromMicros());
      if (step >= firstStep && step <= lastStep) {
        partials.add(step, new WireReader(piece.partial()));
      }
    }
  }

  private ViewTotals count(
      ViewPlan plan, long firstStep, long lastStep, long mostBytes, KeyPartials all)
      throws IOException {
    long limitBytes = mostBytes + 2L * plan.aggregates() * Field.MAX_TEXT_BYTES;
    Count whole = new Count(plan, firstStep, lastStep);
    all.passTo(
        (step, partial) -> {
          if (whole.part.heapBytes() <= limitBytes) {
            whole.include(step, partial);
          }
        });
    if (whole.part.heapBytes() <= limitBytes) {
      return whole.finish();
    }
    // This frees its values.
    whole.endPart();
    Count inParts = new Count(plan, firstStep, lastStep);
    try (ValueSorter sorter = new ValueSorter(scratch, limitBytes)) {
      all.passTo(sorter::add);
      long[] lastValueHash = {0};
      sorter.drain(
          (valueHash, step, piece, offset, length) -> {
            if (valueHash != lastValueHash[0] && inParts.part.heapBytes() > limitBytes / 2) {
              inParts.endPart();
            }
            lastValueHash[0] = valueHash;
            inParts.include(step, new WireReader(piece, offset, length));
          });
    }
    return inParts.finish();
  }

  interface StepPartials {
    void add(long step, WireReader partial) throws IOException;
  }

  /** One key's partials in a window. Those of its last step, which may subtract, come last. */
  private interface KeyPartials {
    void passTo(StepPartials partials) throws IOException;
  }

  void readKey(int hash, ViewKey key, long firstStep, long lastStep, StepPartials partials)
      throws IOException {
    read(
        hash,
        (same, step, entry, offset, length) -> {
          if (step >= firstStep && step <= lastStep && Entry.hasKey(entry, offset, key)) {
            partials.add(step, Entry.partial(entry, offset, length));
          }
        });
  }

  /** Adds up a window from parts that share no distinct value. */
  private static final class Count {
    ViewTotals part;

    private final ViewTotals sum;
    private final View view;
    private final long firstStep;
    private final long lastStep;
    private final boolean areFew;

    Count(ViewPlan plan, long firstStep, long lastStep) {
      this.firstStep = firstStep;
      this.lastStep = lastStep;
      view = plan.view;
      part = ViewTotals.takingHalves(view);
      sum = new ViewTotals(view);
      long steps = lastStep - firstStep + 1;
      areFew =
          steps < plan.stepsInWindow()
              && steps <= plan.settings.maxUncertaintyMicros() / plan.outline.stepMicros();
    }

    void include(long step, WireReader partial) {
      if (areFew) {
        part.includeAmongFew(partial, step == firstStep);
      } else {
        part.include(partial, step == firstStep, step == lastStep);
      }
    }

    void endPart() {
      WireWriter measures = new WireWriter();
      part.writeMeasures(measures);
      sum.addMeasures(new WireReader(measures.array()));
      part = ViewTotals.takingHalves(view);
    }

    ViewTotals finish() {
      endPart();
      return sum;
    }
  }
}
