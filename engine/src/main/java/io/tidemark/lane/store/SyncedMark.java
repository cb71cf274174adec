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
 * mark that is old or torn only says less. One that is lost makes the folder count as a lost disk.
 *
 * <pre>
 * crc32c of the next two:int32  segment:int64  offset:int64
 * length  crc32c of the rest:int32  (lane  {@link TermEnd})*  segment:int64  offset:int64
 * </pre>
 *
 * The second line says where each lane's log ended, so that a start knows what it has lost. It
 * names its own place, since a power cut may leave the two lines from different writes. Format 8
 * did not.
 */
record SyncedMark(long segment, long offset) {
  static final String PATH = JournalSegment.FOLDER + "/synced";

  static final SyncedMark START = new SyncedMark(1, 0);

  private static final int BYTES = 20;
  private static final int MAX_ENDS_BYTES = 1 << 20;

  static SyncedMark read(Disk disk) throws IOException {
    byte[] bytes = firstLine(disk);
    // A mark is only torn after a sync, so even a garbled one shows that the log is not empty.
    return parse(bytes)
        .orElse(Arrays.equals(bytes, new byte[BYTES]) ? START : new SyncedMark(1, 1));
  }

  /** Whether it is missing, or has bytes that no mix of two marks, and so no tear, can give. */
  static boolean isLost(Disk disk) throws IOException {
    byte[] bytes = firstLine(disk);
    WireReader in = new WireReader(bytes);
    in.int32();
    long segment = in.int64();
    long offset = in.int64();
    return Arrays.equals(bytes, new byte[BYTES]) || (segment | offset) >>> Integer.SIZE != 0;
  }

  /** Gives the file the times of a fresh write. A mark that is lost begins again. */
  static void rewrite(Disk disk) throws IOException {
    if (isLost(disk)) {
      START.replace(disk);
      return;
    }
    byte[] bytes = firstLine(disk);
    try (Disk.File file = disk.open(PATH)) {
      file.write(0, bytes, 0, BYTES);
      file.sync();
    }
  }

  /** Makes this the folder's mark, with no lane's end. A crash leaves none, and not a torn one. */
  void replace(Disk disk) throws IOException {
    String temporary = PATH + ".new";
    try (Disk.File file = disk.open(temporary)) {
      writeAt(file, 0);
      file.sync();
    }
    disk.rename(temporary, PATH);
    rewrite(disk);
  }

  private static byte[] firstLine(Disk disk) throws IOException {
    Optional<Disk.File> found = disk.openExisting(PATH);
    if (found.isEmpty()) {
      return new byte[BYTES];
    }
    try (Disk.File file = found.get()) {
      return bytesAt(file, 0);
    }
  }

  /** What {@link #writeAt} wrote there. Zeros if the file is too short. */
  static byte[] bytesAt(Disk.File file, long position) throws IOException {
    byte[] bytes = new byte[BYTES];
    if (file.sizeBytes() >= position + BYTES) {
      file.read(position, bytes, 0, BYTES);
    }
    return bytes;
  }

  static Optional<SyncedMark> parse(byte[] bytes) {
    try {
      WireReader in = Checksums.verified(bytes);
      return Optional.of(new SyncedMark(in.int64(), in.int64()));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** Writes the first line alone. */
  void writeAt(Disk.File file, long position) throws IOException {
    file.write(position, encode().toBytes(), 0, BYTES);
  }

  private WireWriter encode() {
    return Checksums.prefixed(new WireWriter(BYTES).int64(segment).int64(offset).toBytes());
  }

  /** Where each lane's log ended when the journal had come to that place. */
  record Ends(SyncedMark place, Map<Integer, TermEnd> byLane) {
    static final Ends NONE = new Ends(START, Map.of());
  }

  /** None if they are torn or damaged. */
  static Ends readEnds(Disk disk) throws IOException {
    Optional<Disk.File> found = disk.openExisting(PATH);
    if (found.isEmpty()) {
      return Ends.NONE;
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
      return new Ends(
          in.remaining() > 0 ? new SyncedMark(in.int64(), in.int64()) : read(disk), ends);
    } catch (MalformedException e) {
      return Ends.NONE;
    }
  }

  void writeTo(Disk.File file, Map<Integer, TermEnd> ends) throws IOException {
    WireWriter list = new WireWriter().varint(ends.size());
    ends.forEach((lane, end) -> end.writeTo(list.varint(lane)));
    list.int64(segment).int64(offset);
    WireWriter out = encode().bytes(Checksums.prefixed(list.toBytes()).toBytes());
    file.write(0, out.array(), 0, out.size());
  }

  boolean isBeyond(SyncedMark other) {
    return isBeyond(other.segment, other.offset);
  }

  boolean isBeyond(long otherSegment, long otherOffset) {
    return segment != otherSegment ? segment > otherSegment : offset > otherOffset;
  }
}
