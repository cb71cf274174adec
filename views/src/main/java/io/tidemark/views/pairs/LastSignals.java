package io.tidemark.views.pairs;

import java.util.Arrays;

/**
 * Numbered cells, each of which sums up any number of signals in three words: the last {@linkplain
 * Nearness#end end}, that signal's value, and the last end of a signal with another value. That
 * answers a {@code <>} for every value, since one of those two signals differs from it.
 */
public final class LastSignals {
  private static final int END = 0;
  private static final int VALUE = 1;
  private static final int OTHER_END = 2;
  private static final int WIDTH = 3;

  /** As an end, it is before all times. As a value, it is one that no authorization has. */
  public static final long NONE = Long.MIN_VALUE;

  private long[] cells = {};

  /** Makes so many empty cells. */
  public void reset(int count) {
    if (cells.length < WIDTH * count) {
      cells = new long[WIDTH * count];
    }
    Arrays.fill(cells, 0, WIDTH * count, NONE);
  }

  /** Returns whether the signal has become the cell's last. */
  public boolean add(int cell, long endMicros, long value) {
    int at = WIDTH * cell;
    boolean isLast = endMicros > cells[at + END];
    if (value != cells[at + VALUE]) {
      cells[at + OTHER_END] = Math.max(cells[at + OTHER_END], Math.min(endMicros, cells[at + END]));
    }
    if (isLast) {
      cells[at + END] = endMicros;
      cells[at + VALUE] = value;
    }
    return isLast;
  }

  /** Adds all signals of the cell before. */
  public void addPrevious(int cell) {
    int from = WIDTH * (cell - 1);
    add(cell, cells[from + END], cells[from + VALUE]);
    // Whichever value is now the last, this signal or the one just added has another.
    int other = WIDTH * cell + OTHER_END;
    cells[other] = Math.max(cells[other], cells[from + OTHER_END]);
  }

  /** Whether a signal with another value than that ends at or after that time. */
  public boolean reaches(int cell, long firstEndMicros, long value) {
    int at = WIDTH * cell;
    return cells[at + (value == cells[at + VALUE] ? OTHER_END : END)] >= firstEndMicros;
  }
}
