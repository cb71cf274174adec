package io.tidemark.owner.archive;

import io.tidemark.history.Appender;
import io.tidemark.history.Range;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds a shard's final windows to an archive, in the jobs of one worker. All of it can be computed
 * again from the lanes, so it is synced only now and then, and a write that fails is simply tried
 * again.
 */
public final class ArchiveWriter {
  /** Small enough that one sync does not keep the lanes' syncs waiting for long. */
  private static final long SYNC_BYTES = 512 << 10;

  /** Noting the end takes a sync, so shorter windows share one. */
  private static final long NOTE_PERIOD_MICROS = Micros.SECOND;

  /** Left for the lanes, which can't wait as an archive can. */
  static final long RESERVE_BYTES = 64 << 20;

  /**
   * What a window may take of that if it has spilled pages, since it then gives their room back.
   */
  static final long UNSPILL_BYTES = RESERVE_BYTES / 2;

  /**
   * With less free, spilled pages are encoded again, so that their window takes no more room than a
   * timely one. With more they are only copied, since a stall's end has no time to spare. See
   * journal/counting-in-a-stall.md.
   */
  private static final long AMPLE_BYTES = 4L << 30;

  /** Pages that were spilled are read into memory, a slice at a time. */
  private static final long MAX_SLICE_BYTES = 8 << 20;

  private static final int SEGMENT_WINDOWS = 60;
  private static final long MIN_SEGMENT_MICROS = 10 * Micros.SECOND;
  private static final long MAX_SEGMENT_MICROS = 60 * Micros.SECOND;

  /** What has come of one call of {@link #store}. */
  public sealed interface Outcome {
    /**
     * The window is stored, and its finals are now read from these.
     *
     * @param readable the windows that can now be read from the archive
     */
    record Stored(Range readable, WindowFinals finals, long syncedBeforeMicros)
        implements Outcome {}

    /** Some of the pages have been written. Another call goes on from there. */
    record Unfinished() implements Outcome {}

    /** The disk would not take it. Another call starts again. */
    record Refused() implements Outcome {}
  }

  private final Disk disk;
  private final Tuning tuning;
  private final InfluenceBounds influence;
  private final SegmentSink sink;
  private final int author;
  private final long segmentMicros;

  /** The pages of the next window that have been written so far. */
  private final List<PageView> attached = new ArrayList<>();

  /** The same for the parts of its finals, which follow the pages. */
  private final List<WindowFinals.Part> attachedParts = new ArrayList<>();

  /** Set while a window's pages are being encoded again. */
  private @Nullable KeyPlaces keyPlaces;

  private long mostSliceBytes = MAX_SLICE_BYTES;
  private long syncedBeforeMicros = Micros.BEGINNING;
  private long notedBeforeMicros = Micros.BEGINNING;
  private long unsyncedBytes;
  private boolean hasUnsyncedWindows = true;

  public ArchiveWriter(
      Disk disk, Tuning tuning, InfluenceBounds influence, SegmentSink sink, int author) {
    this.disk = disk;
    this.tuning = tuning;
    this.influence = influence;
    this.sink = sink;

    this.author = author;
    this.segmentMicros =
        Math.max(
            MIN_SEGMENT_MICROS, Math.min(MAX_SEGMENT_MICROS, SEGMENT_WINDOWS * influence.window()));
  }

  /** From now on a slice ends at this size. None need be smaller than a usual write. */
  public void limitSlices(long bytes) {
    mostSliceBytes =
        Math.max(SizeLimit.ARCHIVE_WRITE_BYTES.usual(), Math.min(MAX_SLICE_BYTES, bytes));
  }

  /**
   * Stores the windows from {@code fromMicros} up to and including that of {@code finals}. All but
   * the last must be empty. Those before {@code exactFromMicros} were computed without the two
   * horizons of ids before them, so they never enter the archive, and leave a gap there.
   *
   * @param archive reads the pages that have been spilled
   * @param slices in how many calls the pages are to be written, if there are many
   * @throws IOException if a sync fails, or a spilled page is damaged
   */
  public Outcome store(
      Archive archive,
      long fromMicros,
      long exactFromMicros,
      WindowFinals finals,
      List<PageView> pages,
      int slices)
      throws IOException {
    long end = finals.window() + influence.window();
    Range exact = new Range(fromMicros, end).within(new Range(exactFromMicros, sink.untilMicros()));
    boolean isArchived = exact.contains(finals.window());
    boolean isEmpty = !isArchived || (finals.sizeBytes() == 0 && pages.isEmpty());
    try {
      if (end >= exactFromMicros) {
        sink.skipTo(Math.min(Math.max(fromMicros, exactFromMicros), sink.untilMicros()));
      }
      if (!isEmpty && !append(archive, finals, pages, slices)) {
        return new Outcome.Unfinished();
      } else if (isEmpty && !exact.isEmpty()) {
        sink.segment().append(List.of(), exact.until());
      }

      // Nobody asks this shard for the finals of a window that it can't read in the archive.
      WindowFinals kept = isEmpty ? finals : asAttached(toStore(finals));
      startAgain();
      hasUnsyncedWindows |= !exact.isEmpty();
      if (isEmpty || end - syncedBeforeMicros >= influence.storePeriodMicros()) {
        if (hasUnsyncedWindows) {
          sync();
        }
        syncedBeforeMicros = end;
        notedBeforeMicros = end;
      } else if (end - notedBeforeMicros >= NOTE_PERIOD_MICROS) {
        sink.noteEnd();
        notedBeforeMicros = end;
      }
      if (!exact.isEmpty() && endsSegment(exact)) {
        sink.closeSegment();
      }
      return new Outcome.Stored(
          sink.isReadable() ? exact : new Range(end, end), kept, syncedBeforeMicros);
    } catch (DiskUnavailableException full) {
      startAgain();
      return new Outcome.Refused();
    }
  }

