package io.tidemark.views.pairs;

import io.tidemark.result.Grade;
import io.tidemark.time.Stamp;

/**
 * Each grade of a pair as two inequalities of one form: the signal's <em>start</em> is at most the
 * authorization's <em>last start</em>, and its <em>end</em> at least the <em>first end</em>.
 *
 * <pre>
 *               signal's              authorization's
 *               start      end        last start       first end
 *   certain     latest     earliest   earliest + to    latest + from
 *   likely      midpoint   midpoint   midpoint + to    midpoint + from
 *   possible    earliest   latest     latest + to      earliest + from
 * </pre>
 *
 * So among the signals that start soon enough, only the one that ends last matters.
 *
 * @param fromMicros the signal's time less the authorization's is at least this
 * @param toMicros and at most this
 */
public record Nearness(long fromMicros, long toMicros) {
  public static long start(Grade grade, long earliest, long latest) {
    return grade == Grade.LIKELY
        ? Stamp.midpoint(earliest, latest)
        : grade == Grade.CERTAIN ? latest : earliest;
  }

  public static long end(Grade grade, long earliest, long latest) {
    return grade == Grade.LIKELY
        ? Stamp.midpoint(earliest, latest)
        : grade == Grade.CERTAIN ? earliest : latest;
  }

  public long lastStart(Grade grade, long earliest, long latest) {
    return end(grade, earliest, latest) + toMicros;
  }

  public long firstEnd(Grade grade, long earliest, long latest) {
    return start(grade, earliest, latest) + fromMicros;
  }

  /** Whether an authorization and a signal are a pair of that grade, or a better one. */
  public boolean holds(
      Grade grade, long earliest, long latest, long signalEarliest, long signalLatest) {
    return start(grade, signalEarliest, signalLatest) <= lastStart(grade, earliest, latest)
        && end(grade, signalEarliest, signalLatest) >= firstEnd(grade, earliest, latest);
  }
}
