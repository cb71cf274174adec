package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Writer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends to a partition's archive, in the jobs of one worker. All of it can be computed again from
 * the lanes, so it is synced only now and then, and a write that fails is simply tried again.
 */
public final class ArchiveWriter implements Closeable {
  /** Small enough that one sync does not keep the lanes' syncs waiting for long. */
  private static final long SYNC_BYTES = 512 << 10;

  private static final int MOST_GATHERED_BYTES = 900 << 10;

  /** Left for the lanes, which can't wait as an archive can. */
  private static final long RESERVE_BYTES = 64 << 20;

  /** A seal that was written, and where its window's pages now lie. */
  public record Written(List<Extent> pages, long syncedBefore) {}

  /** The windows that an excerpt has filled, and how far a window has come that it left open. */
  public record Copied(List<Gaps.Range> filled, Excerpt.Resume resume) {}

  private final Disk disk;
  private final Segments segments;
  private final int partition;
  private final Reach reach;
  private final Writer gathered = new Writer();
  private long until = Micros.BEGINNING;
  private long oldest = Micros.BEGINNING;
  private long syncedBefore = Micros.BEGINNING;
  private long unsyncedBytes;

  /** Whether {@link #skipTo} has left a gap that no saved list has yet. */
  private boolean skipped;

  /** The list that the disk last refused, or null if it has taken one since. */
  private Gaps refusedGaps;

  /** The newest seal if it is one of the {@link IdleSeals}, and not yet in the index; else null. */
  private Seal openIdle;

  private Excerpt.Resume copying = Excerpt.Resume.NONE;
  private final Writer copiedPages = new Writer();
  private long clearedBefore = Micros.BEGINNING;

  public ArchiveWriter(Disk disk, Settings settings, ArchiveFolder folder) {
    this.disk = disk;
    this.segments = new Segments(disk, settings, folder);
    this.partition = folder.partition();
    this.reach = new Reach(settings);
  }

  /** Drops every seal that ends after {@code time}, and a torn tail. Writing goes on from there. */
  public void cutAt(long time) throws IOException {
    dropAfter(time);
    SealedMark.lowerTo(segments, until);
  }

  private void dropAfter(long time) throws IOException {
    Seal idle = IdleSeals.dropAfter(segments, time);
    dropIndexedAfter(time);
    openIdle = idle != null && idle.until() > until ? idle : null;
    if (openIdle != null) {
      until = idle.until();
      syncedBefore = until;
    }
  }

  private void dropIndexedAfter(long time) throws IOException {
    until = Micros.BEGINNING;
    syncedBefore = Micros.BEGINNING;
    for (Long segment = segments.lastBefore(Long.MAX_VALUE);
        segment != null;
        segment = segments.lastBefore(segment)) {
      List<Seal> seals = segment >= time ? List.of() : segments.seals(segment);
      List<Seal> kept =
          seals.stream().filter(seal -> seal != null && seal.until() <= time).toList();
      if (!kept.isEmpty()) {
        until = kept.stream().mapToLong(Seal::until).max().orElseThrow();
        long dataBytes = kept.stream().mapToLong(seal -> seal.pages().end()).max().orElseThrow();
        for (int i = 0; i < kept.size(); i++) {
          if (kept.get(i) != seals.get(i)) {
            segments
                .index(segment)
                .write((long) i * Seal.BYTES, kept.get(i).toBytes(partition), 0, Seal.BYTES);
          }
        }
        segments.index(segment).truncate((long) kept.size() * Seal.BYTES);
        segments.data(segment).truncate(Math.min(dataBytes, segments.data(segment).size()));
        sync();
        return;
      }
      segments.delete(segment);
    }
  }

  /** Leaves a gap: the next seal starts at {@code time}. Call it only right after a cut. */
  public void skipTo(long time) {
    until = time;
    syncedBefore = time;
    skipped = true;
  }

  /** Returns false if the disk would not take the list. */
  public boolean saveGaps(Gaps gaps) throws IOException {
    try {
      GapsFile.write(segments, gaps);
      skipped = false;
      refusedGaps = null;
      return true;
    } catch (DiskUnavailableException full) {
      refusedGaps = gaps;
      return false;
    }
  }

