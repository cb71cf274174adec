package io.tidemark.cli.audit;

import io.tidemark.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Pieces of bytes that any thread may add, and that one thread then reads as often as it likes.
 * They come back in blocks of whole pieces. All but the last block are in a scratch file, which is
 * open only while it is used, since there may be thousands of spools.
 */
final class Spool {
  private static final int BLOCK_BYTES = 32 << 10;

  interface Visitor {
    void accept(byte[] block, int length) throws IOException;
  }

  private final Path scratch;
  private WireWriter last = new WireWriter();
  private @Nullable Path file;
  private long blocks;
  private long sizeBytes;

  Spool(Path scratch) {
    this.scratch = scratch;
  }

  synchronized void add(byte[] bytes, int from, int until) throws IOException {
    last.raw(bytes, from, until - from);
    sizeBytes += until - from;
    if (last.size() >= BLOCK_BYTES) {
      file = file == null ? Files.createTempFile(scratch, "spool", "") : file;
      try (FileChannel out = FileChannel.open(file, StandardOpenOption.APPEND)) {
        ByteBuffer[] parts = {
          ByteBuffer.allocate(Integer.BYTES).putInt(0, last.size()),
          ByteBuffer.wrap(last.array(), 0, last.size())
        };
        while (parts[1].hasRemaining()) {
          out.write(parts);
        }
      }
      blocks++;
      last = last.size() > 2 * BLOCK_BYTES ? new WireWriter() : last;
      last.clear();
    }
  }

  synchronized long sizeBytes() {
    return sizeBytes;
  }

  synchronized void forEach(Visitor visitor) throws IOException {
    if (file != null) {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] block = {};
        for (long left = blocks; left > 0; left--) {
          int length = ByteBuffer.wrap(in.readNBytes(Integer.BYTES)).getInt();
          block = block.length < length ? new byte[length + BLOCK_BYTES] : block;
          if (in.readNBytes(block, 0, length) < length) {
            throw new EOFException("The scratch file " + file + " was cut off.");
          }
          visitor.accept(block, length);
        }
      }
    }
    if (last.size() > 0) {
      visitor.accept(last.array(), last.size());
    }
  }

  synchronized void clear() throws IOException {
    if (file != null) {
      Files.delete(file);
    }
    file = null;
    blocks = 0;
    sizeBytes = 0;
    last.clear();
  }
}
