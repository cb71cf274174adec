package io.tidemark.simulator.check;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.lane.Lane;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The most that forcing one lane may cost. It follows from what the holders were seen to commit,
 * and not from the windows that the lane says it has lost.
 */
final class LossBounds {
  /** How far each node's copy had come before the lane was first forced. */
  private final Map<Integer, Long> frontiers = new HashMap<>();

  private int timesForced;
  private long resumedAtMicros = Micros.NEVER;

  /** At each start and each commit. A copy that has never caught up vouches for nothing. */
  void note(int node, Lane copy, long nowMicros) {
    if (copy.loss().count() == 0) {
      long frontier = copy.newest().frontier();
      if (copy.caughtUp()) {
        frontiers.put(node, frontier);
      } else {
        frontiers.computeIfPresent(node, (unused, before) -> Math.min(before, frontier));
      }
    } else if (copy.loss().count() > timesForced) {
      timesForced = copy.loss().count();
      resumedAtMicros = nowMicros;
    }
  }

  /**
   * @param forced how often the lane has been forced, which it may not have committed under yet
   * @param survived whether a node's disk has come to no harm
   */
  Ranges windows(
      int forced, IntPredicate survived, Settings settings, long nowMicros, long clockErrorMicros) {
    if (forced + timesForced == 0) {
      return Ranges.NONE;
    }
    long untilMicros = (forced > timesForced ? nowMicros : resumedAtMicros) + clockErrorMicros;
    long keptMicros =
        frontiers.entrySet().stream()
            .filter(copy -> Math.max(forced, timesForced) == 1 && survived.test(copy.getKey()))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(Micros.BEGINNING);
    if (keptMicros == Micros.BEGINNING) {
      // The lane may have begun again, and later windows need the ids of its past.
      return Ranges.of(Micros.BEGINNING, untilMicros + settings.recomputeMicros());
    }
    long pairedMicros = keptMicros - 2 * settings.maxUncertaintyMicros() - settings.withinMicros();
    long fromMicros = settings.windowOf(pairedMicros);
    return fromMicros < untilMicros ? Ranges.of(fromMicros, untilMicros) : Ranges.NONE;
  }
}
