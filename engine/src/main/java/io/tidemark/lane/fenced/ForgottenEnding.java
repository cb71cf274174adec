package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.lane.store.LaneLog;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Finds a {@link LaneEnding} that a backup's entries show, and no record does. The backup has then
 * read {@code losses/} before a loss was accepted, and the lane afterwards. Nobody knows any more
 * which windows that loss left incomplete. So the lane counts as having gone back to it.
 */
public final class ForgottenEnding {
  /** A new generation's terms leap by a round for each heartbeat since the last one began. */
  private static final long LEAP = Terms.baseAt(10 * Timing.HEARTBEAT_MICROS);

  private ForgottenEnding() {}

  /** Calls back with that copy, and the finding if there is one. Only a record may act on it. */
  public static void mark(
      LaneLog log, StoredLane copy, Optional<LaneEnding> recorded, Consumer<StoredLane> done) {
    OptionalLong number = entryAtEnding(log, copy, recorded);
    if (number.isEmpty()) {
      done.accept(copy);
      return;
    }
    log.reader()
        .pointAt(
            number.getAsLong(),
            found ->
                done.accept(
                    found
                        .map(
                            point ->
                                copy.with(
                                    LaneRollback.after(
                                        copy.generation(),
                                        point.number(),
                                        point.boundary().frontierMicros(),
                                        LaneDoubt.NONE)))
                        .orElse(copy)));
  }

  /** The last committed entry that can be of that configuration's generation. */
  static long lastBeforeLeap(LaneLog log, LaneConfiguration known) {
    return log.endOfTermsBelow(known.term() + LEAP);
  }

  /** The last entry before it, or else the first after it that the copy has. */
  private static OptionalLong entryAtEnding(
      LaneLog log, StoredLane copy, Optional<LaneEnding> recorded) {
    LaneConfiguration known = copy.membership().configuration();
    if (!copy.distrusted() || !known.exists()) {
      return OptionalLong.empty();
    }
    long kept =
        known.generation() > recorded.map(LaneEnding::generation).orElse(0)
            ? log.endOfTermsBelow(Terms.baseAt(known.sinceMicros()))
            : lastBeforeLeap(log, known);
    long next = copy.present().firstFrom(kept);
    if (next >= copy.committed()) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(next == kept && copy.present().contains(kept - 1) ? kept : next + 1);
  }
}
