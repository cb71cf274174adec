package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;

/**
 * A closed segment without events, packed into one small file that takes the place of both the
 * segment and its {@link SegmentSummary}. Lanes append ten entries a second just to move their
 * frontiers, and those would otherwise fill the disk of an idle node. Every entry can still be
 * read, byte for byte. Its calls block.
 *
 * <pre>
 * file: copy copy
 * copy: checksum:int32  length:int32  outline:bytes  deflate(frontier:zigzag writtenAfter:zigzag)*
 * </pre>
 *
 * The outline is the summary's. The times are those of every entry, lane by lane, each as the
 * difference from the entry before. The two copies are equal, so that each can repair the other.
 */
final class IdleSegment {
  private static final int MAX_BYTES = 8 << 20;

  /** So many fit even if each is in the outline. */
  private static final int MAX_RECORDS = MAX_BYTES / 200;

  private static final int MAX_BYTES_OF_TIMES = 20;
  private static final int PREFIX_BYTES = 8;

  private record Place(int lane, long term, long number) {
    Place(RecordHeader header) {
      this(header.lane(), header.term(), header.number());
    }
  }

  private final long number;
  private final byte[] copy;
  private final boolean whole;
  private final List<RecordHeader> outline;
  private final byte[] deflated;
  private Map<Place, LaneEntry> entries;
  private List<RecordHeader> index;

  private IdleSegment(
      long number, byte[] copy, boolean whole, List<RecordHeader> outline, byte[] deflated) {
    this.number = number;
    this.copy = copy;
    this.whole = whole;
    this.outline = outline;
    this.deflated = deflated;
  }

  static String path(long number) {
    return JournalFolder.path(number, JournalFolder.IDLE);
  }

