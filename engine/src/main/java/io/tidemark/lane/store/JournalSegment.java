package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.WireWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** One open segment file: headers and bodies, back to back. Its calls block. */
final class JournalSegment implements Closeable {
  private static final int SEARCH_BYTES = 1 << 18;

  /**
   * @param headers the records that count, from the start
   * @param damaged whether they end at a record that was once synced, and not at a torn write
   */
  record Scan(List<RecordHeader> headers, boolean damaged) {
    long end() {
      return headers.isEmpty() ? 0 : headers.get(headers.size() - 1).end();
    }

    boolean closed() {
      return !headers.isEmpty() && headers.get(headers.size() - 1).type() == RecordHeader.Type.END;
    }
  }

  private final long number;
  private final Disk.File file;

  JournalSegment(Disk disk, long number) throws IOException {
    this.number = number;
    this.file = disk.open(JournalFolder.segment(number));
  }

  /** The record's body, or null if any of the record is damaged. */
  byte[] read(RecordHeader header) throws IOException {
    if (!header.equals(headerAt(header.offset())) || header.end() > file.sizeBytes()) {
      return null;
    }
    byte[] body = new byte[header.lengthBytes()];
    file.read(header.offset() + RecordHeader.BYTES, body, 0, body.length);
    return header.describes(body) ? body : null;
  }

  void rewrite(RecordHeader header, byte[] body) throws IOException {
    WireWriter out = header.writeTo(new WireWriter(RecordHeader.BYTES + body.length)).raw(body);
    file.write(header.offset(), out.array(), 0, out.size());
  }

  /**
   * Makes sure that the disk has the last batch of these records, as it has all earlier ones. A
   * sync alone would not do. After a failed sync, Linux keeps the unwritten pages in its cache and
   * marks them clean, so they can be read but are never written. Writing them again marks them
   * dirty.
   */
  void saveLastBatch(List<RecordHeader> headers) throws IOException {
    long lastBatch = headers.isEmpty() ? 0 : headers.get(headers.size() - 1).batchStart();
    for (RecordHeader header : headers) {
      byte[] body = header.offset() >= lastBatch ? read(header) : null;
      if (body != null) {
        rewrite(header, body);
      }
    }
    file.sync();
  }

  /** Writes records again in their places, in whichever segments, and syncs them. */
  static void rewriteAll(Disk disk, Map<RecordHeader, byte[]> bodies) throws IOException {
    for (long number :
        bodies.keySet().stream().mapToLong(RecordHeader::segment).distinct().toArray()) {
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        for (Map.Entry<RecordHeader, byte[]> body : bodies.entrySet()) {
          if (body.getKey().segment() == number) {
            segment.rewrite(body.getKey(), body.getValue());
          }
        }
        segment.file().sync();
      }
    }
  }

  /** Reads the headers of a segment that is known to have been synced to its end. */
  Scan scanClosed() throws IOException {
    List<RecordHeader> headers = new ArrayList<>();
    walk(0, headers);
    return new Scan(headers, !new Scan(headers, false).closed());
  }

  /**
   * Reads the headers of the newest segment. A batch is written only when the one before it is
   * synced. So a fault is a torn write if it lies in the last batch, and damage if a later follows.
   */
  Scan scanOpen() throws IOException {
    List<RecordHeader> headers = new ArrayList<>();
    long end = walk(0, headers);
    while (syncedBeyond(end)) {
      // Beside a running node, the gap may have been filled meanwhile.
      long further = walk(end, headers);
      if (further == end) {
        return new Scan(headers, true);
      }
      end = further;
    }
    long lastBatch = headers.isEmpty() ? 0 : headers.get(headers.size() - 1).batchStart();
    for (int i = 0; i < headers.size(); i++) {
      if (headers.get(i).offset() >= lastBatch && read(headers.get(i)) == null) {
        return new Scan(headers.subList(0, i), false);
      }
    }
    return new Scan(headers, false);
  }

  Disk.File file() {
    return file;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private long walk(long from, List<RecordHeader> into) throws IOException {
    long end = from;
    for (RecordHeader header = headerAt(end); header != null; header = headerAt(end)) {
      into.add(header);
      end = header.end();
    }
    return end;
  }

  /** Null if there is none. */
  RecordHeader headerAt(long offset) throws IOException {
    byte[] bytes = new byte[RecordHeader.BYTES];
    try {
      file.read(offset, bytes, 0, bytes.length);
    } catch (EOFException e) {
      return null;
    }
    return RecordHeader.parse(bytes, 0, number, offset);
  }

  private boolean syncedBeyond(long position) throws IOException {
    return findHeader(file, number, position, header -> header.batchStart() > position);
  }

  /** Tests each sound header from a position on, whatever lies between them, until one passes. */
  static boolean findHeader(
      Disk.File file, long segment, long position, Predicate<RecordHeader> wanted)
      throws IOException {
    long size = file.sizeBytes();
    for (long start = position; start < size; start += SEARCH_BYTES) {
      byte[] bytes = new byte[(int) Math.min(SEARCH_BYTES + RecordHeader.BYTES, size - start)];
      file.read(start, bytes, 0, bytes.length);
      for (int at = 0; at < Math.min(bytes.length, SEARCH_BYTES); at++) {
        RecordHeader header = RecordHeader.parse(bytes, at, segment, start + at);
        if (header != null && wanted.test(header)) {
          return true;
        }
      }
    }
    return false;
  }
}
