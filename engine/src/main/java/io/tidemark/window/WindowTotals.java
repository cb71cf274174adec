package io.tidemark.window;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.KeyHash;
import io.tidemark.host.TableHash;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Totals;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The running totals of one window, a row for each key. Every total is a plain sum over events, so
 * the order of arrival can't matter, and an event can be taken out again.
 */
public final class WindowTotals {
  /**
   * Its keys lie in one array, which must be able to double. So a larger table must take no more.
   */
  public static final long MOST_BYTES = 1 << 30;

  private static final int COUNT = 0;
  private static final int SIGNALS = COUNT + 1;
  private static final int SUM = 2;
  private static final int VERSION = 3;

  /** How far the bounds lie from the sum, and the events that touch but are filed elsewhere. */
  private static final int LOW = 0;

  private static final int HIGH = 1;
  private static final int OVERLAPPING = 2;
  private static final int KEY_HASH = 3;
  private static final int WIDTH = 4;

  private final TableHash hash;

  /**
   * Its values are the <i>cells</i>: what every event changes. They are kept narrow, since each
   * cache line is waited for.
   */
  private final KeyDictionary keys = new KeyDictionary(WIDTH);

  /** What only new keys change, and events that straddle an edge. */
  private long[] edges = new long[4 * WIDTH];

  /**
   * How many times 2^64 a sum lacks, by its place. Empty but for a key with over 92 million events.
   */
  private final Map<Place, Long> carries = new HashMap<>();

  private record Place(int at, boolean inEdges) {}

  private long startMicros;
  private long endMicros;
  private long lastLatest = Micros.BEGINNING;

  /** Kept only so that the compiler keeps the reads that fill the cache. */
  long touched;

  public WindowTotals(long startMicros, long endMicros, TableHash hash) {

    this.hash = hash;
    this.startMicros = startMicros;
    this.endMicros = endMicros;
  }

  /** The key's row, made if need be. {@code keyHash} is the lower half of its {@link TableHash}. */
  public int row(int keyHash, byte[] key, int offset, int length) {
    int known = keys.size();
    int row = keys.intern(keyHash, key, offset, length);
    if (row == known) {
      if (row * WIDTH == edges.length) {
        edges = Arrays.copyOf(edges, (row + row / 2 + 1) * WIDTH);
      }
      // The array may be another window's. Emptying it all at once would fetch it twice.
      for (int at = row * WIDTH; at < (row + 1) * WIDTH; at++) {
        edges[at] = 0;
      }
      edges[row * WIDTH + KEY_HASH] = KeyHash.hash(key, offset, length);
    }
    return row;
  }

  /**
   * Sets {@code rows[n]} to the row of the key {@code chosen[n]}, made if need be.
   *
   * @param keyHashes by name, as for {@link #row}
   */
  public void rows(ByteColumn names, int[] keyHashes, int[] chosen, int count, int[] rows) {
    keys.guess(names, keyHashes, chosen, count, rows);
    for (int n = 0; n < count; n++) {
      if (rows[n] < 0) {
        int i = chosen[n];
        rows[n] = row(keyHashes[i], names.bytes(), names.start(i), names.length(i));
      }
    }
  }

  /** Adds the chosen events. Finding their {@link #rows} has brought the cells into the cache. */
  public void add(
      EventColumns events, int[] chosen, int[] rows, int count, int weight, long version) {
    long[] earliest = events.earliest();
    long[] latest = events.latest();
    long[] amounts = events.amounts();
    if (count > 0 && (earliest[chosen[0]] < startMicros || latest[chosen[0]] >= endMicros)) {
      fetchEdges(rows, count);
    }
    for (int n = 0; n < count; n++) {
      int i = chosen[n];
      add(rows[n], earliest[i], latest[i], events.signal(i), amounts[i], weight, version);
    }
  }

  /** In a loop this short, many more reads wait for memory at once. */
  private void fetchEdges(int[] rows, int count) {
    long sum = 0;
    for (int n = 0; n < count; n++) {
      sum += edges[rows[n] * WIDTH] + edges[rows[n] * WIDTH + WIDTH - 1];
    }
    touched += sum;
  }

  /**
   * Adds an event that touches this window, or with a {@code weight} of -1 takes it out.
   *
   * @param signal 1 for a signal, whose amount is 0, and 0 for an authorization
   * @param version lets {@link #encodeChanges} find the row
   */
  public void add(
      int row, long earliest, long latest, int signal, long amount, int weight, long version) {
    long[] cells = keys.values();
    int cell = keys.valuesAt(row);
    cells[cell + VERSION] = version;
    if (earliest < startMicros || latest >= endMicros) {
      int at = row * WIDTH;
      long midpoint = Stamp.midpoint(earliest, latest);
      long filed = midpoint >= startMicros && midpoint < endMicros ? weight : 0;
      addCents(edges, at + LOW, weight * Math.min(amount, 0) - filed * amount);
      addCents(edges, at + HIGH, weight * Math.max(amount, 0) - filed * amount);
      edges[at + OVERLAPPING] += weight - filed;
      if (filed == 0) {
        return;
      }
    }
    cells[cell + COUNT + signal] += weight;
    addCents(cells, cell + SUM, weight * amount);
    // No time is anywhere near 2^62, so a signal's can't be the highest.
    lastLatest = Math.max(lastLatest, latest - ((long) signal << 62));
  }