  /** Packs a closed segment if it has no events and no damage. Returns whether it did. */
  static boolean pack(Disk disk, long number, List<RecordHeader> headers) throws IOException {
    if (!isIdle(headers)) {
      return false;
    }
    WireWriter times = new WireWriter();
    long frontier = 0;
    long writtenAfter = 0;
    try (JournalSegment segment = new JournalSegment(disk, number)) {
      for (RecordHeader header : entriesByLane(headers)) {
        byte[] body = segment.read(header);
        if (body == null) {
          return false;
        }
        LaneEntry entry = new LaneEntry(body);
        times.zigzag(entry.frontier() - frontier).zigzag(entry.writtenAfterMicros() - writtenAfter);
        frontier = entry.frontier();
        writtenAfter = entry.writtenAfterMicros();
      }
    }
    ByteArrayOutputStream deflated = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(deflated)) {
      out.write(times.array(), 0, times.size());
    }
    byte[] body =
        new WireWriter()
            .bytes(SegmentSummary.outlineBytes(headers))
            .raw(deflated.toByteArray())
            .toBytes();
    byte[] copy =
        new WireWriter()
            .int32(Checksums.of(body, 0, body.length))
            .int32(body.length)
            .raw(body)
            .toBytes();
    parse(number, copy, false).save(disk);
    return true;
  }

  /** Null if both copies are damaged. */
  static IdleSegment read(Disk disk, long number) throws IOException {
    byte[] bytes;
    try (Disk.File file = disk.open(path(number))) {
      bytes = new byte[(int) Math.min(file.sizeBytes(), MAX_BYTES)];
      file.read(0, bytes, 0, bytes.length);
    }
    byte[] second = Arrays.copyOfRange(bytes, bytes.length / 2, bytes.length);
    boolean equal = Arrays.equals(bytes, 0, bytes.length / 2, second, 0, second.length);
    IdleSegment first = parse(number, bytes, equal);
    return first != null ? first : parse(number, second, false);
  }

  /** Makes sure that the file has both copies, and deletes what it replaces. */
  void save(Disk disk) throws IOException {
    if (!whole) {
      AtomicFiles.replace(disk, path(number), new WireWriter().raw(copy).raw(copy));
    }
    for (String replaced :
        List.of(JournalFolder.path(number, JournalFolder.SUMMARY), JournalFolder.segment(number))) {
      if (disk.exists(replaced)) {
        disk.delete(replaced);
      }
    }
  }

  long number() {
    return number;
  }

  /** Whether both copies are sound. */
  boolean isWhole() {
    return whole;
  }

  List<RecordHeader> outline() {
    return outline;
  }

  /** The headers of all entries, lane by lane. Where they lay in the segment is not kept. */
  List<RecordHeader> index() throws IOException {
    unpack();
    return index;
  }

  /** The entry's bytes, or null if the file does not have them. */
  byte[] read(RecordHeader header) throws IOException {
    unpack();
    LaneEntry entry = entries.get(new Place(header));
    return entry != null && header.describes(entry.bytes()) ? entry.bytes() : null;
  }

  private static boolean isIdle(List<RecordHeader> headers) {
    Map<Integer, Long> reaches = new HashMap<>();
    return headers.size() <= MAX_RECORDS
        && headers.stream()
            .allMatch(
                header ->
                    header.type() != RecordHeader.Type.ENTRY
                        ? header.lengthBytes() == 0
                        : header.lengthBytes() == LaneEntry.HEADER_BYTES
                            && reaches.computeIfAbsent(header.lane(), lane -> header.reachMicros())
                                == header.reachMicros());
  }

  private static List<RecordHeader> entriesByLane(List<RecordHeader> headers) {
    return byLane(headers).stream()
        .filter(header -> header.type() == RecordHeader.Type.ENTRY)
        .toList();
  }

  private static List<RecordHeader> byLane(List<RecordHeader> headers) {
    return headers.stream().sorted(Comparator.comparingInt(RecordHeader::lane)).toList();
  }

  private static IdleSegment parse(long number, byte[] bytes, boolean whole) {
    try {
      WireReader in = new WireReader(bytes);
      int checksum = in.int32();
      int length = in.int32();
      if (length < 0
          || length > in.remaining()
          || checksum != Checksums.of(bytes, PREFIX_BYTES, length)) {
        return null;
      }
      byte[] copy = Arrays.copyOf(bytes, PREFIX_BYTES + length);
      WireReader body = new WireReader(copy, PREFIX_BYTES, length);
      List<RecordHeader> outline =
          SegmentSummary.parseOutline(new WireReader(body.bytes()), number);
      return outline == null
          ? null
          : new IdleSegment(
              number, copy, whole, outline, Arrays.copyOfRange(copy, body.position(), copy.length));
    } catch (MalformedException e) {
      return null;
    }
  }

  /** The outline has the ends of each run of entries. Those between them follow in number. */
  private void unpack() throws IOException {
    if (index != null) {
      return;
    }
    index = new ArrayList<>();
    entries = new HashMap<>();
    try (InputStream inflated = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
      WireReader times = new WireReader(inflated.readNBytes(MAX_RECORDS * MAX_BYTES_OF_TIMES));
      long frontier = 0;
      long writtenAfter = 0;
      RecordHeader before = null;
      for (RecordHeader end : byLane(outline)) {
        boolean continues =
            before != null
                && before.lane() == end.lane()
                && before.type() == RecordHeader.Type.ENTRY
                && before.term() == end.term();
        for (long at = continues ? before.number() + 1 : end.number();
            end.type() == RecordHeader.Type.ENTRY
                && at <= end.number()
                && index.size() < MAX_RECORDS;
            at++) {
          frontier += times.zigzag();
          writtenAfter += times.zigzag();
          add(
              end,
              at,
              new LaneEntry(
                  LaneEntry.header(frontier, end.reachMicros(), writtenAfter, 0).toBytes()));
        }
        before = end;
      }
    } catch (MalformedException | ZipException | EOFException forged) {
      // The checksum was right. Entries that are not listed are reported when they are read.
    }
  }

  private void add(RecordHeader run, long entryNumber, LaneEntry entry) {
    byte[] body = entry.bytes();
    RecordHeader header =
        new RecordHeader(
            number,
            0,
            RecordHeader.Type.ENTRY,
            run.lane(),
            entryNumber,
            run.term(),
            entry.frontier(),
            entry.reachMicros(),
            0,
            0,
            body.length,
            Checksums.of(body, 0, body.length));
    index.add(header);
    entries.put(new Place(header), entry);
  }
}
