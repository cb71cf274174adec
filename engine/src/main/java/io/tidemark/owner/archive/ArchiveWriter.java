package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireWriter;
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

  private static final int MAX_GATHERED_BYTES = 900 << 10;

  /** Left for the lanes, which can't wait as an archive can. */
  private static final long RESERVE_BYTES = 64 << 20;

  /** A seal that was written, and where its window's pages now lie. */
  public record Written(List<Extent> pages, long syncedBeforeMicros) {}

  /** The windows that a chunk has filled, and how far a window has come that it left open. */
  public record Copied(List<ArchiveGaps.Range> filled, ArchiveChunk.Resume resume) {}

  private final Disk disk;
  private final ArchiveSegments segments;
  private final int partition;
  private final InfluenceBounds influence;
  private final WireWriter gathered = new WireWriter();
  private long untilMicros = Micros.BEGINNING;
  private long oldestMicros = Micros.BEGINNING;
  private long syncedBeforeMicros = Micros.BEGINNING;
  private long unsyncedBytes;

  /** Whether {@link #skipTo} has left a gap that no saved list has yet. */
  private boolean skipped;

  /** The list that the disk last refused, or null if it has taken one since. */
  private ArchiveGaps refusedGaps;

  /** The newest seal if it is one of the {@link IdleSeals}, and not yet in the index; else null. */
  private Seal openIdle;

  private ArchiveChunk.Resume copying = ArchiveChunk.Resume.NONE;
  private final WireWriter copiedPages = new WireWriter();
  private long clearedBeforeMicros = Micros.BEGINNING;

  public ArchiveWriter(Disk disk, Settings settings, ArchiveFolder folder) {
    this.disk = disk;
    this.segments = new ArchiveSegments(disk, settings, folder);
    this.partition = folder.partition();
    this.influence = new InfluenceBounds(settings);
  }

  /**
   * Drops every seal that ends after {@code timeMicros}, and a torn tail. Writing goes on from
   * there.
   */
  public void cutAt(long timeMicros) throws IOException {
    dropAfter(timeMicros);
    SealedMark.lowerTo(segments, untilMicros);
  }

  private void dropAfter(long timeMicros) throws IOException {
    Seal idle = IdleSeals.dropAfter(segments, timeMicros);
    dropIndexedAfter(timeMicros);
    openIdle = idle != null && idle.untilMicros() > untilMicros ? idle : null;
    if (openIdle != null) {
      untilMicros = idle.untilMicros();
      syncedBeforeMicros = untilMicros;
    }
  }

  private void dropIndexedAfter(long timeMicros) throws IOException {
    untilMicros = Micros.BEGINNING;
    syncedBeforeMicros = Micros.BEGINNING;
    for (Long segment = segments.lastBefore(Long.MAX_VALUE);
        segment != null;
        segment = segments.lastBefore(segment)) {
      List<Seal> seals = segment >= timeMicros ? List.of() : segments.seals(segment);
      List<Seal> kept =
          seals.stream().filter(seal -> seal != null && seal.untilMicros() <= timeMicros).toList();
      if (!kept.isEmpty()) {
        untilMicros = kept.stream().mapToLong(Seal::untilMicros).max().orElseThrow();
        long dataBytes = kept.stream().mapToLong(seal -> seal.pages().end()).max().orElseThrow();
        for (int i = 0; i < kept.size(); i++) {
          if (kept.get(i) != seals.get(i)) {
            segments
                .index(segment)
                .write((long) i * Seal.BYTES, kept.get(i).toBytes(partition), 0, Seal.BYTES);
          }
        }
        segments.index(segment).truncate((long) kept.size() * Seal.BYTES);
        segments.data(segment).truncate(Math.min(dataBytes, segments.data(segment).sizeBytes()));
        sync();
        return;
      }
      segments.delete(segment);
    }
  }

  /** Leaves a gap: the next seal starts at {@code timeMicros}. Call it only right after a cut. */
  public void skipTo(long timeMicros) {
    untilMicros = timeMicros;
    syncedBeforeMicros = timeMicros;
    skipped = true;
  }

  /** Returns false if the disk would not take the list. */
  public boolean saveGaps(ArchiveGaps gaps) throws IOException {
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
    if (segments.firstMicros() != null || !IdleSeals.read(segments).isEmpty()) {
      saveGaps(ArchiveGaps.NONE.with(Micros.BEGINNING, Micros.NEVER));
    }
    segments.deleteMark();
    dropAfter(Micros.BEGINNING);
    GapsFile.write(segments, ArchiveGaps.NONE);
  }

  /**
   * Stores and syncs windows from another archive. Returns null if the disk would not take them.
   */
  public Copied copyIn(ArchiveChunk chunk) throws IOException {
    List<ArchiveGaps.Range> filled = new ArrayList<>();
    try {
      if (disk.freeBytes() < RESERVE_BYTES) {
        return null;
      }
      for (ArchiveChunk.Part part : chunk.parts()) {
        if (copyIn(part)) {
          filled.add(
              new ArchiveGaps.Range(part.fromMicros(), part.start().window() + influence.window()));
        }
      }
      for (long segment :
          chunk.parts().stream()
              .map(part -> segments.holding(part.start().window()))
              .distinct()
              .toList()) {
        segments.data(segment).sync();
        segments.index(segment).sync();
      }
    } catch (DiskUnavailableException full) {
      copying = ArchiveChunk.Resume.NONE;
      return null;
    }
    return new Copied(filled, copying);
  }

  /** Returns whether the part's windows are now sealed. */
  private boolean copyIn(ArchiveChunk.Part part) throws IOException {
    ArchiveChunk.Resume start = part.start();
    long window = start.window();
    boolean follows = start.equals(copying);
    copying = ArchiveChunk.Resume.NONE;
    if (start.pages() == 0) {
      copiedPages.clear();
    } else if (!follows) {
      return false;
    }
    for (ArchiveChunk.StoredPage page : part.pages()) {
      page.view().marks().rememberAll();
      page.view().write(write(window, page.bytes(), page.bytes().length), copiedPages);
    }
    if (part.finals() == null) {
      copying =
          new ArchiveChunk.Resume(
              window, start.listChecksum(), start.pages() + part.pages().size());
      return false;
    }
    Extent block = write(window, part.finals(), part.finals().length);
    Extent list = write(window, copiedPages.array(), copiedPages.size());
    index(
        new Seal(
            part.fromMicros(),
            window + influence.window(),
            oldestMicros,
            Micros.BEGINNING,
            syncedBeforeMicros,
            block,
            list));
    return true;
  }

  private void index(Seal seal) throws IOException {
    Disk.File index = segments.index(segments.holding(seal.untilMicros() - 1));
    index.write(
        index.sizeBytes() / Seal.BYTES * Seal.BYTES, seal.toBytes(partition), 0, Seal.BYTES);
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
  public Written seal(
      ResultBlock finals, List<PageView> pages, long oldestMicros, long exactFromMicros)
      throws IOException {
    // After a restart, a gap that is not listed would be taken for damage.
    if (skipped && refusedGaps != null && !saveGaps(refusedGaps)) {
      return null;
    }
    this.oldestMicros = oldestMicros;
    long segment = segments.holding(finals.window());
    boolean rolls = untilMicros == Micros.BEGINNING || segment != segments.holding(untilMicros - 1);
    boolean idle = finals.bytes().length == 0 && pages.isEmpty();
    if ((rolls || idle) && syncedBeforeMicros < untilMicros) {
      sync();
      segments.close();
    }
    long expired =
        segments.holding(
            Math.min(oldestMicros, finals.window() + influence.window())
                - influence.rememberedMicros());
    // Files are deleted only once a seal says so. That seal may use the reserve, as it frees more.
    boolean freesRoom = oldestMicros > Micros.BEGINNING && expired > clearedBeforeMicros;
    List<Extent> extents;
    try {
      if (idle) {
        extendIdle(finals.window() + influence.window(), exactFromMicros);
        extents = List.of();
      } else {
        if (!freesRoom) {
          requireRoom();
        }
        closeIdle();
        extents = append(finals, pages, exactFromMicros);
      }
    } catch (DiskUnavailableException full) {
      return null;
    }
    if (freesRoom || untilMicros - syncedBeforeMicros >= influence.storePeriodMicros()) {
      try {
        if (!idle) {
          sync();
        }
        clearBefore(expired);
      } catch (DiskUnavailableException e) {
        // The seal is written, so this job must not be repeated. A later seal's job does the rest.
      }
    }
    return new Written(extents, syncedBeforeMicros);
  }

  /**
   * All before it must have been synced. It needs no room, so it goes on while the disk is full.
   */
  private void extendIdle(long endMicros, long exactFromMicros) throws IOException {
    if (openIdle != null
        && (openIdle.untilMicros() != untilMicros
            || openIdle.exactFromMicros() != exactFromMicros)) {
      closeIdle();
    }
    Seal seal =
        new Seal(
            openIdle == null ? untilMicros : openIdle.fromMicros(),
            endMicros,
            oldestMicros,
            exactFromMicros,
            untilMicros,
            Extent.EMPTY,
            Extent.EMPTY);
    IdleSeals.write(segments, seal, partition);
    SealedMark.write(segments, endMicros);
    openIdle = seal;
    untilMicros = endMicros;
    syncedBeforeMicros = endMicros;
  }

  private void closeIdle() throws IOException {
    if (openIdle != null) {
      index(openIdle);
      segments.index(segments.holding(openIdle.untilMicros() - 1)).sync();
      openIdle = null;
    }
  }

  private List<Extent> append(ResultBlock finals, List<PageView> pages, long exactFromMicros)
      throws IOException {
    long window = finals.window();
    List<Extent> extents = write(pages);
    WireWriter list = new WireWriter();
    for (int i = 0; i < pages.size(); i++) {
      pages.get(i).write(extents.get(i), list);
    }
    Extent block = write(window, finals.bytes(), finals.bytes().length);
    Seal seal =
        new Seal(
            untilMicros,
            window + influence.window(),
            oldestMicros,
            exactFromMicros,
            syncedBeforeMicros,
            block,
            write(window, list.array(), list.size()));
    index(seal);
    SealedMark.write(segments, seal.untilMicros());
    untilMicros = seal.untilMicros();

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
        if (segment != segments.holding(view.window()) || gathered.size() >= MAX_GATHERED_BYTES) {
          writeGathered(segment, end);
          segment = segments.holding(view.window());
          end = segments.data(segment).sizeBytes();
        }
        EventPage page = view.page();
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
    long position = data.sizeBytes();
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
    long segment = segments.holding(untilMicros - 1);
    segments.data(segment).sync();
    segments.index(segment).sync();
    syncedBeforeMicros = untilMicros;
    unsyncedBytes = 0;
  }

  private void clearBefore(long segment) throws IOException {
    if (segment > clearedBeforeMicros) {
      for (Long old = segments.firstMicros();
          old != null && old < segment;
          old = segments.firstMicros()) {
        segments.delete(old);
      }
      clearedBeforeMicros = segment;
    }
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
