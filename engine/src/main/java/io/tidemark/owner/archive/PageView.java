package io.tidemark.owner.archive;

import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * A page as a job sees it: its first {@code count} copies, whose stamps all lie between {@code
 * earliest} and {@code latest}.
 *
 * @param window the one that holds each copy's {@code earliest}
 * @param page null if it is only on the disk
 * @param extent null if it is only in memory
 */
public record PageView(
    long window, int count, long earliest, long latest, Marks marks, Page page, Extent extent) {
  public boolean overlaps(long from, long to) {
    return earliest <= to && latest >= from;
  }

  void write(Extent at, Writer out) {
    out.varint(count).zigzag(earliest - window).zigzag(latest - window);
    marks.write(count, out);
    at.write(out);
  }

  static PageView read(long window, Reader in) {
    int count = in.below(Page.MOST_EVENTS + 1);
    return new PageView(
        window,
        count,
        window + in.zigzag(),
        window + in.zigzag(),
        Marks.read(count, in),
        null,
        Extent.read(in));
  }
}
