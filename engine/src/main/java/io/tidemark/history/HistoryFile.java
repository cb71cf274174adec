package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.host.Disk;
import io.tidemark.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** One history file while it is being read. Its calls block. */
final class HistoryFile implements Closeable {
  /**
   * All that is known of a file without its contents.
   *
   * @param range what the file should cover. Damage may have left its index with less
   * @param emptyTail the end of an open file that has no records, and so no block yet
   */
  record Outline(SeriesId series, String path, Range range, FileIndex index, Range emptyTail) {
    /** The positions whose blocks can't be found. */
    Ranges holes() {
      return Ranges.of(range).without(emptyTail).without(index.ranges());
    }
  }

  private final Outline outline;

  /** Empty for an open file into which nothing has been written yet. */
  private final Optional<Disk.File> file;

  private HistoryFile(Outline outline, Optional<Disk.File> file) {
    this.outline = outline;
    this.file = file;
  }

  /** Empty if the file is gone. */
  static Optional<HistoryFile> open(Disk disk, Outline outline) throws IOException {
    return outline.index().isEmpty() && ActiveFile.isOpen(outline.path())
        ? Optional.of(new HistoryFile(outline, Optional.empty()))
        : disk.openExisting(outline.path())
            .map(file -> new HistoryFile(outline, Optional.of(file)));
  }

  /** As the other form, but it first reads the file's index. */
  static Optional<HistoryFile> open(Disk disk, SeriesId series, FileTree.ClosedFile name)
      throws IOException {
    Optional<Disk.File> file = disk.openExisting(name.path());
    if (file.isEmpty()) {
      return Optional.empty();
    }
    try {
      FileIndex index = FileFormat.index(file.get(), series);
      var outline = new Outline(series, name.path(), name.range(), index, new Range(0, 0));
      return Optional.of(new HistoryFile(outline, file));
    } catch (IOException | RuntimeException e) {
      file.get().close();
      throw e;
    }
  }

  Outline outline() {
    return outline;
  }

  Range range() {
    return outline.range();
  }

  FileIndex index() {
    return outline.index();
  }

  Optional<Entry> entryAt(long position) {
    if (!outline.emptyTail().contains(position)) {
      return index().entryAt(position);
    }
    BlockHeader header = StoredBlock.empty(outline.series(), outline.emptyTail()).header();
    return Optional.of(new Entry(new Location(header, 0), List.of()));
  }

  /**
   * Reads a block and checks it.
   *
   * @throws MalformedException if it is damaged
   */
  StoredBlock read(Location location) throws IOException {
    return location.header().storedBytes() == 0
        ? new StoredBlock(location.header(), ByteBuffer.allocate(0))
        : FileFormat.block(file.orElseThrow(), location);
  }

  /** Whether the disk has an entry just as it was written, with the headers that a read skips. */
  boolean isSound(Entry entry) throws IOException {
    if (outline.emptyTail().overlaps(entry.span().range())) {
      return true;
    }
    for (Location location : entry.locations(Range.ALL)) {
      if (!FileFormat.isSound(file.orElseThrow(), location)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it is open, or ends with an index that covers what its name says. */
  boolean hasSoundIndex() throws IOException {
    return ActiveFile.isOpen(outline.path())
        || FileFormat.savedIndex(file.orElseThrow(), outline.series())
            .filter(index -> index.ranges().equals(Ranges.of(range())))
            .isPresent();
  }

  @Override
  public void close() throws IOException {
    if (file.isPresent()) {
      file.get().close();
    }
  }
}
