package io.tidemark.owner.state;

import io.tidemark.time.Micros;

/**
 * How far a partition's windows have come. A window passes the marks from right to left, and each
 * change checks their order:
 *
 * <pre>
 * expired &lt;= released &lt;= stored &lt;= final &lt;= frontier
 * </pre>
 */
final class PartitionMarks {
  private long expiredBeforeMicros = Micros.BEGINNING;
  private long releasedBeforeMicros = Micros.BEGINNING;
  private long storedBeforeMicros = Micros.BEGINNING;
  private long finalBeforeMicros = Micros.BEGINNING;
  private long frontier = Micros.BEGINNING;

  private long keptFromMicros = Micros.BEGINNING;
  private long missesBeforeMicros = Micros.BEGINNING;
  private long exactFromMicros = Micros.BEGINNING;

  /** The ids of earlier windows are forgotten, and only the archive has their pages. */
  long expiredBeforeMicros() {
    return expiredBeforeMicros;
  }

  /** The finals of earlier windows are only in the archive. */
  long releasedBeforeMicros() {
    return releasedBeforeMicros;
  }

  /** Earlier windows are in the archive, or left a gap there. */
  long storedBeforeMicros() {
    return storedBeforeMicros;
  }

  /** The totals and pairs of earlier windows have been counted for good. */
  long finalBeforeMicros() {
    return finalBeforeMicros;
  }

  /** Every copy with a lower {@code earliest} is here, and it is settled whether it counts. */
  long frontier() {
    return frontier;
  }

  /** This node's {@code keep} has passed the earlier windows, though their files may remain. */
  long keptFromMicros() {
    return keptFromMicros;
  }

  /** Its feeds have left out some earlier events. */
  long missesBeforeMicros() {
    return missesBeforeMicros;
  }

  /**
   * The first window that this partition state can compute. It has not seen two horizons of ids
   * before the earlier ones, so those serve only to recognize repeats. Their results are read from
   * the archive, once they have been copied there.
   */
  long exactFromMicros() {
    return exactFromMicros;
  }

  /**
   * Goes on after the windows before {@code timeMicros}, as if it had stored them. It knows the ids
   * of those from {@code rememberedFromMicros} on.
   */
  void startAt(long timeMicros, long rememberedFromMicros) {
    expiredBeforeMicros = rememberedFromMicros;
    releasedBeforeMicros = timeMicros;
    storedBeforeMicros = timeMicros;
    finalBeforeMicros = timeMicros;
    frontier = timeMicros;
    checkOrder();
  }

  void settleBefore(long timeMicros) {
    frontier = advanced(frontier, timeMicros);
  }

  void finishBefore(long timeMicros) {
    finalBeforeMicros = advanced(finalBeforeMicros, timeMicros);
    checkOrder();
  }

  void storeBefore(long timeMicros) {
    storedBeforeMicros = advanced(storedBeforeMicros, timeMicros);
    checkOrder();
  }

  void releaseBefore(long timeMicros) {
    releasedBeforeMicros = advanced(releasedBeforeMicros, timeMicros);
    checkOrder();
  }

  void expireBefore(long timeMicros) {
    expiredBeforeMicros = advanced(expiredBeforeMicros, timeMicros);
    checkOrder();
  }

  void removeBefore(long window) {
    keptFromMicros = Math.max(keptFromMicros, window);
  }

  /**
   * It is fed without some events before {@code timeMicros}, and computes no window before {@code
   * firstWindow}.
   */
  void missEventsBefore(long timeMicros, long firstWindow) {
    missesBeforeMicros = Math.max(missesBeforeMicros, timeMicros);
    exactFromMicros = Math.max(exactFromMicros, firstWindow);
  }

  private long advanced(long fromMicros, long toMicros) {
    if (toMicros < fromMicros) {
      throw new IllegalStateException(
          "A partition's mark would go back from %d to %d: %s"
              .formatted(fromMicros, toMicros, this));
    }
    return toMicros;
  }

  private void checkOrder() {
    if (expiredBeforeMicros > releasedBeforeMicros
        || releasedBeforeMicros > storedBeforeMicros
        || storedBeforeMicros > finalBeforeMicros
        || finalBeforeMicros > frontier) {
      throw new IllegalStateException("A partition's marks are out of order: " + this);
    }
  }

  @Override
  public String toString() {
    return "expired=%d released=%d stored=%d final=%d frontier=%d"
        .formatted(
            expiredBeforeMicros,
            releasedBeforeMicros,
            storedBeforeMicros,
            finalBeforeMicros,
            frontier);
  }
}
