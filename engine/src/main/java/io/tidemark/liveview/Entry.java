package io.tidemark.liveview;

import io.tidemark.cluster.KeyHash;
import io.tidemark.result.ViewKey;
import io.tidemark.views.EventRecord;
import io.tidemark.views.Partial;
import io.tidemark.views.View;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.Arrays;

/**
 * Reads a key with a {@link Partial} of it, as owners send and store them. One key may have any
 * number of entries in a step.
 *
 * <pre>
 * key:bytes  partial
 * </pre>
 *
 * In a view that judges single events, each has one whole {@link EventRecord}, which begins with a
 * partial.
 */
final class Entry {
  /** Gives the partials of many entries that lie in few arrays, with one reader for each array. */
  static final class Readers {
    private WireReader last = new WireReader(new byte[0]);

    /** Valid until the next call. */
    WireReader partial(byte[] entry, int offset) {
      if (last.array() != entry) {
        last = new WireReader(entry);
      }
      return last.at(keyEnd(entry, offset));
    }
  }

  private Entry() {}

  static ViewKey key(byte[] entry, int offset) {
    int start = keyStart(entry, offset);
    return new ViewKey(entry, start, keyEnd(entry, offset) - start);
  }

  static boolean hasKey(byte[] entry, int offset, ViewKey key) {
    int start = keyStart(entry, offset);
    return key.is(entry, start, keyEnd(entry, offset) - start);
  }

  static boolean haveSameKey(byte[] one, int offset, byte[] other, int otherOffset) {
    return Arrays.equals(
        one, offset, keyEnd(one, offset), other, otherOffset, keyEnd(other, otherOffset));
  }

  /** The same on every node. It also checks that the key lies within the entry. */
  static long keyHash(byte[] entry, int offset, int length) {
    if (length < 2 || keyEnd(entry, offset) >= offset + length) {
      throw new MalformedException("An entry of a view ends early.");
    }
    int start = keyStart(entry, offset);
    return KeyHash.hash(entry, start, keyEnd(entry, offset) - start);
  }

  /**
   * Throws {@link MalformedException} unless these are entries of the view, each after its length.
   * All that reads them later takes that for granted.
   */
  static void checkAll(byte[] listed, View view) {
    for (WireReader in = new WireReader(listed); in.remaining() > 0; ) {
      int end = in.natural() + in.position();
      int keyEnd = in.natural() + in.position();
      int values = 0;
      while (in.position() < keyEnd && ViewKey.skipValue(in)) {
        values++;
      }
      boolean hasKey = in.position() == keyEnd && values == view.keyColumns().size();
      if (!view.isPerEvent()) {
        Partial.check(in, view);
      } else if (end > in.position()) {
        int length = end - in.position();
        new EventRecord(listed, in.skip(length), length).check(view);
      }
      if (!hasKey || keyEnd >= end || in.position() != end) {
        throw new MalformedException("An entry does not fit the view " + view.name() + ".");
      }
    }
  }

  static EventRecord event(byte[] entry, int offset, int length) {
    int start = keyEnd(entry, offset);
    return new EventRecord(entry, start, offset + length - start);
  }

  static WireReader partial(byte[] entry, int offset, int length) {
    int start = keyEnd(entry, offset);
    return new WireReader(entry, start, offset + length - start);
  }

  /** A key's length is a varint of one or two bytes. A reader for each would be much garbage. */
  private static int keyStart(byte[] entry, int offset) {
    return offset + (entry[offset] >= 0 ? 1 : 2);
  }

  /** Where its partial begins. */
  static int keyEnd(byte[] entry, int offset) {
    int low = entry[offset];
    return offset + (low >= 0 ? 1 + low : 2 + (low & 0x7F) + ((entry[offset + 1] & 0xFF) << 7));
  }
}
