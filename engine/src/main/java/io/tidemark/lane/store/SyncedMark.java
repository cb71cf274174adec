package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/**
 * A place up to which the journal was once synced. It is kept in a file of its own, so that a start
 * or an audit can tell a log that was cut short or overwritten from one that merely lags. It is
 * synced only after a process's first batch: a mark that is old, torn or absent only says less.
 *
 * <pre>
 * crc32c of the rest:int32  segment:int64  offset:int64
 * </pre>
 */
record SyncedMark(long segment, long offset) {
  static final String PATH = JournalSegment.FOLDER + "/synced";

  private static final int BYTES = 20;

  static SyncedMark read(Disk disk) throws IOException {
    byte[] bytes = new byte[BYTES];
    Optional<Disk.File> found = disk.openExisting(PATH);
    if (found.isPresent()) {
      try (Disk.File file = found.get()) {
        file.read(0, bytes, 0, file.sizeBytes() < BYTES ? 0 : BYTES);
      }
    }
    try {
      WireReader in = Checksums.verified(bytes);
      return new SyncedMark(in.int64(), in.int64());
    } catch (MalformedException e) {
      // A mark is first written after a sync, so even a garbled one shows that the log is not
      // empty.
      return new SyncedMark(1, Arrays.equals(bytes, new byte[BYTES]) ? 0 : 1);
    }
  }

  void writeTo(Disk.File file) throws IOException {
    byte[] fields = new WireWriter(BYTES).int64(segment).int64(offset).toBytes();
    file.write(0, Checksums.prefixed(fields).array(), 0, BYTES);
  }

  boolean isBeyond(long otherSegment, long otherOffset) {
    return segment != otherSegment ? segment > otherSegment : offset > otherOffset;
  }
}
