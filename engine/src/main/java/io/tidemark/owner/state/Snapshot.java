package io.tidemark.owner.state;

import io.tidemark.batch.BlockWriter;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageLocation;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.StoredWindow;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All copies of events that a shard has at one moment: in its archive, and in the windows that are
 * not stored yet. Results are a function of these copies, so they are all the state that another
 * node needs in order to go on from here.
 *
 * <p>Making one on the shard's loop copies only the pages that are being filled. It is then read by
 * a job, once.
 */
public final class Snapshot {
  /** A chunk or a digest ends after this many stored windows, however small they are. */
  private static final int MAX_STORED_WINDOWS = 256;

  /**
   * A chunk or a digest has copies of at most this many windows. Each costs its receiver about 2
   * KB.
   */
  private static final int MAX_WINDOWS = 2_048;

  /** A digest ends with the window in which it passes this many copies. */
  private static final int MAX_DIGESTED_COPIES = 1 << 20;

  /** The most that a digest's set of hashes is ever given. */
  static final long MAX_SET_BYTES = 16 << 20;

  private static final int BYTES_IN_SET = 16;

  /** A page is not cut into smaller blocks than this. */
  private static final int MIN_BLOCK_BYTES = 4 << 10;

  /** A checksum of the distinct copies whose {@code earliest} is in a range that ends here. */
  public record Digest(long untilMicros, long checksum) {}

  /**
   * Which windows will be read: those of a stretch of time, but none after the one in which the
   * pages in memory reach that number.
   */
  public record Extent(long fromMicros, long untilMicros, long pages) {
    public static Extent from(long fromMicros) {
      return new Extent(fromMicros, Micros.NEVER, Long.MAX_VALUE);
    }
  }

  /** What a job does with a snapshot. Empty means that it can't be done. */
  public interface Reading<T> {
    Optional<T> from(Snapshot snapshot, Archive archive) throws DamagedException;
  }

  /** The pages of one window. See {@link SnapshotCursor.Copied} for {@code order}. */
  private record WindowPages(long startMicros, long order, List<PageView> pages) {}

  private final InfluenceBounds influence;
  private final long frontierMicros;

  private final long archivedBeforeMicros;
  private final Ranges archived;
  private final long fedFromMicros;
  private final long incarnation;
  private final long endMicros;
  private final KeptPages recent;
  private final int mostInSet;

  /**
   * @param incarnation a random number that stands for this partition state's order of copies
   * @param fromMicros no earlier window will be read
   * @param frontierMicros every earlier copy has been given to the partition state
   */
  public Snapshot(PartitionState state, long incarnation, long fromMicros, long frontierMicros) {
    this(state, incarnation, Extent.from(fromMicros), frontierMicros, MAX_SET_BYTES);
  }

  /** The same for some windows, with so much for the set that a digest needs. */
  public Snapshot(
      PartitionState state, long incarnation, Extent extent, long frontierMicros, long setBytes) {
    this.mostInSet = (int) (setBytes / BYTES_IN_SET);
    this.influence = state.influence;

    this.frontierMicros = frontierMicros;
    this.archivedBeforeMicros = state.marks.expiredBeforeMicros();
    this.archived = state.archive.map(one -> one.coverage().present()).orElse(Ranges.NONE);
    this.fedFromMicros = state.fedFromMicros();
    this.incarnation = incarnation;
    List<WindowState> windows = new ArrayList<>();
    long end = extent.untilMicros();
    long pages = 0;
    for (WindowState window :
        state.windows.all.tailMap(state.settings.windowOf(extent.fromMicros())).values()) {
      if (window.startMicros >= end || pages >= extent.pages()) {
        end = Math.min(end, window.startMicros);
        break;
      }
      windows.add(window);
      pages += window.pages.size();
    }
    this.endMicros = end;
    this.recent = state.kept(windows, slot -> true);
  }

