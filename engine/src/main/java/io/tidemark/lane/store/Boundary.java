package io.tidemark.lane.store;

import io.tidemark.lane.Entry;
import io.tidemark.time.Micros;

/** An entry whose times are known without reading it: an end of a file, of a gap or of a run. */
record Boundary(long number, long frontier, long reach) {
  static Boundary of(long number, Entry entry) {
    return new Boundary(number, entry.frontier(), entry.reach());
  }

  static Boundary of(Header header) {
    return new Boundary(header.number(), header.frontier(), header.reach());
  }

  /**
   * Whether nobody who starts at that time needs this entry or an earlier one. The frontier of a
   * closed lane is never before any time, so there only the events count.
   */
  boolean isBefore(long time) {
    return reach < time && (frontier < time || frontier >= Micros.NEVER);
  }
}
