package io.tidemark.batch;

import java.util.Arrays;

/**
 * The keys of some {@link EventColumns} as their blocks have listed them, so that work for a key
 * need not be done for each of its events. A key may be listed more than once. It is meant to be
 * used again.
 */
public final class BlockKeys {
  private final ByteColumn names = new ByteColumn();
  private int[] numbers = {};
  private int rows;

  public ByteColumn names() {
    return names;
  }

  /** By row, its key's place among the names. */
  public int[] numbers() {
    return numbers;
  }

  public void clear() {
    names.truncate(0);
    rows = 0;
  }

  /** Lists the key of each row that has no number yet. */
  public void listRest(EventColumns events) {
    reserve(events.count());
    for (int row = rows, shift = names.count() - rows; row < events.count(); row++) {
      numbers[row] = row + shift;
    }
    names.addAll(events.keys(), rows, events.count());
    rows = events.count();
  }

  /**
   * Gives further rows the numbers from the index {@code from} up to {@code to}. Those count from
   * the name {@code first}. Returns how many rows now have numbers.
   */
  int addNumbers(IntColumn column, int from, int to, int first) {
    reserve(rows + to - from);
    int last = names.count() - first - 1;
    for (int i = from, shift = rows - from; i < to; i++) {
      numbers[i + shift] = first + column.getWithin(i, 0, last);
    }
    rows += to - from;
    return rows;
  }

  private void reserve(int count) {
    if (numbers.length < count) {
      numbers = Arrays.copyOf(numbers, Math.max(count, 2 * numbers.length));
    }
  }

  public long memoryBytes() {
    return names.memoryBytes() + (long) Integer.BYTES * numbers.length;
  }
}
