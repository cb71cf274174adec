package io.tidemark.server.runtime;

import io.tidemark.host.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** What a reader finds in place of a file that was deleted after it had been listed. */
record DeletedFile(Path path) implements Disk.File {
  @Override
  public long sizeBytes() {
    return 0;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) throws IOException {
    if (length > 0) {
      throw new EOFException(path + " is gone.");
    }
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) throws IOException {
    throw new NoSuchFileException(path.toString());
  }

  @Override
  public void truncate(long size) throws IOException {
    throw new NoSuchFileException(path.toString());
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
