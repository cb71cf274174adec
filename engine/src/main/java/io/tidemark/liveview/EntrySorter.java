package io.tidemark.liveview;

import io.tidemark.join.RadixSort;
import io.tidemark.owner.archive.Run;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;

/**
 * Sorts and combines {@linkplain Entry entries} of one step, in flat arrays that are used again.
 */
final class EntrySorter implements ViewMemory.Reusable {
  private static final int BATCH_ENTRIES = 64;

  private final KeyOrder order;
  private final WireWriter bytes = new WireWriter();
  private final RadixSort sort = new RadixSort();
  private final int[] hashes = new int[BATCH_ENTRIES];
  private final int[] starts = new int[BATCH_ENTRIES];
  private final int[] lengths = new int[BATCH_ENTRIES];

  /** For each entry, its hash and where its length is written. */
  private long[] entries = new long[16];

  private int count;

  EntrySorter(KeyOrder order) {
    this.order = order;
  }

  /** Adds entries that each follow their length. */
  void addAll(byte[] listed) {
    for (WireReader in = new WireReader(listed); in.remaining() > 0; ) {
      if (count == entries.length) {
        entries = Arrays.copyOf(entries, 2 * count);
      }
      int start = bytes.size() + in.position();
      int length = in.natural();
      long hash = order.of(Entry.keyHash(listed, in.skip(length), length));
      entries[count++] = hash << Integer.SIZE | start;
    }
    bytes.raw(listed);
  }

  int count() {
    return count;
  }

  int sizeBytes() {
    return bytes.size();
  }

  @Override
  public long heapBytes() {
    return bytes.array().length + 32L * entries.length;
  }

  /** Passes all on in the order of their hashes, and forgets them. */
  void drain(long step, Run.Entries to) throws IOException {
    sort.reset(count).sortBy(entry -> entries[entry] >>> Integer.SIZE);
    Combiner combiner = new Combiner(to);
    for (int first = 0; first < count; first += BATCH_ENTRIES) {
      passBatch(first, Math.min(BATCH_ENTRIES, count - first), step, combiner);
    }
    combiner.flush();
    clear();
  }

  /** The entries lie anywhere. A short loop finds them first, so that its cache misses overlap. */
  private void passBatch(int first, int size, long step, Combiner combiner) throws IOException {
    WireReader in = new WireReader(bytes.array());
    for (int i = 0; i < size; i++) {
      long entry = entries[sort.item(first + i)];
      hashes[i] = (int) (entry >>> Integer.SIZE);
      lengths[i] = in.at((int) entry).natural();
      starts[i] = in.position();
    }
    for (int i = 0; i < size; i++) {
      combiner.add(hashes[i], step, bytes.array(), starts[i], lengths[i]);
    }
  }

  @Override
  public void clear() {
    count = 0;
    bytes.clear();
  }
}
