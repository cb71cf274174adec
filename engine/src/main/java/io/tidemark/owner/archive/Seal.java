package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * One entry of an archive's index. The windows from {@code fromMicros} up to {@code untilMicros}
 * are final, and all but the last are empty. An owner starts each seal where its last one ended, so
 * a missing one shows. Seals that fill a gap are appended later, so an index is in no order, and of
 * two seals for one window the later one counts.
 *
 * @param oldestMicros windows before this had been removed when the seal was written
 * @param exactFromMicros earlier windows were sealed without the two horizons of ids before them.
 *     They have no finals, and their pages serve only to recognize repeats
 * @param syncedBeforeMicros windows before this had been synced by then, and so can't be a torn
 *     tail
 * @param finals the last window's result block
 * @param pages the list of the last window's pages of events
 */
public record Seal(
    long fromMicros,
    long untilMicros,
    long oldestMicros,
    long exactFromMicros,
    long syncedBeforeMicros,
    Extent finals,
    Extent pages) {
  static final int BYTES = 84;
  private static final int VERSION = 3;

  /** The first of its windows that may be served. */
  long exactStartMicros() {
    return Math.max(fromMicros, exactFromMicros);
  }

  boolean isIdle() {
    return finals.lengthBytes() == 0 && pages.lengthBytes() == 0;
  }

  /**
   * What the seal says of the windows before a time: unless that is its end, that they are empty.
   */
  Seal before(long timeMicros) {
    return timeMicros >= untilMicros
        ? this
        : new Seal(
            fromMicros,
            timeMicros,
            oldestMicros,
            exactFromMicros,
            syncedBeforeMicros,
            Extent.EMPTY,
            Extent.EMPTY);
  }

  byte[] toBytes(int partition) {
    WireWriter out = new WireWriter(BYTES).int32(VERSION).int32(partition);
    out.int64(fromMicros)
        .int64(untilMicros)
        .int64(oldestMicros)
        .int64(exactFromMicros)
        .int64(syncedBeforeMicros);
    finals.write(out);
    pages.write(out);
    return out.int32(Checksums.of(out.array(), 0, out.size())).toBytes();
  }

  /** Null if the bytes are not a whole seal of this version and partition. */
  static Seal parse(byte[] bytes, int offset, int partition) {
    WireReader in = new WireReader(bytes, offset, BYTES);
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
    return fromMicros < untilMicros
        && Micros.isTime(fromMicros)
        && Micros.isTime(untilMicros)
        && Micros.isTime(oldestMicros)
        && Micros.isTime(exactFromMicros)
        && Micros.isTime(syncedBeforeMicros)
        && finals.isPossible()
        && pages.isPossible();
  }
}
