package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The file beside a closed segment. Its outline is the few headers that a start needs. Its index is
 * a second copy of all of them, by which entries are found and the segment can be rebuilt.
 *
 * <pre>
 * outlineBytes:int32  (offset:int64 header)*  header*
 * </pre>
 */
final class SegmentSummary {
  private static final int MAX_BYTES = 64 << 20;
  static final int MAX_HEADERS = MAX_BYTES / RecordHeader.BYTES;

  private SegmentSummary() {}

  /** Writes the summary, or else replaces the segment with an {@link IdleSegment}. */
  static void write(Disk disk, long segment, List<RecordHeader> headers) throws IOException {
    if (IdleSegment.pack(disk, segment, headers)) {
      return;
    }
    byte[] outline = outlineBytes(headers);
    WireWriter out = new WireWriter(4 + outline.length + headers.size() * RecordHeader.BYTES);
    out.int32(outline.length).raw(outline);
    headers.forEach(header -> header.writeTo(out));
    AtomicFiles.replace(disk, JournalFolder.path(segment, JournalFolder.SUMMARY), out);
  }

  /** Null if it is damaged. */
  static List<RecordHeader> outline(Disk disk, long segment) throws IOException {
    return parseOutline(part(disk, segment, true), segment);
  }

  static byte[] outlineBytes(List<RecordHeader> headers) {
    WireWriter out = new WireWriter();
    outlineOf(headers).forEach(header -> header.writeTo(out.int64(header.offset())));
    return out.toBytes();
  }

  /** Null if it is damaged. */
  static List<RecordHeader> parseOutline(WireReader in, long segment) {
    List<RecordHeader> headers = new ArrayList<>();
    while (in.remaining() >= 8 + RecordHeader.BYTES) {
      long offset = in.int64();
      headers.add(RecordHeader.parse(in.array(), in.skip(RecordHeader.BYTES), segment, offset));
    }
    return !headers.contains(null) && new JournalSegment.Scan(headers, false).closed()
        ? headers
        : null;
  }

  /** Null if it is damaged. */
  static List<RecordHeader> index(Disk disk, long segment) throws IOException {
    return index(disk, segment, null);
  }

  /** Takes damaged headers from the segment instead. Null if one is damaged in both. */
  static List<RecordHeader> repairedIndex(Disk disk, long number) throws IOException {
    try (JournalSegment segment = new JournalSegment(disk, number)) {
      return index(disk, number, segment);
    }
  }

  private static List<RecordHeader> index(Disk disk, long number, JournalSegment spare)
      throws IOException {
    WireReader in = part(disk, number, false);
    List<RecordHeader> headers = new ArrayList<>();
    for (long offset = 0; ; ) {
      RecordHeader header =
          in.remaining() < RecordHeader.BYTES
              ? null
              : RecordHeader.parse(in.array(), in.skip(RecordHeader.BYTES), number, offset);
      if (header == null && spare != null) {
        header = spare.headerAt(offset);
      }
      if (header == null) {
        return null;
      }
      headers.add(header);
      if (header.type() == RecordHeader.Type.END) {
        return headers;
      }
      offset = header.end();
    }
  }

  /** The outline's bytes or the index's; none if the file makes no sense. */
  private static WireReader part(Disk disk, long segment, boolean outline) throws IOException {
    if (!disk.exists(JournalFolder.path(segment, JournalFolder.SUMMARY))) {
      return new WireReader(new byte[0]);
    }
    try (Disk.File file = disk.open(JournalFolder.path(segment, JournalFolder.SUMMARY))) {
      long size = file.sizeBytes();
      byte[] prefix = new byte[4];
      file.read(0, prefix, 0, (int) Math.min(4, size));
      int outlineBytes = new WireReader(prefix).int32();
      if (size > MAX_BYTES || outlineBytes < 0 || outlineBytes > size - 4) {
        return new WireReader(new byte[0]);
      }
      byte[] bytes = new byte[outline ? outlineBytes : (int) size - 4 - outlineBytes];
      file.read(outline ? 4 : 4 + outlineBytes, bytes, 0, bytes.length);
      return new WireReader(bytes);
    }
  }

  /** Leaves out the committed entries in the middle of a run, unless the run was cut off there. */
  private static List<RecordHeader> outlineOf(List<RecordHeader> headers) {
    Map<Integer, List<RecordHeader>> byLane =
        headers.stream().collect(Collectors.groupingBy(RecordHeader::lane));
    List<RecordHeader> outline = new ArrayList<>();
    for (List<RecordHeader> lane : byLane.values()) {
      long committed = lane.get(lane.size() - 1).committed();
      Set<Long> cuts =
          lane.stream()
              .filter(header -> header.type() == RecordHeader.Type.TRUNCATE)
              .map(RecordHeader::number)
              .collect(Collectors.toSet());
      for (int i = 0; i < lane.size(); i++) {
        boolean inner =
            i > 0
                && i < lane.size() - 1
                && lane.get(i).sharesRunWith(lane.get(i - 1))
                && lane.get(i).sharesRunWith(lane.get(i + 1));
        if (!inner || lane.get(i).number() >= committed || cuts.contains(lane.get(i).number())) {
          outline.add(lane.get(i));
        }
      }
    }
    outline.sort(Comparator.comparingLong(RecordHeader::offset));
    return outline;
  }
}
