package io.tidemark.replay;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Some whole lines of a file. */
record FilePart(Path file, long fromBytes, long toBytes) {
  /** At least one part. Each but the last has at least {@code partBytes}. */
  static List<FilePart> split(Path file, long partBytes) throws IOException {
    List<FilePart> parts = new ArrayList<>();
    long size = Files.size(file);
    long from = 0;
    try (InputStream in = new BufferedInputStream(new FileInputStream(file.toFile()))) {
      while (size - from > partBytes) {
        in.skipNBytes(partBytes);
        long to = from + partBytes + 1;
        while (to < size && in.read() != '\n') {
          to++;
        }
        parts.add(new FilePart(file, from, to));
        from = to;
      }
    }
    parts.add(new FilePart(file, from, size));
    return parts;
  }

  InputStream open(LongConsumer bytesRead) throws IOException {
    var in = new FileInputStream(file.toFile());
    in.getChannel().position(fromBytes);
    return metered(in, toBytes - fromBytes, bytesRead);
  }

  /** Ends after so many bytes, and tells of each read. */
  static InputStream metered(InputStream in, long limitBytes, LongConsumer bytesRead) {
    return new InputStream() {
      private long left = limitBytes;

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = left == 0 ? -1 : in.read(into, offset, (int) Math.min(length, left));
        left -= Math.max(0, count);
        bytesRead.accept(Math.max(0, count));
        return count;
      }

      @Override
      public int read() throws IOException {
        byte[] one = readNBytes(1);
        return one.length == 0 ? -1 : one[0] & 0xFF;
      }

      @Override
      public void close() throws IOException {
        in.close();
      }
    };
  }
}
