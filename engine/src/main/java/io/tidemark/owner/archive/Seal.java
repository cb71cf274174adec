package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * One entry of an archive's index. The windows from {@code from} up to {@code until} are final, and
 * all but the last are empty. An owner starts each seal where its last one ended, so a missing one
 * shows. Seals that fill a gap are appended later, so an index is in no order, and of two seals for
 * one window the later one counts.
 *
 * @param oldest windows before this had been removed when the seal was written
 * @param exactFrom earlier windows were sealed without the two horizons of ids before them. They
 *     have no finals, and their pages serve only to recognize repeats
 * @param syncedBefore windows before this had been synced by then, and so can't be a torn tail
 * @param finals the last window's result block
 * @param pages the list of the last window's pages of events
 */
public record Seal(
    long from,
    long until,
    long oldest,
    long exactFrom,
    long syncedBefore,
    Extent finals,
    Extent pages) {
  static final int BYTES = 84;
  private static final int VERSION = 3;

  /** The first of its windows that may be served. */
  long exactStart() {
    return Math.max(from, exactFrom);
  }

  boolean isIdle() {
    return finals.length() == 0 && pages.length() == 0;
  }

  /**
   * What the seal says of the windows before a time: unless that is its end, that they are empty.
   */
  Seal before(long time) {
    return time >= until
        ? this
        : new Seal(from, time, oldest, exactFrom, syncedBefore, Extent.EMPTY, Extent.EMPTY);
  }

  byte[] toBytes(int partition) {
    Writer out = new Writer(BYTES).int32(VERSION).int32(partition);
    out.int64(from).int64(until).int64(oldest).int64(exactFrom).int64(syncedBefore);
    finals.write(out);
    pages.write(out);
    return out.int32(Checksums.of(out.array(), 0, out.size())).toBytes();
  }

  /** Null if the bytes are not a whole seal of this version and partition. */
  static Seal parse(byte[] bytes, int offset, int partition) {
    Reader in = new Reader(bytes, offset, BYTES);
    if (in.int32() != VERSION || in.int32() != partition) {
      return null;
    }
    Seal seal =
        new Seal(
            in.int64(),
            in.int64(),
            in.int64(),
            in.int64(),
            in.int64(),
            Extent.read(in),
            Extent.read(in));
    return in.int32() == Checksums.of(bytes, offset, BYTES - Integer.BYTES) && seal.isPossible()
        ? seal
        : null;
  }

  private boolean isPossible() {
    return from < until
        && Micros.isTime(from)
        && Micros.isTime(until)
        && Micros.isTime(oldest)
        && Micros.isTime(exactFrom)
        && Micros.isTime(syncedBefore)
        && finals.isPossible()
        && pages.isPossible();
  }
}
