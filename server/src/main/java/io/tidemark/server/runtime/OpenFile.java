package io.tidemark.server.runtime;

import io.tidemark.host.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A file of a {@link FolderDisk}. */
final class OpenFile implements Disk.File {
  /**
   * The JDK copies each transfer through a direct buffer of its size, which the thread then keeps.
   * Small transfers keep those buffers small, and in the processor's cache.
   */
  private static final int TRANSFER_BYTES = 256 << 10;

  private static final int BLOCK_BYTES = 4096;

  /** For less, a request of its own costs more than the cache does. */
  private static final int MIN_DIRECT_BYTES = 64 << 10;

  private static final int DIRECT_BUFFER_BYTES = 1 << 20;

  /**
   * Those that are free, of at most {@link #MAX_DIRECT_WRITES}. Left to itself, the JDK makes an
   * aligned buffer for each write, whose fresh pages cost as much as the cache's.
   */
  private static final Deque<ByteBuffer> ALIGNED = new ConcurrentLinkedDeque<>();

  /** A slow disk may hold up a write of every partition. Further ones go through the cache. */
  private static final int MAX_DIRECT_WRITES = 32;

  private static final Semaphore DIRECT_WRITES = new Semaphore(MAX_DIRECT_WRITES);

  private final Path path;
  private final FileChannel channel;
  private final DiskCalls calls;
  private @Nullable FileChannel direct;

  OpenFile(Path path, FileChannel channel, DiskCalls calls) {
    this.calls = calls;
    this.path = path;
    this.channel = channel;
    calls.noteOpened(this);
  }

  @Override
  public long sizeBytes() throws IOException {
    return calls.get(channel::size);
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      ByteBuffer part =
          ByteBuffer.wrap(into, offset + done, Math.min(length - done, TRANSFER_BYTES));
      long at = position + done;
      int count = calls.get(() -> channel.read(part, at));
      if (count < 0) {
        throw new EOFException("The file ends before byte " + (position + length) + ".");
      }
      done += count;
    }
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      ByteBuffer part =
          ByteBuffer.wrap(from, offset + done, Math.min(length - done, TRANSFER_BYTES));
      long at = position + done;
      done += calls.get(() -> channel.write(part, at));
    }
  }

  /** Whole blocks go straight to the disk, and the ragged ends through the cache. */
  @Override
  public void writeOnce(long position, byte[] from, int offset, int length) throws IOException {
    if (length < MIN_DIRECT_BYTES || !DIRECT_WRITES.tryAcquire()) {
      write(position, from, offset, length);
      return;
    }
    try {
      int head = (int) (-position & BLOCK_BYTES - 1);
      int tail = length - (length - head) % BLOCK_BYTES;
      write(position, from, offset, head);
      calls.run(() -> writeBlocks(position + head, from, offset + head, tail - head));
      write(position + tail, from, offset + tail, length - tail);
    } finally {
      DIRECT_WRITES.release();
    }
  }

  private synchronized FileChannel direct() {
    if (direct == null) {
      try {
        direct =
            BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0
                ? FileChannel.open(path, StandardOpenOption.WRITE, directOption())
                : channel;
      } catch (IOException
          | UnsupportedOperationException
          | ReflectiveOperationException notOnThisFileSystem) {
        direct = channel;
      }
    }
    return direct;
  }

  /** Found by name, since JDK 25's compiler has a warning for it that can't be suppressed. */
  private static OpenOption directOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private void writeBlocks(long position, byte[] from, int offset, int length) throws IOException {
    ByteBuffer buffer = ALIGNED.pollFirst();
    if (buffer == null) {
      buffer =
          ByteBuffer.allocateDirect(DIRECT_BUFFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    }
    try {
      for (int done = 0; done < length; ) {
        buffer.clear().put(from, offset + done, Math.min(length - done, DIRECT_BUFFER_BYTES));
        done += direct().write(buffer.flip(), position + done);
      }
    } finally {
      ALIGNED.addFirst(buffer);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    calls.run(() -> channel.truncate(size));
  }

  /** fdatasync, which covers the file's size but not its times. */
  @Override
  public void sync() throws IOException {
    DiskCalls.sync(channel, false);
  }

  @Override
  public synchronized void close() throws IOException {
    calls.noteClosed(this);
    try (channel) {
      if (direct != null) {
        direct.close();
      }
    }
  }
}
