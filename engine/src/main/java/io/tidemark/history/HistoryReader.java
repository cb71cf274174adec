package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Reads a series for the length of one job, on one thread. Its calls block, and check all that they
 * read. They throw {@link MissingHistoryException} for what this node lacks. If that is because of
 * damage, the catalog is told, and the damage will be mended.
 *
 * <p>It keeps the file that it last read open, so a record and its attachments are of one copy.
 */
public final class HistoryReader implements Closeable {
  private final Catalog catalog;
  private Optional<HistoryFile> current = Optional.empty();

  HistoryReader(Catalog catalog) {
    this.catalog = catalog;
  }

  /** The block that covers a position. It may also have earlier records, or none at all. */
  public Block block(long position) throws IOException {
    StoredBlock stored = stored(position, entry(position).block());
    try {
      return stored.decode();
    } catch (MalformedException e) {
      throw catalog.damage(stored.header().span().range(), e.getMessage());
    }
  }

  /** One attachment of the record at a position. */
  public byte[] attachment(long position, int index) throws IOException {
    List<Location> attachments = entry(position).attachments();
    if (index >= attachments.size()) {
      // Since the caller learnt of it, the record has been replaced by another node's.
      throw new MissingHistoryException(
          new Range(position, position + 1),
          "Position %d of %s has no attachment %d.".formatted(position, catalog.id(), index));
    }
    try {
      return stored(position, attachments.get(index)).content().array();
    } catch (MalformedException e) {
      throw catalog.damage(entry(position).span().range(), e.getMessage());
    }
  }

  /** For a position that this node has, or at which the series or a gap begins or ends. */
  public Boundary boundaryAt(long position) throws IOException {
    Optional<Boundary> edge = catalog.coverage().edgeAt(position);
    if (edge.isPresent()) {
      return edge.get();
    }
    Boundary start = entry(position).span().start();
    return start.position() == position ? start : block(position).boundaryAt(position);
  }

  /**
   * The last known boundary whose reach is before a time, or else where the series starts. It
   * searches back from the end in steps that double, so recent times cost the same at any age.
   */
  public Boundary lastBoundaryBefore(long micros) throws IOException {
    Coverage coverage = catalog.coverage();
    Boundary low = coverage.removed();
    Boundary high = coverage.end();
    if (high.reachMicros() < micros) {
      return high;
    }
    for (long step = 1; low.position() < high.position(); step = Math.min(2 * step, 1L << 61)) {
      long half = (high.position() - low.position() + 1) / 2;
      long position = high.position() - Math.min(step, half);
      Optional<Span> gap = coverage.gapAt(position);
      Span span = gap.isPresent() ? gap.get() : entry(position).span();
      if (span.end().reachMicros() < micros) {
        low = span.end();
      } else if (span.start().reachMicros() >= micros) {
        high = span.start();
      } else {
        return gap.isPresent() ? span.start() : low.orLater(lastBefore(block(position), micros));
      }
    }
    return low;
  }

  private static Boundary lastBefore(Block block, long micros) {
    return block.boundaryAt(
        block.records().stream()
            .filter(record -> record.reachMicros() >= micros)
            .mapToLong(HistoryRecord::position)
            .findFirst()
            .orElse(block.span().end().position()));
  }

  /** Says where the block that covers a position lies, and the attachments of its record. */
  Entry entry(long position) throws IOException {
    Optional<Entry> entry = file(position).entryAt(position);
    if (entry.isEmpty()) {
      throw catalog.damage(new Range(position, position + 1), "Its block can't be found.");
    }
    return entry.get();
  }

  /** Reads one of the blocks that {@link #entry} has named for that position. */
  StoredBlock stored(long position, Location location) throws IOException {
    try {
      return file(position).read(location);
    } catch (MalformedException e) {
      throw catalog.damage(entry(position).span().range(), e.getMessage());
    }
  }

  HistoryFile file(long position) throws IOException {
    if (current.isEmpty() || !current.get().range().contains(position)) {
      close();
      current = Optional.of(catalog.fileAt(position));
    }
    return current.get();
  }

  /**
   * Checks the index of each file with some of a range. Reads do without an index that is damaged,
   * so only this shows it.
   *
   * @return the ranges of the files whose indexes are damaged
   */
  public Ranges damagedIndexes(Range range) throws IOException {
    Ranges damaged = Ranges.NONE;
    for (long position = range.from(); position < range.until(); ) {
      HistoryFile file = file(position);
      damaged = file.hasSoundIndex() ? damaged : damaged.with(file.range());
      position = file.range().until();
    }
    return damaged;
  }

  @Override
  public void close() throws IOException {
    Optional<HistoryFile> closing = current;
    current = Optional.empty();
    if (closing.isPresent()) {
      closing.get().close();
    }
  }
}