  /**
   * About {@code maxBytes} of the copies before {@code untilMicros} that the cursor has not passed,
   * oldest window first. Empty if this shard may lack some of them.
   *
   * @param untilMicros must be the same for all chunks of one cursor
   * @param restIsFed whether the receiver's feeds bring every copy that this shard does not have
   *     yet. If not, the cursor stops at this shard's frontier
   */
  public Optional<SnapshotChunk> chunk(
      Archive archive, SnapshotCursor cursor, long untilMicros, boolean restIsFed, int maxBytes)
      throws DamagedException {
    Range wanted = new Range(Micros.BEGINNING, Math.min(untilMicros, endMicros));
    long hasAllBefore = restIsFed ? Micros.NEVER : frontierMicros;
    return chunk(archive, cursor, wanted, archivedBeforeMicros, hasAllBefore, maxBytes)
        .map(
            chunk ->
                wanted.until() < untilMicros && endsAt(chunk.next())
                    ? new SnapshotChunk(chunk.events(), chunk.next(), false)
                    : chunk);
  }

  /** Whether the cursor has passed its extent, so that the next chunk needs another snapshot. */
  public boolean endsAt(SnapshotCursor cursor) {
    return cursor.completeBeforeMicros() >= endMicros;
  }

  /** A chunk's buffer doubles as it grows, and is copied twice on its way into a message. */
  public static long bytesToMake(int chunkBytes) {
    return 4L * chunkBytes;
  }

  /** Of a partition that no shard computes. */
  public static Snapshot ofArchive(ShardContext context) {
    PartitionState state = context.newState();
    state.archive = Optional.of(context.catalog);
    long end = context.catalog.coverage().end().position();
    state.marks.startAt(end, end);
    return new Snapshot(state, 0, end, end);
  }

  /**
   * Like {@link #chunk}, for the copies whose {@code earliest} is in a range. It serves the whole
   * archive, and also gives the copies beyond the frontier.
   */
  public Optional<SnapshotChunk> salvage(
      Archive archive, SnapshotCursor cursor, long untilMicros, int maxBytes)
      throws DamagedException {
    long from = cursor.completeBeforeMicros();
    if (from < fedFromMicros && frontierMicros <= fedFromMicros && archived.end() <= from) {
      // It has started in a stall, and has only some of the copies that it was fed since.
      return salvage(
          archive,
          SnapshotCursor.at(fedFromMicros),
          Math.max(fedFromMicros, untilMicros),
          maxBytes);
    }
    // A shard that has started empty may have fewer windows in memory than in its archive.
    long archivedUntil = Math.max(archivedBeforeMicros, archived.skip(startOfWindow(from)));
    return chunk(
        archive, cursor, new Range(from, untilMicros), archivedUntil, frontierMicros, maxBytes);
  }

  private Optional<SnapshotChunk> chunk(
      Archive archive,
      SnapshotCursor cursor,
      Range wanted,
      long archivedUntil,
      long hasAllBefore,
      int maxBytes)
      throws DamagedException {
    TreeMap<Long, SnapshotCursor.Copied> copied = new TreeMap<>(cursor.windows());
    WireWriter events = new WireWriter();
    long next = startOfWindow(cursor.completeBeforeMicros());
    for (int stored = 0, sent = 0;
        next < wanted.until() && stored < MAX_STORED_WINDOWS && sent < MAX_WINDOWS; ) {
      WindowPages window = firstIn(archive, new Range(next, wanted.until()), archivedUntil);
      if (window == null) {
        return Optional.empty();
      }
      next = window.startMicros;
      int sizeBefore = events.size();
      if (next >= wanted.until() || !copy(archive, window, wanted, copied, events, maxBytes)) {
        break;
      }
      stored += next < archivedUntil ? 1 : 0;
      sent += events.size() > sizeBefore ? 1 : 0;
      next += influence.window();
    }
    long wholeBefore = Math.min(wanted.until(), Math.max(hasAllBefore, archivedUntil));
    long completeBefore = Math.max(cursor.completeBeforeMicros(), Math.min(next, wholeBefore));
    copied.headMap(startOfWindow(completeBefore)).clear();
    return Optional.of(
        new SnapshotChunk(
            new SavedBatch(events.array(), 0, events.size()),
            new SnapshotCursor(completeBefore, copied),
            next >= wanted.until()));
  }

