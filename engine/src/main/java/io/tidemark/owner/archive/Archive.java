package io.tidemark.owner.archive;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Block;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.host.TableHash;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's stored finals and events, for the length of one job. Everything is checked.
 * What is missing or fails its checksum is a {@link DamagedException}. A call to the disk that
 * fails is no damage, and passes through as a {@link io.tidemark.host.DiskUnavailableException}.
 */
public final class Archive implements Closeable {
  /** Reading so much of a window's finals counts as a step of one event. */
  private static final int FINALS_BYTES_PER_EVENT = 128;

  private static final int WINDOWS_WITH_KEYS = 4;

  /** A record is copied as it is decoded, and its finals usually grow as they are unpacked. */
  private static final long COPIES_OF_RECORD = 5;

  /** Of finals that are unpacked, or of a part that is filtered. */
  private static final long COPIES_OF_FINALS = 3;

  /** Up to so many rows of a page are read sooner one by one, unless they lie close. */
  private static final int FEW_ROWS = 8;

  private record Files(int partition, HistoryReader reader) {}

  /** The keys of a window's finals, which have this checksum. */
  private record Keys(long window, int finalsChecksum, ByteColumn column) {}

  private final Optional<Files> files;
  private final Settings settings;
  private final TableHash hash;
  private final EventPage scratch = new EventPage();
  private final ArrayDeque<Keys> recentKeys = new ArrayDeque<>();

  /** The record that was read last, whose pages are likely to be next. */
  private @Nullable StoredWindow lastRead;

  private @Nullable UnpackedCache cache;
  private IntConsumer beforeStep = events -> {};
  private @Nullable LongConsumer beforeFinals;

  public Archive(Catalog catalog, Settings settings, TableHash hash) {
    this(catalog.id().number(), catalog.reader(), settings, hash);
  }

