package io.tidemark.lane.store;

import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;

/** An entry whose times are known without reading it: an end of a file, of a gap or of a run. */
record EntryBoundary(long number, long frontier, long reachMicros) {
  static EntryBoundary of(long number, LaneEntry entry) {
    return new EntryBoundary(number, entry.frontier(), entry.reachMicros());
  }

  static EntryBoundary of(RecordHeader header) {
    return new EntryBoundary(header.number(), header.frontier(), header.reachMicros());
  }

  /**
   * Whether nobody who starts at that time needs this entry or an earlier one. The frontier of a
   * closed lane is never before any time, so there only the events count.
   */
  boolean isBefore(long timeMicros) {
    return reachMicros < timeMicros && (frontier < timeMicros || frontier >= Micros.NEVER);
  }
}