  /** Writes the window's copies that have not been sent. Returns false if some did not fit. */
  private static boolean copy(
      Archive archive,
      WindowPages window,
      Range wanted,
      Map<Long, SnapshotCursor.Copied> copied,
      WireWriter events,
      int maxBytes)
      throws DamagedException {
    SnapshotCursor.Copied before = copied.get(window.startMicros);
    long sent = before != null && before.order() == window.order ? before.copies() : 0;
    long passed = 0;
    BlockWriter writer = new BlockWriter();
    for (PageView view : window.pages) {
      if (passed + view.count() > sent) {
        if (events.size() >= maxBytes) {
          return false;
        }
        EventPage page = archive.load(view);
        int[] rows =
            IntStream.range((int) Math.max(0, sent - passed), view.count())
                .filter(i -> wanted.contains(page.earliest(i)))
                .toArray();
        for (int from = 0, to; from < rows.length; from = to) {
          if (events.size() >= maxBytes) {
            copied.put(
                window.startMicros, new SnapshotCursor.Copied(window.order, passed + rows[from]));
            return false;
          }
          int roomBytes = Math.max(MIN_BLOCK_BYTES, maxBytes - events.size());
          to = page.events.endAfterBytes(rows, from, rows.length, roomBytes);
          writer.write(page.events, rows, from, to, events);
        }
        copied.put(
            window.startMicros, new SnapshotCursor.Copied(window.order, passed + view.count()));
      }
      passed += view.count();
    }
    return true;
  }

  /**
   * The digest of the copies from {@code fromMicros} up to {@code untilMicros}, or up to an earlier
   * time if that is far or beyond the frontier. Empty if this shard may lack some of them.
   *
   * @param seed chosen by the node that compares, so that no producer can make copies collide
   */
  public Optional<Digest> digest(Archive archive, long fromMicros, long untilMicros, long seed)
      throws DamagedException {
    return digest(archive, fromMicros, Math.min(untilMicros, frontierMicros), seed, true);
  }

  /**
   * The same for exactly that range, which the caller knows to have been given to the partition
   * state.
   */
  public Optional<Digest> digestOfAll(Archive archive, long fromMicros, long untilMicros, long seed)
      throws DamagedException {
    return digest(archive, fromMicros, untilMicros, seed, false);
  }

  private Optional<Digest> digest(
      Archive archive, long fromMicros, long untilMicros, long seed, boolean mayEndEarly)
      throws DamagedException {
    TableHash hash = new TableHash(seed);
    long checksum = 0;
    long copies = 0;
    long next = startOfWindow(fromMicros);
    for (int stored = 0, read = 0; next < untilMicros; next += influence.window(), read++) {
      if (mayEndEarly
          && (stored >= MAX_STORED_WINDOWS
              || read >= MAX_WINDOWS
              || copies >= MAX_DIGESTED_COPIES)) {
        break;
      }
      WindowPages window = firstIn(archive, new Range(next, Micros.NEVER), archivedBeforeMicros);
      if (window == null) {
        return Optional.empty();
      }
      next = Math.min(window.startMicros, untilMicros);
      if (next < untilMicros) {
        checksum += checksum(archive, window.pages, fromMicros, untilMicros, hash, mostInSet);
        copies += window.pages.stream().mapToLong(PageView::count).sum();
        stored += next < archivedBeforeMicros ? 1 : 0;
      }
    }
    return Optional.of(new Digest(Math.min(next, untilMicros), checksum));
  }

