package io.tidemark.lane.store;

import io.tidemark.history.Block;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.StateFile;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads and writes a lane's history files, which hold its committed entries. All calls block, and
 * may be repeated if the disk was unavailable.
 *
 * <p>Whether a chunk ends with an entry depends only on that entry and the one before. So all
 * holders close the same chunks without agreeing on anything, and one that has skipped ahead or
 * restarted is in step again at the next cut.
 */
final class Chunks {
  /** A chunk with events ends when the frontier passes a multiple of this. */
  private static final long PERIOD_MICROS = 180 * Micros.SECOND;

  /** A chunk without events ends when the frontier passes a multiple of this. */
  private static final long IDLE_PERIOD_MICROS = 20 * PERIOD_MICROS;

  /** The golden ratio's fraction, whose multiples spread most evenly between 0 and 1. */
  private static final long GOLDEN_FRACTION = 0x9E3779B97F4A7C15L;

  /** Reads with a reader that it is given, and closes that. */
  interface Reading<T> {
    T with(HistoryReader reader) throws IOException;
  }

  private Chunks() {}

  /**
   * Appends what the chunks do not have yet, and returns where they then end.
   *
   * @param readBytes how much of a lane is read at a time. A block ends at this size if not
   *     earlier, since each read fetches whole blocks, however little of them it returns
   */
  static Boundary append(Catalog catalog, List<LaneState.Run> runs, long chunkBytes, int readBytes)
      throws IOException {
    for (LaneState.Run run : runs) {
      append(catalog, run, chunkBytes, readBytes);
    }
    return catalog.coverage().end();
  }

  private static void append(Catalog catalog, LaneState.Run run, long chunkBytes, int readBytes)
      throws IOException {
    if (run.start().position() > catalog.coverage().end().position()) {
      catalog.skipTo(run.start());
    }
    List<HistoryRecord> records = new ArrayList<>();
    long bytes = 0;
    long frontierBefore = run.start().frontierMicros();
    for (StoredEntry entry : run.entries()) {
      long end = catalog.coverage().end().position();
      if (entry.number() > end) {
        records.add(entry.toRecord());
        bytes += entry.sizeBytes();
      }
      boolean closes = entry.number() >= end && endsChunk(frontierBefore, entry, chunkBytes);
      if (closes || bytes >= readBytes) {
        catalog.append(records, entry.number());
        records = new ArrayList<>();
        bytes = 0;
      }
      if (closes) {
        catalog.closeFile();
      }
      frontierBefore = entry.entry().frontier();
    }
    if (!records.isEmpty()) {
      catalog.append(records, records.get(records.size() - 1).position() + 1);
    }
  }

  /**
   * Counting bytes would need to know where the chunk began. Instead each number stands for a point
   * between 0 and 1, and ends a chunk if that is less than the entry's share of a chunk's size.
   */
  private static boolean endsChunk(long frontierBefore, StoredEntry entry, long chunkBytes) {
    double point = ((entry.number() * GOLDEN_FRACTION) >>> 11) / (double) (1L << 53);
    long periodStart = Math.floorDiv(frontierBefore, PERIOD_MICROS) * PERIOD_MICROS;
    long period = entry.entry().reachMicros() >= periodStart ? PERIOD_MICROS : IDLE_PERIOD_MICROS;
    return point * chunkBytes < entry.sizeBytes()
        || (frontierBefore != Micros.BEGINNING
            && Math.floorDiv(entry.entry().frontier(), period)
                > Math.floorDiv(frontierBefore, period));
  }

  /** The entries from {@code after + 1} on, until they pass {@code maxBytes} or one is missing. */
  static List<StoredEntry> read(Catalog catalog, long after, long upTo, int maxBytes)
      throws IOException {
    return read(catalog.reader(), after, upTo, maxBytes);
  }

