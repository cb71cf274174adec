package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.window.IndexedResults;
import io.tidemark.window.WindowTotals;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the heap has of one window: its results, and of the copies whose {@code earliest} is in it.
 */
final class WindowState implements WindowView {
  final long startMicros;
  final long endMicros;

  /** Those that are in memory, by number. */
  final List<PageSlot> pages = new ArrayList<>(1);

  /** As {@link KeptPages.InMemory#drops}. */
  final LongArrayList drops = new LongArrayList();

  /** Of all copies that touch it, or null. Once they have been dropped, it never gets any again. */
  @Nullable WindowTotals totals;

  @Nullable IndexedResults finalTotals;
  @Nullable WindowFinals finals;

  /** The page that takes its next copies, if any. */
  @Nullable PageSlot filling;

  int pageCount;
  long version;

  /** What it has been counted with in {@link OpenWindows#totalsBytes}. */
  long chargedBytes;

  WindowState(long startMicros, long endMicros) {
    this.startMicros = startMicros;
    this.endMicros = endMicros;
  }

  @Override
  public long startMicros() {
    return startMicros;
  }

  @Override
  public @Nullable WindowFinals finals() {
    return finals;
  }

  @Override
  public boolean hasTotals() {
    return totals != null;
  }

  @Override
  public WindowTotals totals() {
    return requireNonNull(totals, "The window has no running totals.");
  }

  @Override
  public IndexedResults finalTotals() {
    if (finalTotals == null) {
      finalTotals = totals().encodeAll();
    }
    return finalTotals;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public int pageCount() {
    return pageCount;
  }

  boolean isBare() {
    return pages.isEmpty() && drops.isEmpty() && finals == null && !hasTotals();
  }

  /** Null if that page is not in memory. */
  @Nullable PageSlot page(long number) {
    for (int low = 0, high = pages.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (pages.get(middle).number == number) {
        return pages.get(middle);
      } else if (pages.get(middle).number < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return null;
  }
}
