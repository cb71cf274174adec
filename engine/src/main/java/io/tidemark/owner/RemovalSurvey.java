package io.tidemark.owner;

import io.tidemark.lane.LaneStart;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds out whether the first gap of an archive has been removed everywhere: no member has its
 * windows, and none has the events from which they could be computed, because {@code keep} removed
 * those. It proves nothing until every member has answered.
 */
final class RemovalSurvey {
  /**
   * @param oldestMicros the asker's oldest window
   * @param gapFromMicros the first window from there on that the asker lacks
   */
  record Question(long id, long oldestMicros, long gapFromMicros) {
    static Question read(WireReader in) {
      return new Question(in.int64(), Micros.read(in), Micros.read(in));
    }

    WireWriter writeTo(WireWriter out) {
      return out.int64(id).int64(oldestMicros).int64(gapFromMicros);
    }
  }

  /**
   * What one member has.
   *
   * @param firstWindow the first in its archive that would be lost if the gap were called removed.
   *     A removal takes all before it too, so that is also any earlier window that is not empty
   */
  record OldestHistory(long id, long firstWindow, List<LaneStart> lanes) {
    static OldestHistory read(WireReader in) {
      return new OldestHistory(in.int64(), Micros.read(in), in.list(LaneStart::read));
    }

    WireWriter writeTo(WireWriter out) {
      return out.int64(id).int64(firstWindow).list(lanes, (to, lane) -> lane.writeTo(to));
    }
  }

  final Question question;

  private final Set<Integer> answered = new HashSet<>();
  private final Map<Integer, LaneStart> lanes = new TreeMap<>();
  private long firstWindow = Micros.NEVER;

  RemovalSurvey(Question question) {
    this.question = question;
  }

  void take(int member, OldestHistory answer) {
    if (answer.id() == question.id() && answered.add(member)) {
      firstWindow = Math.min(firstWindow, answer.firstWindow());
      answer.lanes().forEach(lane -> lanes.merge(lane.lane(), lane, LaneStart::and));
    }
  }

  int[] silentAmong(IntStream members) {
    return members.filter(member -> !answered.contains(member)).toArray();
  }

  /**
   * The first window that can still be served in full, or {@code BEGINNING} if the gap is not to be
   * given up. Events from before {@code keptFromMicros} are no reason to, since the asker's own
   * {@code keep} is about to pass their windows.
   */
  long removedBefore(InfluenceBounds influence, long keptFromMicros) {
    long eventsRemovedUpTo =
        lanes.values().stream()
            .mapToLong(lane -> Math.min(lane.lacksUpToMicros(), lane.removedUpToMicros()))
            .max()
            .orElse(Micros.BEGINNING);
    long available =
        Math.min(firstWindow, influence.roundUp(eventsRemovedUpTo + 1) + influence.warmUpMicros());
    return eventsRemovedUpTo > keptFromMicros && available > question.gapFromMicros()
        ? available + influence.marginMicros()
        : Micros.BEGINNING;
  }
}
