package io.tidemark.owner.state;

import io.tidemark.owner.archive.KeptPages;
import org.jspecify.annotations.Nullable;

/**
 * Where a copy lies whose id is remembered.
 *
 * @param firstEarliest with {@code lastEarliest}, a range that holds its {@code earliest}
 * @param slot null if neither its page nor its id is in memory
 */
record CopyPlace(
    long window,
    long number,
    int index,
    long firstEarliest,
    long lastEarliest,
    @Nullable PageSlot slot) {
  static CopyPlace in(PageSlot slot, int index) {
    return new CopyPlace(
        slot.window, slot.number, index, slot.firstEarliest, slot.lastEarliest, slot);
  }

  /** Orders their pages. */
  int comparePage(CopyPlace other) {
    return window != other.window
        ? Long.compare(window, other.window)
        : Long.compare(number, other.number);
  }

  boolean isInMemory() {
    return slot != null && slot.page != null;
  }

  boolean mayStartIn(long fromMicros, long toMicros) {
    return firstEarliest <= toMicros && lastEarliest >= fromMicros;
  }

  /** Among the copies of its window. */
  long locator() {
    return KeptPages.locator(number, index);
  }
}
