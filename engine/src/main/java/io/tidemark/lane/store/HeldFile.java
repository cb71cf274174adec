package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import java.io.IOException;
import java.util.Optional;

/**
 * A file that is kept open. If it is deleted or replaced, writes and syncs still succeed, but no
 * start will find them. Its calls block, and any thread may make them.
 */
public record HeldFile(Disk disk, String path, Disk.File file, Optional<Object> identity) {
  public static HeldFile open(Disk disk, String path) throws IOException {
    Disk.File file = disk.open(path);
    try {
      return new HeldFile(disk, path, file, disk.identity(path));
    } catch (DiskUnavailableException e) {
      file.close();
      throw e;
    }
  }

  /** Whether its name is known to lead to another file now, or to none. */
  public boolean isDisplaced() throws IOException {
    try {
      return identity.isEmpty() || !identity.equals(disk.identity(path));
    } catch (DiskUnavailableException e) {
      // That says nothing about the file. If it lasts, the scrubber's reads fail too.
      return false;
    }
  }

  /** For the file that stands for the whole folder. In a job, the exception halts the node. */
  public void requireFolder() throws IOException {
    if (isDisplaced()) {
      throw new IOException(
          "%s was deleted or replaced while the node ran, so its disk counts as lost. Start the node again."
              .formatted(path));
    }
  }
}
