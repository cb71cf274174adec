package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads a series for the length of one job, on one thread. Its calls block, and check all that they
 * read. They throw {@link MissingHistoryException} for what this node lacks. If that is because of
 * damage, the catalog is told, and the damage will be mended. It is also told of what the disk
 * refuses to read.
 *
 * <p>It keeps the file that it last read open, so a record and its attachments are of one copy.
 */
public final class HistoryReader implements Closeable {
  private record Opened(Outline outline, HistoryFile file) {}

  private interface DiskCall<T> {
    T make() throws IOException;
  }

  private final Disk disk;
  private final Catalog catalog;

  /** Empty if this reader must not wait for anything but its disk. */
  private final Optional<? extends RemoteSeries> remote;

  private Optional<Opened> current = Optional.empty();

  HistoryReader(Disk disk, Catalog catalog, Optional<? extends RemoteSeries> remote) {
    this.remote = remote;
    this.disk = disk;
    this.catalog = catalog;
  }

  /** As {@link RemoteSeries#expect}. */
  public void expect(long position) {
    remote.ifPresent(series -> series.expect(position));
  }

  /** The block that covers a position. It may also have earlier records, or none at all. */
  public Block block(long position) throws IOException {
    return block(position, StoredBlock::decode);
  }

  <T> T block(long position, Function<StoredBlock, T> decoder) throws IOException {
    return isRemote(position)
        ? decoded(
            position,
            remote.orElseThrow().block(position),
            block -> decoder.apply(cutAtColdEnd(position, block)))
        : read(position, entry(position).block(), decoder);
  }

  /** The store's block may go on into a window that the disk has too, with other attachments. */
  private StoredBlock cutAtColdEnd(long position, StoredBlock block) {
    long from = block.header().span().start().position();
    return catalog
        .coverage()
        .coldAt(position)
        .filter(cold -> catalog.id().kind().positionsAreTimes())
        .map(cold -> block.within(new Range(from, cold.end().position())))
        .orElse(block);
  }

  /** The header of {@link #block}. */
  BlockHeader header(long position) throws IOException {
    return isRemote(position)
        ? block(position, StoredBlock::header)
        : entry(position).block().header();
  }

  /** The size of {@link #block}, by the index alone. */
  public int blockBytes(long position) throws IOException {
    return isRemote(position)
        ? remote.orElseThrow().blockBytes(position)
        : entry(position).block().header().contentBytes();
  }

  /** One attachment of the record at a position. */
  public byte[] attachment(long position, int index) throws IOException {
    return attachment(position, index, block -> block.content().array());
  }

  <T> T attachment(long position, int index, Function<StoredBlock, T> decoder) throws IOException {
    if (isRemote(position)) {
      return decoded(position, remote.orElseThrow().attachment(position, index), decoder);
    }
    List<Location> attachments = entry(position).attachments();
    if (index >= attachments.size()) {
      // Since the caller learnt of it, the record has been replaced by another node's.
      throw new MissingHistoryException(
          Range.at(position),
          "Position %d of %s has no attachment %d.".formatted(position, catalog.id(), index));
    }
    return read(position, attachments.get(index), decoder);
  }

  private static <T> T decoded(long position, StoredBlock block, Function<StoredBlock, T> decoder)
      throws MissingHistoryException {
    try {
      return decoder.apply(block);
    } catch (MalformedException e) {
      long until = Math.max(position + 1, block.header().span().end().position());
      throw new MissingHistoryException(new Range(position, until), String.valueOf(e.getMessage()));
    }
  }

  /** The boundary at a position, if a sound block or the coverage has it. */
  public Optional<Boundary> findBoundaryAt(long position) throws IOException {
    Coverage coverage = catalog.coverage();
    try {
      return coverage.has(position)
          ? Optional.of(block(position).boundaryAt(position))
          : coverage.edgeAt(position);
    } catch (MissingHistoryException e) {
      return Optional.empty();
    }
  }

