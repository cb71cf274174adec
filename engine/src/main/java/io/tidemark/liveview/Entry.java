package io.tidemark.liveview;

import io.tidemark.cluster.KeyHash;
import io.tidemark.result.ViewKey;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * Reads a key with a {@link Partial} of it, as owners send and store them. One key may have any
 * number of entries in a step.
 *
 * <pre>
 * key:bytes  partial
 * </pre>
 */
final class Entry {
  /** An entry is read whole, so one with many distinct values is ended at this size. */
  static final long MOST_HEAP_BYTES = 1 << 20;

  private Entry() {}

  static ViewKey key(byte[] entry, int offset, int length) {
    WireReader in = new WireReader(entry, offset, length);
    int keyLength = in.natural();
    return new ViewKey(entry, in.skip(keyLength), keyLength);
  }

  static boolean hasKey(byte[] entry, int offset, int length, ViewKey key) {
    WireReader in = new WireReader(entry, offset, length);
    int keyLength = in.natural();
    return key.is(entry, in.skip(keyLength), keyLength);
  }

  static boolean hasKey(byte[] entry, int offset, int length, WireWriter key) {
    WireReader in = new WireReader(entry, offset, length);
    return Arrays.equals(entry, in.skip(in.natural()), in.position(), key.array(), 0, key.size());
  }

  /** The same on every node. */
  static long keyHash(byte[] entry, int offset, int length) {
    WireReader in = new WireReader(entry, offset, length);
    int keyLength = in.natural();
    return KeyHash.hash(entry, in.skip(keyLength), keyLength);
  }

  static WireReader partial(byte[] entry, int offset, int length) {
    WireReader in = new WireReader(entry, offset, length);
    in.skip(in.natural());
    return in;
  }
}
