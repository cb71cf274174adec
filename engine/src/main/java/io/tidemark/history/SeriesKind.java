package io.tidemark.history;

import io.tidemark.host.Counter;
import io.tidemark.time.Micros;

/** What a series holds. The order is part of the format. */
public enum SeriesKind {
  /**
   * A lane's committed entries, with entry N at position N - 1. It is chained, since it can't be
   * replaced and is the same on every node.
   */
  LANE("lane", Counter.HISTORY_BYTES_COPIED, Counter.ENTRIES_REPAIRED),

  /**
   * A partition's finals and events, at the times of their windows. Its owners store them in
   * different orders, and can compute them again from the lanes, so it is not chained.
   */
  ARCHIVE("archive", Counter.ARCHIVE_BYTES_COPIED, Counter.ARCHIVE_REBUILDS);

  final String label;
  final Counter bytesCopied;
  final Counter repairs;

  SeriesKind(String label, Counter bytesCopied, Counter repairs) {
    this.label = label;
    this.bytesCopied = bytesCopied;
    this.repairs = repairs;
  }

  /** Where every series of this kind begins. */
  public Boundary origin() {
    return this == LANE
        ? new Boundary(0, Micros.BEGINNING, Micros.BEGINNING, Hash.ORIGIN)
        : Boundary.ofTime(Micros.BEGINNING);
  }

  /** If not, they are the numbers of records, and the series is chained. */
  public boolean positionsAreTimes() {
    return this != LANE;
  }
}
