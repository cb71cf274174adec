package io.tidemark.liveview;

import io.tidemark.cluster.KeyHash;
import io.tidemark.join.RadixSort;
import io.tidemark.owner.archive.Run;
import io.tidemark.views.View;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts and combines {@linkplain Entry entries} of one step, in flat arrays that are used again.
 */
final class EntrySorter {
  private final KeyOrder order;
  private final WireWriter bytes = new WireWriter();
  private final RadixSort sort = new RadixSort();
  private final List<WireWriter> byShare = new ArrayList<>();

  /** For each entry, its hash and where it ends. */
  private long[] entries = new long[16];

  private int count;

  EntrySorter(KeyOrder order) {
    this.order = order;
  }

  /** Where the next entry is written, before {@link #endEntry}. */
  WireWriter out() {
    return bytes;
  }

  void endEntry() {
    if (count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * count);
    }
    int start = startOf(count);
    long hash = order.of(Entry.keyHash(bytes.array(), start, bytes.size() - start));
    entries[count++] = hash << Integer.SIZE | bytes.size();
  }

  /** Adds entries that each follow their length. */
  void addAll(byte[] listed) {
    for (WireReader in = new WireReader(listed); in.remaining() > 0; ) {
      int length = in.natural();
      bytes.raw(listed, in.skip(length), length);
      endEntry();
    }
  }

  int count() {
    return count;
  }

  int sizeBytes() {
    return bytes.size();
  }

  long heapBytes() {
    return bytes.array().length
        + 32L * entries.length
        + byShare.stream().mapToLong(piece -> piece.array().length).sum();
  }

  /** Passes all on in the order of their hashes, and forgets them. */
  void drain(View view, long step, Run.Entries to) throws IOException {
    sort.reset(count).sortBy(entry -> entries[entry] >>> Integer.SIZE);
    Combiner combiner = new Combiner(!view.isPerEvent(), to);
    for (int place = 0; place < count; place++) {
      int entry = sort.item(place);
      int start = startOf(entry);
      combiner.add(
          entries[entry] >>> Integer.SIZE,
          step,
          bytes.array(),
          start,
          (int) entries[entry] - start);
    }
    combiner.flush();
    clear();
  }

  /** The same, into a piece for each of so many shares that has any. */
  List<Partials.Piece> drainByShare(View view, long step, int shares) throws IOException {
    while (byShare.size() < shares) {
      byShare.add(new WireWriter(0));
    }
    drain(
        view,
        step,
        (hash, sameStep, entry, offset, length) -> {
          int share =
              shares == 1 ? 0 : KeyHash.partition(Entry.keyHash(entry, offset, length), shares);
          byShare.get(share).varint(length).raw(entry, offset, length);
        });
    List<Partials.Piece> pieces = new ArrayList<>();
    for (int share = 0; share < shares; share++) {
      if (byShare.get(share).size() > 0) {
        pieces.add(new Partials.Piece(step, share, byShare.get(share).toBytes()));
        byShare.get(share).clear();
      }
    }
    return pieces;
  }

  void clear() {
    count = 0;
    bytes.clear();
  }

  private int startOf(int entry) {
    return entry == 0 ? 0 : (int) entries[entry - 1];
  }
}
