package io.tidemark.liveview;

import io.tidemark.owner.archive.Run;
import io.tidemark.views.View;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The {@linkplain Entry entries} of a partition's events with one {@code earliest}, if those are
 * too many for one job's memory. No time divides them, so the hashes of their ids do. Those are the
 * same on every owner, so a feed can turn to another at any point.
 *
 * <p>They are sorted on the disk once, by share and hash. Otherwise each part would need all events
 * read again. One job writes it, and then any may read it.
 */
final class LargeInstant {
  private static final int HASH_BITS = 30;
  static final int HASHES = 1 << HASH_BITS;

  private static final int PLACE_BITS = 20;

  private final ViewScratch.Share scratch;
  private final long atMicros;
  private final long step;
  private final long[] bytesByShare;
  private final List<Run> runs = new ArrayList<>();

  LargeInstant(ViewScratch.Share scratch, long atMicros, long step, int shares) {
    this.scratch = scratch;
    this.atMicros = atMicros;
    this.step = step;
    bytesByShare = new long[shares];
  }

  private static long keyOf(int share, int hash) {
    return ((long) share << HASH_BITS) + hash;
  }

  /** Takes the entries in any order. */
  final class Writer {
    private final long mostBytes;
    private final WireWriter entries = new WireWriter();

    /** For each entry, its key and its number. */
    private long[] keys = new long[16];

    private int[] ends = new int[keys.length];
    private int count;

    Writer(long mostBytes) {
      this.mostBytes = mostBytes;
    }

    /** Where the next entry is written, before {@link #endEntry}. */
    WireWriter out() {
      return entries;
    }

    void endEntry(int share, long idHash) throws IOException {
      if (count == keys.length) {
        keys = Arrays.copyOf(keys, 2 * count);
        ends = Arrays.copyOf(ends, 2 * count);
      }
      bytesByShare[share] += entries.size() - startOf(count);
      keys[count] = keyOf(share, (int) (idHash >>> (Long.SIZE - HASH_BITS))) << PLACE_BITS | count;
      ends[count++] = entries.size();
      if (entries.size() + (long) (Long.BYTES + Integer.BYTES) * count >= mostBytes
          || count == 1 << PLACE_BITS) {
        flush();
      }
    }

    void flush() throws IOException {
      Arrays.sort(keys, 0, count);
      runs.add(
          scratch.write(
              run -> {
                for (int i = 0; i < count; i++) {
                  int entry = (int) (keys[i] % (1 << PLACE_BITS));
                  run.add(
                      keys[i] >>> PLACE_BITS,
                      step,
                      entries.array(),
                      startOf(entry),
                      ends[entry] - startOf(entry));
                }
              }));
      scratch.writeBack();
      entries.clear();
      count = 0;
    }

    private int startOf(int entry) {
      return entry == 0 ? 0 : ends[entry - 1];
    }
  }

  /** The partials of those shares, from that hash on, of about so many bytes. */
  Partials read(View view, BitSet wanted, int fromHash, long mostBytes, EntrySorter sorter)
      throws IOException {
    long wantedBytes = wanted.stream().mapToLong(share -> bytesByShare[share]).sum();
    int hashes = (int) Math.min(HASHES - fromHash, 1 + HASHES * mostBytes / (1 + wantedBytes));
    // Ids can be chosen so that their hashes crowd together.
    while (!tryToRead(
        wanted, fromHash, hashes, hashes > 1 ? 2 * mostBytes : Long.MAX_VALUE, sorter)) {
      sorter.clear();
      hashes /= 2;
    }
    List<Partials.Piece> pieces = sorter.drainByShare(view, step, bytesByShare.length);
    return fromHash + hashes == HASHES
        ? new Partials(atMicros + 1, 0, pieces)
        : new Partials(atMicros, fromHash + hashes, pieces);
  }

  private boolean tryToRead(
      BitSet wanted, int fromHash, int hashes, long mostBytes, EntrySorter sorter)
      throws IOException {
    for (Run run : runs) {
      for (int share : wanted.stream().toArray()) {
        long fromKey = keyOf(share, fromHash);
        for (Run.Cursor cursor = run.read(fromKey, fromKey + hashes - 1); cursor.next(); ) {
          if (sorter.sizeBytes() > mostBytes) {
            return false;
          }
          cursor.passTo(
              (key, time, entry, offset, length) -> {
                sorter.out().raw(entry, offset, length);
                sorter.endEntry();
              });
        }
      }
    }
    return true;
  }

  /** No job may read it any more. */
  void discard() {
    runs.forEach(scratch::discard);
    runs.clear();
  }
}
