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
import org.jspecify.annotations.Nullable;

/**
 * The one file in which a shard keeps what does not fit in memory. Pieces are written once, and
 * given up in any order, and their room is used again. It is never synced, since no later process
 * reads it. Any job may use it.
 */
public final class ScratchFile {
  private static final String FOLDER = "spill";
  private static final long WRITE_BACK_BYTES = 4 << 20;

  /** Bytes that stay as they are until they are freed. */
  public record Piece(Disk.File file, String path, long offset, int lengthBytes) {
    Piece part(int fromBytes, int partBytes) {
      return new Piece(file, path, offset + fromBytes, partBytes);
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
        file.read(offset, bytes, 0, lengthBytes);
      } catch (IOException e) {
        throw DamagedException.inScratch(path, String.valueOf(e.getMessage()), false);
      }
      return bytes;
    }

    void check(byte[] bytes, int from, int length, int checksum) throws DamagedException {
      if (Checksums.of(bytes, from, length) != checksum) {
        throw DamagedException.inScratch(path, "It is not what was written", false);
      }
    }
  }

  private final Disk disk;
  private final String path;

  /** The length of each unused stretch before {@code endBytes}, by its offset. None touch. */
  private final TreeMap<Long, Long> holes = new TreeMap<>();

  private final AtomicLong dirtyBytes = new AtomicLong();
  private Disk.@Nullable File file;
  private boolean exists;
  private long endBytes;

  /** {@code incarnation} tells this shard's file from any other's. */
  public ScratchFile(Disk disk, long incarnation) {
    this.disk = disk;
    this.path = "%s/%016x".formatted(FOLDER, incarnation);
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

    /** {@code isReadSoon} has it go through the operating system's cache. */
    Piece write(byte[] bytes, int length, boolean isReadSoon) throws IOException {
      ArchiveWriter.requireRoom(disk);
      Piece piece = allocate(length);
      written.add(piece);
      if (isReadSoon) {
        piece.file().write(piece.offset(), bytes, 0, length);
        dirtyBytes.addAndGet(length);
      } else {
        piece.file().writeOnce(piece.offset(), bytes, 0, length);
      }
      return piece;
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
    return new Piece(file, path, offset, length);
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
      openFile().ifPresent(Disk.File::writeBack);
    }
  }

  private synchronized Optional<Disk.File> openFile() {
    return Optional.ofNullable(file);
  }

  /** Nothing may read the pieces any more. */
  public synchronized void free(List<Piece> pieces) {
    for (Piece piece : pieces) {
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

  /** Gives the disk the room behind the last piece back. It may be repeated. */
  public synchronized void shrink() throws IOException {
    if (endBytes == 0) {
      delete();
    } else if (file != null && file.sizeBytes() > 2 * endBytes) {
      file.truncate(endBytes);
    }
  }

  /** Frees all pieces. */
  public synchronized void delete() throws IOException {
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
