package io.tidemark.liveview;

import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;

/**
 * A stretch of time within one round, and the events that belong to it, as {@link Partials} says.
 */
final class RoundPart {
  final ViewPlan plan;
  final long fromMicros;
  final long untilMicros;
  final long step;
  private final long stepStart;
  private final long stepEnd;
  private final long leastEarliest;
  private final long beforeMicros;

  RoundPart(ViewPlan plan, long fromMicros, long untilMicros) {
    this.plan = plan;
    this.fromMicros = fromMicros;
    this.untilMicros = untilMicros;
    step = plan.stepOf(fromMicros);
    stepStart = plan.startOf(step);
    stepEnd = plan.endOf(step);
    leastEarliest = fromMicros == stepStart ? Micros.BEGINNING : fromMicros;
    beforeMicros = Math.min(untilMicros, stepEnd);
  }

  /** No earlier window has one of its events. */
  long firstWindow() {
    return plan.settings.windowOf(
        Math.max(leastEarliest, fromMicros - plan.settings.maxUncertaintyMicros()));
  }

  boolean mayHave(PageView page) {
    return page.overlaps(fromMicros, untilMicros - 1) && page.lastEarliest() >= leastEarliest;
  }

  boolean has(long earliest, long latest) {
    return earliest >= leastEarliest
        && earliest < beforeMicros
        && latest >= stepStart
        && plan.view.filedAt(earliest, latest) >= plan.outline.sinceMicros();
  }

  /** Of a stamp that it {@link #has}. */
  int roles(long earliest, long latest) {
    return plan.view.hop().roles(earliest, latest, stepStart, stepEnd);
  }
}
