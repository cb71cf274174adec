package io.tidemark.join;

import io.tidemark.result.Grade;
import io.tidemark.result.PairCounts;
import io.tidemark.views.pairs.Nearness;
import org.jspecify.annotations.Nullable;

/** The contract's three grades, for one pair at a time. */
public final class PairRule {
  private PairRule() {}

  /** The best grade that a signal with this stamp earns, or null if the two are no pair. */
  public static @Nullable Grade grade(
      PairListPosition authorization, long earliest, long latest, long withinMicros) {
    long from = authorization.earliest();
    long to = authorization.latest();
    var near = new Nearness(-withinMicros, withinMicros);
    if (near.holds(Grade.CERTAIN, from, to, earliest, latest)) {
      return Grade.CERTAIN;
    }
    if (near.holds(Grade.LIKELY, from, to, earliest, latest)) {
      return Grade.LIKELY;
    }
    return near.holds(Grade.POSSIBLE, from, to, earliest, latest) ? Grade.POSSIBLE : null;
  }

  /** How surely an authorization with these pairs has no signal, or null if it surely has one. */
  public static @Nullable Grade unpaired(PairCounts pairs) {
    if (pairs.possible() == 0) {
      return Grade.CERTAIN;
    } else if (pairs.likely() == 0) {
      return Grade.LIKELY;
    }
    return pairs.certain() == 0 ? Grade.POSSIBLE : null;
  }

  /** Whether a grade, which may be null, is the wanted one or better. */
  public static boolean meets(@Nullable Grade grade, Grade wanted) {
    return grade != null && grade.compareTo(wanted) <= 0;
  }
}