  /** The boundary at a position, from the file that covers it or the position just before it. */
  public Boundary boundaryAt(long position, long covered) throws IOException {
    Optional<Boundary> edge = open(covered).outline().index().edgeAt(position);
    return edge.isPresent() ? edge.get() : block(covered).boundaryAt(position);
  }

  /**
   * The last known boundary whose reach is before a time, or else where the series starts. It
   * searches back from the end in steps that double, so recent times cost the same at any age.
   */
  public Boundary lastBoundaryBefore(long micros) throws IOException {
    return seek(SeekLimit.byReach(micros));
  }

  /** The same, but its frontier is before that time too. */
  public Boundary lastBoundaryWhollyBefore(long micros) throws IOException {
    return seek(SeekLimit.byBoth(micros));
  }

  Boundary seek(SeekLimit limit) throws IOException {
    Coverage coverage = catalog.coverage();
    Boundary low = coverage.removed();
    Boundary high = coverage.end();
    if (limit.admits(high)) {
      return high;
    } else if (catalog.isServed()) {
      return remote.orElseThrow().seek(low.position(), limit).orEarlier(high);
    }
    for (long step = 1; low.position() < high.position(); step = Math.min(2 * step, 1L << 61)) {
      long half = (high.position() - low.position() + 1) / 2;
      long position = high.position() - Math.min(step, half);
      Optional<Span> gap = coverage.gapAt(position).or(() -> coverage.coldAt(position));
      Span span = gap.isPresent() ? gap.get() : entry(position).span();
      if (limit.admits(span.end())) {
        low = span.end();
      } else if (!limit.admits(span.start())) {
        high = span.start();
      } else if (isRemote(position)) {
        return span.start()
            .orLater(remote.orElseThrow().seek(position, limit))
            .orEarlier(span.end());
      } else {
        return gap.isPresent() ? span.start() : low.orLater(lastBefore(block(position), limit));
      }
    }
    return low;
  }

  private static Boundary lastBefore(Block block, SeekLimit limit) {
    return block.boundaryAt(
        block.records().stream()
            .filter(record -> !limit.admitsEndOf(record))
            .mapToLong(HistoryRecord::position)
            .findFirst()
            .orElse(block.span().end().position()));
  }

  /**
   * Checks the index of each file with some of a range. Reads do without an index that is damaged,
   * so only this shows it.
   *
   * @return the ranges of the files whose indexes are damaged
   */
  public Ranges damagedIndexes(Range range) throws IOException {
    Ranges damaged = Ranges.NONE;
    Ranges elsewhere = catalog.coverage().cold();
    for (long position = elsewhere.skip(range.from()); position < range.until(); ) {
      Opened opened = open(position);
      Range covered = opened.outline().range();
      if (!ActiveFile.isOpen(opened.outline().path())
          && !noting(covered, opened.file()::savedIndex).ranges().equals(Ranges.of(covered))) {
        damaged = damaged.with(covered);
      }
      position = elsewhere.skip(covered.until());
    }
    return damaged;
  }

  /**
   * Checks every byte that belongs to the block at a position, also those that a read does without:
   * its headers, and after a file's last block, the index.
   */
  public void verify(long position) throws IOException {
    if (isRemote(position)) {
      // The position may be one of the empty ones that the block covers beside its record.
      long record =
          block(position).records().stream()
              .mapToLong(HistoryRecord::position)
              .findFirst()
              .orElse(position);
      for (int index = 0, count = header(position).attachmentsBefore(); index < count; index++) {
        remote.orElseThrow().attachment(record, index);
      }
      return;
    }
    Entry entry = entry(position);
    boolean endsFile = entry.span().range().until() == fileRange(position).until();
    HistoryFile file = open(position).file();
    if (!noting(entry.span().range(), () -> file.isSound(entry))
        || (endsFile && !damagedIndexes(Range.at(position)).isEmpty())) {
      throw catalog.damage(entry.span().range(), "A block, its header or the index is corrupt.");
    }
  }

