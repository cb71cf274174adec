package io.tidemark.simulator.old.owner.state;

import io.tidemark.time.Micros;

/**
 * How far a partition's windows have come. A window passes the marks from right to left:
 *
 * <pre>
 * expired &lt;= released &lt;= stored &lt;= final &lt;= tallied &lt;= frontier &lt;= settled
 * </pre>
 *
 * Also, {@code unlisted <= released} and {@code parked <= settled}. Each change checks all of that.
 * The one exception is a state that has stored nothing, as a preview never does: it may expire and
 * release any window.
 */
final class PartitionMarks {
  private long expiredBeforeMicros = Micros.BEGINNING;
  private long releasedBeforeMicros = Micros.BEGINNING;
  private long storedBeforeMicros = Micros.BEGINNING;
  private long finalBeforeMicros = Micros.BEGINNING;
  private long talliedBeforeMicros = Micros.BEGINNING;
  private long frontier = Micros.BEGINNING;
  private long settledBeforeMicros = Micros.BEGINNING;

  private long unlistedBeforeMicros = Micros.BEGINNING;
  private long parkedBeforeMicros = Micros.BEGINNING;
  private long guardMicros = Micros.NEVER;
  private long postponedFromMicros = Micros.NEVER;

  private long keptFromMicros = Micros.BEGINNING;
  private long missesBeforeMicros = Micros.BEGINNING;
  private long exactFromMicros = Micros.BEGINNING;

  /** The pages of earlier windows are known only to the archive. */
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

  /** The totals and pairs of earlier windows are final. */
  long finalBeforeMicros() {
    return finalBeforeMicros;
  }

  /**
   * The same, but it stays before the end of a window that {@linkplain WindowState#lacksKeys lacks
   * keys}, until that is final. So no answer takes such totals for final ones. It goes back when
   * windows are parked.
   */
  long talliedBeforeMicros() {
    return talliedBeforeMicros;
  }

  /**
   * The furthest that {@link #talliedBeforeMicros} has come. Totals are final by this, so parking
   * takes none back. A window before it that {@link PartitionState#lacksKeys(long)} is read from
   * its pages.
   */
  long frontier() {
    return frontier;
  }

  /**
   * Every copy with a lower {@code earliest} is here, and it is settled whether it counts. Windows
   * become final by this, and so do lists of pairs and look-ups, which need no totals.
   */
  long settledBeforeMicros() {
    return settledBeforeMicros;
  }

  /**
   * Earlier windows have left {@link PartitionState#windows} for lack of memory, though their ids
   * are known.
   */
  long unlistedBeforeMicros() {
    return unlistedBeforeMicros;
  }

  /**
   * Earlier windows were stored or <i>parked</i>: all their copies had come, but not all that pair
   * with them, and there was no room to wait. A parked window is {@link PartitionState#skipped}.
   * Its pages stay in the spill files until they expire, and only {@link PartitionState#pages}
   * lists them.
   */
  long parkedBeforeMicros() {
    return parkedBeforeMicros;
  }

  /**
   * While any window is skipped, this is an earlier one that is open and lacks keys. So neither
   * {@link #talliedBeforeMicros} nor the finals can pass a skipped window.
   */
  long guardMicros() {
    return guardMicros;
  }

  /** No copy that waits among the {@link PostponedEvents} has a lower {@code earliest}. */
  long postponedFromMicros() {
    return postponedFromMicros;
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
   * Goes on after the windows before {@code timeMicros}, as if it had stored them. It knows the
   * pages of those from {@code rememberedFromMicros} on.
   */
  void startAt(long timeMicros, long rememberedFromMicros) {
    expiredBeforeMicros = rememberedFromMicros;
    releasedBeforeMicros = timeMicros;
    storedBeforeMicros = timeMicros;
    finalBeforeMicros = timeMicros;
    settleBefore(timeMicros, Micros.NEVER);
  }

  /**
   * {@code lacksKeysUntilMicros} is the end of the first open window that lacks keys, or {@code
   * NEVER}.
   */
  void settleBefore(long timeMicros, long lacksKeysUntilMicros) {
    settledBeforeMicros = timeMicros;
    talliedBeforeMicros =
        lacksKeysUntilMicros == Micros.NEVER
            ? timeMicros
            : Math.min(timeMicros, lacksKeysUntilMicros - 1);
    frontier = Math.min(timeMicros, Math.max(frontier, talliedBeforeMicros));
    checkOrder();
  }

  /** The last of those windows may have lacked keys, and so have held other marks back. */
  void finishBefore(long timeMicros, long lacksKeysUntilMicros) {
    finalBeforeMicros = advanced(finalBeforeMicros, timeMicros);
    settleBefore(settledBeforeMicros, lacksKeysUntilMicros);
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
    releaseBefore(Math.max(releasedBeforeMicros, timeMicros));
  }

  void unlistBefore(long timeMicros) {
    unlistedBeforeMicros = advanced(unlistedBeforeMicros, timeMicros);
    checkOrder();
  }

  void parkBefore(long timeMicros) {
    parkedBeforeMicros = advanced(parkedBeforeMicros, timeMicros);
    checkOrder();
  }

  /** The window must be open. */
  void guard(long window) {
    guardMicros = advanced(Math.max(finalBeforeMicros, expiredBeforeMicros), window);
  }

  void postponeFrom(long timeMicros) {
    postponedFromMicros = timeMicros;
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
        || unlistedBeforeMicros > releasedBeforeMicros
        || (releasedBeforeMicros > storedBeforeMicros && storedBeforeMicros != Micros.BEGINNING)
        || storedBeforeMicros > finalBeforeMicros
        || finalBeforeMicros > talliedBeforeMicros
        || talliedBeforeMicros > frontier
        || frontier > settledBeforeMicros
        || parkedBeforeMicros > settledBeforeMicros) {
      throw new IllegalStateException("A partition's marks are out of order: " + this);
    }
  }

  @Override
  public String toString() {
    return "expired=%d released=%d stored=%d final=%d tallied=%d frontier=%d settled=%d unlisted=%d parked=%d"
        .formatted(
            expiredBeforeMicros,
            releasedBeforeMicros,
            storedBeforeMicros,
            finalBeforeMicros,
            talliedBeforeMicros,
            frontier,
            settledBeforeMicros,
            unlistedBeforeMicros,
            parkedBeforeMicros);
  }
}
