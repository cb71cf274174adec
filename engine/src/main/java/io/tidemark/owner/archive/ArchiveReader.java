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
  private final long untilMicros;
  private final long syncedBeforeMicros;
  private final boolean hadSeals;
  private long fromMicros;
  private ArchiveGaps gaps;

  public ArchiveReader(Disk disk, Settings settings, int partition) throws IOException {
    opener = () -> new Archive(disk, settings, ArchiveFolder.finals(partition), TableHash.UNSEEDED);
    archive = opener.get();
    gaps = archive.gaps();
    long marked = archive.sealedUntilMicros();
    Seal last = archive.last();
    hadSeals = last != null;
    untilMicros = last == null ? marked : Math.max(marked, last.untilMicros());
    fromMicros = last == null ? Micros.BEGINNING : Math.min(last.oldestMicros(), untilMicros);
    syncedBeforeMicros = last == null ? Micros.BEGINNING : last.syncedBeforeMicros();
  }

  /** The oldest window that is kept; {@link Micros#BEGINNING} if none was ever removed. */
  public long fromMicros() {
    return fromMicros;
  }

  /**
   * The windows from {@link #fromMicros} up to {@link #untilMicros} that the node says it lacks.
   */
  public ArchiveGaps gaps() {
    return gaps.within(fromMicros, untilMicros);
  }

  /** All windows from {@link #fromMicros} up to this are stored, but for the {@link #gaps}. */
  public long untilMicros() {
    return untilMicros;
  }

  /** Damage to this window or a later one may be the work of a power cut. */
  public long syncedBeforeMicros() {
    return syncedBeforeMicros;
  }

  /**
   * The first window at or after {@code timeMicros} that has results or events, or else {@link
   * #untilMicros}.
   */
  public long nextWindow(long timeMicros) throws IOException {
    for (long next = claimedFrom(timeMicros); next < untilMicros; next = claimedFrom(next)) {
      try {
        Seal seal = archive.covering(next);
        if (seal.finals().lengthBytes() + seal.pages().lengthBytes() > 0
            && archive.windowOf(seal) >= next) {
          return archive.windowOf(seal);
        }
        next = seal.untilMicros();
      } catch (DamagedException e) {
        throwUnlessRemoved(e);
      }
    }
    return untilMicros;
  }

  /** A window's finals, in an empty block if it was idle. None if it is not in the stored range. */
  public Optional<ResultBlock> finals(long window) throws IOException {
    try {
      return claimedFrom(window) > window || window >= untilMicros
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
        EventPage page = archive.load(view);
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
    for (long next = claimedFrom(fromMicros); next < untilMicros; next = claimedFrom(next)) {
      try {
        Seal seal = archive.covering(next);
        archive.verify(seal);
        next = seal.untilMicros();
      } catch (DamagedException e) {
        if (!wasRemoved(e.window())) {
          found.add(e);
          next = e.untilMicros();
        }
      }
    }
    return found;
  }

  /** The first window from {@code timeMicros} on that is neither removed nor in a gap. */
  private long claimedFrom(long timeMicros) {
    return gaps.skip(Math.max(fromMicros, timeMicros));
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
      fromMicros =
          last == null
              ? fromMicros
              : Math.max(fromMicros, Math.min(last.oldestMicros(), untilMicros));
      boolean freed = last == null && hadSeals && now.sealedUntilMicros() == Micros.BEGINNING;
      for (ArchiveGaps.Range gap :
          freed ? List.of(new ArchiveGaps.Range(fromMicros, untilMicros)) : now.gaps().ranges()) {
        gaps = gaps.with(gap.fromMicros(), gap.untilMicros());
      }
    }
    return claimedFrom(window) > window;
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
