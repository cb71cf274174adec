package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * One entry of an archive's index. The windows from {@code from} up to {@code until} are final, and
 * all but the last are empty. Each seal starts where the one before it ended, so a gap shows.
 *
 * @param oldest windows before this had been removed when the seal was written
 * @param syncedBefore windows before this had been synced by then, and so can't be a torn tail
 * @param finals the last window's result block
 * @param pages the list of the last window's pages of events
 */
public record Seal(
    long from, long until, long oldest, long syncedBefore, Extent finals, Extent pages) {
  static final int BYTES = 76;
  private static final int VERSION = 2;

  byte[] toBytes(int partition) {
    Writer out = new Writer(BYTES).int32(VERSION).int32(partition);
    out.int64(from).int64(until).int64(oldest).int64(syncedBefore);
    finals.write(out);
    pages.write(out);
    return out.int32(Extent.checksum(out.array(), 0, out.size())).toBytes();
  }

  /** Null if the bytes are not a whole seal of this version and partition. */
  static Seal parse(byte[] bytes, int offset, int partition) {
    Reader in = new Reader(bytes, offset, BYTES);
    if (in.int32() != VERSION || in.int32() != partition) {
      return null;
    }
    Seal seal =
        new Seal(in.int64(), in.int64(), in.int64(), in.int64(), Extent.read(in), Extent.read(in));
    return in.int32() == Extent.checksum(bytes, offset, BYTES - Integer.BYTES) && seal.isPossible()
        ? seal
        : null;
  }

  private boolean isPossible() {
    return from < until
        && Micros.isTime(from)
        && Micros.isTime(until)
        && Micros.isTime(oldest)
        && Micros.isTime(syncedBefore)
        && finals.isPossible()
        && pages.isPossible();
  }
}
