package io.tidemark.lane.fenced;

import io.tidemark.lane.store.LaneLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The entries that this node has appended as leader, and does not yet know to be committed. They
 * outlast a hand-over, because the next leader commits them.
 */
final class Unconfirmed {
  private record Appended(Position at, long since, Consumer<Boolean> done) {}

  private final Deque<Appended> entries = new ArrayDeque<>();
  private final AwakeClock clock;

  Unconfirmed(AwakeClock clock) {
    this.clock = clock;
  }

  void add(Position at, Consumer<Boolean> done) {
    entries.add(new Appended(at, clock.now(), done));
  }

  long longestWait() {
    return entries.isEmpty() ? 0 : clock.now() - entries.peek().since();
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
