package io.tidemark.lane.store;

import io.tidemark.host.AtomicFiles;
import io.tidemark.host.Disk;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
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
final class Summary {
  private static final int MAX_BYTES = 64 << 20;
  static final int MOST_HEADERS = MAX_BYTES / Header.BYTES;

  private Summary() {}

  /** Writes the summary, or else replaces the segment with an {@link IdleSegment}. */
  static void write(Disk disk, long segment, List<Header> headers) throws IOException {
    if (IdleSegment.pack(disk, segment, headers)) {
      return;
    }
    byte[] outline = outlineBytes(headers);
    Writer out = new Writer(4 + outline.length + headers.size() * Header.BYTES);
    out.int32(outline.length).raw(outline);
    headers.forEach(header -> header.writeTo(out));
    AtomicFiles.replace(disk, Folder.path(segment, Folder.SUMMARY), out);
  }

  /** Null if it is damaged. */
  static List<Header> outline(Disk disk, long segment) throws IOException {
    return parseOutline(part(disk, segment, true), segment);
  }

  static byte[] outlineBytes(List<Header> headers) {
    Writer out = new Writer();
    outlineOf(headers).forEach(header -> header.writeTo(out.int64(header.offset())));
    return out.toBytes();
  }

  /** Null if it is damaged. */
  static List<Header> parseOutline(Reader in, long segment) {
    List<Header> headers = new ArrayList<>();
    while (in.remaining() >= 8 + Header.BYTES) {
      long offset = in.int64();
      headers.add(Header.parse(in.array(), in.skip(Header.BYTES), segment, offset));
    }
    return !headers.contains(null) && new Segment.Scan(headers, false).closed() ? headers : null;
  }

  /** Null if it is damaged. */
  static List<Header> index(Disk disk, long segment) throws IOException {
    return index(disk, segment, null);
  }

  /** Takes damaged headers from the segment instead. Null if one is damaged in both. */
  static List<Header> mendedIndex(Disk disk, long number) throws IOException {
    try (Segment segment = new Segment(disk, number)) {
      return index(disk, number, segment);
    }
  }

  private static List<Header> index(Disk disk, long number, Segment spare) throws IOException {
    Reader in = part(disk, number, false);
    List<Header> headers = new ArrayList<>();
    for (long offset = 0; ; ) {
      Header header =
          in.remaining() < Header.BYTES
              ? null
              : Header.parse(in.array(), in.skip(Header.BYTES), number, offset);
      if (header == null && spare != null) {
        header = spare.headerAt(offset);
      }
      if (header == null) {
        return null;
      }
      headers.add(header);
      if (header.type() == Header.Type.END) {
        return headers;
      }
      offset = header.end();
    }
  }

  /** The outline's bytes or the index's; none if the file makes no sense. */
  private static Reader part(Disk disk, long segment, boolean outline) throws IOException {
    if (!disk.exists(Folder.path(segment, Folder.SUMMARY))) {
      return new Reader(new byte[0]);
    }
    try (Disk.File file = disk.open(Folder.path(segment, Folder.SUMMARY))) {
      long size = file.size();
      byte[] prefix = new byte[4];
      file.read(0, prefix, 0, (int) Math.min(4, size));
      int outlineBytes = new Reader(prefix).int32();
      if (size > MAX_BYTES || outlineBytes < 0 || outlineBytes > size - 4) {
        return new Reader(new byte[0]);
      }
      byte[] bytes = new byte[outline ? outlineBytes : (int) size - 4 - outlineBytes];
      file.read(outline ? 4 : 4 + outlineBytes, bytes, 0, bytes.length);
      return new Reader(bytes);
    }
  }

  /** Leaves out the committed entries in the middle of a run, unless the run was cut off there. */
  private static List<Header> outlineOf(List<Header> headers) {
    Map<Integer, List<Header>> byLane =
        headers.stream().collect(Collectors.groupingBy(Header::lane));
    List<Header> outline = new ArrayList<>();
    for (List<Header> lane : byLane.values()) {
      long committed = lane.get(lane.size() - 1).committed();
      Set<Long> cuts =
          lane.stream()
              .filter(header -> header.type() == Header.Type.TRUNCATE)
              .map(Header::number)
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
    outline.sort(Comparator.comparingLong(Header::offset));
    return outline;
  }
}
