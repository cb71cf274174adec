package io.tidemark.lane.fenced;

import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The entries that this node has appended as leader, and does not yet know to be committed. They
 * outlast a hand-over, because the next leader commits them.
 */
final class UncommittedAppends {
  private record Appended(
      LogPosition at, long sinceMicros, long writtenAfterMicros, Consumer<Boolean> done) {}

  private final Deque<Appended> entries = new ArrayDeque<>();
  private final AwakeClock clock;
  private long quorumAtMicros = Micros.BEGINNING;

  UncommittedAppends(AwakeClock clock) {
    this.clock = clock;
  }

  void add(LogPosition at, long writtenAfterMicros, Consumer<Boolean> done) {
    entries.add(new Appended(at, clock.nowMicros(), writtenAfterMicros, done));
  }

  /** As {@link io.tidemark.lane.Lane#quorumAtMicros}. */
  long quorumAtMicros() {
    return quorumAtMicros;
  }

  long longestWaitMicros() {
    return entries.isEmpty() ? 0 : clock.nowMicros() - entries.peek().sinceMicros();
  }

  /** Answers for those whose places in the log are committed, whether by them or by others. */
  void confirm(LaneLog log) {
    while (!entries.isEmpty() && entries.peek().at().number() <= log.committed()) {
      Appended oldest = entries.poll();
      long number = oldest.at().number();
      boolean isCommitted = number >= log.base() && log.termAt(number) == oldest.at().term();
      if (isCommitted) {
        quorumAtMicros = Math.max(quorumAtMicros, oldest.writtenAfterMicros());
      }
      oldest.done().accept(isCommitted);
    }
  }

  void abandon() {
    while (!entries.isEmpty()) {
      entries.poll().done().accept(false);
    }
  }
}
