package io.tidemark.simulator.old.owner.archive;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link SpillFiles}, for pieces that are written once and given up in any order. Their
 * room is used again. The jobs of one worker change it, and any thread may read a piece.
 */
public final class ScratchFile {
  private static final int READ_TRIES = 3;

  /** Bytes that stay as they are until they are freed. */
  public record Piece(Disk.File file, String path, long offset, int lengthBytes) {
    /** Reads a part. A reader can't wait for an error to pass, so it gives up after a few tries. */
    public void read(int fromBytes, byte[] into, int length, int checksum) throws DamagedException {
      for (int tries = 1; ; tries++) {
        try {
          file.read(offset + fromBytes, into, 0, length);
          break;
        } catch (IOException | DiskUnavailableException e) {
          if (tries == READ_TRIES) {
            throw damaged(String.valueOf(e.getMessage()), e instanceof DiskUnavailableException);
          }
        }
      }
      if (Checksums.of(into, 0, length) != checksum) {
        throw damaged("They are not the ones that were written", false);
      }
    }

    private DamagedException damaged(String reason, boolean mayPass) {
      return new DamagedException(
          Micros.NEVER,
          Micros.NEVER,
          "The ids in %s can't be read: %s.".formatted(path, reason),
          mayPass);
    }
  }

  private final Disk disk;
  private final String path;

  /** The length of each unused stretch before {@code endBytes}, by its offset. None touch. */
  private final TreeMap<Long, Long> holes = new TreeMap<>();

  private Disk.@Nullable File file;
  private boolean exists;
  private long endBytes;

  ScratchFile(Disk disk, String path) {
    this.disk = disk;
    this.path = path;
  }

  /** Writes the first {@code length} bytes. Null if the disk would not take them. */
  public @Nullable Piece write(byte[] bytes, int length) {
    long offset = endBytes;
    for (Map.Entry<Long, Long> hole : holes.entrySet()) {
      if (hole.getValue() >= length) {
        offset = hole.getKey();
        break;
      }
    }
    try {
      ArchiveWriter.requireRoom(disk);
      if (file == null) {
        exists = true;
        file = disk.open(path);
      }
      file.write(offset, bytes, 0, length);
    } catch (IOException | DiskUnavailableException full) {
      return null;
    }
    Long hole = holes.remove(offset);
    if (hole == null) {
      endBytes += length;
    } else if (hole > length) {
      holes.put(offset + length, hole - length);
    }
    return new Piece(file, path, offset, length);
  }

  /** Nothing may read the piece any more. */
  public void free(Piece piece) {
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

  /** Gives the disk its room back, if no piece is left. */
  public void deleteIfEmpty() throws IOException {
    if (endBytes == 0) {
      delete();
    }
  }

  /** Frees all pieces. */
  public void delete() throws IOException {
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
