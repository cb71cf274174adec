package io.tidemark.simulator.old.join;

import io.tidemark.result.Grade;
import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/** The contract's three grades, for one pair at a time. */
public final class PairRule {
  private PairRule() {}

  /** The best grade that a signal with this stamp earns, or null if the two are no pair. */
  public static @Nullable Grade grade(
      PairListPosition authorization, long earliest, long latest, long withinMicros) {
    long from = authorization.earliest();
    long to = authorization.latest();
    if (Math.max(latest - from, to - earliest) <= withinMicros) {
      return Grade.CERTAIN;
    }
    if (Math.abs(Stamp.midpoint(from, to) - Stamp.midpoint(earliest, latest)) <= withinMicros) {
      return Grade.LIKELY;
    }
    return Math.max(earliest - to, from - latest) <= withinMicros ? Grade.POSSIBLE : null;
  }

  /** Whether a grade, which may be null, is the wanted one or better. */
  public static boolean meets(@Nullable Grade grade, Grade wanted) {
    return grade != null && grade.compareTo(wanted) <= 0;
  }
}
