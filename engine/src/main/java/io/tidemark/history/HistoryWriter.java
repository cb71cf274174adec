package io.tidemark.history;

import io.tidemark.history.FileIndex.Location;
import io.tidemark.host.Disk;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one history file: a series' open file, or a draft that will fill a gap. Its calls block,
 * and one thread makes them at a time. A call that fails may be repeated.
 */
public final class HistoryWriter implements Appender {
  /** A block ends once it has this much. A reader of one record must read all of its block. */
  private static final int BLOCK_BYTES = 256 << 10;

  /** What a record counts for beside its body, so that a block of empty ones ends too. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private static final int WRITE_BYTES = 1 << 20;

  private final Disk disk;
  private final SeriesId series;
  private final String path;

  /** Null until the first write, and after {@link #close}. */
  private Disk.@Nullable File file;

  private FileIndex index;

  /** What the blocks cover. The next one begins at its end. */
  private Span written;

  /** The positions from the last block up to this one are empty. The next block will say so. */
  private long emptyUntil;

  /** Those of the next record, which is still to come. */
  private List<Location> attachments = List.of();

  private long syncedBytes;

  /** The bytes between these offsets were found at a start, and may be in the cache only. */
  private Range doubtfulBytes;

  HistoryWriter(Disk disk, SeriesId series, String path, Boundary start) {
    this(disk, series, path, FileIndex.EMPTY, OpenFileMark.at(start));
  }

  /** Goes on with a file that an earlier process left open, in which a scan found those blocks. */
  HistoryWriter(Disk disk, SeriesId series, String path, FileIndex index, OpenFileMark mark) {
    this.disk = disk;
    this.series = series;
    this.path = path;
    this.index = index;
    written = mark.written();
    emptyUntil = mark.emptyUntil();
    syncedBytes = Math.min(mark.bytes(), index.bytes());
    doubtfulBytes = new Range(mark.bytes(), index.bytes());
    noteBlocks();
  }

  public Span span() {
    return new Span(written.start(), written.end().movedTo(emptyUntil));
  }

  public long bytes() {
    return attachments.isEmpty()
        ? index.bytes()
        : attachments.get(attachments.size() - 1).endOffset();
  }

  @Override
  public void append(List<HistoryRecord> records, long until) throws IOException {
    List<HistoryRecord> fresh =
        records.stream().filter(one -> one.position() >= emptyUntil).toList();
    if (fresh.isEmpty()) {
      emptyUntil = written.end().movedTo(Math.max(emptyUntil, until)).position();
      return;
    }
    List<StoredBlock> blocks = new ArrayList<>();
    Boundary start = written.end();
    for (int first = 0; first < fresh.size(); ) {
      int next = endOfBlock(fresh, first);
      long end = next < fresh.size() ? fresh.get(next).position() : until;
      Block block = Block.of(start, fresh.subList(first, next), end);
      blocks.add(StoredBlock.of(series, block, 0));
      start = block.span().end();
      first = next;
    }
    write(0, blocks);
  }

  private static int endOfBlock(List<HistoryRecord> records, int first) {
    int next = first;
    for (long bytes = 0; next < records.size() && bytes < BLOCK_BYTES; next++) {
      bytes += records.get(next).content().sizeBytes() + RECORD_OVERHEAD_BYTES;
    }
    return next;
  }

  @Override
  public boolean attach(long position, int firstIndex, List<ByteBuffer> contents)
      throws IOException {
    if (position < emptyUntil) {
      return true;
    }
    if (!hasAttachments(position, firstIndex)) {
      return false;
    }
    List<StoredBlock> blocks = new ArrayList<>();
    for (ByteBuffer content : contents) {
      blocks.add(StoredBlock.attachment(series, position, firstIndex + blocks.size(), content));
    }
    write(firstIndex, blocks);
    return true;
  }

  @Override
  public boolean append(HistoryRecord record, int attachmentCount, long until) throws IOException {
    if (record.position() < emptyUntil) {
      return true;
    }
    if (!hasAttachments(record.position(), attachmentCount)) {
      return false;
    }
    Block block = Block.of(written.end(), List.of(record), until);
    write(attachmentCount, List.of(StoredBlock.of(series, block, attachmentCount)));
    return true;
  }

  private boolean hasAttachments(long position, int count) {
    return count == 0
        || (count <= attachments.size()
            && attachments.get(0).header().span().start().position() == position);
  }

