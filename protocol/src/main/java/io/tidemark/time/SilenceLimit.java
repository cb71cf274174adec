package io.tidemark.time;

/**
 * How long a sender that speaks regularly may be silent before it is suspected. A sender that has
 * been punctual is suspected soon after its next message is due. One that has lately been later
 * than that, and then spoke after all, gets a longer limit for a while. So a loaded machine or a
 * lossy link causes one early suspicion now and then, and never a storm of them.
 */
public final class SilenceLimit {
  /** More than an ordinary garbage collection, or a fast retransmission on a near link. */
  private static final long SLACK_MICROS = 140 * Micros.MILLI;

  private static final long EXTENDED_FOR_MICROS = 20 * Micros.SECOND;

  /** The usual gap shrinks by an eighth of the time that passes without one as long. */
  private static final int DECAY = 8;

  private final long longestGapMicros;
  private long usualGapMicros;
  private long nextGapMicros = Micros.NEVER;
  private long sinceExpectedMicros;
  private long extendedUntilMicros = Micros.BEGINNING;

  /** The sender means to speak at least every {@code longestGapMicros}. */
  public SilenceLimit(long longestGapMicros) {
    this.longestGapMicros = longestGapMicros;
    usualGapMicros = longestGapMicros;
  }

  /** Notes a message that has ended a silence of that length. */
  public void heard(long nowMicros, long gapMicros) {
    if (gapMicros > usualGapMicros + SLACK_MICROS) {
      extendedUntilMicros = nowMicros + EXTENDED_FOR_MICROS;
    }
    long gap = Math.max(0, gapMicros);
    usualGapMicros = Math.min(longestGapMicros, Math.max(gap, usualGapMicros - gap / DECAY));
    sinceExpectedMicros += Math.min(gap, longestGapMicros);
    nextGapMicros = sinceExpectedMicros < nextGapMicros ? nextGapMicros : Micros.NEVER;
  }

  /**
   * Notes that a message is due within that time of the last, whatever the usual gap. Others that
   * come sooner do not stand for it.
   */
  public void expectWithin(long micros) {
    nextGapMicros = micros;
    sinceExpectedMicros = 0;
  }

  /**
   * The limit as of now, which is {@code extendedMicros} for a sender that has lately been late.
   */
  public long micros(long nowMicros, long extendedMicros) {
    return nowMicros < extendedUntilMicros
        ? extendedMicros
        : Math.min(usualGapMicros, nextGapMicros) + SLACK_MICROS;
  }
}