  /** Deletes the archive. An audit that is reading it sees a gap, and not damage. */
  public void deleteAll() throws IOException {
    if (segments.first() != null || !IdleSeals.read(segments).isEmpty()) {
      saveGaps(Gaps.NONE.with(Micros.BEGINNING, Micros.NEVER));
    }
    segments.deleteMark();
    dropAfter(Micros.BEGINNING);
    GapsFile.write(segments, Gaps.NONE);
  }

  /**
   * Stores and syncs windows from another archive. Returns null if the disk would not take them.
   */
  public Copied copyIn(Excerpt excerpt) throws IOException {
    List<Gaps.Range> filled = new ArrayList<>();
    try {
      if (disk.freeBytes() < RESERVE_BYTES) {
        return null;
      }
      for (Excerpt.Part part : excerpt.parts()) {
        if (copyIn(part)) {
          filled.add(new Gaps.Range(part.from(), part.start().window() + reach.window()));
        }
      }
      for (long segment :
          excerpt.parts().stream()
              .map(part -> segments.holding(part.start().window()))
              .distinct()
              .toList()) {
        segments.data(segment).sync();
        segments.index(segment).sync();
      }
    } catch (DiskUnavailableException full) {
      copying = Excerpt.Resume.NONE;
      return null;
    }
    return new Copied(filled, copying);
  }

  /** Returns whether the part's windows are now sealed. */
  private boolean copyIn(Excerpt.Part part) throws IOException {
    Excerpt.Resume start = part.start();
    long window = start.window();
    boolean follows = start.equals(copying);
    copying = Excerpt.Resume.NONE;
    if (start.pages() == 0) {
      copiedPages.clear();
    } else if (!follows) {
      return false;
    }
    for (Excerpt.StoredPage page : part.pages()) {
      page.view().marks().rememberAll();
      page.view().write(write(window, page.bytes(), page.bytes().length), copiedPages);
    }
    if (part.finals() == null) {
      copying =
          new Excerpt.Resume(window, start.listChecksum(), start.pages() + part.pages().size());
      return false;
    }
    Extent block = write(window, part.finals(), part.finals().length);
    Extent list = write(window, copiedPages.array(), copiedPages.size());
    index(
        new Seal(
            part.from(),
            window + reach.window(),
            oldest,
            Micros.BEGINNING,
            syncedBefore,
            block,
            list));
    return true;
  }

  private void index(Seal seal) throws IOException {
    Disk.File index = segments.index(segments.holding(seal.until() - 1));
    index.write(index.size() / Seal.BYTES * Seal.BYTES, seal.toBytes(partition), 0, Seal.BYTES);
  }

  /** Writes pages ahead of their windows' seals. Returns null if the disk would not take them. */
  public List<Extent> writeAhead(List<PageView> pages) throws IOException {
    List<Extent> extents;
    try {
      requireRoom();
      extents = write(pages);
    } catch (IOException | DiskUnavailableException full) {
      return null;
    }
    if (unsyncedBytes >= SYNC_BYTES) {
      for (long segment :
          pages.stream().map(view -> segments.holding(view.window())).distinct().toList()) {
        segments.data(segment).sync();
      }
      unsyncedBytes = 0;
    }
    return extents;
  }

  /** Memory that is backed by the disk, or null if there is no room. */
  public ByteBuffer scratch(int bytes) {
    try {
      requireRoom();
      return disk.spill(bytes);
    } catch (IOException | DiskUnavailableException full) {
      return null;
    }
  }

  /**
   * Seals all windows up to that of {@code finals}. Returns null if the disk would not take it.
   *
   * @throws IOException if a sync fails
   */
  public Written seal(ResultBlock finals, List<PageView> pages, long oldest, long exactFrom)
      throws IOException {
    // After a restart, a gap that is not listed would be taken for damage.
    if (skipped && refusedGaps != null && !saveGaps(refusedGaps)) {
      return null;
    }
    this.oldest = oldest;
    long segment = segments.holding(finals.window());
    boolean rolls = until == Micros.BEGINNING || segment != segments.holding(until - 1);
    boolean idle = finals.bytes().length == 0 && pages.isEmpty();
    if ((rolls || idle) && syncedBefore < until) {
      sync();
      segments.close();
    }
    long expired =
        segments.holding(Math.min(oldest, finals.window() + reach.window()) - reach.remembered());
    // Files are deleted only once a seal says so. That seal may use the reserve, as it frees more.
    boolean freesRoom = oldest > Micros.BEGINNING && expired > clearedBefore;
    List<Extent> extents;
    try {
      if (idle) {
        extendIdle(finals.window() + reach.window(), exactFrom);
        extents = List.of();
      } else {
        if (!freesRoom) {
          requireRoom();
        }
        closeIdle();
        extents = append(finals, pages, exactFrom);
      }
    } catch (DiskUnavailableException full) {
      return null;
    }
    if (freesRoom || until - syncedBefore >= reach.storePeriod()) {
      try {
        if (!idle) {
          sync();
        }
        clearBefore(expired);
      } catch (DiskUnavailableException e) {
        // The seal is written, so this job must not be repeated. A later seal's job does the rest.
      }
    }
    return new Written(extents, syncedBefore);
  }

