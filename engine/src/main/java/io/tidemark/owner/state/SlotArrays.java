package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbered arrays of 64-bit slots, each on the heap or on the disk. There is no object for each,
 * because reaching a slot through one would cost another cache miss.
 */
final class SlotArrays {
  private static final long[] NONE = new long[1];

  private final long[][] onHeap;
  private final int[] sizes;
  private LongBuffer @Nullable [] onDisk;
  private long total;
  private long totalOnHeap;

  /** Each starts as one empty slot, which must not be set. */
  SlotArrays(int arrays) {
    onHeap = new long[arrays][];
    sizes = new int[arrays];
    Arrays.fill(onHeap, NONE);
    Arrays.fill(sizes, 1);
    total = arrays;
    totalOnHeap = arrays;
  }

  long get(int array, int at) {
    long[] slots = onHeap[array];
    return slots != null ? slots[at] : mapped(array).get(at);
  }

  void set(int array, int at, long slot) {
    long[] slots = onHeap[array];
    if (slots != null) {
      slots[at] = slot;
    } else {
      mapped(array).put(at, slot);
    }
  }

  private LongBuffer mapped(int array) {
    return requireNonNull(onDisk)[array];
  }

  int size(int array) {
    return sizes[array];
  }

  boolean isOnHeap(int array) {
    return onHeap[array] != null;
  }

  void clear(int array) {
    if (isOnHeap(array)) {
      Arrays.fill(onHeap[array], 0);
    } else {
      mapped(array).put(0, new long[sizes[array]]);
    }
  }

  void renewOnHeap(int array, int size) {
    replace(array, new long[size], size);
    if (onDisk != null) {
      onDisk[array] = null;
    }
  }

  void renewOnDisk(int array, LongBuffer zeroed) {
    replace(array, null, zeroed.capacity());
    if (onDisk == null) {
      onDisk = new LongBuffer[sizes.length];
    }
    onDisk[array] = zeroed;
  }

  private void replace(int array, long @Nullable [] heap, int size) {
    total += size - sizes[array];
    totalOnHeap += (heap != null ? size : 0) - (isOnHeap(array) ? sizes[array] : 0);
    onHeap[array] = heap;
    sizes[array] = size;
  }

  long total() {
    return total;
  }

  long totalOnHeap() {
    return totalOnHeap;
  }
}
