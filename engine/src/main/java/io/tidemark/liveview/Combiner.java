package io.tidemark.liveview;

import io.tidemark.owner.archive.Run;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireWriter;
import java.io.IOException;

/**
 * Passes {@linkplain Entry entries} on, and makes one of neighbours that have the same key and
 * step. The arrays that it is given must not change until {@link #flush}.
 */
final class Combiner implements Run.Entries {
  /** A key with many distinct values is passed on whenever they take this much of the heap. */
  static final long MOST_BYTES = 1 << 20;

  /** It is passed on in entries of about this size, since a reader holds one from each run. */
  static final int ENTRY_BYTES = 16 << 10;

  private final Run.Entries next;
  private final boolean combines;
  private final Entry.Readers readers = new Entry.Readers();
  private final Partial merged = new Partial();
  private final WireWriter out = new WireWriter();

  /** These describe the first of the {@link #held} entries. */
  private byte[] first = {};

  private int firstOffset;
  private int firstLength;
  private long firstHash;
  private long firstStep;
  private int held;

  /** {@code combines} is false for the entries of single events, which must stay apart. */
  Combiner(boolean combines, Run.Entries next) {
    this.next = next;
    this.combines = combines;
  }

  @Override
  public void add(long hash, long step, byte[] entry, int offset, int length) throws IOException {
    if (combines
        && held > 0
        && hash == firstHash
        && step == firstStep
        && merged.heapBytes() < MOST_BYTES
        && Entry.haveSameKey(first, firstOffset, entry, offset)) {
      if (held++ == 1) {
        merged.merge(readers.partial(first, firstOffset));
      }
      merged.merge(readers.partial(entry, offset));
      return;
    }
    flush();
    first = entry;
    firstOffset = offset;
    firstLength = length;
    firstHash = hash;
    firstStep = step;
    held = 1;
  }

  void flush() throws IOException {
    if (held == 1) {
      next.add(firstHash, firstStep, first, firstOffset, firstLength);
    } else if (held > 1) {
      int piece = 0;
      do {
        out.clear();
        out.raw(first, firstOffset, Entry.keyEnd(first, firstOffset) - firstOffset);
        piece = merged.writeFrom(piece, ENTRY_BYTES, out);
        next.add(firstHash, firstStep, out.array(), 0, out.size());
      } while (piece < merged.pieces());
      merged.clear();
    }
    held = 0;
  }
}
