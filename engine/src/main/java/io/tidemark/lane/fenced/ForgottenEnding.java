package io.tidemark.lane.fenced;

import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.TermEnd;
import io.tidemark.time.Micros;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds a {@link LaneEnding} that a backup's entries show, and no record does. The backup has then
 * read {@code losses/} before a loss was accepted, and the lane afterwards. Nobody knows any more
 * which windows that loss left incomplete. So the lane counts as having gone back to it.
 */
public final class ForgottenEnding {
  /** A step from one term to the next, after the entry {@code kept}. */
  record Leap(long kept, long fromTerm, long toTerm) {
    long size() {
      return toTerm - fromTerm;
    }

    /**
     * Elections may take many rounds too, but they never keep up with the time. A generation's
     * first term stands for a time that no earlier entry's frontier had reached.
     */
    boolean beginsGeneration(long keptFrontierMicros) {
      return toTerm >= Terms.baseAt(Math.max(LONG_AGO_MICROS, keptFrontierMicros));
    }
  }

  /** The rounds of a lane's first generation stand for earlier times than this. */
  private static final long LONG_AGO_MICROS = 365 * 86_400 * Micros.SECOND;

  private ForgottenEnding() {}

  /** Calls back with that copy, and the finding if there is one. Only a record may act on it. */
  public static void mark(
      LaneLog log, StoredLane copy, Optional<LaneEnding> recorded, Consumer<StoredLane> done) {
    LaneConfiguration known = copy.membership().configuration();
    boolean isKnown = known.generation() > recorded.map(LaneEnding::generation).orElse(0);
    Optional<Leap> leap =
        greatestLeap(log, isKnown ? Terms.baseAt(known.sinceMicros()) : known.term(), isKnown);
    long kept = leap.map(Leap::kept).orElse(copy.committed());
    long next = copy.present().firstFrom(kept);
    if (!copy.distrusted() || !known.exists() || next >= copy.committed()) {
      done.accept(copy);
      return;
    }
    // The last entry before it, or else the first after it that the copy has.
    boolean hasKept = next == kept && copy.present().contains(kept - 1);
    log.reader()
        .pointAt(
            hasKept ? kept : next + 1,
            found -> {
              Optional<Long> frontier = found.map(point -> point.boundary().frontierMicros());
              boolean hasEnded =
                  frontier.isPresent()
                      && (isKnown
                          || leap.orElseThrow()
                              .beginsGeneration(
                                  hasKept ? frontier.get() : gapFromMicros(copy, next)));
              done.accept(
                  hasEnded
                      ? copy.with(
                          LaneRollback.after(
                              copy.generation(),
                              found.orElseThrow().number(),
                              frontier.orElseThrow(),
                              LaneDoubt.NONE))
                      : copy);
            });
  }

  private static long gapFromMicros(StoredLane copy, long upTo) {
    return copy.missing().stream()
        .filter(gap -> gap.upTo() == upTo)
        .mapToLong(MissingEntries::fromMicros)
        .findFirst()
        .orElse(Micros.NEVER);
  }

  /** Where a log has left that configuration's generation, if some node says that it has. */
  static Optional<Leap> leapBeyond(LaneLog log, LaneConfiguration known) {
    return greatestLeap(log, known.term(), false)
        .filter(leap -> leap.beginsGeneration(known.sinceMicros()));
  }

  /** Among the steps to terms above that one. {@code onlyFirst} takes the step that passes it. */
  private static Optional<Leap> greatestLeap(LaneLog log, long term, boolean onlyFirst) {
    Optional<Leap> greatest = Optional.empty();
    TermEnd before = new TermEnd(0, 0);
    for (TermEnd end : log.termEnds()) {
      var leap = new Leap(before.number(), before.term(), end.term());
      if (end.term() > term
          && greatest.filter(one -> onlyFirst || one.size() >= leap.size()).isEmpty()) {
        greatest = Optional.of(leap);
      }
      before = end;
    }
    return greatest;
  }
}
