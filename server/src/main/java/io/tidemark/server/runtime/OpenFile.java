package io.tidemark.server.runtime;

import io.tidemark.host.Disk;
import io.tidemark.wire.Slices;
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
   * Those that are free, of at most {@link #MAX_DIRECT_WRITES} and one for each journal. Left to
   * itself, the JDK makes an aligned buffer for each write, whose fresh pages cost as much as the
   * cache's.
   */
  private static final Deque<ByteBuffer> ALIGNED = new ConcurrentLinkedDeque<>();

  /** A slow disk may hold up a write of every partition. Further ones go through the cache. */
  private static final int MAX_DIRECT_WRITES = 32;

  private static final Semaphore DIRECT_WRITES = new Semaphore(MAX_DIRECT_WRITES);

  /** The nodes of one process share a disk. */
  private static final BackgroundTurns TURNS = new BackgroundTurns();

  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  private final Path path;
  private final FileChannel channel;
  private final DiskCalls calls;
  private @Nullable FileChannel direct;

  /** Where the last {@link #appendToLog} ended, and what it left in a block that is not full. */
  private long logEnd = -1;

  private byte[] logTail = {};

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

  /** Whole blocks go straight to the disk, in their turn, and the ragged ends through the cache. */
  @Override
  public void writeOnce(long position, Slices bytes) throws IOException {
    int length = bytes.sizeBytes();
    if (length < MIN_DIRECT_BYTES) {
      writeCached(position, bytes, 0, length);
      return;
    }
    int head = (int) (-position & BLOCK_BYTES - 1);
    int tail = length - (length - head) % BLOCK_BYTES;
    writeCached(position, bytes, 0, head);
    for (int done = head; done < tail; done += DIRECT_BUFFER_BYTES) {
      int from = done;
      TURNS.run(
          () ->
              writeBlocks(
                  position + from, bytes, from, Math.min(tail - from, DIRECT_BUFFER_BYTES)));
    }
    writeCached(position + tail, bytes, tail, length - tail);
  }

  private void writeBlocks(long position, Slices bytes, int from, int length) throws IOException {
    if (!DIRECT_WRITES.tryAcquire()) {
      writeCached(position, bytes, from, length);
      return;
    }
    ByteBuffer buffer = takeAligned();
    try {
      bytes.copyTo(buffer, from, length);
      writeDirect(position, buffer.flip());
    } finally {
      ALIGNED.addFirst(buffer);
      DIRECT_WRITES.release();
    }
  }

  private void writeCached(long position, Slices bytes, int from, int length) throws IOException {
    for (int done = 0; done < length; done += TRANSFER_BYTES) {
      ByteBuffer part = ByteBuffer.allocate(Math.min(length - done, TRANSFER_BYTES));
      bytes.copyTo(part, from + done, part.capacity());
      write(position + done, part.array(), 0, part.capacity());
    }
  }

  /**
   * One request, which leaves the sync no page to write. It begins with what the last block already
   * has, and ends with zeros.
   */
  @Override
  public void appendToLog(long position, Slices bytes) throws IOException {
    int kept = (int) (position % BLOCK_BYTES);
    if (logTail.length != kept || logEnd != position) {
      logTail = new byte[kept];
      read(position - kept, logTail, 0, kept);
    }
    logEnd = -1;
    ByteBuffer buffer = takeAligned();
    try {
      buffer.put(logTail);
      long at = position - kept;
      for (int done = 0; done < bytes.sizeBytes(); at += DIRECT_BUFFER_BYTES) {
        int length = Math.min(bytes.sizeBytes() - done, DIRECT_BUFFER_BYTES - buffer.position());
        bytes.copyTo(buffer, done, length);
        done += length;
        logTail = new byte[buffer.position() % BLOCK_BYTES];
        buffer
            .get(buffer.position() - logTail.length, logTail)
            .put(ZEROS, 0, -logTail.length & BLOCK_BYTES - 1);
        writeDirect(at, buffer.flip());
        buffer.clear();
      }
      logEnd = position + bytes.sizeBytes();
    } finally {
      ALIGNED.addFirst(buffer);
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

  private static ByteBuffer takeAligned() {
    ByteBuffer free = ALIGNED.pollFirst();
    return free != null
        ? free.clear()
        : ByteBuffer.allocateDirect(DIRECT_BUFFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
  }

  private void writeDirect(long position, ByteBuffer blocks) throws IOException {
    while (blocks.hasRemaining()) {
      calls.run(() -> direct().write(blocks, position + blocks.position()));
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
  public void writeBack() {
    try {
      channel.force(false);
    } catch (IOException closedOrFailed) {
      // The file's checksums tell its reader of anything that was lost.
    }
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
