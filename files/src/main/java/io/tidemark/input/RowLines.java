package io.tidemark.input;

import java.io.IOException;
import java.io.Reader;

/**
 * A live input that keeps the lines of the row under way. An open quote draws the next rows into
 * its cell, and they must be read again once that has turned out to be a fault.
 */
final class RowLines extends Reader {
  private final LineReader in;
  private final StringBuilder row = new StringBuilder();
  private String again = "";
  private int againAt;
  private long linesRead;
  private int last = '\n';

  RowLines(LineReader in) {
    this.in = in;
    linesRead = in.linesRead();
  }

  /** No more than one line at a time. */
  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = 0;
    for (int next = 0; count < length && next != '\n' && (next = take()) >= 0; ) {
      into[offset + count++] = (char) next;
      row.append((char) next);
    }
    return count == 0 && hasEnded() ? -1 : count;
  }

  long linesRead() {
    return linesRead;
  }

  boolean hasEnded() {
    return last < 0;
  }

  int rowLength() {
    return row.length();
  }

  void endRow() {
    row.setLength(0);
  }

  /** Gives up only the first line of the row under way. */
  void goOnFromSecondLine() throws IOException {
    int second = row.indexOf("\n") + 1;
    if (second == 0) {
      while (last >= 0 && last != '\n') {
        take();
      }
    } else {
      String later = row.substring(second);
      linesRead -= later.chars().filter(one -> one == '\n').count();
      if (againAt < again.length()) {
        againAt -= later.length();
      } else {
        again = later;
        againAt = 0;
      }
      last = '\n';
    }
    endRow();
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private int take() throws IOException {
    last = againAt < again.length() ? again.charAt(againAt++) : in.take();
    linesRead += last == '\n' ? 1 : 0;
    return last;
  }
}
