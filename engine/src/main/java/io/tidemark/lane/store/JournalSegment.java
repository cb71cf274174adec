package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.WireWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One file of the journal: headers and bodies, back to back. Its calls block. */
public final class JournalSegment implements Closeable {
  public static final String FOLDER = "lanes";

  private static final Pattern NAME = Pattern.compile("(\\d{10})\\.log");
  private static final int SEARCH_BYTES = 1 << 18;

  /** Another place where an entry may be found, if its bytes in the journal are damaged. */
  public interface SecondCopy {
    SecondCopy NONE = (lane, number) -> Optional.empty();

    Optional<StoredEntry> find(int lane, long number) throws IOException;
  }

  /**
   * @param records those that count, from the start
   * @param mended those among them whose bodies came from the second copy
   * @param damaged whether they end at a record that was once synced, and not at a torn write
   */
  record Scan(List<JournalRecord> records, List<JournalRecord> mended, boolean damaged) {
    static final Scan EMPTY = new Scan(List.of(), List.of(), false);

    long end() {
      return endOf(records);
    }

    boolean hasCheckpoint() {
      return records.stream().anyMatch(one -> one.header().type() == RecordHeader.Type.CHECKPOINT);
    }
  }

  private final long number;
  private final Disk disk;
  private final Disk.File file;
  private @Nullable Integer salt;

  JournalSegment(Disk disk, long number) throws IOException {
    this(disk, number, path(number));
  }

  /** For a segment that has been given another name. */
  JournalSegment(Disk disk, long number, String path) throws IOException {
    this.number = number;
    this.disk = disk;
    this.file = disk.open(path);
  }

  public static String path(long number) {
    return String.format(Locale.ROOT, "%s/%010d.log", FOLDER, number);
  }

  /** The paths of the segments in a data folder. */
  public static List<String> paths(Disk disk) throws IOException {
    return list(disk).stream().map(JournalSegment::path).toList();
  }

  /** The numbers of the segments in a data folder. */
  static NavigableSet<Long> list(Disk disk) throws IOException {
    TreeSet<Long> numbers = new TreeSet<>();
    for (String name : disk.list(FOLDER)) {
      Matcher match = NAME.matcher(name);
      if (match.matches()) {
        numbers.add(Long.parseLong(match.group(1)));
      }
    }
    return numbers;
  }

  static void deleteBefore(Disk disk, long first) throws IOException {
    for (long number : list(disk).headSet(first)) {
      disk.delete(path(number));
    }
  }

  /**
   * Reads the records up to the first fault. A batch is written only when the one before it is
   * synced. So a fault is a torn write if it lies in the last batch, and damage if a later follows.
   */
  Scan scan(SecondCopy secondCopy) throws IOException {
    List<JournalRecord> records = new ArrayList<>();
    List<JournalRecord> mended = new ArrayList<>();
    readOn(records, mended, secondCopy);
    while (isSyncedBeyond(endOf(records))) {
      // Beside a running node, the fault may have been a write that was under way.
      int before = records.size();
      readOn(records, mended, secondCopy);
      if (records.size() == before) {
        return new Scan(records, mended, true);
      }
    }
    return new Scan(records, mended, false);
  }

  private void readOn(
      List<JournalRecord> records, List<JournalRecord> mended, SecondCopy secondCopy)
      throws IOException {
    for (RecordHeader header = headerAt(endOf(records));
        header != null;
        header = headerAt(header.end())) {
      Optional<byte[]> body = body(header);
      boolean mends = body.isEmpty() && header.type() == RecordHeader.Type.ENTRY;
      if (mends) {
        body =
            secondCopy
                .find(header.lane(), header.number())
                .map(found -> found.entry().bytes())
                .filter(header::describes);
      }
      if (body.isEmpty()) {
        return;
      }
      JournalRecord record = new JournalRecord(header, body.get());
      records.add(record);
      if (mends) {
        mended.add(record);
      }
    }
  }

  /**
   * The records from a position on, as far as nothing is wrong but the bytes of entries that were
   * synced.
   */
  List<JournalRecord> readPastDamagedEntries(long position, SyncedMark synced) throws IOException {
    List<JournalRecord> records = new ArrayList<>();
    for (var header = headerAt(position); header != null; header = headerAt(header.end())) {
      Optional<byte[]> body = body(header);
      if (body.isEmpty()
          && (header.type() != RecordHeader.Type.ENTRY
              || !(synced.isBeyond(number, header.offset()) || isSyncedBeyond(header.offset())))) {
        break;
      }
      records.add(new JournalRecord(header, body.orElse(JournalRecord.NO_BODY)));
    }
    return records;
  }

