package io.tidemark.window;

import io.tidemark.cluster.Keys;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Totals;
import io.tidemark.time.Stamp;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The running totals of one window, a row for each key. Every total is a plain sum over events, so
 * the order of arrival can't matter, and an event can be taken out again.
 */
public final class WindowTotals {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int LOW = 2;
  private static final int HIGH = 3;
  private static final int SIGNALS = 4;
  private static final int TOUCHES = 5;
  private static final int VERSION = 6;
  private static final int KEY_HASH = 7;
  private static final int WIDTH = 8;

  private final Names keys;
  private long[] cells;
  private long start;
  private long end;

  public WindowTotals(long start, long end) {
    this(start, end, new Names(), new long[4 * WIDTH]);
  }

  private WindowTotals(long start, long end, Names keys, long[] cells) {
    this.start = start;
    this.end = end;
    this.keys = keys;
    this.cells = cells;
  }

  /** The key's row, made if need be. {@code hash} is its {@link Keys#hash}. */
  public int row(long hash, byte[] key, int offset, int length) {
    int known = keys.size();
    int row = keys.intern((int) hash, key, offset, length);
    if (row == known) {
      if (row * WIDTH == cells.length) {
        cells = Arrays.copyOf(cells, (row + row / 2 + 1) * WIDTH);
      }
      cells[row * WIDTH + KEY_HASH] = hash;
    }
    return row;
  }

  /**
   * Adds an event that touches this window, or with a {@code weight} of -1 takes it out.
   *
   * @param signal 1 for a signal, whose amount is 0, and 0 for an authorization
   * @param version lets {@link #encodeChanges} find the row
   */
  public void add(
      int row, long earliest, long latest, int signal, long amount, int weight, long version) {
    int at = row * WIDTH;
    long midpoint = Stamp.midpoint(earliest, latest);
    if (midpoint >= start && midpoint < end) {
      cells[at + COUNT] += weight * (1 - signal);
      cells[at + SIGNALS] += weight * signal;
      cells[at + SUM] += weight * amount;
    }
    boolean inside = earliest >= start && latest < end;
    cells[at + LOW] += weight * (inside ? amount : Math.min(amount, 0));
    cells[at + HIGH] += weight * (inside ? amount : Math.max(amount, 0));
    cells[at + TOUCHES] += weight;
    cells[at + VERSION] = version;
  }

  /**
   * Reads where a batch of keys probably lie, so that their cache misses overlap.
   *
   * @param guesses scratch space
   */
  public long touch(long[] keyHashes, int count, int[] guesses) {
    for (int i = 0; i < count; i++) {
      guesses[i] = keys.guess((int) keyHashes[i]);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum +=
          keys.head(guesses[i]) + cells[guesses[i] * WIDTH] + cells[guesses[i] * WIDTH + VERSION];
    }
    return sum;
  }

  private int find(String key) {
    byte[] name = key.getBytes(StandardCharsets.UTF_8);
    return keys.find((int) Keys.hash(name, 0, name.length), name, 0, name.length);
  }

  public Totals of(String key) {
    int at = find(key) * WIDTH;
    return at < 0
        ? Totals.ZERO
        : new Totals(
            cells[at + COUNT],
            cells[at + SUM],
            cells[at + LOW],
            cells[at + HIGH],
            cells[at + SIGNALS]);
  }

  /** Writes a row's pairs after its totals. */
  public interface PairWriter {
    PairWriter NONE = (row, out) -> {};

    void write(int row, ResultWriter out);
  }

  /** A block's bytes: the wanted keys that a counted event touches. */
  public byte[] encode(KeyFilter filter, PairWriter pairs) {
    return encode(TOUCHES, 0, filter, pairs);
  }

  /** The wanted keys that changed after {@code version}, even if they went back to zero. */
  public byte[] encodeChanges(long version, KeyFilter filter, PairWriter pairs) {
    return encode(VERSION, version, filter, pairs);
  }

  private byte[] encode(int column, long above, KeyFilter filter, PairWriter pairs) {
    ResultWriter out =
        new ResultWriter(
            above == 0 && filter.shares() > 0 ? 24 * keys.size() / filter.shares() : 256);
    if (filter.shares() == 0) {
      filter.keys().stream()
          .mapToInt(this::find)
          .filter(row -> row >= 0 && cells[row * WIDTH + column] > above)
          .distinct()
          .forEach(row -> write(row, pairs, out));
      return out.toBytes();
    }
    for (int row = 0; row < keys.size(); row++) {
      if (cells[row * WIDTH + column] > above
          && filter.accepts(
              cells[row * WIDTH + KEY_HASH], keys.array(), keys.offset(row), keys.length(row))) {
        write(row, pairs, out);
      }
    }
    return out.toBytes();
  }

  private void write(int row, PairWriter pairs, ResultWriter out) {
    int at = row * WIDTH;
    out.totals(
        keys.array(),
        keys.offset(row),
        keys.length(row),
        cells[at + COUNT],
        cells[at + SUM],
        cells[at + LOW],
        cells[at + HIGH],
        cells[at + SIGNALS]);
    pairs.write(row, out);
  }

  public long start() {
    return start;
  }

  /** The keys, numbered by row, under the lower halves of their hashes. */
  public Names keys() {
    return keys;
  }

  public long memoryBytes() {
    return keys.memoryBytes() + 8L * cells.length;
  }

  /** Whether most of its room went unused, so that it is not worth using again. */
  public boolean isOversized() {
    return cells.length > 4 * WIDTH * (keys.size() + 16);
  }

  /** Empties the table for another window, keeping its arrays. */
  public void reuseFor(long start, long end) {
    Arrays.fill(cells, 0, keys.size() * WIDTH, 0);
    keys.clear();
    this.start = start;
    this.end = end;
  }

  public WindowTotals copy() {
    return new WindowTotals(start, end, keys.copy(), Arrays.copyOf(cells, keys.size() * WIDTH));
  }
}