  /**
   * An owner may keep a copy twice, as when it came again after its page had left the memory, and
   * marks at least one of the two as dropped. So only the dropped ones need a set to be counted
   * once. If they are over {@code mostInSet}, the copies are taken in rounds, by their hashes.
   */
  static long checksum(
      Archive archive,
      List<PageView> pages,
      long fromMicros,
      long untilMicros,
      TableHash hash,
      int mostInSet)
      throws DamagedException {
    long rounds = 1 + pages.stream().mapToLong(view -> view.marks().dropped()).sum() / mostInSet;
    long sum = 0;
    for (long round = 0; round < rounds; round++) {
      LongSet dropped = new LongOpenHashSet();
      for (PageView view : pages) {
        if (view.marks().dropped() > 0) {
          EventPage page = archive.load(view);
          for (int i = 0; i < view.count(); i++) {
            if (!view.marks().counts(i)
                && page.earliest(i) >= fromMicros
                && page.earliest(i) < untilMicros) {
              long one = hashOf(page.events, i, hash);
              sum += Math.floorMod(one, rounds) == round && dropped.add(one) ? one : 0;
            }
          }
        }
      }
      for (PageView view : pages) {
        EventPage page = archive.load(view);
        for (int i = 0; i < view.count(); i++) {
          if (page.earliest(i) >= fromMicros && page.earliest(i) < untilMicros) {
            long one = hashOf(page.events, i, hash);
            sum += Math.floorMod(one, rounds) == round && !dropped.contains(one) ? one : 0;
          }
        }
      }
    }
    return sum;
  }

  /** A hash of all that a copy holds, with its stamp. */
  public static long hashOf(EventColumns events, int i, TableHash hash) {
    long mixed = HashCommon.murmurHash3(RecentIds.identity(hash, events, i) + events.amounts()[i]);
    mixed =
        HashCommon.murmurHash3(
            mixed + (events.devices().length(i) == 0 ? 0 : hash.of(events.devices(), i)));
    mixed =
        HashCommon.murmurHash3(
            mixed + (events.fields().length(i) == 0 ? 0 : hash.of(events.fields(), i)));
    return HashCommon.murmurHash3(
        HashCommon.murmurHash3(mixed + events.earliest()[i]) + events.latest()[i]);
  }

  /**
   * The first window that may have copies; it starts at or after the end of {@code times} if there
   * is none in them. Null if that window, or one that is passed on the way, was not fed in full.
   */
  private @Nullable WindowPages firstIn(Archive archive, Range times, long archivedUntil)
      throws DamagedException {
    long next = times.from();
    while (next < Math.min(archivedUntil, times.until())) {
      StoredWindow stored = archive.firstFrom(next);
      if (!stored.pages().isEmpty() && stored.endMicros() <= archivedUntil) {
        return windowOf(stored.pages());
      }
      next = Math.min(stored.endMicros(), archivedUntil);
    }
    if (next >= times.until()) {
      return new WindowPages(next, incarnation, List.of());
    }
    if (next < fedFromMicros) {
      return null;
    }
    List<PageView> found = recent.first(archive, next, Micros.NEVER);
    return found.isEmpty() ? new WindowPages(Micros.NEVER, incarnation, found) : windowOf(found);
  }

  /**
   * A stored window may be replaced by another owner's at any time, and has an order of its own.
   */
  private WindowPages windowOf(List<PageView> pages) {
    PageLocation first = pages.get(0).location();
    boolean isStored = first != null && !(first instanceof PageLocation.Spilled);
    long order =
        isStored ? pages.stream().map(PageView::location).toList().hashCode() : incarnation;
    return new WindowPages(pages.get(0).window(), order, pages);
  }

  private long startOfWindow(long timeMicros) {
    return Math.max(Micros.BEGINNING, influence.settings().windowOf(timeMicros));
  }
}
