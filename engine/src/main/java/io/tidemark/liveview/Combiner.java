package io.tidemark.liveview;

import io.tidemark.owner.archive.Run;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;

/**
 * Passes {@linkplain Entry entries} on, and makes one of neighbours that have the same key and
 * step. The arrays that it is given must not change until {@link #flush}.
 */
final class Combiner implements Run.Entries {
  private final Run.Entries next;
  private final Partial merged = new Partial();
  private final WireWriter out = new WireWriter();

  /** These describe the first of the {@link #held} entries. */
  private byte[] first = {};

  private int firstOffset;
  private int firstLength;
  private long firstHash;
  private long firstStep;
  private int held;

  Combiner(Run.Entries next) {
    this.next = next;
  }

  @Override
  public void add(long hash, long step, byte[] entry, int offset, int length) throws IOException {
    if (held > 0 && hash == firstHash && step == firstStep && merged.heapBytes() < Entry.MOST_HEAP_BYTES) {
      WireReader partial = Entry.partial(entry, offset, length);
      int keyEnd = firstOffset + Math.min(firstLength, partial.position() - offset);
      if (Arrays.equals(first, firstOffset, keyEnd, entry, offset, partial.position())) {
        if (held++ == 1) {
          merged.merge(Entry.partial(first, firstOffset, firstLength));
          out.clear();
          out.raw(first, firstOffset, keyEnd - firstOffset);
        }
        merged.merge(partial);
        return;
      }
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
      merged.write(out);
      merged.clear();
      next.add(firstHash, firstStep, out.array(), 0, out.size());
    }
    held = 0;
  }
}