  /** Every record with a sound header from a position on, whatever lies between them. */
  List<JournalRecord> readPastAllDamage(long position) throws IOException {
    List<JournalRecord> records = new ArrayList<>();
    for (var header = headerFrom(position); header != null; header = headerFrom(header.end())) {
      records.add(new JournalRecord(header, body(header).orElse(JournalRecord.NO_BODY)));
    }
    return records;
  }

  private @Nullable RecordHeader headerFrom(long position) throws IOException {
    RecordHeader header = headerAt(position);
    List<RecordHeader> found = new ArrayList<>();
    return header == null && findHeader(position, found::add) ? found.get(0) : header;
  }

  /**
   * Makes the disk hold just what was scanned. A sync alone would not do for the last batch. After
   * a failed sync, Linux keeps the unwritten pages in its cache and marks them clean, so they can
   * be read but are never written. Writing them again marks them dirty.
   */
  void restore(Scan scan) throws IOException {
    file.truncate(scan.end());
    List<JournalRecord> all = scan.records();
    long lastBatch = all.isEmpty() ? 0 : all.get(all.size() - 1).header().batchStart();
    for (JournalRecord record : all) {
      if (record.header().offset() >= lastBatch || scan.mended().contains(record)) {
        WireWriter out = record.writeTo(new WireWriter());
        file.write(record.header().offset(), out.array(), 0, out.size());
      }
    }
    file.sync();
  }

  /** Tests each sound header from a position on, whatever lies between them, until one passes. */
  boolean findHeader(long position, Predicate<RecordHeader> wanted) throws IOException {
    long size = file.sizeBytes();
    int known = salt();
    for (long start = position; start < size; start += SEARCH_BYTES) {
      byte[] bytes = new byte[(int) Math.min(SEARCH_BYTES + RecordHeader.BYTES, size - start)];
      file.read(start, bytes, 0, bytes.length);
      for (int at = 0; at < Math.min(bytes.length, SEARCH_BYTES); at++) {
        RecordHeader header = RecordHeader.parse(bytes, at, number, start + at, known);
        if (header != null && wanted.test(header)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Empty if it is damaged. */
  Optional<byte[]> body(RecordHeader header) throws IOException {
    if (header.end() > file.sizeBytes()) {
      return Optional.empty();
    }
    byte[] body = new byte[header.lengthBytes()];
    file.read(header.offset() + RecordHeader.BYTES, body, 0, body.length);
    return Optional.of(body).filter(header::describes);
  }

  long sizeBytes() throws IOException {
    return file.sizeBytes();
  }

  boolean isEmpty() throws IOException {
    return file.sizeBytes() == 0;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  int salt() throws IOException {
    if (salt == null) {
      Optional<Integer> own = saltOfFirstHeaders();
      salt = own.isPresent() ? own.get() : JournalSalt.named(disk).orElse(0);
    }
    return salt;
  }

  /** Whether it has bytes of which none can be checked. No crash brings that about. */
  boolean hasLostItsSalt() throws IOException {
    return !isEmpty() && saltOfFirstHeaders().isEmpty() && JournalSalt.named(disk).isEmpty();
  }

  /** Any first header fits some salt, so only the second shows that it is the right one. */
  Optional<Integer> saltOfFirstHeaders() throws IOException {
    byte[] bytes = headerBytesAt(0);
    int candidate = RecordHeader.saltOfFirst(bytes, number);
    RecordHeader first = RecordHeader.parse(bytes, 0, number, 0, candidate);
    return first != null && headerAt(first.end(), candidate) != null
        ? Optional.of(candidate)
        : Optional.empty();
  }

  /** Null if there is none. */
  private @Nullable RecordHeader headerAt(long offset) throws IOException {
    return headerAt(offset, salt());
  }

  private @Nullable RecordHeader headerAt(long offset, int withSalt) throws IOException {
    return RecordHeader.parse(headerBytesAt(offset), 0, number, offset, withSalt);
  }

  /** Zeros, which are no header, if the file ends first. */
  private byte[] headerBytesAt(long offset) throws IOException {
    byte[] bytes = new byte[RecordHeader.BYTES];
    try {
      file.read(offset, bytes, 0, bytes.length);
      return bytes;
    } catch (EOFException e) {
      return new byte[RecordHeader.BYTES];
    }
  }

  private boolean isSyncedBeyond(long position) throws IOException {
    return findHeader(position, header -> header.batchStart() > position);
  }

  private static long endOf(List<JournalRecord> records) {
    return records.isEmpty() ? 0 : records.get(records.size() - 1).header().end();
  }
}
