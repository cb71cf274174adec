package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One partition's stored finals as they stood when it was opened. Safe beside a running node. */
public final class ArchiveReader implements Closeable {
  private final Archive archive;
  private final long from;
  private final long until;
  private final boolean tornTail;

  public ArchiveReader(Disk disk, Settings settings, int partition) throws IOException {
    archive = new Archive(disk, settings, partition);
    Seal last = archive.last();
    from = last == null ? Micros.BEGINNING : Math.min(last.oldest(), last.until());
    until = last == null ? from : wholeUntil(Math.max(from, last.syncedBefore()), last.until());
    tornTail = last != null && until < last.until();
  }

  /** What was never synced may be torn by a crash. That is no damage, and the node redoes it. */
  private long wholeUntil(long syncedBefore, long end) {
    long next = syncedBefore;
    try {
      while (next < end) {
        Seal seal = archive.covering(next);
        archive.verify(seal);
        next = seal.until();
      }
      return end;
    } catch (DamagedException torn) {
      return next;
    }
  }

  /** The oldest window that is kept; {@link Micros#BEGINNING} if none was ever removed. */
  public long from() {
    return from;
  }

  /** All windows from {@link #from} up to this are stored. The two are equal if none is. */
  public long until() {
    return until;
  }

  public boolean hasTornTail() {
    return tornTail;
  }

  /** The first window at or after {@code time} that has results, or else {@link #until}. */
  public long nextWindow(long time) throws DamagedException {
    for (long next = Math.max(from, time); next < until; ) {
      Seal seal = archive.covering(next);
      if (seal.finals().length() > 0 && archive.windowOf(seal) >= next) {
        return archive.windowOf(seal);
      }
      next = seal.until();
    }
    return until;
  }

  /** The finals of a window in the stored range; an empty block if it was idle. */
  public ResultBlock finals(long window) throws DamagedException {
    return archive.finals(window);
  }

  /** Reads the whole stored range, and says what is corrupt or missing. */
  public List<String> damage() throws DamagedException {
    List<String> found = new ArrayList<>();
    for (long next = from; next < until; ) {
      try {
        archive.verify(archive.covering(next));
      } catch (DamagedException e) {
        found.add(e.getMessage());
      }
      Seal seal = archive.firstEndingAfter(next);
      next = seal == null ? until : seal.from() > next ? seal.from() : seal.until();
    }
    return found;
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
