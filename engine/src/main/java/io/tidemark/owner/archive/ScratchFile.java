package io.tidemark.owner.archive;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.Checksums;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where a shard keeps what does not fit in memory. Pieces are written once, and given up in any
 * order. Those of {@link Run}s lie in one file, whose room is used again. Pages and finals lie in
 * {@link PageSegments} beside it. Nothing is synced, since no later process reads it. Any job may
 * use it.
 */
public final class ScratchFile {
  private static final String FOLDER = "spill";
  private static final long WRITE_BACK_BYTES = 4 << 20;
  private static final long MIN_SEGMENT_BYTES = 256 << 10;
  private static final long MAX_SEGMENT_BYTES = 8 << 20;

  /** In the place of a segment's number: the file of the runs. */
  private static final long RUNS = 0;

  /** Bytes that stay as they are until they are freed. */
  public record Piece(ScratchFile scratch, long segment, long offset, int lengthBytes) {
    Piece part(int fromBytes, int partBytes) {
      return new Piece(scratch, segment, offset + fromBytes, partBytes);
    }

    private String path() {
      return segment == RUNS ? scratch.path : scratch.segments.path(segment);
    }

    /** The checksum must have come from the heap, or from a piece that was checked in turn. */
    byte[] read(int checksum) throws DamagedException {
      byte[] bytes = readUnchecked();
      check(bytes, 0, lengthBytes, checksum);
      return bytes;
    }

    /** No stretch of the result may be used before its {@link #check}. */
    byte[] readUnchecked() throws DamagedException {
      byte[] bytes = new byte[lengthBytes];
      try {
        if (segment == RUNS) {
          scratch.runsFile().read(offset, bytes, 0, lengthBytes);
        } else {
          scratch.segments.read(new PageSegments.Place(segment, offset), bytes);
        }
      } catch (IOException e) {
        throw DamagedException.inScratch(path(), String.valueOf(e.getMessage()), false);
      }
      return bytes;
    }

    void check(byte[] bytes, int from, int length, int checksum) throws DamagedException {
      if (Checksums.of(bytes, from, length) != checksum) {
        throw DamagedException.inScratch(path(), "It is not what was written", false);
      }
    }
  }

  private final Disk disk;
  private final String path;
  private final PageSegments segments;

  /** The length of each unused stretch before {@code endBytes}, by its offset. None touch. */
  private final TreeMap<Long, Long> holes = new TreeMap<>();

  private final AtomicLong dirtyBytes = new AtomicLong();
  private volatile Disk.@Nullable File file;
  private boolean exists;
  private long endBytes;

  /** {@code incarnation} tells this shard's file from any other's. */
  public ScratchFile(Disk disk, long incarnation) {
    this(disk, incarnation, bytes -> bytes);
  }

  /** {@code evenShare} divides an amount among all shards of the node. */
  public ScratchFile(Disk disk, long incarnation, LongUnaryOperator evenShare) {
    this.disk = disk;
    this.path = "%s/%016x".formatted(FOLDER, incarnation);
    // Each shard stores a whole segment before it frees that, and all may do so at once.
    this.segments =
        new PageSegments(
            disk,
            path,
            () ->
                Math.max(
                    MIN_SEGMENT_BYTES,
                    Math.min(
                        MAX_SEGMENT_BYTES,
                        evenShare.applyAsLong(ArchiveWriter.UNSPILL_BYTES / 2))));
  }

  /** Deletes what an earlier process has left. Call it before any shard is opened. */
  public static void deleteAll(Disk disk) throws IOException {
    for (String name : disk.list(FOLDER)) {
      disk.delete(FOLDER + "/" + name);
    }
  }

  /** The pieces that one job writes. */
  public final class Writing {
    private final List<Piece> written = new ArrayList<>();

    /** A run is read soon, so it goes through the operating system's cache. */
    Piece writeOfRun(byte[] bytes, int length) throws IOException {
      ArchiveWriter.requireRoom(disk, ArchiveWriter.RESERVE_BYTES);
      Piece piece = allocate(length);
      written.add(piece);
      runsFile().write(piece.offset(), bytes, 0, length);
      dirtyBytes.addAndGet(length);
      return piece;
    }

