package io.tidemark.owner.archive;

import io.tidemark.time.Stamp;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * A page as a job sees it: its first {@code count} copies, whose stamps all lie between {@code
 * earliest} and {@code latest}.
 *
 * @param window the one that holds each copy's {@code earliest}
 * @param lastEarliest the highest {@code earliest}
 * @param narrowest the least uncertainty
 * @param page null if it is only on the disk
 * @param extent null if it is only in memory
 */
public record PageView(
    long window,
    int count,
    long earliest,
    long latest,
    long lastEarliest,
    long narrowest,
    Marks marks,
    Page page,
    Extent extent) {
  public boolean overlaps(long from, long to) {
    return earliest <= to && latest >= from;
  }

  /** False only if no stamp's midpoint is in this closed range. */
  public boolean hasMidpoints(long from, long to) {
    return earliest + narrowest / 2 <= to && Stamp.midpoint(lastEarliest, latest) >= from;
  }

  void write(Extent at, Writer out) {
    out.varint(count).zigzag(earliest - window).zigzag(latest - window);
    out.zigzag(lastEarliest - window).zigzag(narrowest);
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
        window + in.zigzag(),
        in.zigzag(),
        Marks.read(count, in),
        null,
        Extent.read(in));
  }
}