  /**
   * The highest {@code latest} of any authorization that has been filed here, or {@code BEGINNING}.
   */
  public long lastLatest() {
    return lastLatest;
  }

  private void addCents(long[] table, int at, long cents) {
    long before = table[at];
    long after = before + cents;
    table[at] = after;
    if (((before ^ after) & (cents ^ after)) < 0) {
      carries.merge(new Place(at, table == edges), (long) Long.signum(cents), Long::sum);
    }
  }

  private BigInteger cents(long[] table, int at) {
    return BigInteger.valueOf(carries.getOrDefault(new Place(at, table == edges), 0L))
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(table[at]));
  }

  private int find(String key) {
    byte[] name = key.getBytes(StandardCharsets.UTF_8);
    return keys.find((int) hash.of(name, 0, name.length), name, 0, name.length);
  }

  public Totals of(String key) {
    int row = find(key);
    return row < 0 ? Totals.ZERO : totalsOf(row);
  }

  private Totals totalsOf(int row) {
    long[] cells = keys.values();
    int cell = keys.valuesAt(row);
    int at = row * WIDTH;
    BigInteger sum = cents(cells, cell + SUM);
    return Totals.of(
        cells[cell + COUNT],
        sum,
        sum.add(cents(edges, at + LOW)),
        sum.add(cents(edges, at + HIGH)),
        cells[cell + SIGNALS]);
  }

  /** Writes a row's pairs after its totals. */
  public interface PairWriter {
    PairWriter NONE = (row, out) -> {};

    void write(int row, ResultWriter out);
  }

  /** A block's bytes: the wanted keys that a counted event touches. */
  public byte[] encode(KeyFilter filter, PairWriter pairs) {
    return encode(this::isTouched, true, filter, pairs);
  }

  /** The bytes of a block with those of the keys that a counted event touches, and no pairs. */
  public byte[] encodeTotals(KeyNames wanted) {
    ResultWriter out = wanted.newWriter();
    for (int i = 0; i < wanted.names.length; i++) {
      int row = keys.find(wanted.hashes[i], wanted.names[i], 0, wanted.names[i].length);
      if (row >= 0 && isTouched(row)) {
        write(row, PairWriter.NONE, out);
      }
    }
    return out.toBytes();
  }

  /** The totals of all keys that a counted event touches. */
  public IndexedResults encodeAll() {
    ResultWriter out = new ResultWriter(keys.sizeBytes() + 10 * keys.size());
    int[] starts = new int[keys.size() + 1];
    int[] keyHashes = new int[keys.size()];
    int[] places = new int[keys.size()];
    int count = 0;
    for (int row = 0; row < keys.size(); row++) {
      if (isTouched(row)) {
        write(row, PairWriter.NONE, out);
        keyHashes[count++] = (int) edges[row * WIDTH + KEY_HASH];
        starts[count] = out.size();
        places[row] = count;
      }
    }
    return new IndexedResults(
        out.toBytes(), Arrays.copyOf(starts, count + 1), Arrays.copyOf(keyHashes, count), places);
  }

  /** About the size of a block with all keys. */
  public long encodedBytes() {
    return keys.sizeBytes() + 24L * keys.size();
  }

  /**
   * The results that {@link #encode} gives for all keys, in the order of the keys, and cut after
   * each {@code partBytes}. No part is empty.
   */
  public List<byte[]> encodeInParts(PairWriter pairs, int partBytes) {
    int[] rows = IntStream.range(0, keys.size()).filter(this::isTouched).toArray();
    sortByKey(rows);
    List<byte[]> parts = new ArrayList<>();
    for (int next = 0; next < rows.length; ) {
      ResultWriter out = new ResultWriter(256);
      do {
        write(rows[next++], pairs, out);
      } while (next < rows.length && out.size() < partBytes);
      parts.add(out.toBytes());
    }
    return parts;
  }

  /**
   * Each comparison of two keys waits for memory. So rows are first sorted as numbers, which begin
   * with the first bytes in which keys differ, and only those that are alike in these are compared.
   */
  private void sortByKey(int[] rows) {
    int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(keys.size());
    int shared = sharedPrefixBytes(rows);
    long[] heads = new long[rows.length];
    for (int n = 0; n < rows.length; n++) {
      long head =
          Long.reverseBytes(
              LittleEndian.getFirst(
                  keys.array(),
                  keys.offset(rows[n]) + shared,
                  Math.min(Long.BYTES - 1, keys.length(rows[n]) - shared)));
      heads[n] = head >>> 1 >>> rowBits << rowBits | rows[n];
    }
    Arrays.sort(heads);
    Arrays.setAll(rows, n -> (int) (heads[n] & (1L << rowBits) - 1));
    for (int from = 0, until = 1; from < rows.length; from = until++) {
      while (until < rows.length && heads[until] >>> rowBits == heads[from] >>> rowBits) {
        until++;
      }
      if (until - from > 1) {
        IntArrays.mergeSort(rows, from, until, this::compareKeys);
      }
    }
  }

  private int sharedPrefixBytes(int[] rows) {
    int shared = rows.length == 0 ? 0 : keys.length(rows[0]);
    for (int row : rows) {
      int first = keys.offset(rows[0]);
      int from = keys.offset(row);
      int differs =
          Arrays.mismatch(
              keys.array(),
              first,
              first + shared,
              keys.array(),
              from,
              from + Math.min(shared, keys.length(row)));
      shared = differs < 0 ? shared : differs;
    }
    return shared;
  }

  private int compareKeys(int row, int other) {
    int from = keys.offset(row);
    int otherFrom = keys.offset(other);
    return Arrays.compareUnsigned(
        keys.array(),
        from,
        from + keys.length(row),
        keys.array(),
        otherFrom,
        otherFrom + keys.length(other));
  }

  /** The wanted keys that changed after {@code version}, even if they went back to zero. */
  public byte[] encodeChanges(long version, KeyFilter filter, PairWriter pairs) {
    return encode(
        row -> keys.values()[keys.valuesAt(row) + VERSION] > version, version == 0, filter, pairs);
  }

  /** How many rows encoding reads: it looks up the named keys, unless a scan is shorter. */
  public int rowsRead(KeyFilter filter) {
    return filter.isNamesOnly() ? Math.min(filter.keys().size(), keys.size()) : keys.size();
  }

  private boolean isTouched(int row) {
    long[] cells = keys.values();
    int cell = keys.valuesAt(row);
    int at = row * WIDTH;
    return cells[cell + COUNT] + cells[cell + SIGNALS] + edges[at + OVERLAPPING] > 0;
  }

  private byte[] encode(IntPredicate due, boolean mostAre, KeyFilter filter, PairWriter pairs) {
    ResultWriter out =
        new ResultWriter(mostAre && filter.shares() > 0 ? 24 * keys.size() / filter.shares() : 256);
    if (rowsRead(filter) < keys.size()) {
      filter.keys().stream()
          .mapToInt(this::find)
          .filter(row -> row >= 0 && due.test(row))
          .distinct()
          .forEach(row -> write(row, pairs, out));
      return out.toBytes();
    }
    for (int row = 0; row < keys.size(); row++) {
      if (due.test(row)
          && filter.accepts(
              edges[row * WIDTH + KEY_HASH], keys.array(), keys.offset(row), keys.length(row))) {
        write(row, pairs, out);
      }
    }
    return out.toBytes();
  }

  private void write(int row, PairWriter pairs, ResultWriter out) {
    long[] cells = keys.values();
    int cell = keys.valuesAt(row);
    int at = row * WIDTH;
    if (carries.isEmpty()
        && ResultWriter.isSmall(cells[cell + SUM])
        && ResultWriter.isSmall(edges[at + LOW])
        && ResultWriter.isSmall(edges[at + HIGH])) {
      out.totals(
          keys.array(),
          keys.offset(row),
          keys.length(row),
          cells[cell + COUNT],
          cells[cell + SUM],
          cells[cell + SUM] + edges[at + LOW],
          cells[cell + SUM] + edges[at + HIGH],
          cells[cell + SIGNALS]);
    } else {
      out.totals(keys.array(), keys.offset(row), keys.length(row), totalsOf(row));
    }
    pairs.write(row, out);
  }

  public long startMicros() {
    return startMicros;
  }

  /** The keys, numbered by row, under the lower halves of their hashes. */
  public KeyDictionary keys() {
    return keys;
  }

  public long memoryBytes() {
    return keys.memoryBytes() + 8L * edges.length;
  }

  /** Whether most of its room went unused, so that it is not worth using again. */
  public boolean isOversized() {
    return edges.length > 4 * WIDTH * (keys.size() + 16);
  }

  /** Empties the table for another window, keeping its arrays. */
  public void reuseFor(long startMicros, long endMicros) {
    keys.clear();
    carries.clear();
    lastLatest = Micros.BEGINNING;
    this.startMicros = startMicros;
    this.endMicros = endMicros;
  }
}
