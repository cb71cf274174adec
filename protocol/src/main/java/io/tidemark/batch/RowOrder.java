package io.tidemark.batch;

import java.util.Arrays;

/** Rows in the order of a block: by partition, then authorizations first, then as they came. */
public final class RowOrder {
  private int[] rows = {};

  /** For each side from the first partition's, where its rows start; and then their number. */
  private int[] starts = {};

  private int firstPartition;

  /** Orders rows whose partitions all lie from {@code first} up to {@code end}. */
  public void sort(EventColumns events, int first, int end) {
    int count = events.count();
    int sideCount = 2 * (end - first);
    firstPartition = first;
    if (rows.length < count) {
      rows = new int[Math.max(count, 2 * rows.length)];
    }
    if (starts.length < sideCount + 2) {
      starts = new int[sideCount + 2];
    }
    // Each side's count goes two places up. Placing its rows then moves its start to its end.
    int[] sides = events.sides();
    int shift = 2 - 2 * first;
    Arrays.fill(starts, 0, sideCount + 2, 0);
    for (int row = 0; row < count; row++) {
      starts[sides[row] + shift]++;
    }
    for (int side = 2; side <= sideCount; side++) {
      starts[side] += starts[side - 1];
    }
    for (int row = 0; row < count; row++) {
      rows[starts[sides[row] + shift - 1]++] = row;
    }
  }

  /** How many rows the partitions from {@code first} up to {@code end} have. */
  public int count(int first, int end) {
    return start(end) - start(first);
  }

  int start(int partition) {
    return starts[2 * (partition - firstPartition)];
  }

  int[] rows() {
    return rows;
  }
}
