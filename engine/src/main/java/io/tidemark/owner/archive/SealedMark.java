package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;

/**
 * How far an archive has been sealed. It is kept in a file of its own, so that an audit can tell an
 * index that was cut short from one that merely lags. A mark that is torn or absent only says less.
 */
final class SealedMark {
  private static final int VERSION = 1;
  private static final int BYTES = 16;

  private SealedMark() {}

  static long read(ArchiveSegments segments) throws IOException {
    if (!segments.hasMark() || segments.mark().sizeBytes() < BYTES) {
      return Micros.BEGINNING;
    }
    byte[] bytes = new byte[BYTES];
    segments.mark().read(0, bytes, 0, BYTES);
    long until = new WireReader(bytes, Integer.BYTES, Long.BYTES).int64();
    return Micros.isTime(until) && Arrays.equals(bytes, toBytes(until)) ? until : Micros.BEGINNING;
  }

  static void write(ArchiveSegments segments, long untilMicros) throws IOException {
    segments.mark().write(0, toBytes(untilMicros), 0, BYTES);
  }

  /** For an archive that is about to go on from an earlier place. It takes no room on the disk. */
  static void lowerTo(ArchiveSegments segments, long untilMicros) throws IOException {
    if (read(segments) > untilMicros) {
      write(segments, untilMicros);
    }
  }

  private static byte[] toBytes(long untilMicros) {
    WireWriter out = new WireWriter(BYTES).int32(VERSION).int64(untilMicros);
    return out.int32(Checksums.of(out.array(), 0, out.size())).toBytes();
  }
}
