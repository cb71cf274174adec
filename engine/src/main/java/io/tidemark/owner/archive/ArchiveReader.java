package io.tidemark.owner.archive;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.Catalogs;
import io.tidemark.history.Coverage;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Disk;
import io.tidemark.host.TableHash;
import io.tidemark.result.KeyFilter;
import io.tidemark.time.Micros;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One partition's stored finals as they stood when it was opened. It writes nothing, and is safe
 * beside a running node.
 */
public final class ArchiveReader implements Closeable {
  private interface Read<T> {
    T run() throws DamagedException;
  }

  private final Catalogs catalogs;
  private final Settings settings;
  private final SeriesId id;
  private final long notedEndMicros;
  private final long untilMicros;
  private Catalog catalog;
  private Archive archive;
  private Coverage coverage;
  private Ranges leftOut = Ranges.NONE;

  public ArchiveReader(Disk disk, Settings settings, int partition) throws IOException {
    this(Catalogs.on(disk), settings, partition);
  }

  public ArchiveReader(Catalogs catalogs, Settings settings, int partition) throws IOException {
    this.catalogs = catalogs;
    this.settings = settings;
    this.id = SeriesId.archive(partition);
    Optional<Disk> disk = catalogs.folder();
    this.notedEndMicros = disk.isPresent() ? Catalog.notedEnd(disk.get(), id) : Micros.BEGINNING;
    open();
    this.untilMicros = coverage.end().position();
  }

  private void open() throws IOException {
    catalog = catalogs.open(id);
    coverage = catalog.coverage();
    archive = new Archive(catalog, settings, TableHash.UNSEEDED);
  }

  /** The node has removed all earlier windows. It is {@code BEGINNING} if it has removed none. */
  public long fromMicros() {
    return Math.min(coverage.removed().position(), untilMicros);
  }

  /** All windows from {@link #fromMicros} up to this are stored, but for the {@link #gaps}. */
  public long untilMicros() {
    return untilMicros;
  }

  /** The windows that only the cold store has. */
  public Ranges cold() {
    return coverage.cold();
  }

  /** From now on, these windows count as not stored here. */
  public void leaveOut(Ranges windows) {
    leftOut = leftOut.with(windows);
  }

  /** The windows that the node claims to have, but for those that are left out. */
  public Ranges stored() {
    return coverage.present().without(leftOut).within(Micros.BEGINNING, untilMicros);
  }

  /** The windows that the node says it lacks. */
  public Ranges gaps() {
    return coverage.gaps().within(fromMicros(), untilMicros);
  }

  /** The windows from that time on will soon be read, in order. It does not wait. */
  public void expect(long timeMicros) {
    if (claimedFrom(timeMicros) < untilMicros) {
      archive.expect(claimedFrom(timeMicros));
    }
  }

  /**
   * The first window from that time on that has results or events, or else {@link #untilMicros}.
   */
  public long nextWindow(long timeMicros) throws IOException {
    for (long next = claimedFrom(timeMicros); next < untilMicros; next = claimedFrom(next)) {
      long window = next;
      Optional<StoredWindow> stored = read(window, () -> archive.firstFrom(window));
      if (stored.isPresent() && !stored.get().isEmpty()) {
        return Math.min(stored.get().startMicros(), untilMicros);
      }
      next = stored.map(StoredWindow::endMicros).orElse(next);
    }
    return untilMicros;
  }

  /**
   * The next of a window's finals after a key, which is empty at first. That is all of them, unless
   * they are large. None if the window is not in the stored range.
   */
  public Optional<WindowFinals.Stretch> finals(long window, String after) throws IOException {
    return read(window, () -> archive.finals(window).after(archive, after, KeyFilter.ALL, 0));
  }

  /**
   * Gives the visitor each page of the stored copies, repeats included, whose {@code earliest} is
   * in a window. Returns false if the window is not in the stored range.
   */
  public boolean copies(long window, Consumer<EventColumns> visitor) throws IOException {
    Optional<List<PageView>> views = read(window, () -> archive.pages(window, window + 1));
    for (PageView view : views.orElse(List.of())) {
      Optional<EventPage> page = read(window, () -> archive.load(view));
      if (page.isEmpty()) {
        return false;
      }
      visitor.accept(page.get().events);
    }
    return views.isPresent();
  }

  /**
   * Whether a copy that counts, and passes the test, has its {@code earliest} in a window. Empty if
   * the window is not stored.
   */
  public Optional<Boolean> countsAny(long window, Predicate<Event> test) throws IOException {
    return read(
        window,
        () -> {
          for (PageView view : archive.pages(window, window + 1)) {
            EventPage page = archive.load(view);
            for (int row = 0; row < view.count(); row++) {
              if (view.marks().counts(row) && test.test(page.event(row))) {
                return true;
              }
            }
          }
          return false;
        });
  }

  /** Reads the whole stored range, and says what is corrupt or missing. */
  public List<DamagedException> damage() throws IOException {
    List<DamagedException> found = new ArrayList<>();
    for (long next = claimedFrom(fromMicros()); next < untilMicros; next = claimedFrom(next)) {
      long window = next;
      try {
        next =
            read(window, () -> archive.verified(window)).map(StoredWindow::endMicros).orElse(next);
      } catch (DamagedException e) {
        found.add(e);
        next = e.untilMicros();
      }
    }
    if (untilMicros < notedEndMicros) {
      found.add(
          new DamagedException(
              untilMicros,
              notedEndMicros,
              "The windows of partition %d from %d on were written, but are gone."
                  .formatted(id.number(), untilMicros)));
    }
    return found;
  }

  /** The first window from that time on that is neither removed nor in a gap, or the end. */
  private long claimedFrom(long timeMicros) {
    return Math.min(untilMicros, stored().firstFrom(timeMicros));
  }

  /**
   * Empty if the node does not claim to have the window. A running node may have removed or moved
   * it meanwhile, so a failure counts only if it comes again after a new look at the files.
   */
  private <T> Optional<T> read(long window, Read<T> read) throws IOException {
    for (boolean isRepeat = false;
        window < untilMicros && coverage.has(window) && !leftOut.contains(window);
        isRepeat = true) {
      try {
        return Optional.of(read.run());
      } catch (DamagedException e) {
        if (isRepeat) {
          throw e;
        }
        archive.close();
        open();
      }
    }
    return Optional.empty();
  }

  /** Frees its file and what it remembers of the last reads. It may be used again. */
  @Override
  public void close() throws IOException {
    archive.close();
    archive = new Archive(catalog, settings, TableHash.UNSEEDED);
  }
}
