package io.tidemark.sort;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A scratch file of byte strings: written by any threads, then read once, which deletes it. */
public final class SpillFile implements Closeable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final Path path;
  private @Nullable OutputStream out;
  private @Nullable InputStream in;

  /** Has no capacity between writing and reading, since many files may wait at once. */
  private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  private long unread;

  public SpillFile(Path scratch) throws IOException {
    path = Files.createTempFile(scratch, "spill", "");
    out = Files.newOutputStream(path, StandardOpenOption.WRITE);
  }

  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    writeAlone(bytes, offset, length);
  }

  /** For a file that has only one writer. */
  void writeAlone(byte[] bytes, int offset, int length) throws IOException {
    requireNonNull(out, "Writing has ended.");
    if (buffer.remaining() < Integer.BYTES + length) {
      out.write(buffer.array(), 0, buffer.position());
      buffer.clear();
      if (buffer.remaining() < Integer.BYTES + length) {
        buffer = ByteBuffer.allocate(Integer.BYTES + length);
      }
    }
    buffer.putInt(length).put(bytes, offset, length);
    unread++;
  }

  public void endWriting() throws IOException {
    if (out != null) {
      try (OutputStream ending = out) {
        out = null;
        ending.write(buffer.array(), 0, buffer.position());
      }
      buffer = ByteBuffer.allocate(0);
    }
  }

  /** The next string, or null after the last. */
  public byte @Nullable [] read() throws IOException {
    if (unread == 0) {
      close();
      return null;
    }
    if (in == null) {
      endWriting();
      in = Files.newInputStream(path);
    }
    unread--;
    fill(in, Integer.BYTES);
    byte[] bytes = new byte[buffer.getInt()];
    fill(in, bytes.length);
    buffer.get(bytes);
    return bytes;
  }

  private void fill(InputStream from, int neededBytes) throws IOException {
    if (buffer.remaining() >= neededBytes) {
      return;
    }
    buffer =
        buffer.capacity() >= neededBytes
            ? buffer.compact()
            : ByteBuffer.allocate(Math.max(neededBytes, BUFFER_BYTES)).put(buffer);
    int count = from.readNBytes(buffer.array(), buffer.position(), buffer.remaining());
    if (buffer.position(buffer.position() + count).flip().remaining() < neededBytes) {
      throw new EOFException("The scratch file " + path + " was cut off.");
    }
  }

  @Override
  public void close() throws IOException {
    endWriting();
    if (in != null) {
      in.close();
    }
    Files.deleteIfExists(path);
  }
}
