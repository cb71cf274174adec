package io.tidemark.liveview;

import io.tidemark.owner.archive.Run;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.views.Partial;
import io.tidemark.views.ViewTotals;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a key that is often read fresh, in the window of the last closed step. They slide
 * as a {@link Grader}'s do, so a read costs what lies at the window's two edges, and not all of it.
 * Any job may use it.
 */
final class KeptKey {
  /** To slide further would cost more than to read the window again. */
  static final int MOST_SLIDES = 16;

  private static final int OWN_BYTES = 256;

  private final ViewKey key;
  private final int hash;
  private final StepStore store;

  /** Null before the first read, and after one that has failed. */
  private @Nullable ViewTotals totals;

  private long closedStep;
  private boolean isTooLarge;

  /** What the store had beyond the closed step, when it had come so far. */
  private List<TailPiece> entering = List.of();

  private @Nullable SourcePositions enteredAt;

  /** The window's first steps, up to that one. */
  private List<TailPiece> leaving = List.of();

  private long lastLeavingStep;
  private volatile long heapBytes = OWN_BYTES;

  KeptKey(ViewKey key, int hash, StepStore store) {
    this.key = key;
    this.hash = hash;
    this.store = store;
  }

  long heapBytes() {
    return heapBytes;
  }

  /**
   * Its result in the window that ends with that step. Null if that must be counted afresh.
   *
   * @param unstored its tail, and the pieces of an event in hand
   */
  synchronized @Nullable ViewResult result(
      ViewPlan plan,
      StepStore.Published stored,
      long lastStep,
      List<TailPiece> unstored,
      long mostBytes)
      throws IOException {
    long closed = plan.stepOf(stored.positions().earliestMicros()) - 1;
    ViewTotals window = totals;
    if (isTooLarge
        || lastStep - closed >= Math.min(MOST_SLIDES, plan.stepsInWindow())
        || (window != null && closed < closedStep)) {
      return null;
    }
    totals = null;
    heapBytes = OWN_BYTES;
    if (window == null || closed - closedStep >= Math.min(MOST_SLIDES, plan.stepsInWindow())) {
      window = load(plan, closed, mostBytes);
    } else if (!slide(plan, window, closed, mostBytes)) {
      window = null;
    }
    if (window == null || !readEdges(plan, stored, lastStep, mostBytes) || isTooLarge) {
      moveTo(plan, closed);
      return null;
    }
    heapBytes += window.heapBytes() + TailPiece.bytesOf(entering) + TailPiece.bytesOf(leaving);

    List<TailPiece> in = new ArrayList<>(entering);
    in.addAll(unstored);
    List<TailPiece> out = new ArrayList<>(leaving);
    out.addAll(in);
    long leftStep = lastStep - plan.stepsInWindow();
    apply(plan, in, lastStep, window::enter);
    apply(plan, out, leftStep, window::leave);
    ViewResult result = plan.result(key, plan.startOf(lastStep + 1), window);
    apply(plan, out, leftStep, window::undoLeave);
    apply(plan, in, lastStep, window::undoEnter);
    // Only now, so that a read which fails halfway leaves nothing behind.
    totals = window;
    return result;
  }

  private static void apply(
      ViewPlan plan, List<TailPiece> pieces, long lastStep, Consumer<WireReader> change) {
    for (TailPiece piece : pieces) {
      if (plan.stepOf(piece.fromMicros()) <= lastStep) {
        change.accept(new WireReader(piece.partial()));
      }
    }
  }

  private @Nullable ViewTotals load(ViewPlan plan, long closed, long mostBytes) throws IOException {
    moveTo(plan, closed);
    long first = closed - plan.stepsInWindow() + 1;
    ViewTotals window = ViewTotals.takingHalves(plan.view);
    boolean isKept =
        read(
            store.covering(first, closed),
            first,
            closed,
            (step, partial) -> {
              if (fits(window.heapBytes(), mostBytes)) {
                window.include(partial, step == first, step == closed);
              }
            });
    return isKept && !isTooLarge ? window : null;
  }

  private boolean fits(long bytes, long mostBytes) {
    isTooLarge |= bytes > mostBytes;
    return !isTooLarge;
  }

  private boolean slide(ViewPlan plan, ViewTotals window, long closed, long mostBytes)
      throws IOException {
    if (closed == closedStep) {
      return true;
    }
    long next = closedStep + 1;
    long size = plan.stepsInWindow();
    moveTo(plan, closed);
    return read(
            store.covering(next, closed),
            next,
            closed,
            (step, partial) -> {
              if (fits(window.heapBytes(), mostBytes)) {
                window.enter(partial);
              }
            })
        && !isTooLarge
        && read(
            store.covering(next - size, closed - size),
            next - size,
            closed - size,
            (step, partial) -> window.leave(partial));
  }

  private void moveTo(ViewPlan plan, long closed) {
    closedStep = closed;
    entering = List.of();
    enteredAt = null;
    leaving = List.of();
    lastLeavingStep = closed - plan.stepsInWindow();
  }

  @SuppressWarnings("ReferenceEquality") // A store publishes a new object for each of its states.
  private boolean readEdges(
      ViewPlan plan, StepStore.Published stored, long lastStep, long mostBytes) throws IOException {
    if (enteredAt != stored.positions()) {
      long open = closedStep + 1;
      entering =
          piecesOf(
              plan,
              stored.runs().stream().filter(run -> run.lastMicros() >= open).toList(),
              open,
              Long.MAX_VALUE,
              mostBytes);
      enteredAt = stored.positions();
    }
    long first = closedStep - plan.stepsInWindow() + 1;
    long last = lastStep - plan.stepsInWindow();
    if (last > lastLeavingStep) {
      Optional<List<Run>> runs = store.covering(first, last);
      if (runs.isEmpty()) {
        return false;
      }
      leaving = piecesOf(plan, runs.get(), first, last, mostBytes);
      lastLeavingStep = last;
    }
    return true;
  }

  /** One for each step that has any entries. They are of no use if the key proves too large. */
  private List<TailPiece> piecesOf(
      ViewPlan plan, List<Run> runs, long firstStep, long lastStep, long mostBytes)
      throws IOException {
    Map<Long, Partial> byStep = new TreeMap<>();
    long[] bytes = {0};
    read(
        Optional.of(runs),
        firstStep,
        lastStep,
        (step, partial) -> {
          if (fits(bytes[0], mostBytes)) {
            Partial sum = byStep.computeIfAbsent(step, unused -> new Partial());
            bytes[0] -= sum.heapBytes();
            sum.merge(partial);
            bytes[0] += sum.heapBytes();
          }
        });
    return byStep.entrySet().stream()
        .map(one -> TailPiece.of(plan.startOf(one.getKey()), one.getValue()))
        .toList();
  }

  /** Returns false if the store no longer keeps those steps. */
  private boolean read(
      Optional<List<Run>> runs, long firstStep, long lastStep, KeyReader.StepPartials partials)
      throws IOException {
    if (runs.isPresent()) {
      new KeyReader(runs.get(), store.scratch()).readKey(hash, key, firstStep, lastStep, partials);
    }
    return runs.isPresent();
  }
}
