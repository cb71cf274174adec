package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A place up to which the journal was once synced. It is kept in a file of its own, so that a start
 * or an audit can tell a log that was cut short or overwritten from one that merely lags. It is
 * written after each batch, and synced after a process's first batch and each that has events. One
 * that is lost makes the folder count as a lost disk.
 *
 * <pre>
 * crc32c of the next two:int32  segment:int64  offset:int64
 * length  crc32c of the rest:int32  (lane  {@link TermEnd})*  segment:int64  offset:int64
 * </pre>
 *
 * The second line says where each lane's log ended, so that a start knows what it has lost. It
 * names its own place, since a power cut may leave the two lines from different writes. Format 8
 * did not.
 *
 * <p>A write that is synced repeats both lines at the highest power of two within the file, and no
 * other write touches that copy. So any sound line covers every receipt, and no power cut leaves
 * none. The furthest counts.
 */
public record SyncedMark(long segment, long offset) {
  public static final String PATH = JournalSegment.FOLDER + "/synced";

  public static final SyncedMark START = new SyncedMark(1, 0);

  public static final int BYTES = 20;

  private static final int MAX_ENDS_BYTES = 1 << 20;

  /** In another sector than the first copy, but in the same page, so that it adds no disk write. */
  private static final long LEAST_SECOND_COPY_OFFSET = 2 << 10;

  public static SyncedMark read(Disk disk) throws IOException {
    // A mark is only written after a sync, so even a garbled one shows that the log is not empty.
    SyncedMark least =
        Arrays.equals(firstLine(disk), new byte[BYTES]) ? START : new SyncedMark(1, 1);
    return readLines(disk).furthest().orElse(least);
  }

  /** Whether it is missing or overwritten, or has no sound line. No power cut brings that about. */
  public static boolean isLost(Disk disk) throws IOException {
    return isOverwritten(firstLine(disk)) || readLines(disk).furthest().isEmpty();
  }

  /** Whether a first line has bytes that no mix of two marks, and so no tear, can give. */
  public static boolean isOverwritten(byte[] line) {
    WireReader in = new WireReader(line);
    in.int32();
    long segment = in.int64();
    long offset = in.int64();
    return Arrays.equals(line, new byte[BYTES]) || (segment | offset) >>> Integer.SIZE != 0;
  }

  /** Whether it once said where the lanes' logs ended, and no longer does. */
  public static boolean hasLostEnds(Disk disk) throws IOException {
    return read(disk).isBeyond(START) && readLines(disk).ends().isEmpty();
  }

  /** Gives the file the times of a fresh write. A mark that is lost begins again. */
  public static void rewrite(Disk disk) throws IOException {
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
  public static byte[] bytesAt(Disk.File file, long position) throws IOException {
    byte[] bytes = new byte[BYTES];
    if (file.sizeBytes() >= position + BYTES) {
      file.read(position, bytes, 0, BYTES);
    }
    return bytes;
  }

  public static Optional<SyncedMark> parse(byte[] bytes) {
    try {
      WireReader in = Checksums.verified(bytes);
      return Optional.of(new SyncedMark(in.int64(), in.int64()));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** Writes the first line alone. */
  public void writeAt(Disk.File file, long position) throws IOException {
    file.write(position, encode().toBytes(), 0, BYTES);
  }

  private WireWriter encode() {
    return Checksums.prefixed(new WireWriter(BYTES).int64(segment).int64(offset).toBytes());
  }

  /** Where each lane's log ended when the journal had come to that place. */
  public record Ends(SyncedMark place, Map<Integer, TermEnd> byLane) {
    static final Ends NONE = new Ends(START, Map.of());
  }

  /** None if they are torn or damaged in both copies. */
  public static Ends readEnds(Disk disk) throws IOException {
    return readLines(disk).ends().stream()
        .reduce((one, other) -> other.place().isBeyond(one.place()) ? other : one)
        .orElse(Ends.NONE);
  }

  /** The sound lines of the file. */
  private record Lines(List<SyncedMark> places, List<Ends> ends) {
    Optional<SyncedMark> furthest() {
      return Stream.concat(places.stream(), ends.stream().map(Ends::place))
          .reduce(SyncedMark::orFurther);
    }
  }

  private static Lines readLines(Disk disk) throws IOException {
    var lines = new Lines(new ArrayList<>(), new ArrayList<>());
    Optional<Disk.File> found = disk.openExisting(PATH);
    if (found.isPresent()) {
      try (Disk.File file = found.get()) {
        for (long position : new long[] {0, secondCopyOffset(file.sizeBytes())}) {
          Optional<SyncedMark> place = parse(bytesAt(file, position));
          place.ifPresent(lines.places()::add);
          endsAt(file, position + BYTES, place).ifPresent(lines.ends()::add);
        }
      }
    }
    return lines;
  }

  private static long secondCopyOffset(long fileBytes) {
    return Math.max(LEAST_SECOND_COPY_OFFSET, Long.highestOneBit(fileBytes));
  }

  private static Optional<Ends> endsAt(
      Disk.File file, long position, Optional<SyncedMark> firstLine) throws IOException {
    byte[] bytes =
        new byte[(int) Math.min(Math.max(0, file.sizeBytes() - position), MAX_ENDS_BYTES)];
    if (bytes.length > 0) {
      file.read(position, bytes, 0, bytes.length);
    }
    try {
      WireReader in = Checksums.verified(new WireReader(bytes).bytes());
      Map<Integer, TermEnd> ends = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        ends.put(in.natural(), TermEnd.read(in));
      }
      return (in.remaining() > 0 ? Optional.of(new SyncedMark(in.int64(), in.int64())) : firstLine)
          .map(place -> new Ends(place, ends));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /**
   * Writes this mark, with where each lane ends.
   *
   * @param mustLast whether it writes both copies, and syncs them
   */
  public void writeTo(Disk.File file, Map<Integer, TermEnd> ends, boolean mustLast)
      throws IOException {
    WireWriter list = new WireWriter().varint(ends.size());
    ends.forEach((lane, end) -> end.writeTo(list.varint(lane)));
    list.int64(segment).int64(offset);
    WireWriter out = encode().bytes(Checksums.prefixed(list.toBytes()).toBytes());
    if (mustLast || out.size() >= LEAST_SECOND_COPY_OFFSET) {
      long fileBytes = file.sizeBytes();
      long second = secondCopyOffset(Math.max(fileBytes, 2L * out.size()));
      boolean isNew = second >= fileBytes;
      if (mustLast || isNew) {
        file.write(second, out.array(), 0, out.size());
      }
      if (isNew) {
        // Until this copy is durable, the first is the only one.
        file.sync();
      }
    }
    file.write(0, out.array(), 0, out.size());
    if (mustLast) {
      file.sync();
    }
  }

  public SyncedMark orFurther(SyncedMark other) {
    return other.isBeyond(this) ? other : this;
  }

  public boolean isBeyond(SyncedMark other) {
    return isBeyond(other.segment, other.offset);
  }

  boolean isBeyond(long otherSegment, long otherOffset) {
    return segment != otherSegment ? segment > otherSegment : offset > otherOffset;
  }
}
