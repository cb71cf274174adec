package io.tidemark.host;

import io.tidemark.wire.Slices;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A node's data folder. Every call may block, so it belongs in a {@link Worker}'s job. The one
 * exception is the look-up of a spilled id, on its partition's loop.
 *
 * <p>A call that fails throws {@link DiskUnavailableException}, and may be repeated; a write may
 * have been done in part. There are two exceptions: a read beyond a file's end, and a failed sync,
 * whether of a file or of its folder. After a failed sync, the operating system may show bytes that
 * the disk does not have, and report the next sync as a success.
 */
public interface Disk {
  /**
   * Opens a file, such as {@code lanes/000001.log}, creating it and its folder durably if need be.
   */
  File open(String path) throws IOException;

  /** Opens a file for reading, and never creates one. Empty if there is no such file. */
  Optional<File> openExisting(String path) throws IOException;

  /** The names in a folder, sorted; none if there is no such folder. */
  List<String> list(String folder) throws IOException;

  /** Unlike {@link #list}, this takes no longer in a large folder. */
  boolean exists(String path) throws IOException;

  /**
   * What tells the file with that name from any other that takes the name, for as long as somebody
   * keeps it open. Empty if there is no such file.
   */
  Optional<Object> identity(String path) throws IOException;

  /** Empty if there is no such file. */
  Optional<FileTimes> times(String path) throws IOException;

  /** This node's folder below the setting {@code mark_dir}, on another device, if that is set. */
  Optional<Disk> markFolder();

  /**
   * A folder of this node that stays on its machine when the data folder is moved or replaced. It
   * may be read-only, or empty at any start.
   */
  Optional<Disk> noteFolder();

  /**
   * A twin of that folder in the machine's memory, which no snapshot of a disk takes back. It is
   * empty after a boot, and once the note folder has been deleted. Ask anew for each new file.
   */
  default Optional<Disk> noteFolderInMemory(boolean mayCreate) {
    return Optional.empty();
  }

  /** The ids of the drives that a folder is on, which no snapshot has. None if unknown. */
  default Set<String> drives(String folder) {
    return Set.of();
  }

  /** Folders that this leaves empty go too. */
  void delete(String path) throws IOException;

  /** Replaces {@code to} atomically and durably. */
  void rename(String from, String to) throws IOException;

  /** Makes all files and folders durable, also those that another program has written. */
  void syncAll() throws IOException;

  long freeBytes() throws IOException;

  /**
   * What the file system has noted of a file.
   *
   * @param changedNanos its ctime, which no program can set, so a copy has another
   * @param writtenNanos its mtime, which programs that copy files often set back
   */
  record FileTimes(long changedNanos, long writtenNanos) {}

  /**
   * Several threads may use one file. Writes that were not synced may be lost or torn in a crash.
   */
  interface File extends Closeable {
    long sizeBytes() throws IOException;

    /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
    void read(long position, byte[] into, int offset, int length) throws IOException;

    void write(long position, byte[] from, int offset, int length) throws IOException;

    /** As {@link #write}, for bytes that will seldom be read, and that no receipt waits for. */
    default void writeOnce(long position, Slices bytes) throws IOException {
      write(position, bytes.toBytes(), 0, bytes.sizeBytes());
    }

    default void writeOnce(long position, byte[] from, int offset, int length) throws IOException {
      writeOnce(position, new Slices().add(from, offset, length));
    }

    /**
     * As {@link #write}, for the end of a log that is about to be synced. It waits for no other
     * write. Only zeros may lie beyond, and it may add some. One thread at a time may call it.
     */
    default void appendToLog(long position, Slices bytes) throws IOException {
      writeOnce(position, bytes);
    }

    void truncate(long sizeBytes) throws IOException;

    void sync() throws IOException;

    /**
     * Waits while the operating system writes out what it has cached. It hides errors, even from a
     * later {@link #sync}, so it is only for scratch files with checksums.
     */
    default void writeBack() {}
  }
}