  /** It closes the reader. */
  public Archive(int partition, HistoryReader reader, Settings settings, TableHash hash) {
    this(Optional.of(new Files(partition, reader)), settings, hash);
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

  /**
   * {@code listener} is called before finals are read from the disk or unpacked, with about the
   * heap that this takes. Every read of a stored window begins with those. It may throw, to end the
   * job.
   */
  public void beforeFinals(LongConsumer listener) {
    beforeFinals = listener;
  }

  /** From now on it shares what it unpacks with other jobs. */
  public Archive sharing(UnpackedCache unpacked) {
    cache = unpacked;
    return this;
  }

  /** For the tables that a job makes. */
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
      if (beforeFinals != null) {
        beforeFinals.accept(COPIES_OF_RECORD * files().reader().blockBytes(position));
      }
      Block block = files().reader().block(position);
      for (HistoryRecord record : block.records()) {
        if (record.position() >= position) {
          lastWindow = record.position();
          lastRead =
              StoredWindow.read(partition, record, record.position() + settings.windowMicros());
          return lastRead;
        }
      }
      long end = block.span().range().until();
      return StoredWindow.empty(partition, Math.max(position, settings.windowOf(end - 1)), end);
    } catch (IOException | MalformedException e) {
      // A record also stands for the empty windows before it, of which there may be any number.
      throw damaged(position, lastWindow, e);
    }
  }

  /** As {@link HistoryReader#expect}. */
  void expect(long timeMicros) {
    files().reader().expect(timeMicros);
  }

  public WindowFinals finals(long window) throws DamagedException {
    StoredWindow stored = firstFrom(window);
    return stored.startMicros() == window
        ? finals(stored)
        : WindowFinals.none(files().partition(), window);
  }

  /** About the most that the window's finals take, without unpacking them. */
  public long unpackedBytes(StoredWindow stored) throws DamagedException {
    try {
      return stored.unpackedBytes();
    } catch (MalformedException e) {
      throw damaged(stored.startMicros(), e);
    }
  }

  public WindowFinals finals(StoredWindow stored) throws DamagedException {
    try {
      byte[] packed = stored.packedFinals();
      if (beforeFinals != null) {
        beforeFinals.accept(COPIES_OF_FINALS * PackedFinals.unpackedBytes(packed));
      }
      return cache == null || packed.length == 0
          ? stored.unpackFinals()
          : cache.finals(
              stored,
              Checksums.of(packed, 0, packed.length),
              () -> stored.unpackFinals().indexed());
    } catch (MalformedException e) {
      throw damaged(stored.startMicros(), e);
    }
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
    scratch.clear();
    decode(view, read(view), () -> keysOf(view), scratch.events);
    return scratch;
  }

  /** A stored page that has been read. Any thread may decode it, and then waits for nothing. */
  public interface Fetched {
    void decode(EventColumns into) throws DamagedException;
  }

  /** Reads pages of the stored window that {@link #firstFrom} has given last. */
  public List<Fetched> fetch(List<PageView> pages) throws DamagedException {
    List<Fetched> fetched = new ArrayList<>();
    PageCodec.ListedKeys keys = null;
    for (PageView view : pages) {
      beforeStep.accept(view.count());
      byte[] bytes = read(view);
      PageCodec.ListedKeys shared = keys == null ? keysNow(view) : keys;
      fetched.add(into -> decode(view, bytes, shared, into));
      keys = shared;
    }
    return fetched;
  }

  /** A window may have no keys to give. That is damage only for a page that names one. */
  private PageCodec.ListedKeys keysNow(PageView view) throws DamagedException {
    try {
      ByteColumn column = keysOf(view);
      return () -> column;
    } catch (MalformedException e) {
      return () -> {
        throw e;
      };
    }
  }

  private void decode(PageView view, byte[] bytes, PageCodec.ListedKeys keys, EventColumns into)
      throws DamagedException {
    try {
      if (view.location() instanceof PageLocation.ArchivedRows) {
        Format8Archive.readPage(bytes, view.count(), into);
      } else {
        PageCodec.read(bytes, view.count(), 0, view.count(), keys, into);
      }
    } catch (MalformedException e) {
      throw damaged(view.window(), e);
    }
  }

  /** Adds these rows of a page to the columns, in this order. */
  public void loadRows(PageView view, int[] rows, EventColumns into) throws DamagedException {
    if (rows.length == 0
        || view.page() != null
        || view.location() instanceof PageLocation.ArchivedRows) {
      into.add(load(view).events, rows, 0, rows.length);
      return;
    }
    beforeStep.accept(view.count());
    byte[] bytes = read(view);
    int first = Arrays.stream(rows).min().orElseThrow();
    int end = Arrays.stream(rows).max().orElseThrow() + 1;
    try {
      if (rows.length <= FEW_ROWS && end - first > FEW_ROWS * rows.length) {
        for (int row : rows) {
          PageCodec.read(bytes, view.count(), row, row + 1, () -> keysOf(view), into);
        }
        return;
      }
      // What was sent together lies together, and is sent again together.
      scratch.clear();
      PageCodec.read(bytes, view.count(), first, end, () -> keysOf(view), scratch.events);
    } catch (MalformedException e) {
      throw damaged(view.window(), e);
    }
    into.add(scratch.events, Arrays.stream(rows).map(row -> row - first).toArray(), 0, rows.length);
  }

  private ByteColumn keysOf(PageView view) throws DamagedException {
    if (!(view.location() instanceof PageLocation.Archived place)) {
      throw new MalformedException("A spilled page does not spell out its keys.");
    }
    for (Keys keys : recentKeys) {
      if (keys.window() == view.window() && keys.finalsChecksum() == place.finalsChecksum()) {
        return keys.column();
      }
    }
    StoredWindow stored =
        lastRead != null && lastRead.startMicros() == view.window()
            ? lastRead
            : firstFrom(view.window());
    byte[] packed = stored.packedFinals();
    if (Checksums.of(packed, 0, packed.length) != place.finalsChecksum()) {
      throw new MalformedException("Its finals are not the ones that were stored with a page.");
    }
    if (recentKeys.size() == WINDOWS_WITH_KEYS) {
      recentKeys.removeLast();
    }
    Supplier<ByteColumn> unpacking = () -> PackedFinals.keys(new WireReader(packed));
    ByteColumn column =
        cache == null ? unpacking.get() : cache.keys(stored, place.finalsChecksum(), unpacking);
    recentKeys.push(new Keys(view.window(), place.finalsChecksum(), column));
    return column;
  }

  /** The bytes of a part of that window's finals, from memory if they are there. */
  byte[] load(long window, WindowFinals.Part part) throws DamagedException {
    beforeStep.accept(part.lengthBytes() / FINALS_BYTES_PER_EVENT);
    byte[] bytes = part.bytes();
    if (bytes == null && beforeFinals != null) {
      beforeFinals.accept(COPIES_OF_FINALS * part.lengthBytes());
    }
    return bytes != null ? bytes : read(window, Objects.requireNonNull(part.location()));
  }

  /** Checks every byte that is stored for the window at or after a time. */
  StoredWindow verified(long timeMicros) throws DamagedException {
    try {
      files().reader().verify(timeMicros);
    } catch (IOException e) {
      throw damaged(timeMicros, e);
    }
    StoredWindow stored = firstFrom(timeMicros);
    try {
      stored.unpackFinals();
    } catch (MalformedException e) {
      throw damaged(stored.startMicros(), e);
    }
    return stored;
  }

  /** The page must be on the disk. */
  byte[] read(PageView view) throws DamagedException {
    return read(view.window(), Objects.requireNonNull(view.location()));
  }

  private byte[] read(long window, PageLocation location) throws DamagedException {
    if (location instanceof PageLocation.Spilled spilled) {
      return spilled.piece().read(spilled.checksum());
    }
    int index =
        location instanceof PageLocation.ArchivedRows rows
            ? rows.index()
            : ((PageLocation.Archived) location).index();
    try {
      byte[] bytes = files().reader().attachment(window, index);
      if (Checksums.of(bytes, 0, bytes.length) != location.checksum()) {
        throw new MalformedException(
            "A page of its events or finals is not the one that was stored.");
      }
      return bytes;
    } catch (IOException | MalformedException e) {
      throw damaged(window, e);
    }
  }

  /** For a job that has found a page to be another than it was. */
  public DamagedException replaced(long window) {
    return damaged(window, new MalformedException("It has been replaced by another owner's copy."));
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
