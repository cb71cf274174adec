package io.tidemark.route;

import io.tidemark.time.Micros;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The rounds that a relay has made in the last {@link Feeds#BACKLOG_MICROS}, numbered like the
 * records of a log. Each owner reads them at its own pace.
 */
final class Backlog {
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private final long mostBytes;
  private long end;
  private long bytes;
  private long droppedReach = Micros.BEGINNING;

  Backlog(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** The newest round is always kept, however large it is. */
  void add(Round round) {
    rounds.put(end++, round);
    bytes += round.bytes();
    while (rounds.size() > 1
        && (bytes > mostBytes || round.madeAt() - get(start()).madeAt() > Feeds.BACKLOG_MICROS)) {
      Round oldest = rounds.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      droppedReach = oldest.reach();
    }
  }

  /** The number of the oldest round that is kept. */
  long start() {
    return end - rounds.size();
  }

  /** The number that the next round will get. */
  long end() {
    return end;
  }

  Round get(long number) {
    return rounds.get(number);
  }

  /** The highest {@code earliest} in the rounds that are no longer kept. */
  long droppedReach() {
    return droppedReach;
  }

  /** The first round that may have events at or after a time; or else the newest, for its mark. */
  long seek(long fromMicros) {
    long number = Math.max(start(), end - 1);
    while (number > start() && get(number - 1).reach() >= fromMicros) {
      number--;
    }
    return number;
  }
}
