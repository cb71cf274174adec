package io.tidemark.route;

import io.tidemark.host.DelayEstimator;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When a lane's entries would have been committed at this holder, had nothing queued. A follower
 * that is behind can't see that in its own log, so the home tells it how far it has committed.
 */
final class CommitTimes {
  private record Commit(long number, long dueAtMicros) {}

  private final Deque<Commit> commits = new ArrayDeque<>();
  private DelayEstimator transit = new DelayEstimator();
  private int start;
  private long heardAtMicros = Micros.BEGINNING;
  private long transitMicros;

  /** {@code homeStart} differs after each start of the home, as its monotonic clock does. */
  void note(int homeStart, long number, long sentAtMicros, long nowMicros) {
    if (homeStart != start) {
      start = homeStart;
      transit = new DelayEstimator();
      commits.clear();
    }
    heardAtMicros = nowMicros;
    transitMicros = transit.waitOf(nowMicros - sentAtMicros, nowMicros);
    commits.add(new Commit(number, nowMicros - transitMicros));
    while (commits.getFirst().dueAtMicros() < nowMicros - Timing.GIVE_UP_MICROS
        && commits.size() > 1) {
      commits.removeFirst();
    }
  }

  /** How late a reader is that has come so far. A lane without new events keeps nobody waiting. */
  long waitMicros(long position, long nowMicros) {
    if (nowMicros - heardAtMicros > Timing.SILENCE_MICROS) {
      return 0;
    }
    long micros = transitMicros;
    for (var newestFirst = commits.descendingIterator(); newestFirst.hasNext(); ) {
      Commit commit = newestFirst.next();
      if (commit.number() <= position) {
        break;
      }
      micros = Math.max(micros, nowMicros - commit.dueAtMicros());
    }
    return micros;
  }
}
