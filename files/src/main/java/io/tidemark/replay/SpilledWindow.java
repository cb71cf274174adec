package io.tidemark.replay;

import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.views.Partial;
import io.tidemark.views.SlidingWindow;
import io.tidemark.views.View;
import io.tidemark.views.ViewTotals;
import java.io.IOException;

/**
 * Gives the results of a key whose window does not fit in memory.
 *
 * <p>Each step is taken apart by distinct value, and each piece is sorted twice: where it enters,
 * and where it leaves. So no step needs to be kept. The values are dealt into slices by their
 * hashes, and only one slice is in memory at a time. What each slice changes is sorted by time, and
 * added up.
 */
final class SpilledWindow {
  interface Results {
    void accept(long endMicros, boolean hasFiled, ViewTotals totals) throws IOException;
  }

  private static final int SLICE_BITS = 16;

  private final View view;
  private final ExternalSorter bySlice;
  private final ExternalSorter changes;
  private final SortKey out = new SortKey();

  /** Takes over from a window in memory, whose result at its present end is still to be given. */
  SpilledWindow(View view, ReplayResources resources, SlidingWindow window, long endMicros)
      throws IOException {
    this.view = view;
    bySlice = new ExternalSorter(resources.scratch(), resources.windowBytes() / 4);
    changes = new ExternalSorter(resources.scratch(), resources.windowBytes() / 4);
    addChange(endMicros, window.totals().onlySums());
    for (int aggregate = 0; aggregate < view.aggregates().size(); aggregate++) {
      for (Partial value : window.totals().distinctValues(aggregate)) {
        addPieces(value, endMicros, true);
      }
    }
    for (SlidingWindow.Step step : window.steps()) {
      addPieces(step.partial(), step.endMicros() + view.hop().sizeMicros(), false);
      if (step.endMicros() == endMicros) {
        markIfFiled(endMicros, step.partial());
      }
    }
  }

  /** A step may come in several partials. */
  void add(long endMicros, Partial partial) throws IOException {
    markIfFiled(endMicros, partial);
    addPieces(partial, endMicros, true);
    addPieces(partial, endMicros + view.hop().sizeMicros(), false);
  }

  /** Has the totals given at that end too. */
  void stopAt(long endMicros) throws IOException {
    addChange(endMicros, new ViewTotals(view));
  }

  /** Gives the totals at each end where they may have changed, in order. */
  void sweep(Results results) throws IOException {
    findChanges();
    ViewTotals totals = new ViewTotals(view);
    ExternalSorter.Source sorted = changes.sorted();
    boolean hasFiled = false;
    for (byte[] row = sorted.next(), next; row != null; row = next) {
      var in = new SortKey.Fields(row);
      long endMicros = in.number();
      if (in.flag()) {
        hasFiled = true;
      } else {
        totals.addMeasures(in.tail());
      }
      next = sorted.next();
      if (next == null || !Shuffle.beginAlike(row, next, Long.BYTES)) {
        results.accept(endMicros, hasFiled, totals);
        hasFiled = false;
      }
    }
  }

  private void markIfFiled(long endMicros, Partial partial) throws IOException {
    if (partial.hasFiled()) {
      changes.add(out.clear().number(endMicros).flag(true));
    }
  }

  private void addChange(long endMicros, ViewTotals change) throws IOException {
    change.writeMeasures(out.clear().number(endMicros).flag(false).tail());
    changes.add(out);
  }

  private void addPieces(Partial partial, long endMicros, boolean enters) throws IOException {
    for (int piece = 0; piece < partial.pieces(); piece++) {
      int slice = (partial.pieceHash(piece) * 0x9E3779B9) >>> (Integer.SIZE - SLICE_BITS);
      out.clear().tail().int32(slice);
      partial.writePiece(piece, out.number(endMicros).flag(enters).tail());
      bySlice.add(out);
    }
  }

  /** All of a slice's values have left before the next slice begins. */
  private void findChanges() throws IOException {
    ViewTotals slice = new ViewTotals(view);
    ExternalSorter.Source sorted = bySlice.sorted();
    for (byte[] row = sorted.next(), next; row != null; row = next) {
      SortKey.Fields in = Shuffle.fieldsOf(row);
      long endMicros = in.number();
      boolean enters = in.flag();
      Partial piece = new Partial();
      piece.merge(in.tail());
      if (enters) {
        slice.enter(piece);
      } else {
        slice.leave(piece);
      }
      next = sorted.next();
      // The changes of one end come back in any order, and those of one extreme must not.
      if (next == null || !Shuffle.beginAlike(row, next, Integer.BYTES + Long.BYTES)) {
        addChange(endMicros, slice);
        slice.clearMeasures();
      }
    }
  }
}
