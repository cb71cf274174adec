package io.tidemark.route;

import io.tidemark.time.Micros;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The rounds that a relay has made in the last {@link Feeds#BACKLOG_MICROS}, numbered like the
 * records of a log. Each owner reads them at its own pace.
 *
 * <p>The numbers start at a random place, so a number also tells which relay it is from.
 */
final class Backlog {
  /**
   * Two numbers that are closer than this are from one relay: any other is 2^60 away on average.
   */
  private static final long NEAR_ROUNDS = 1 << 16;

  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private final long mostBytes;
  private long end;
  private long bytes;
  private long droppedReach = Micros.BEGINNING;

  Backlog(long mostBytes, long random) {
    this.end = 1 + (random >>> 2);
    this.mostBytes = mostBytes;
  }

  static boolean areOfOneRelay(long number, long other) {
    return Math.abs(number - other) < NEAR_ROUNDS;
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

  /** That of the newest round. */
  long frontier() {
    return rounds.isEmpty() ? Micros.BEGINNING : get(end - 1).mark().frontier();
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
