package io.tidemark.simulator.old.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.event.EventCursor;
import io.tidemark.history.Block;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.host.Disk;
import io.tidemark.host.TableHash;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's stored finals and events, for the length of one job. Everything is checked.
 * What is missing or fails its checksum is a {@link DamagedException}. A call to the disk that
 * fails is no damage, and passes through as a {@link io.tidemark.host.DiskUnavailableException}.
 */
public final class Archive implements Closeable {
  /** Reading so much of a window's finals counts as a step of one event. */
  private static final int FINALS_BYTES_PER_EVENT = 128;

  private record Files(Disk disk, int partition, HistoryReader reader) {}

  private final Optional<Files> files;
  private final Settings settings;
  private final TableHash hash;
  private @Nullable EventPage scratch;
  private IntConsumer beforeStep = events -> {};

  public Archive(Disk disk, Catalog catalog, Settings settings, TableHash hash) {
    this(Optional.of(new Files(disk, catalog.id().number(), catalog.reader())), settings, hash);
  }

  private Archive(Optional<Files> files, Settings settings, TableHash hash) {
    this.files = files;
    this.settings = settings;
    this.hash = hash;
  }

  /** For jobs whose pages are all in memory. */
  public static Archive none(TableHash hash) {
    return new Archive(Optional.empty(), Settings.DEFAULTS, hash);
  }

  /**
   * {@code listener} is called before each stored window, page or part of finals is read, also one
   * in memory, with the number of events that it stands for. It may throw, to end the job.
   */
  public void beforeEachStep(IntConsumer listener) {
    beforeStep = listener;
  }

  /** What its pages are hashed with. Pages in memory that a job reads too must have the same. */
  public TableHash hash() {
    return hash;
  }

  /**
   * A stored window that starts at or after that time. All windows in between are empty, and it may
   * be empty too. A caller that wants more goes on from its end.
   */
  public StoredWindow firstFrom(long timeMicros) throws DamagedException {
    beforeStep.accept(0);
    long position = Math.max(timeMicros, Micros.BEGINNING);
    int partition = files().partition();
    long lastWindow = position;
    try {
      Block block = files().reader().block(position);
      for (HistoryRecord record : block.records()) {
        if (record.position() >= position) {
          lastWindow = record.position();
          return StoredWindow.read(partition, record, record.position() + settings.windowMicros());
        }
      }
      long end = block.span().range().until();
      return StoredWindow.empty(partition, Math.max(position, settings.windowOf(end - 1)), end);
    } catch (IOException | MalformedException e) {
      // A record also stands for the empty windows before it, of which there may be any number.
      throw damaged(position, lastWindow, e);
    }
  }

  public WindowFinals finals(long window) throws DamagedException {
    StoredWindow stored = firstFrom(window);
    return stored.startMicros() == window
        ? stored.finals()
        : WindowFinals.none(files().partition(), window);
  }

  /** The pages of the windows from {@code fromMicros} up to {@code untilMicros}. */
  public List<PageView> pages(long fromMicros, long untilMicros) throws DamagedException {
    List<PageView> pages = new ArrayList<>();
    for (long next = fromMicros; next < untilMicros; ) {
      StoredWindow stored = firstFrom(next);
      if (stored.startMicros() < untilMicros) {
        pages.addAll(stored.pages());
      }
      next = stored.endMicros();
    }
    return pages;
  }

  /** The page's events, from memory if they are there. Valid until the next call. */
  public EventPage load(PageView view) throws DamagedException {
    beforeStep.accept(view.count());
    if (view.page() != null) {
      return view.page();
    }
    if (scratch == null || scratch.capacity() < view.count()) {
      scratch = EventPage.forReading(view.count(), hash);
    }
    try {
      return scratch.decode(read(view), view.count());
    } catch (MalformedException e) {
      throw damaged(view.window(), e);
    }
  }

  /** The bytes of a part of that window's finals, from memory if they are there. */
  byte[] load(long window, WindowFinals.Part part) throws DamagedException {
    beforeStep.accept(part.lengthBytes() / FINALS_BYTES_PER_EVENT);
    byte[] bytes = part.bytes();
    return bytes != null ? bytes : read(window, Objects.requireNonNull(part.location()));
  }

  /** A run that begins with the page's events. One in memory goes on beyond the view's count. */
  public EventCursor events(PageView view) throws DamagedException {
    return new EventCursor(view.page() != null ? view.page().bytes() : read(view));
  }

  /** Checks every byte that is stored for the window at or after a time. */
  StoredWindow verified(long timeMicros) throws DamagedException {
    try {
      files().reader().verify(timeMicros);
    } catch (IOException e) {
      throw damaged(timeMicros, e);
    }
    return firstFrom(timeMicros);
  }

  /** The page must be on the disk. */
  byte[] read(PageView view) throws DamagedException {
    return read(view.window(), Objects.requireNonNull(view.location()));
  }

  private byte[] read(long window, PageLocation location) throws DamagedException {
    try {
      byte[] bytes =
          location instanceof PageLocation.Archived archived
              ? files().reader().attachment(window, archived.index())
              : SpillFiles.read(files().disk(), (PageLocation.Spilled) location);
      if (Checksums.of(bytes, 0, bytes.length) != location.checksum()) {
        throw new MalformedException(
            "A page of its events or finals is not the one that was stored.");
      }
      return bytes;
    } catch (IOException | MalformedException e) {
      throw damaged(window, e);
    }
  }

  private Files files() {
    return files.orElseThrow();
  }

  private DamagedException damaged(long window, Exception cause) {
    return damaged(window, window, cause);
  }

  private DamagedException damaged(long window, long lastWindow, Exception cause) {
    long until =
        cause instanceof MissingHistoryException missing ? missing.range().until() : window;
    return new DamagedException(
        window,
        Math.max(until, settings.windowOf(lastWindow) + settings.windowMicros()),
        "Window %d of partition %d can't be read: %s"
            .formatted(window, files().partition(), cause.getMessage()));
  }

  @Override
  public void close() throws IOException {
    if (files.isPresent()) {
      files().reader().close();
    }
  }
}
