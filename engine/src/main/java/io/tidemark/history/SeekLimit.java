package io.tidemark.history;

/** How far a search by time may go: to the last boundary that is below both of these times. */
public record SeekLimit(long reachMicros, long frontierMicros) {
  /** It passes all records without events of that time or later. */
  static SeekLimit byReach(long micros) {
    return new SeekLimit(micros, Long.MAX_VALUE);
  }

  /** It also stops where the frontier comes to that time, however idle the series is. */
  static SeekLimit byBoth(long micros) {
    return new SeekLimit(micros, micros);
  }

  public boolean admits(Boundary edge) {
    return edge.reachMicros() < reachMicros && edge.frontierMicros() < frontierMicros;
  }

  boolean admitsEndOf(HistoryRecord record) {
    return record.reachMicros() < reachMicros && record.frontierMicros() < frontierMicros;
  }
}