  /**
   * Appends blocks from another file as they are.
   *
   * @throws MalformedException unless each is sound, and follows the one before without a break
   */
  void copy(List<StoredBlock> blocks) throws IOException {
    boolean resumes = !blocks.isEmpty() && blocks.get(0).header().attachmentsBefore() > 0;
    int kept = resumes ? attachments.size() : 0;
    int attached = kept;
    Boundary end = written.end();
    for (StoredBlock block : blocks) {
      BlockHeader header = block.checked().header();
      boolean follows =
          header.isAttachment()
              || (header.span().start().equals(end) && block.decode().isConsistent());
      if (!follows || header.attachmentsBefore() != attached || !header.isOf(series)) {
        throw new MalformedException("A block does not follow the one before it.");
      }
      attached = header.isAttachment() ? attached + 1 : 0;
      end = header.isAttachment() ? end : header.span().end();
    }
    long entries = blocks.stream().filter(block -> !block.header().isAttachment()).count();
    entries += index.entries().size();
    write(kept, blocks);
    if (index.entries().size() != entries) {
      throw new MalformedException("A record has the attachments of another.");
    }
  }

  String path() {
    return path;
  }

  FileIndex index() {
    return index;
  }

  /** For readers, the empty tail is a block like any other. */
  Outline outline() {
    List<Location> tail =
        emptyTail().isEmpty()
            ? List.of()
            : List.of(new Location(StoredBlock.empty(series, emptyTail()).header(), 0));
    return new Outline(path, span().range(), index.with(tail));
  }

  /** The positions at the end that have no records, and no block yet. */
  private Range emptyTail() {
    return new Range(written.end().position(), emptyUntil);
  }

  int waitingAttachments() {
    return attachments.size();
  }

  @Override
  public void writeBack() throws IOException {
    if (bytes() > 0) {
      prepare().sync();
      syncedBytes = index.bytes();
    }
  }

  void syncRecords() throws IOException {
    if (syncedBytes < index.bytes()) {
      writeBack();
    }
  }

  /** Makes the records durable, and returns the mark that says so. */
  OpenFileMark sync(long sequence) throws IOException {
    syncRecords();
    return new OpenFileMark(sequence, written, emptyUntil, index.bytes());
  }

  /** Ends the file with its index, durably. The caller then gives it its name. */
  void finish() throws IOException {
    attachments = List.of();
    if (!emptyTail().isEmpty()) {
      write(0, List.of(StoredBlock.empty(series, emptyTail())));
    }
    byte[] footer = HistoryFile.footer(index);
    Disk.File open = prepare();
    open.write(index.bytes(), footer, 0, footer.length);
    open.sync();
    close();
  }

  void close() throws IOException {
    if (file != null) {
      Disk.File closing = file;
      file = null;
      closing.close();
    }
  }

  /** Writes blocks after so many of the waiting attachments. They count once all are written. */
  private void write(int keptAttachments, List<StoredBlock> blocks) throws IOException {
    attachments = attachments.subList(0, keptAttachments);
    Disk.File open = prepare();
    List<Location> added = new ArrayList<>(attachments);
    Slices gathered = new Slices();
    long offset = bytes();
    for (int i = 0; i < blocks.size(); i++) {
      StoredBlock block = blocks.get(i);
      gathered.add(block.header().frame());
      added.add(new Location(block.header(), offset + gathered.sizeBytes()));
      gathered.add(block.bytes());
      if (gathered.sizeBytes() >= WRITE_BYTES || i == blocks.size() - 1) {
        open.writeOnce(offset, gathered);
        offset += gathered.sizeBytes();
        gathered = new Slices();
      }
    }
    index = index.with(added);
    attachments = added.stream().filter(one -> one.endOffset() > index.bytes()).toList();
    noteBlocks();
  }

  private void noteBlocks() {
    if (!index.isEmpty()) {
      written = new Span(written.start(), written.end().orLater(index.span().end()));
    }
    emptyUntil = Math.max(emptyUntil, written.end().position());
  }

  /** Opens the file, and makes sure that the disk will hold just what this writer thinks. */
  private Disk.File prepare() throws IOException {
    if (file == null) {
      file = disk.open(path);
    }
    // After a failed sync, Linux shows bytes that it will never write, unless they are written
    // anew.
    while (!doubtfulBytes.isEmpty() && doubtfulBytes.until() <= file.sizeBytes()) {
      byte[] bytes = new byte[(int) Math.min(doubtfulBytes.size(), WRITE_BYTES)];
      file.read(doubtfulBytes.from(), bytes, 0, bytes.length);
      file.write(doubtfulBytes.from(), bytes, 0, bytes.length);
      doubtfulBytes = new Range(doubtfulBytes.from() + bytes.length, doubtfulBytes.until());
    }
    // The remains of a write that failed must not come back after a crash, among newer blocks.
    if (file.sizeBytes() > bytes()) {
      file.truncate(bytes());
      file.sync();
    }
    return file;
  }
}
