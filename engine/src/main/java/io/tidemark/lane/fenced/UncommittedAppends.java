package io.tidemark.lane.fenced;

import io.tidemark.lane.store.LaneLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The entries that this node has appended as leader, and does not yet know to be committed. They
 * outlast a hand-over, because the next leader commits them.
 */
final class UncommittedAppends {
  private record Appended(LogPosition at, long sinceMicros, Consumer<Boolean> done) {}

  private final Deque<Appended> entries = new ArrayDeque<>();
  private final AwakeClock clock;

  UncommittedAppends(AwakeClock clock) {
    this.clock = clock;
  }

  void add(LogPosition at, Consumer<Boolean> done) {
    entries.add(new Appended(at, clock.nowMicros(), done));
  }

  long longestWaitMicros() {
    return entries.isEmpty() ? 0 : clock.nowMicros() - entries.peek().sinceMicros();
  }

  /** Answers for those whose places in the log are committed, whether by them or by others. */
  void confirm(LaneLog log) {
    while (!entries.isEmpty() && entries.peek().at().number() <= log.committed()) {
      Appended oldest = entries.poll();
      long number = oldest.at().number();
      oldest.done().accept(number >= log.base() && log.termAt(number) == oldest.at().term());
    }
  }

  void abandon() {
    while (!entries.isEmpty()) {
      entries.poll().done().accept(false);
    }
  }
}
