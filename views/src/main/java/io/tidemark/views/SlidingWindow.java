package io.tidemark.views;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * One key's window as its end moves on. Its totals change only where a step enters or leaves, so it
 * need not be touched in between, however many steps a window has.
 */
public final class SlidingWindow {
  public record Step(long endMicros, Partial partial) {}

  private final long sizeMicros;
  private final ViewTotals totals;
  private final Deque<Step> steps = new ArrayDeque<>();
  private long heapBytes;

  public SlidingWindow(View view) {
    sizeMicros = view.hop().sizeMicros();
    totals = new ViewTotals(view);
  }

  /**
   * The first end at which a step will have left, or {@code Long.MAX_VALUE} if there is none. Once
   * all steps of all its events have left, a window is as good as new, and may serve another key.
   */
  public long nextLeaveMicros() {
    return steps.isEmpty() ? Long.MAX_VALUE : steps.getFirst().endMicros() + sizeMicros;
  }

  /**
   * Subtracts the steps that have left by this end, and adds the one that enters.
   *
   * @param entering all that the key has in the step that ends there, or null if it has nothing
   */
  public void moveTo(long endMicros, @Nullable Partial entering) {
    if (!steps.isEmpty() && endMicros <= steps.getLast().endMicros()) {
      throw new IllegalStateException("A window can't move back to " + endMicros + ".");
    }
    while (nextLeaveMicros() <= endMicros) {
      Partial leaving = steps.removeFirst().partial();
      totals.leave(leaving);
      heapBytes -= leaving.heapBytes();
    }
    if (entering != null) {
      steps.addLast(new Step(endMicros, entering));
      totals.enter(entering);
      heapBytes += entering.heapBytes();
    }
  }

  public ViewTotals totals() {
    return totals;
  }

  /** Oldest first. */
  public Collection<Step> steps() {
    return Collections.unmodifiableCollection(steps);
  }

  public long heapBytes() {
    return heapBytes + totals.heapBytes();
  }
}
