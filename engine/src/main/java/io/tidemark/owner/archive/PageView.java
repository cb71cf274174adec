package io.tidemark.owner.archive;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A page as a job sees it: {@code count} copies, whose stamps all lie between {@code earliest} and
 * {@code latest}.
 *
 * @param window the one that holds each copy's {@code earliest}
 * @param number tells it from its window's other pages. A later page has a higher one
 * @param lastEarliest the highest {@code earliest}
 * @param narrowestMicros the least uncertainty
 * @param page null if it is on the disk
 * @param location null if it is in memory
 */
public record PageView(
    long window,
    long number,
    int count,
    long earliest,
    long latest,
    long lastEarliest,
    long narrowestMicros,
    CopyFlags marks,
    @Nullable EventPage page,
    @Nullable PageLocation location) {

  /** Of a page that has events, which all count. */
  public static PageView of(long window, long number, EventPage page) {
    LongSummaryStatistics starts = new LongSummaryStatistics();
    long latest = Micros.BEGINNING;
    long narrowest = Micros.NEVER;
    for (int i = 0; i < page.count(); i++) {
      starts.accept(page.earliest(i));
      latest = Math.max(latest, page.latest(i));
      narrowest = Math.min(narrowest, page.latest(i) - page.earliest(i));
    }
    return new PageView(
        window,
        number,
        page.count(),
        starts.getMin(),
        latest,
        starts.getMax(),
        narrowest,
        new CopyFlags(page.count()),
        page,
        null);
  }

  public boolean overlaps(long fromMicros, long toMicros) {
    return earliest <= toMicros && latest >= fromMicros;
  }

  /** False only if no stamp's midpoint is in this closed range. */
  public boolean hasMidpoints(long fromMicros, long toMicros) {
    return earliest + narrowestMicros / 2 <= toMicros
        && Stamp.midpoint(lastEarliest, latest) >= fromMicros;
  }

  PageView withOwnMarks() {
    return new PageView(
        window,
        number,
        count,
        earliest,
        latest,
        lastEarliest,
        narrowestMicros,
        marks.copy(),
        page,
        location);
  }

  PageView at(PageLocation other) {
    return new PageView(
        window, number, count, earliest, latest, lastEarliest, narrowestMicros, marks, null, other);
  }

  /** It must be on the disk. Its window and its place are left out. */
  void write(WireWriter out) {
    out.varint(number).varint(count).zigzag(earliest - window).zigzag(latest - window);
    out.zigzag(lastEarliest - window).zigzag(narrowestMicros);
    marks.write(count, out);
    out.int32(requireNonNull(location).checksum());
  }

  static PageView read(long window, WireReader in, IntFunction<PageLocation> placeWithChecksum) {
    long number = in.varint();
    int count = in.below(EventPage.MAX_EVENTS + 1);
    return new PageView(
        window,
        number,
        count,
        window + in.zigzag(),
        window + in.zigzag(),
        window + in.zigzag(),
        in.zigzag(),
        CopyFlags.read(count, in),
        null,
        placeWithChecksum.apply(in.int32()));
  }
}
