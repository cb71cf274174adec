package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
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

  private static final long SYNC_MICROS = 10 * Micros.SECOND;

  /** Left for the lanes, which can't wait as an archive can. */
  private static final long RESERVE_BYTES = 64 << 20;

  /** A seal that was written, and where its window's pages now lie. */
  public record Written(List<Extent> pages, long syncedBefore) {}

  private final Disk disk;
  private final Segments segments;
  private final int partition;
  private final Reach reach;
  private final Writer gathered = new Writer();
  private long until = Micros.BEGINNING;
  private long indexBytes;
  private long syncedBefore = Micros.BEGINNING;
  private long unsyncedBytes;
  private long clearedBefore = Micros.BEGINNING;

  public ArchiveWriter(Disk disk, Settings settings, int partition) {
    this.disk = disk;
    this.segments = new Segments(disk, settings, partition);
    this.partition = partition;
    this.reach = new Reach(settings);
  }

  /** Drops every seal that ends after {@code time}, and a torn tail. Writing goes on from there. */
  public void cutAt(long time) throws IOException {
    dropAfter(time);
    SealedMark.lowerTo(segments, until);
  }

  private void dropAfter(long time) throws IOException {
    until = Micros.BEGINNING;
    syncedBefore = Micros.BEGINNING;
    for (long segment : segments.all().descendingSet()) {
      List<Seal> kept =
          segment >= time
              ? List.of()
              : segments.seals(segment).stream()
                  .takeWhile(seal -> seal != null && seal.until() <= time)
                  .toList();
      if (!kept.isEmpty()) {
        until = kept.get(kept.size() - 1).until();
        indexBytes = (long) kept.size() * Seal.BYTES;
        long dataBytes = kept.stream().mapToLong(seal -> seal.pages().end()).max().orElseThrow();
        segments.index(segment).truncate(indexBytes);
        segments.data(segment).truncate(Math.min(dataBytes, segments.data(segment).size()));
        sync();
        return;
      }
      segments.delete(segment);
    }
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
  public Written seal(ResultBlock finals, List<PageView> pages, long oldest) throws IOException {
    long segment = segments.holding(finals.window());
    boolean rolls = until == Micros.BEGINNING || segment != segments.holding(until - 1);
    if (rolls && syncedBefore < until) {
      sync();
      segments.close();
    }
    long expired =
        segments.holding(Math.min(oldest, finals.window() + reach.window()) - reach.remembered());
    // Files are deleted only once a seal says so. That seal may use the reserve, as it frees more.
    boolean freesRoom = oldest > Micros.BEGINNING && expired > clearedBefore;
    List<Extent> extents;
    try {
      if (!freesRoom) {
        requireRoom();
      }
      extents = append(finals, pages, oldest, rolls ? 0 : indexBytes);
    } catch (IOException | DiskUnavailableException full) {
      return null;
    }
    if (freesRoom || until - syncedBefore >= SYNC_MICROS) {
      try {
        sync();
        clearBefore(expired);
      } catch (DiskUnavailableException e) {
        // The seal is written, so this job must not be repeated. A later seal's job does the rest.
      }
    }
    return new Written(extents, syncedBefore);
  }

  private List<Extent> append(ResultBlock finals, List<PageView> pages, long oldest, long indexAt)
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
            syncedBefore,
            block,
            write(window, list.array(), list.size()));
    segments.index(segments.holding(window)).write(indexAt, seal.toBytes(partition), 0, Seal.BYTES);
    SealedMark.write(segments, seal.until());
    until = seal.until();
    indexBytes = indexAt + Seal.BYTES;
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
        extent = new Extent(end, page.size(), Extent.checksum(page.bytes(), 0, page.size()));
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
    return new Extent(position, length, Extent.checksum(bytes, 0, length));
  }

  private void requireRoom() throws IOException {
    if (disk.freeBytes() < RESERVE_BYTES) {
      throw new IOException("Less than " + RESERVE_BYTES + " bytes of the disk are free.");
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
      for (long old : segments.all().headSet(segment)) {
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