  /** Of the blocks that start in a range of one file, the last that starts before a time. */
  Optional<Boundary> lastBlockStartBefore(long micros, Range range) throws IOException {
    return open(range.from()).outline().index().entries().stream()
        .map(entry -> entry.span().start())
        .filter(start -> range.contains(start.position()) && start.isBefore(micros))
        .reduce(Boundary::orLater);
  }

  /** The range of the file that covers a position. */
  public Range fileRange(long position) throws IOException {
    return open(position).outline().range();
  }

  /** Says where the block that covers a position lies, and the attachments of its record. */
  public Entry entry(long position) throws IOException {
    Outline file = open(position).outline();
    Optional<Entry> entry = file.index().entryAt(position);
    if (entry.isEmpty()) {
      long nextBlock = Math.min(file.range().until(), file.index().ranges().firstFrom(position));
      throw catalog.damage(new Range(position, nextBlock), "Its block can't be found.");
    }
    return entry.get();
  }

  /** Reads and decodes one of the blocks that {@link #entry} has named for that position. */
  public <T> T read(long position, Location location, Function<StoredBlock, T> decoder)
      throws IOException {
    try {
      HistoryFile file = open(position).file();
      return decoder.apply(noting(entry(position).span().range(), () -> file.read(location)));
    } catch (MalformedException e) {
      throw catalog.damage(entry(position).span().range(), String.valueOf(e.getMessage()));
    }
  }

  /**
   * As {@link #read}, for some of a block's stored bytes. All of the block is checked with its
   * first part, so that damage is found here, and not only by whoever puts the parts together.
   */
  byte[] readPart(long position, Location location, int offset, int maxBytes) throws IOException {
    if (offset == 0) {
      read(position, location, StoredBlock::header);
    }
    HistoryFile file = open(position).file();
    Range range = entry(position).span().range();
    byte[] part = noting(range, () -> file.readPart(location, offset, maxBytes));
    if (part.length == 0) {
      throw catalog.damage(range, "Its file has been cut short.");
    }
    return part;
  }

  private boolean isRemote(long position) {
    return catalog.isServed()
        || (remote.isPresent() && catalog.coverage().cold().contains(position));
  }

  /** Makes a call to the disk, without which that range can't be read. */
  private <T> T noting(Range range, DiskCall<T> call) throws IOException {
    try {
      return call.make();
    } catch (DiskUnavailableException e) {
      catalog.suspects().noteUnreadable(range);
      throw e;
    }
  }

  /** A file may be renamed or replaced between being found and being opened, hence a second try. */
  private Opened open(long position) throws IOException {
    for (int tries = 0; tries < 2 && !isOpenAt(position); tries++) {
      close();
      Optional<Outline> found = catalog.outlineAt(position, tries > 0);
      if (found.isPresent()) {
        HistoryFile file =
            noting(
                found.get().range(), () -> new HistoryFile(disk, catalog.id(), found.get().path()));
        // An open file is made only when its first record comes.
        boolean isUnwritten =
            ActiveFile.isOpen(found.get().path())
                && found.get().index().entries().stream().noneMatch(one -> one.block().isWritten());
        current =
            Optional.of(new Opened(found.get(), file)).filter(one -> file.exists() || isUnwritten);
      }
    }
    if (current.isEmpty()) {
      throw catalog.damage(catalog.upToNextFile(position), "Its file is missing.");
    }
    return current.get();
  }

  private boolean isOpenAt(long position) {
    return current.filter(opened -> opened.outline().range().contains(position)).isPresent();
  }

  @Override
  public void close() throws IOException {
    remote.ifPresent(RemoteSeries::forgetReadAhead);
    Optional<Opened> closing = current;
    current = Optional.empty();
    if (closing.isPresent()) {
      closing.get().file().close();
    }
  }
}
