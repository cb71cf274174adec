package io.tidemark.batch;

import io.tidemark.cluster.KeyHash;
import io.tidemark.event.Event;
import io.tidemark.wire.LittleEndian;

/**
 * Hashes an event's key, kind and id, for the digests of finals. Stored finals keep their digests,
 * so the values must never change: they are those of the key and id as a producer's row has them.
 * Producers can make them collide. One thread at a time may use an instance.
 */
public final class Identities {
  private static final long FLAG_SALT = 0x9E3779B97F4A7C15L;
  private static final int ROW_BYTES = 2 + Event.MAX_KEY_BYTES + IdSpelling.MAX_BYTES + 16;

  /**
   * Reading bytes that were only just written stalls, so several are written before any is read.
   */
  private static final int GROUP = 16;

  private final byte[] rows = new byte[GROUP * ROW_BYTES];
  private final int[] starts = new int[GROUP + 1];

  /** Sets {@code into[row]} for each of these rows. */
  public void fill(EventColumns events, int from, int to, long[] into) {
    byte[] keys = events.keys().bytes();
    byte[] ids = events.ids().bytes();
    int[] keyStarts = events.keys().starts();
    int[] idStarts = events.ids().starts();
    for (int first = from; first < to; first += GROUP) {
      int count = Math.min(GROUP, to - first);
      for (int i = 0, row = first, at = 0; i < count; i++, row++) {
        at = writeKey(keys, keyStarts[row], keyStarts[row + 1] - keyStarts[row], at);
        at = writeId(ids, idStarts[row], idStarts[row + 1] - idStarts[row], at);
        starts[i + 1] = at;
      }
      for (int i = 0, row = first; i < count; i++, row++) {
        into[row] = hash(starts[i], starts[i + 1], events.signal(row), ids[idStarts[row]]);
      }
    }
  }

  /** Of one event, whose id is given in its {@link IdSpelling}. */
  public long of(
      int signal, byte[] key, int keyAt, int keyLength, byte[] id, int idAt, int idLength) {
    int end = writeId(id, idAt, idLength, writeKey(key, keyAt, keyLength, 0));
    return hash(0, end, signal, id[idAt]);
  }

  private int writeKey(byte[] key, int offset, int length, int at) {
    if (length < 0x80) {
      rows[at++] = (byte) length;
    } else {
      rows[at++] = (byte) (length | 0x80);
      rows[at++] = (byte) (length >>> 7);
    }
    LittleEndian.copyShort(key, offset, rows, at, length);
    return at + length;
  }

  private int writeId(byte[] id, int offset, int length, int at) {
    int rowLength = IdSpelling.toRow(id, offset, length, rows, at + 1);
    rows[at] = (byte) rowLength;
    return at + 1 + rowLength;
  }

  private long hash(int from, int to, int signal, byte idForm) {
    return KeyHash.hash(rows, from, to - from) + (signal | IdSpelling.rowForm(idForm)) * FLAG_SALT;
  }
}