  static List<StoredEntry> read(HistoryReader reader, long after, long upTo, int maxBytes)
      throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    long bytes = 0;
    try (reader) {
      for (long next = after; next < upTo && bytes <= maxBytes; ) {
        for (HistoryRecord record : reader.block(next).records()) {
          if (record.position() == next && next < upTo && bytes <= maxBytes) {
            entries.add(StoredEntry.of(record));
            bytes += entries.get(entries.size() - 1).sizeBytes();
            next++;
          }
        }
      }
    } catch (MissingHistoryException e) {
      // If it is damage, the catalog has taken note. The caller asks again for the rest.
    }
    return entries;
  }

  /** The last boundary that is known to have a reach before that time, or else the first. */
  static Optional<Boundary> seek(Catalog catalog, long timeMicros) throws IOException {
    return seek(catalog.reader(), timeMicros);
  }

  static Optional<Boundary> seek(HistoryReader reader, long timeMicros) throws IOException {
    try (reader) {
      return Optional.of(reader.lastBoundaryBefore(timeMicros));
    } catch (MissingHistoryException e) {
      return Optional.empty();
    }
  }

  /** The last entry in that range of numbers that can be read, as a place to go on from. */
  static Optional<SkipPoint> lastReadable(Catalog catalog, long after, long upTo)
      throws IOException {
    return lastReadable(catalog, catalog.reader(), after, upTo);
  }

  static Optional<SkipPoint> lastReadable(
      Catalog catalog, HistoryReader reader, long after, long upTo) throws IOException {
    try (reader) {
      for (Ranges left = catalog.coverage().present().within(after, upTo); !left.isEmpty(); ) {
        long number = left.end();
        try {
          Block block = reader.block(number - 1);
          int index = Math.toIntExact(number - 1 - block.span().start().position());
          long term = StoredEntry.of(block.records().get(index)).term();
          return Optional.of(
              new SkipPoint(block.boundaryAt(number), List.of(new TermEnd(number, term))));
        } catch (MissingHistoryException e) {
          left = left.without(e.range()).without(catalog.damaged());
        }
      }
    }
    return Optional.empty();
  }

  /**
   * As {@link #lastReadable}, with the ends of the earlier terms in that range too. Those show
   * which of a log's own entries are committed, so that it keeps them when it goes on from there.
   */
  static Optional<SkipPoint> lastReadableWithTerms(Catalog catalog, long after, long upTo)
      throws IOException {
    Optional<SkipPoint> last = lastReadable(catalog, after, upTo);
    List<TermEnd> ends = new ArrayList<>();
    for (Optional<SkipPoint> end = last;
        end.isPresent();
        end = endOfTermBefore(catalog, after, end.get())) {
      ends.addAll(0, end.get().terms());
    }
    return last.map(point -> new SkipPoint(point.boundary(), ends));
  }

  /** Terms only grow along a lane, so this is a binary search among the readable entries. */
  private static Optional<SkipPoint> endOfTermBefore(Catalog catalog, long after, SkipPoint later)
      throws IOException {
    Optional<SkipPoint> found = Optional.empty();
    for (long low = after, high = later.number() - 1; low < high; ) {
      long middle = (low + high + 1) >>> 1;
      Optional<SkipPoint> probe = lastReadable(catalog, low, middle);
      if (probe.isPresent() && probe.get().term() >= later.term()) {
        high = probe.get().number() - 1;
      } else {
        found = probe.isPresent() ? probe : found;
        low = middle;
      }
    }
    return found;
  }

  /** Saves the terms of a gap beside the chunks, since the journal may be lost. */
  static SkipPoint saveSkip(Disk disk, Catalog catalog, SkipPoint point) throws IOException {
    skipFile(catalog).write(disk, point);
    return point;
  }

  /** None unless the chunks still go on from that skip. An accepted loss may have come between. */
  static List<TermEnd> termsOfLastSkip(Disk disk, Catalog catalog) throws IOException {
    try (HistoryReader reader = catalog.reader()) {
      Optional<SkipPoint> skip = skipFile(catalog).read(disk);
      if (skip.isEmpty() || !skip.get().boundary().hash().isKnown()) {
        return List.of();
      }
      Boundary found = reader.block(skip.get().number()).boundaryAt(skip.get().number());
      return found.equals(skip.get().boundary()) ? skip.get().terms() : List.of();
    } catch (MissingHistoryException | DiskUnavailableException e) {
      return List.of();
    }
  }

  private static StateFile<SkipPoint> skipFile(Catalog catalog) {
    return new StateFile<>(
        catalog.id().folder() + "/skip", Format.SKIP_FILE, SkipPoint::read, SkipPoint::writeTo);
  }

  /** Drops the entries after that one, and any gap before those. */
  static void truncateAfter(Catalog catalog, long number) throws IOException {
    Optional<SkipPoint> last = lastReadable(catalog, 0, number);
    catalog.truncate(last.map(SkipPoint::boundary).orElse(SeriesKind.LANE.origin()));
  }
}
