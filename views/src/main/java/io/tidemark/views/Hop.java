package io.tidemark.views;

import io.tidemark.time.Stamp;

/**
 * Windows {@code [end - size, end)}, for each end that is a multiple of the step, plus the offset.
 *
 * <p>An event matters to at most three steps, however many windows hold it: the ones in which its
 * stamp begins, has its midpoint, and ends. Those are its roles there.
 *
 * <pre>
 *                            it comes in when         and goes when
 *                            this step enters         this step leaves
 *   filed in the window      FILED                    FILED
 *   touches the window       BEGINS                   ENDS
 *   wholly in the window     ENDS, if it FITS         BEGINS, if it FITS
 * </pre>
 */
public record Hop(long stepMicros, long sizeMicros, long offsetMicros) {
  static final int BEGINS = 1;
  static final int FILED = 2;
  static final int ENDS = 4;

  /** Some window holds the whole stamp, and the event surely counts there. */
  static final int FITS = 8;

  /** Those of an event whose place in time is judged otherwise, by {@link Frames}. */
  static final int ALL_ROLES = BEGINS | FILED | ENDS | FITS;

  static final int ROLE_BITS = 4;

  public Hop {
    if (stepMicros <= 0 || sizeMicros < stepMicros || sizeMicros % stepMicros != 0) {
      throw new IllegalArgumentException(
          "The size, %s, is no multiple of the step, %s.".formatted(sizeMicros, stepMicros));
    } else if (offsetMicros < 0 || offsetMicros >= stepMicros) {
      throw new IllegalArgumentException(
          "The offset, %s, is not within the step, %s.".formatted(offsetMicros, stepMicros));
    }
  }

  /** The start of the step that holds the time. */
  public long stepOf(long timeMicros) {
    return timeMicros - Math.floorMod(timeMicros - offsetMicros, stepMicros);
  }

  /** The start of the window with that end. One that was cut short starts where it would have. */
  public long startOf(long endMicros) {
    return stepOf(endMicros - 1) + stepMicros - sizeMicros;
  }

  /** A stamp's roles in {@code [from, to)}, which lies within one step. 0 if it has none. */
  public int roles(Stamp stamp, long fromMicros, long toMicros) {
    int roles = roles(stamp.earliest(), stamp.latest(), fromMicros, toMicros);
    return roles == FITS ? 0 : roles;
  }

  /** The same for a stamp that touches those times. It may have none, and only pass through. */
  public int roles(long earliest, long latest, long fromMicros, long toMicros) {
    return roles(earliest, Stamp.midpoint(earliest, latest), latest, fromMicros, toMicros);
  }

  public int roles(
      long earliest, long midpointMicros, long latest, long fromMicros, long toMicros) {
    int roles =
        (isIn(earliest, fromMicros, toMicros) ? BEGINS : 0)
            | (isIn(midpointMicros, fromMicros, toMicros) ? FILED : 0)
            | (isIn(latest, fromMicros, toMicros) ? ENDS : 0);
    boolean fits = roles == (BEGINS | FILED | ENDS) || latest - stepOf(earliest) < sizeMicros;
    return fits ? roles | FITS : roles;
  }

  /** The roles of an event that may not count at all. No window holds it wholly. */
  static int doubtful(int roles, boolean isInValue) {
    return roles & ~(isInValue ? FITS : FITS | FILED);
  }

  private static boolean isIn(long timeMicros, long fromMicros, long toMicros) {
    return timeMicros >= fromMicros && timeMicros < toMicros;
  }
}
