package io.tidemark.cli.audit;

import io.tidemark.time.Micros;

/**
 * How far one node may have removed history.
 *
 * @param keepMicros it counts too, since a full disk, or one of 0.3.0, has not saved the other
 */
record RemovalLimit(long removedBeforeMicros, long keepMicros) {
  static final RemovalLimit NOTHING = new RemovalLimit(Micros.BEGINNING, 0);

  /** A manifest's own start is the record of what was removed. */
  static final RemovalLimit ANYTHING = new RemovalLimit(Micros.NEVER, 0);

  boolean covers(long window, long nowMicros) {
    return window < removedBeforeMicros || (keepMicros > 0 && window < nowMicros - keepMicros);
  }
}
