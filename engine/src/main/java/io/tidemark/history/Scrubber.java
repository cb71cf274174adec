package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Optional;

/**
 * Reads all of a node's history again and again, so that damage is found while other copies are
 * still sound. The series take turns, each from new to old. The first pass after a start is brisk,
 * and later ones are slow. Archives can be computed again, so they are left out of most passes. It
 * belongs to the node's loop.
 */
final class Scrubber {
  /** Small blocks cost more than their bytes, so a step ends after this many too. */
  private static final int MAX_STEP_BLOCKS = 256;

  private static final long BRISK_PAUSE_MICROS = Timing.BATCH_MICROS / 2;
  private static final long SLOW_PAUSE_MICROS = Timing.RETRY_MICROS;
  private static final long BETWEEN_PASSES_MICROS = 10 * Timing.REFRESH_MICROS;

  /** In this pass, the positions before {@code until} are still to be read. */
  private record Cursor(Catalog catalog, long until) {}

  private final Host host;
  private final Worker reader;
  private final Collection<Catalog> catalogs;
  private final Deque<Cursor> cursors = new ArrayDeque<>();
  private long pauseMicros = BRISK_PAUSE_MICROS;
  private long archivesDueAtMicros = Micros.BEGINNING;

  /** The collection is a view, and gains catalogs as they come. */
  Scrubber(Host host, Worker reader, Collection<Catalog> catalogs) {
    this.host = host;
    this.reader = reader;
    this.catalogs = catalogs;
  }

  void beginPass() {
    boolean withArchives = host.loop().nowMicros() >= archivesDueAtMicros;
    if (withArchives) {
      archivesDueAtMicros = host.loop().nowMicros() + Timing.BACKGROUND_MICROS;
    }
    catalogs.stream()
        .filter(Catalog::isLoaded)
        .filter(catalog -> withArchives || catalog.id().kind() == SeriesKind.LANE)
        .forEach(catalog -> cursors.add(new Cursor(catalog, Micros.NEVER)));
    step();
  }

  private void step() {
    cursors.removeIf(cursor -> newestUnread(cursor.catalog(), cursor.until()).isEmpty());
    if (cursors.isEmpty()) {
      pauseMicros = SLOW_PAUSE_MICROS;
      host.loop().schedule(BETWEEN_PASSES_MICROS, this::beginPass);
      return;
    }
    Cursor cursor = cursors.remove();
    reader.submit(
        () -> check(cursor.catalog(), cursor.until()),
        reached -> {
          cursors.add(new Cursor(cursor.catalog(), reached));
          boolean isStuck = reached == cursor.until() && cursors.size() == 1;
          host.loop().schedule(isStuck ? SLOW_PAUSE_MICROS : pauseMicros, this::step);
        });
  }

  /** Checks some blocks before a position, and returns how far back it got. It runs as a job. */
  private long check(Catalog catalog, long until) throws IOException {
    long reached = until;
    try (HistoryReader reader = catalog.reader()) {
      long bytesLeft = host.tuning().get(SizeLimit.SCRUB_STEP_BYTES);
      for (int blocks = 0; blocks < MAX_STEP_BLOCKS && bytesLeft > 0; blocks++) {
        Optional<Range> unread = newestUnread(catalog, reached);
        if (unread.isEmpty()) {
          break;
        }
        long position = unread.get().until() - 1;
        Entry entry = reader.entry(position);
        reached = entry.span().start().position();
        bytesLeft -= entry.bytes();
        reader.verify(position);
      }
    } catch (MissingHistoryException e) {
      // The reader has reported it. Once it is a gap, the pass goes on beyond it.
    } catch (DiskUnavailableException e) {
      // That is no damage. The block waits for the next pass, so that a bad sector does not end
      // this.
    }
    return reached;
  }

  private static Optional<Range> newestUnread(Catalog catalog, long until) {
    return catalog.coverage().present().within(Micros.BEGINNING, until).newest();
  }
}
