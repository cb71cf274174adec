package io.tidemark.history;

/**
 * What a series has at one position: a lane's entry, or a window's finals. Positions without a
 * record are empty. Nobody changes the body after it has been handed over.
 *
 * @param frontierMicros no later record has an earlier event
 * @param reachMicros neither this record nor an earlier one has a later event
 */
public record HistoryRecord(long position, long frontierMicros, long reachMicros, byte[] body) {
  /** For a series whose positions are times. */
  public static HistoryRecord ofTime(long micros, byte[] body) {
    return new HistoryRecord(micros, micros, micros, body);
  }
}