  private void startAgain() {
    attached.clear();
    attachedParts.clear();
    keyPlaces = null;
  }

  private WindowFinals toStore(WindowFinals counted) {
    return keyPlaces == null ? counted : keyPlaces.finals;
  }

  private boolean isWorthEncodingAgain(WindowFinals counted) throws IOException {
    return counted.sizeBytes()
            <= Math.min(
                tuning.get(SizeLimit.FINALS_PART_BYTES), mostSliceBytes / KeyPlaces.BYTES_PER_BYTE)
        && disk.freeBytes() < AMPLE_BYTES;
  }

  /**
   * Writes one more slice of the pages and parts, and after the last, the window. Returns true
   * then.
   */
  private boolean append(Archive archive, WindowFinals counted, List<PageView> pages, int slices)
      throws IOException {
    boolean freesSpill =
        pages.stream().anyMatch(view -> view.location() instanceof PageLocation.Spilled);
    requireRoom(disk, freesSpill ? RESERVE_BYTES - UNSPILL_BYTES : RESERVE_BYTES);
    int first = attached.size() + attachedParts.size();
    if (first == 0) {
      keyPlaces =
          freesSpill && isWorthEncodingAgain(counted) ? new KeyPlaces(counted, archive) : null;
    }
    WindowFinals finals = toStore(counted);
    int all = pages.size() + finals.parts().size();
    int least = (all + slices - 1) / slices;
    List<ByteBuffer> slice = new ArrayList<>();
    PageCodec codec = new PageCodec(pages);
    long bytes = 0;
    for (int index = first; index < all; index++) {
      if (bytes >= tuning.get(SizeLimit.ARCHIVE_WRITE_BYTES)
          && (slice.size() >= least || bytes >= mostSliceBytes)) {
        break;
      }
      ByteBuffer content;
      if (index < pages.size()) {
        PageView view = pages.get(index);
        content =
            view.page() != null || keyPlaces != null
                ? encode(codec, archive.load(view), finals)
                : ByteBuffer.wrap(archive.read(view));
        attached.add(view.at(placeOf(index, content)));
      } else {
        WindowFinals.Part part = finals.parts().get(index - pages.size());
        content = ByteBuffer.wrap(archive.load(finals.window(), part));
        attachedParts.add(part.at(placeOf(index, content)));
      }
      slice.add(content);
      bytes += content.remaining();
    }
    boolean isLast = first + slice.size() == all;
    long end = finals.window() + influence.window();
    Appender segment = sink.segment();
    if (!segment.attach(finals.window(), first, slice)
        || (isLast
            && !segment.append(
                StoredWindow.of(asAttached(finals), end, author, attached).toRecord(), all, end))) {
      // The segment was closed meanwhile, because of damage or keep, without the earlier slices.
      startAgain();
      return false;
    }
    unsyncedBytes += bytes;
    if (unsyncedBytes >= SYNC_BYTES) {
      sink.segment().writeBack();
      unsyncedBytes = 0;
    }
    return isLast;
  }

  private ByteBuffer encode(PageCodec codec, EventPage page, WindowFinals finals) {
    WireWriter out = new WireWriter(page.events.ids().sizeBytes() + 4 * page.count() + 64);
    if (keyPlaces == null) {
      codec.write(page, finals.places(), out);
    } else {
      keyPlaces.write(page, codec, out);
    }
    return ByteBuffer.wrap(out.array(), 0, out.size());
  }

  /** Which finals a page belongs to is known only when its record is read. */
  private static PageLocation placeOf(int index, ByteBuffer content) {
    return new PageLocation.Archived(
        index, Checksums.of(content.array(), content.arrayOffset(), content.remaining()), 0);
  }

  private WindowFinals asAttached(WindowFinals finals) {
    return finals.parts().isEmpty() ? finals : finals.withParts(attachedParts);
  }

  /** An idle stretch closes no segment, so an idle partition makes no files. */
  private boolean endsSegment(Range stored) {
    boolean passesBorder =
        Math.floorDiv(stored.from(), segmentMicros) != Math.floorDiv(stored.until(), segmentMicros);
    return sink.mustEndAt(stored.until())
        || (sink.bytes() > 0 && passesBorder)
        || sink.bytes() >= tuning.get(SizeLimit.ARCHIVE_SEGMENT_BYTES);
  }

  private void sync() throws IOException {
    sink.sync();
    unsyncedBytes = 0;
    hasUnsyncedWindows = false;
  }

  static void requireRoom(Disk disk, long bytes) throws IOException {
    if (disk.freeBytes() < bytes) {
      throw new DiskUnavailableException(
          new IOException("Less than " + bytes + " bytes of the disk are free."));
    }
  }
}