    /** For pages and finals. */
    Piece append(byte[] bytes, int length) throws IOException {
      ArchiveWriter.requireRoom(disk, ArchiveWriter.RESERVE_BYTES);
      PageSegments.Place place = segments.allocate(length);
      Piece piece = new Piece(ScratchFile.this, place.segment(), place.offset(), length);
      written.add(piece);
      segments.write(place, bytes, length);
      return piece;
    }

    /** For what only saves time. It is refused unless more is free than has been spilled. */
    public void requireSpareRoom() throws IOException {
      ArchiveWriter.requireRoom(disk, ArchiveWriter.RESERVE_BYTES + segments.heldBytes());
    }

    void writeBack() {
      ScratchFile.this.writeBack();
    }
  }

  /** What a job writes, all or nothing. */
  public interface Task<T> {
    T run(Writing writing) throws IOException;
  }

  /** Empty, with all that the task wrote freed again, if the disk is full or gave an error. */
  public <T> Optional<T> tryTo(Task<T> task) throws DamagedException {
    Writing writing = new Writing();
    try {
      return Optional.of(task.run(writing));
    } catch (DamagedException damage) {
      free(writing.written);
      throw damage;
    } catch (IOException | DiskUnavailableException refused) {
      free(writing.written);
      return Optional.empty();
    } catch (RuntimeException | StackOverflowError bug) {
      free(writing.written);
      throw bug;
    }
  }

  private synchronized Piece allocate(int length) throws IOException {
    if (file == null) {
      exists = true;
      file = disk.open(path);
    }
    long offset =
        holes.entrySet().stream()
            .filter(hole -> hole.getValue() >= length)
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(endBytes);
    Long holeBytes = holes.remove(offset);
    if (holeBytes == null) {
      endBytes += length;
    } else if (holeBytes > length) {
      holes.put(offset + length, holeBytes - length);
    }
    return new Piece(this, RUNS, offset, length);
  }

  private Disk.File runsFile() throws IOException {
    Disk.File open = file;
    if (open == null) {
      throw new IOException("The file has gone");
    }
    return open;
  }

  /** It never waits, so a loop may call it too. */
  public boolean needsWriteBack() {
    return dirtyBytes.get() >= WRITE_BACK_BYTES;
  }

  /**
   * Sends what is only in the operating system's cache to the disk, if that is due. Left to itself,
   * Linux would send gigabytes at once, and the journal's syncs would wait behind them.
   */
  public void writeBack() {
    if (needsWriteBack()) {
      dirtyBytes.set(0);
      Optional.ofNullable(file).ifPresent(Disk.File::writeBack);
    }
  }

  /** Nothing may read the pieces any more. */
  public synchronized void free(List<Piece> pieces) {
    for (Piece piece : pieces) {
      if (piece.segment() != RUNS) {
        segments.free(piece.segment(), piece.lengthBytes());
        continue;
      }
      long from = piece.offset();
      long until = from + piece.lengthBytes();
      Map.Entry<Long, Long> before = holes.lowerEntry(from);
      if (before != null && before.getKey() + before.getValue() == from) {
        from = before.getKey();
        holes.remove(from);
      }
      Long after = holes.remove(until);
      until += after == null ? 0 : after;
      if (until == endBytes) {
        endBytes = from;
      } else {
        holes.put(from, until - from);
      }
    }
  }

  /**
   * Gives the disk the emptied segments back, and the room behind the last run. It may be repeated.
   */
  public void shrink() throws IOException {
    segments.deleteEmptied();
    shrinkRuns();
  }

  private synchronized void shrinkRuns() throws IOException {
    if (endBytes == 0) {
      deleteRuns();
    } else if (file != null && file.sizeBytes() > 2 * endBytes) {
      file.truncate(endBytes);
    }
  }

  /** Frees all pieces. */
  public void delete() throws IOException {
    segments.freeAll();
    segments.deleteEmptied();
    deleteRuns();
  }

  private synchronized void deleteRuns() throws IOException {
    holes.clear();
    endBytes = 0;
    if (file != null) {
      Disk.File open = file;
      file = null;
      open.close();
    }
    if (exists) {
      disk.delete(path);
      exists = false;
    }
  }
}
