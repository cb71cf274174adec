package io.tidemark.route;

import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A relay's last few rounds, so that an owner who has missed only a little can join at once. */
final class Replay {
  private static final long LONGEST = 2 * Micros.SECOND;

  private final Deque<Round> rounds = new ArrayDeque<>();
  private final long mostBytes;
  private long bytes;
  private long droppedReach = Micros.BEGINNING;

  Replay(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  void add(Round round) {
    rounds.add(round);
    bytes += round.bytes();
    while (bytes > mostBytes || round.madeAt() - rounds.getFirst().madeAt() > LONGEST) {
      Round oldest = rounds.remove();
      bytes -= oldest.bytes();
      droppedReach = oldest.reach();
      if (rounds.isEmpty()) {
        return;
      }
    }
  }

  /** The highest {@code earliest} that can no longer be replayed. */
  long droppedReach() {
    return droppedReach;
  }

  /** The rounds that may have events at or after {@code from}. */
  List<Round> since(long from) {
    return rounds.stream().filter(round -> round.reach() >= from && round.bytes() > 0).toList();
  }
}
