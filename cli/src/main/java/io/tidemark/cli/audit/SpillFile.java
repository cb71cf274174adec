package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A scratch file of byte strings: written by any threads, then read once, which deletes it. */
final class SpillFile implements Closeable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final Path path;
  private @Nullable DataOutputStream out;
  private @Nullable DataInputStream in;
  private long unread;

  SpillFile(Path scratch) throws IOException {
    path = Files.createTempFile(scratch, "spill", "");
    out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), BUFFER_BYTES));
  }

  synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    requireNonNull(out, "Writing has ended.").writeInt(length);
    out.write(bytes, offset, length);
    unread++;
  }

  void endWriting() throws IOException {
    if (out != null) {
      out.close();
      out = null;
    }
  }

  /** The next string, or null after the last. */
  byte @Nullable [] read() throws IOException {
    if (unread == 0) {
      close();
      return null;
    }
    if (in == null) {
      endWriting();
      in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES));
    }
    unread--;
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return bytes;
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
