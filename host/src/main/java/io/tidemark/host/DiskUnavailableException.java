package io.tidemark.host;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A call to the {@link Disk} failed, and may succeed if it is made again: the process had no file
 * descriptor left, the disk had no room, or the device gave an error. This says nothing about what
 * the disk holds. It is unchecked so that no handler of damaged data catches it by accident.
 */
public sealed class DiskUnavailableException extends UncheckedIOException
    permits ColdStoreException {
  private static final long serialVersionUID = 1;

  public DiskUnavailableException(IOException cause) {
    super(cause.toString(), cause);
  }
}
