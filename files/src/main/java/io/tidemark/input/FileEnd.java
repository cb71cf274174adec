package io.tidemark.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;

/**
 * Reads a file up to the first end that it meets, and notes whether that lies within a line. A CSV
 * file that ends in the 12 of 1200 has the same bytes as a whole one, so only its growth shows that
 * it is not.
 */
public final class FileEnd extends InputStream {
  private static final long WATCH_MILLIS = 1_000;

  private final InputStream in;
  private final TextEncoding encoding;
  private boolean hasEnded;
  private byte beforeLast;
  private byte last;
  private long sizeBytes;

  public FileEnd(InputStream in, TextEncoding encoding) {
    this.encoding = encoding;
    this.in = in;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = hasEnded ? -1 : in.read(into, offset, length);
    hasEnded = count < 0;
    if (count > 0) {
      sizeBytes += count;
      beforeLast = count > 1 ? into[offset + count - 2] : last;
      last = into[offset + count - 1];
    }
    return count;
  }

  public boolean isWithinALine() {
    return hasEnded && sizeBytes > 0 && !encoding.endsLine(sizeBytes, beforeLast, last);
  }

  /** Waits a moment, and tells whether the file has grown since its end. */
  public boolean grows() throws IOException {
    try {
      Thread.sleep(WATCH_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    return in.read() >= 0;
  }
}
