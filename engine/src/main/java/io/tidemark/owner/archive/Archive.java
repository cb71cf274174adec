package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.event.EventCursor;
import io.tidemark.host.Disk;
import io.tidemark.host.TableHash;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Reads a partition's stored finals and events, for the length of one job. Everything is checked.
 * What is missing or fails its checksum is a {@link DamagedException}. A call to the disk that
 * fails is no damage, and passes through as a {@link io.tidemark.host.DiskUnavailableException}.
 */
public final class Archive implements Closeable {
  private final ArchiveSegments segments;
  private final TableHash hash;
  private final int partition;
  private final long windowMicros;
  private List<Seal> idleSeals;
  private long loadedSegment = Micros.NEVER;
  private List<Seal> loadedSeals;
  private EventPage scratch;

  public Archive(Disk disk, Settings settings, ArchiveFolder folder, TableHash hash) {
    this.hash = hash;
    this.segments = new ArchiveSegments(disk, settings, folder);
    this.partition = folder.partition();
    this.windowMicros = settings.windowMicros();
  }

  /** What its pages are hashed with. Pages in memory that a job reads too must have the same. */
  public TableHash hash() {
    return hash;
  }

  /** The newest whole seal, or null. */
  public Seal last() throws IOException {
    List<Seal> newest = new ArrayList<>(idleSeals());
    Long segment = segments.indexedBefore(Long.MAX_VALUE);
    while (segment != null && sealsOf(segment).isEmpty()) {
      segment = segments.indexedBefore(segment);
    }
    newest.addAll(segment == null ? List.of() : sealsOf(segment));
    return newest.stream().max(Comparator.comparingLong(Seal::untilMicros)).orElse(null);
  }

  /** How far the archive says that it reaches, whatever is left of its index. */
  long sealedUntilMicros() throws IOException {
    return SealedMark.read(segments);
  }

  /** The gaps that the archive lists. */
  public ArchiveGaps gaps() throws IOException {
    return GapsFile.read(segments);
  }

  /** The seal to serve a window from, which the caller knows to have been stored. */
  public Seal covering(long window) throws DamagedException {
    return covering(window, Seal::exactStartMicros);
  }

  /** The same, but a seal that has only the window's ids will do. */
  public Seal coveringIds(long window) throws DamagedException {
    return covering(window, Seal::fromMicros);
  }

  private Seal covering(long window, ToLongFunction<Seal> start) throws DamagedException {
    Seal seal = next(window, start);
    if (seal == null || start.applyAsLong(seal) > Math.max(window, Micros.BEGINNING)) {
      throw damaged(
          window,
          seal == null ? Micros.NEVER : start.applyAsLong(seal),
          "its index entry is missing or corrupt");
    }
    return seal;
  }

  /** The windows between two times that have no seal to serve them from. */
  public ArchiveGaps unsealed(long fromMicros, long untilMicros) throws IOException {
    ArchiveGaps holes = ArchiveGaps.NONE;
    for (long next = fromMicros; next < untilMicros; ) {
      Seal seal = nextLasting(next);
      holes =
          holes.with(
              next, seal == null ? untilMicros : Math.min(untilMicros, seal.exactStartMicros()));
      next = seal == null ? untilMicros : seal.untilMicros();
    }
    return holes;
  }

  /**
   * The first window from {@code fromMicros} on that has a seal, or {@code NEVER}. Empty windows
   * before {@code emptyFromMicros} are left out.
   */
  public long firstSealedMicros(long fromMicros, long emptyFromMicros) throws IOException {
    for (Seal seal = nextLasting(fromMicros);
        seal != null;
        seal = nextLasting(seal.untilMicros())) {
      if (!seal.isIdle() || seal.untilMicros() > emptyFromMicros) {
        return Math.max(seal.isIdle() ? emptyFromMicros : fromMicros, seal.exactStartMicros());
      }
    }
    return Micros.NEVER;
  }

  /**
   * As {@link #nextExact}, but without an idle seal whose index {@code keep} has deleted. It is
   * lost as soon as its slot is used again.
   */
  private Seal nextLasting(long window) throws IOException {
    Seal seal = nextExact(window);
    while (seal != null
        && idleSeals().contains(seal)
        && !segments.seals(segments.holding(seal.untilMicros() - 1)).contains(seal)
        && seal.untilMicros() < last().untilMicros()) {
      seal = nextExact(seal.untilMicros());
    }
    return seal;
  }

  /** The seal to serve a window from, or else the first window after it that has one, or null. */
  Seal nextExact(long window) throws DamagedException {
    return next(window, Seal::exactStartMicros);
  }

  private Seal next(long window, ToLongFunction<Seal> start) throws DamagedException {
    Seal best = null;
    long bestStart = Micros.NEVER;
    try {
      for (Long segment = sealedFrom(segments.holding(window));
          segment != null;
          segment = sealedFrom(segments.after(segment))) {
        // An idle stretch is sealed in the segment in which it ends, but spans no busy window.
        boolean passedBusyWindow = false;
        for (Seal seal : sealsOf(segment)) {
          long first = Math.max(window, start.applyAsLong(seal));
          if (first < seal.untilMicros()) {
            passedBusyWindow |= !seal.isIdle();
            best = first <= bestStart ? seal : best;
            bestStart = Math.min(first, bestStart);
          }
        }
        if (passedBusyWindow || bestStart <= Math.max(window, Micros.BEGINNING)) {
          break;
        }
      }
    } catch (IOException e) {
      throw damaged(window, e.toString());
    }
    // The last window is looked up by itself, since a later copy may have replaced it.
    return best == null || best.isIdle() || bestStart >= windowOf(best)
        ? best
        : best.before(windowOf(best));
  }

