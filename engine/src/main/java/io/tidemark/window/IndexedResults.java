package io.tidemark.window;

import io.tidemark.cluster.KeyHash;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.ResultWriter;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The bytes of a {@link ResultBlock} with all of a window's keys, and where each result lies. They
 * are encoded once, and each reader's share is copied out without being parsed. It never changes.
 */
public final class IndexedResults {
  private final byte[] bytes;

  /** Where each result starts, and then where the last one ends. */
  private final int[] starts;

  /** The lower half of each key's {@link KeyHash}. */
  private final int[] keyHashes;

  private final int[] places;

  IndexedResults(byte[] bytes, int[] starts, int[] keyHashes, int[] places) {
    this.bytes = bytes;
    this.starts = starts;
    this.keyHashes = keyHashes;
    this.places = places;
  }

  /** For a block that has to be parsed. It has no {@link #places}. */
  public static IndexedResults of(ResultBlock block) {
    IntArrayList starts = IntArrayList.of(0);
    IntArrayList keyHashes = new IntArrayList();
    for (ResultCursor result = block.cursor(); result.next(); ) {
      keyHashes.add((int) KeyHash.hash(block.bytes(), result.keyOffset(), result.keyLength()));
      starts.add(result.end());
    }
    return new IndexedResults(
        block.bytes(), starts.toIntArray(), keyHashes.toIntArray(), new int[0]);
  }

  public byte[] bytes() {
    return bytes;
  }

  /** For each row of the totals, the place of its result, counted from 1, or 0 if it has none. */
  public int[] places() {
    return places;
  }

  /** The same totals, which must have no pairs yet, each followed by its pairs. */
  public IndexedResults withPairs(WindowTotals.PairWriter pairs) {
    ResultWriter out = new ResultWriter(bytes.length + 12 * keyHashes.length);
    int[] newStarts = new int[starts.length];
    for (int row = 0; row < places.length; row++) {
      int place = places[row];
      if (place > 0) {
        out.totals(bytes, starts[place - 1], starts[place] - starts[place - 1]);
        pairs.write(row, out);
        newStarts[place] = out.size();
      }
    }
    return new IndexedResults(out.toBytes(), newStarts, keyHashes, places);
  }

  /** The bytes of a block with the wanted keys. */
  public byte[] filter(KeyFilter filter) {
    if (filter.isAll()) {
      return bytes;
    }
    int[] candidates = new int[keyHashes.length + 1];
    int count = 0;
    for (int i = 0; i < keyHashes.length; i++) {
      candidates[count] = i;
      count += filter.mayAccept(keyHashes[i]);
    }
    int kept = 0;
    int size = 0;
    for (int n = 0; n < count; n++) {
      int i = candidates[n];
      if (filter.isInShare(keyHashes[i]) || isAccepted(i, filter)) {
        candidates[kept++] = i;
        size += starts[i + 1] - starts[i];
      }
    }
    WireWriter out = new WireWriter(size);
    for (int n = 0; n < kept; n++) {
      int i = candidates[n];
      out.rawShort(bytes, starts[i], starts[i + 1] - starts[i]);
    }
    return out.array();
  }

  private boolean isAccepted(int i, KeyFilter filter) {
    WireReader result = new WireReader(bytes, starts[i], starts[i + 1] - starts[i]);
    int keyLength = result.count();
    return filter.accepts(keyHashes[i], bytes, result.position(), keyLength);
  }

  /** A checksum that is the same for equal results of one window in any order, and 0 for none. */
  public long digest(long window) {
    long digest = 0;
    for (int i = 0; i < keyHashes.length; i++) {
      digest += digestOf(bytes, starts[i], starts[i + 1], window);
    }
    return digest;
  }

  /** The same for a block that has to be parsed. */
  public static long digestOf(ResultBlock block) {
    long digest = 0;
    ResultCursor result = block.cursor();
    for (int start = 0; result.next(); start = result.end()) {
      digest += digestOf(block.bytes(), start, result.end(), block.window());
    }
    return digest;
  }

  private static long digestOf(byte[] bytes, int from, int to, long window) {
    return HashCommon.mix(KeyHash.hash(bytes, from, to - from) + window);
  }

  public long memoryBytes() {
    return bytes.length + 4L * (starts.length + keyHashes.length + places.length);
  }
}