  /**
   * All before it must have been synced. It needs no room, so it goes on while the disk is full.
   */
  private void extendIdle(long end, long exactFrom) throws IOException {
    if (openIdle != null && (openIdle.until() != until || openIdle.exactFrom() != exactFrom)) {
      closeIdle();
    }
    Seal seal =
        new Seal(
            openIdle == null ? until : openIdle.from(),
            end,
            oldest,
            exactFrom,
            until,
            Extent.EMPTY,
            Extent.EMPTY);
    IdleSeals.write(segments, seal, partition);
    SealedMark.write(segments, end);
    openIdle = seal;
    until = end;
    syncedBefore = end;
  }

  private void closeIdle() throws IOException {
    if (openIdle != null) {
      index(openIdle);
      segments.index(segments.holding(openIdle.until() - 1)).sync();
      openIdle = null;
    }
  }

  private List<Extent> append(ResultBlock finals, List<PageView> pages, long exactFrom)
      throws IOException {
    long window = finals.window();
    List<Extent> extents = write(pages);
    Writer list = new Writer();
    for (int i = 0; i < pages.size(); i++) {
      pages.get(i).write(extents.get(i), list);
    }
    Extent block = write(window, finals.bytes(), finals.bytes().length);
    Seal seal =
        new Seal(
            until,
            window + reach.window(),
            oldest,
            exactFrom,
            syncedBefore,
            block,
            write(window, list.array(), list.size()));
    index(seal);
    SealedMark.write(segments, seal.until());
    until = seal.until();

    return extents;
  }

  private List<Extent> write(List<PageView> pages) throws IOException {
    List<Extent> extents = new ArrayList<>();
    long segment = Micros.NEVER;
    long end = 0;
    gathered.clear();
    for (PageView view : pages) {
      Extent extent = view.extent();
      if (extent == null) {
        if (segment != segments.holding(view.window()) || gathered.size() >= MOST_GATHERED_BYTES) {
          writeGathered(segment, end);
          segment = segments.holding(view.window());
          end = segments.data(segment).size();
        }
        Page page = view.page();
        extent = new Extent(end, page.size(), Checksums.of(page.bytes(), 0, page.size()));
        gathered.raw(page.bytes(), 0, page.size());
        end = extent.end();
      }
      extents.add(extent);
    }
    writeGathered(segment, end);
    return extents;
  }

  private void writeGathered(long segment, long end) throws IOException {
    if (gathered.size() > 0) {
      segments.data(segment).writeOnce(end - gathered.size(), gathered.array(), 0, gathered.size());
      unsyncedBytes += gathered.size();
      gathered.clear();
    }
  }

  private Extent write(long window, byte[] bytes, int length) throws IOException {
    Disk.File data = segments.data(segments.holding(window));
    long position = data.size();
    if (length > 0) {
      data.writeOnce(position, bytes, 0, length);
    }
    unsyncedBytes += length;
    return new Extent(position, length, Checksums.of(bytes, 0, length));
  }

  private void requireRoom() throws IOException {
    if (disk.freeBytes() < RESERVE_BYTES) {
      throw new DiskUnavailableException(
          new IOException("Less than " + RESERVE_BYTES + " bytes of the disk are free."));
    }
  }

  private void sync() throws IOException {
    long segment = segments.holding(until - 1);
    segments.data(segment).sync();
    segments.index(segment).sync();
    syncedBefore = until;
    unsyncedBytes = 0;
  }

  private void clearBefore(long segment) throws IOException {
    if (segment > clearedBefore) {
      for (Long old = segments.first(); old != null && old < segment; old = segments.first()) {
        segments.delete(old);
      }
      clearedBefore = segment;
    }
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