  /** The only window of a seal that may hold anything. */
  public long windowOf(Seal seal) {
    return seal.untilMicros() - windowMicros;
  }

  public ResultBlock finals(Seal seal) throws DamagedException {
    return block(windowOf(seal), read(windowOf(seal), seal.finals()));
  }

  public ResultBlock finals(long window) throws DamagedException {
    Seal seal = covering(window);
    return windowOf(seal) == window ? finals(seal) : block(window, new byte[0]);
  }

  private ResultBlock block(long window, byte[] bytes) {
    return new ResultBlock(partition, window, Stage.FINAL, true, bytes);
  }

  public List<PageView> pages(Seal seal) throws DamagedException {
    List<PageView> pages = new ArrayList<>();
    try {
      for (WireReader in = new WireReader(read(windowOf(seal), seal.pages()));
          in.remaining() > 0; ) {
        pages.add(PageView.read(windowOf(seal), in));
      }
    } catch (MalformedException e) {
      throw damaged(windowOf(seal), e.getMessage());
    }
    return pages;
  }

  /** The pages of the windows from {@code fromMicros} up to {@code untilMicros}. */
  public List<PageView> pages(long fromMicros, long untilMicros) throws DamagedException {
    List<PageView> pages = new ArrayList<>();
    for (long next = fromMicros; next < untilMicros; ) {
      Seal seal = covering(next);
      if (windowOf(seal) < untilMicros) {
        pages.addAll(pages(seal));
      }
      next = seal.untilMicros();
    }
    return pages;
  }

  /** The page's events, from memory if they are there. Valid until the next call. */
  public EventPage load(PageView view) throws DamagedException {
    if (view.page() != null) {
      return view.page();
    }
    if (scratch == null || scratch.capacity() < view.count()) {
      scratch = EventPage.forReading(view.count(), hash);
    }
    try {
      return scratch.decode(read(view.window(), view.extent()), view.count());
    } catch (MalformedException e) {
      throw damaged(view.window(), e.getMessage());
    }
  }

  /** A run that begins with the page's events. One in memory goes on beyond the view's count. */
  public EventCursor events(PageView view) throws DamagedException {
    return new EventCursor(
        view.page() != null ? view.page().bytes() : read(view.window(), view.extent()));
  }

  /** Checks all that a seal refers to, and returns how many bytes that was. */
  public long verify(Seal seal) throws DamagedException {
    long bytes = finals(seal).bytes().length;
    for (PageView view : pages(seal)) {
      bytes += read(view.window(), view.extent()).length;
    }
    return bytes;
  }

  byte[] read(long window, Extent extent) throws DamagedException {
    byte[] bytes = new byte[0];
    long segment = segments.holding(window);
    try {
      // Opening a file that is gone would make it again.
      if (extent.isPossible()
          && extent.lengthBytes() > 0
          && segments.hasData(segment)
          && extent.end() <= segments.data(segment).sizeBytes()) {
        bytes = new byte[extent.lengthBytes()];
        segments.data(segment).read(extent.position(), bytes, 0, bytes.length);
      }
    } catch (IOException e) {
      throw damaged(window, e.toString());
    }
    if (bytes.length != extent.lengthBytes()
        || Checksums.of(bytes, 0, bytes.length) != extent.checksum()) {
      throw damaged(
          window,
          "the bytes at " + extent.position() + " of " + segment + ".data are missing or corrupt");
    }
    return bytes;
  }

  /**
   * The first segment from this one on that has an index, or in which an idle seal ends; or null.
   */
  private Long sealedFrom(long firstMicros) throws IOException {
    if (firstMicros == loadedSegment) {
      return firstMicros;
    }
    List<Seal> idle = idleSeals();
    Long found = segments.indexedFrom(firstMicros);
    for (Seal seal : idle) {
      long segment = segments.holding(seal.untilMicros() - 1);
      if (segment >= firstMicros && (found == null || segment < found)) {
        found = segment;
      }
    }
    return found;
  }

  /** They are read before any index, since a seal is in the index before its slot is used again. */
  private List<Seal> idleSeals() throws IOException {
    if (idleSeals == null) {
      idleSeals = IdleSeals.read(segments);
    }
    return idleSeals;
  }

  private List<Seal> sealsOf(long segment) throws IOException {
    if (segment != loadedSegment) {
      loadedSeals =
          Stream.concat(
                  idleSeals().stream()
                      .filter(seal -> segments.holding(seal.untilMicros() - 1) == segment),
                  segments.seals(segment).stream().filter(Objects::nonNull))
              .toList();
      loadedSegment = segment;
    }
    return loadedSeals;
  }

  private DamagedException damaged(long window, String what) {
    return damaged(window, window + windowMicros, what);
  }

  private DamagedException damaged(long window, long untilMicros, String what) {
    return new DamagedException(
        window,
        untilMicros,
        "Window " + window + " in " + segments.folder() + " can't be read: " + what + ".");
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
