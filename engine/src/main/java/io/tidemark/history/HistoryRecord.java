package io.tidemark.history;

import io.tidemark.wire.Slices;

/**
 * What a series has at one position: a lane's entry, or a window's finals. Positions without a
 * record are empty. Nobody changes the content after it has been handed over.
 *
 * @param frontierMicros no later record has an earlier event
 * @param reachMicros neither this record nor an earlier one has a later event
 */
public record HistoryRecord(long position, long frontierMicros, long reachMicros, Slices content) {
  public HistoryRecord(long position, long frontierMicros, long reachMicros, byte[] body) {
    this(position, frontierMicros, reachMicros, Slices.of(body));
  }

  /** The content in one array. */
  public byte[] body() {
    return content.toBytes();
  }

  /** For a series whose positions are times. */
  public static HistoryRecord ofTime(long micros, byte[] body) {
    return new HistoryRecord(micros, micros, micros, body);
  }
}
