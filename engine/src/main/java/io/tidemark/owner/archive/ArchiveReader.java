package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Disk;
import io.tidemark.host.TableHash;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One partition's stored finals as they stood when it was opened. Safe beside a running node, which
 * writes a seal only after all that it refers to, and the mark only after the seal.
 */
public final class ArchiveReader implements Closeable {
  private final Supplier<Archive> opener;
  private final Archive archive;
  private final long until;
  private final long syncedBefore;
  private final boolean hadSeals;
  private long from;
  private Gaps gaps;

  public ArchiveReader(Disk disk, Settings settings, int partition) throws IOException {
    opener = () -> new Archive(disk, settings, ArchiveFolder.finals(partition), TableHash.UNSEEDED);
    archive = opener.get();
    gaps = archive.gaps();
    long marked = archive.sealedUntil();
    Seal last = archive.last();
    hadSeals = last != null;
    until = last == null ? marked : Math.max(marked, last.until());
    from = last == null ? Micros.BEGINNING : Math.min(last.oldest(), until);
    syncedBefore = last == null ? Micros.BEGINNING : last.syncedBefore();
  }

  /** The oldest window that is kept; {@link Micros#BEGINNING} if none was ever removed. */
  public long from() {
    return from;
  }

  /** The windows from {@link #from} up to {@link #until} that the node says it lacks. */
  public Gaps gaps() {
    return gaps.within(from, until);
  }

  /** All windows from {@link #from} up to this are stored, but for the {@link #gaps}. */
  public long until() {
    return until;
  }

  /** Damage to this window or a later one may be the work of a power cut. */
  public long syncedBefore() {
    return syncedBefore;
  }

  /**
   * The first window at or after {@code time} that has results or events, or else {@link #until}.
   */
  public long nextWindow(long time) throws IOException {
    for (long next = claimedFrom(time); next < until; next = claimedFrom(next)) {
      try {
        Seal seal = archive.covering(next);
        if (seal.finals().length() + seal.pages().length() > 0 && archive.windowOf(seal) >= next) {
          return archive.windowOf(seal);
        }
        next = seal.until();
      } catch (DamagedException e) {
        throwUnlessRemoved(e);
      }
    }
    return until;
  }

  /** A window's finals, in an empty block if it was idle. None if it is not in the stored range. */
  public Optional<ResultBlock> finals(long window) throws IOException {
    try {
      return claimedFrom(window) > window || window >= until
          ? Optional.empty()
          : Optional.of(archive.finals(window));
    } catch (DamagedException e) {
      throwUnlessRemoved(e);
      return Optional.empty();
    }
  }

  /**
   * Gives the visitor the stored copies, repeats included, whose {@code earliest} is in a window.
   * Returns false if the window is not in the stored range.
   */
  public boolean copies(long window, Consumer<Event> visitor) throws IOException {
    if (finals(window).isEmpty()) {
      return false;
    }
    try {
      for (PageView view : archive.pages(window, window + 1)) {
        Page page = archive.load(view);
        for (int i = 0; i < view.count(); i++) {
          visitor.accept(page.event(i));
        }
      }
      return true;
    } catch (DamagedException e) {
      throwUnlessRemoved(e);
      return false;
    }
  }

  /** Reads the whole stored range, and says what is corrupt or missing. */
  public List<DamagedException> damage() throws IOException {
    List<DamagedException> found = new ArrayList<>();
    for (long next = claimedFrom(from); next < until; next = claimedFrom(next)) {
      try {
        Seal seal = archive.covering(next);
        archive.verify(seal);
        next = seal.until();
      } catch (DamagedException e) {
        if (!wasRemoved(e.window())) {
          found.add(e);
          next = e.until();
        }
      }
    }
    return found;
  }

  /** The first window from {@code time} on that is neither removed nor in a gap. */
  private long claimedFrom(long time) {
    return gaps.skip(Math.max(from, time));
  }

  private void throwUnlessRemoved(DamagedException damage) throws IOException {
    if (!wasRemoved(damage.window())) {
      throw damage;
    }
  }

  /** Looks again at what the node claims to have. It says so before it deletes a file. */
  private boolean wasRemoved(long window) throws IOException {
    try (Archive now = opener.get()) {
      Seal last = now.last();
      from = last == null ? from : Math.max(from, Math.min(last.oldest(), until));
      boolean freed = last == null && hadSeals && now.sealedUntil() == Micros.BEGINNING;
      for (Gaps.Range gap : freed ? List.of(new Gaps.Range(from, until)) : now.gaps().ranges()) {
        gaps = gaps.with(gap.from(), gap.until());
      }
    }
    return claimedFrom(window) > window;
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
