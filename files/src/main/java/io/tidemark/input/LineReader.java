package io.tidemark.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/**
 * Reads an input's first lines, and counts them. It gives a pipe's parser one line at a time, so
 * that no row waits for the next.
 */
final class LineReader extends Reader {
  static final int MAX_LINE_LENGTH = 1 << 20;

  private static final int MAX_INDENT = 1_000;
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  private final BufferedReader in;
  private long linesRead;
  private int last;
  private boolean hasGivenText;

  LineReader(InputStream bytes, TextEncoding encoding) {
    in = new BufferedReader(new InputStreamReader(bytes, encoding.charset()));
  }

  /** Passes over blank lines. Returns the first character after the next one's indent, or -1. */
  int peekPastSpace() throws IOException {
    while (peek() == BYTE_ORDER_MARK) {
      in.read();
    }
    while (true) {
      in.mark(MAX_INDENT + 1);
      int next = in.read();
      for (int indent = 0; indent < MAX_INDENT && (next == ' ' || next == '\t'); indent++) {
        next = in.read();
      }
      if (next != '\r' && next != '\n') {
        in.reset();
        return next;
      }
      linesRead += last == '\r' && next == '\n' ? 0 : 1;
      last = next;
    }
  }

  /** The next line, without its end. Null at the end of the input. */
  @Nullable String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    int next = take();
    for (; next >= 0 && next != '\n'; next = take()) {
      if (line.append((char) next).length() > MAX_LINE_LENGTH) {
        throw new IllegalArgumentException(
            "Line %s has over %s characters.".formatted(linesRead + 1, MAX_LINE_LENGTH));
      }
    }
    return next < 0 && line.isEmpty() ? null : line.toString();
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (!hasGivenText && last == '\r' && peek() == '\n') {
      last = in.read();
    }
    hasGivenText = true;
    int count = 0;
    while (count < length && (last = in.read()) >= 0) {
      into[offset + count++] = (char) last;
      if (last == '\n' || last == '\r') {
        break;
      }
    }
    return count == 0 && hasEnded() ? -1 : count;
  }

  /** All that is left, for a parser that may read ahead. This reader must not be used again. */
  Reader rest() throws IOException {
    if (last == '\r' && peek() == '\n') {
      last = in.read();
    }
    return in;
  }

  long linesRead() {
    return linesRead;
  }

  boolean hasEnded() {
    return last < 0;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private int peek() throws IOException {
    in.mark(1);
    int next = in.read();
    in.reset();
    return next;
  }

  /** Every kind of line end comes out as one line feed, with no wait for what follows it. */
  private int take() throws IOException {
    int next = in.read();
    last = last == '\r' && next == '\n' ? in.read() : next;
    if (last == '\r' || last == '\n') {
      linesRead++;
      return '\n';
    }
    return last;
  }
}
