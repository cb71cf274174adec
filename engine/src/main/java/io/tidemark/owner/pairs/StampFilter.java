package io.tidemark.owner.pairs;

import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Stamp;

/** The stamps whose edges and midpoint each lie in a closed range. */
record StampFilter(
    long earliestFrom,
    long earliestTo,
    long midpointFrom,
    long midpointTo,
    long latestFrom,
    long latestTo) {
  static final StampFilter ALL =
      new StampFilter(
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE,
          Long.MAX_VALUE);

  /** The stamps that share a moment with a closed range. */
  static StampFilter touching(long fromMicros, long toMicros) {
    return ALL.earliestIn(Long.MIN_VALUE, toMicros).latestIn(fromMicros, Long.MAX_VALUE);
  }

  StampFilter earliestIn(long from, long to) {
    return new StampFilter(from, to, midpointFrom, midpointTo, latestFrom, latestTo);
  }

  StampFilter midpointIn(long from, long to) {
    return new StampFilter(earliestFrom, earliestTo, from, to, latestFrom, latestTo);
  }

  StampFilter latestIn(long from, long to) {
    return new StampFilter(earliestFrom, earliestTo, midpointFrom, midpointTo, from, to);
  }

  boolean accepts(long earliest, long latest) {
    long midpoint = Stamp.midpoint(earliest, latest);
    return earliest >= earliestFrom
        && earliest <= earliestTo
        && midpoint >= midpointFrom
        && midpoint <= midpointTo
        && latest >= latestFrom
        && latest <= latestTo;
  }

  /** False only if it accepts no stamp of the page. */
  boolean mayAcceptAnyOf(PageView view) {
    return view.lastEarliest() >= earliestFrom
        && view.earliest() <= Math.min(earliestTo, latestTo)
        && view.latest() >= latestFrom
        && view.hasMidpoints(midpointFrom, midpointTo);
  }
}
