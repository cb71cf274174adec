package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A place up to which the journal was once synced. It is kept in a file of its own, so that a start
 * or an audit can tell a log that was cut short or overwritten from one that merely lags. It is
 * written after each batch, and synced after a process's first batch and each that has events. A
 * mark that is old, torn or absent only says less.
 *
 * <pre>
 * crc32c of the next two:int32  segment:int64  offset:int64
 * length  crc32c of the rest:int32  (lane  {@link TermEnd})*
 * </pre>
 *
 * The second line says where each lane's log ended, so that a start knows what it has lost.
 */
record SyncedMark(long segment, long offset) {
  static final String PATH = JournalSegment.FOLDER + "/synced";

  private static final int BYTES = 20;
  private static final int MAX_ENDS_BYTES = 1 << 20;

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

  /** By lane. None if they are torn or damaged. */
  static Map<Integer, TermEnd> readEnds(Disk disk) throws IOException {
    Optional<Disk.File> found = disk.openExisting(PATH);
    if (found.isEmpty()) {
      return Map.of();
    }
    try (Disk.File file = found.get()) {
      byte[] bytes =
          new byte[(int) Math.min(Math.max(0, file.sizeBytes() - BYTES), MAX_ENDS_BYTES)];
      if (bytes.length > 0) {
        file.read(BYTES, bytes, 0, bytes.length);
      }
      WireReader in = Checksums.verified(new WireReader(bytes).bytes());
      Map<Integer, TermEnd> ends = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        ends.put(in.natural(), TermEnd.read(in));
      }
      return ends;
    } catch (MalformedException e) {
      return Map.of();
    }
  }

  void writeTo(Disk.File file, Map<Integer, TermEnd> ends) throws IOException {
    byte[] fields = new WireWriter(BYTES).int64(segment).int64(offset).toBytes();
    WireWriter list = new WireWriter().varint(ends.size());
    ends.forEach((lane, end) -> end.writeTo(list.varint(lane)));
    WireWriter out = Checksums.prefixed(fields).bytes(Checksums.prefixed(list.toBytes()).toBytes());
    file.write(0, out.array(), 0, out.size());
  }

  boolean isBeyond(long otherSegment, long otherOffset) {
    return segment != otherSegment ? segment > otherSegment : offset > otherOffset;
  }
}
