package io.tidemark.liveview;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Lets an owner work on only so many keys of fresh reads at a time. Their messages and their jobs'
 * ends take no turns on the loop, so this is what bounds the wait of events behind them. Other
 * queries wait here, at no cost. Used on the node's loop.
 */
final class FreshTurns {
  /** The loop is one thread, so this does not grow with the cores. */
  private static final int MOST_KEYS = 2_048;

  /** Keys whose tails are on a long way cost the loop nothing meanwhile. */
  private static final int KEYS_PER_MILLI_OF_TRIP = 32;

  /** One query, from its arrival until all work on it is over. */
  final class Turn {
    private final Line line;
    private final int keys;
    private final Runnable begin;
    private final long cameAtMicros = host.loop().nowMicros();

    private Turn(Line line, int keys, Runnable begin) {
      this.line = line;
      this.keys = keys;
      this.begin = begin;
    }

    /** It does nothing to a query that has begun. */
    void withdraw() {
      if (line.waiting.remove(this)) {
        goOn();
      }
    }

    /** To be called once, for a query that has begun. */
    void end() {
      line.begunKeys -= keys;
      goOn();
    }
  }

  /** One token's queries. */
  private static final class Line {
    final Set<Turn> waiting = new LinkedHashSet<>();
    int begunKeys;
  }

  private final Host host;
  private final TailFetcher fetcher;
  private final Map<String, Line> lines = new LinkedHashMap<>();

  /** Nothing begins while the fetcher is stalled. {@link #goOn} must be called when that ends. */
  FreshTurns(Host host, TailFetcher fetcher) {
    this.host = host;
    this.fetcher = fetcher;
  }

  /** Whether a further query of that token would be answered too late to be of use. */
  boolean isFull(String token) {
    Line line = lines.get(token);
    return line != null
        && !line.waiting.isEmpty()
        && host.loop().nowMicros() - line.waiting.iterator().next().cameAtMicros
            > Timing.RETRY_MICROS;
  }

  /** {@code begin} may be called at once, and must not end any turn before it returns. */
  Turn take(String token, int keys, Runnable begin) {
    Line line = lines.computeIfAbsent(token, unused -> new Line());
    Turn turn = new Turn(line, keys, begin);
    line.waiting.add(turn);
    goOn();
    return turn;
  }

  /** The tokens that are reading have equal parts, and each may have one query in any case. */
  void goOn() {
    lines.values().removeIf(line -> line.begunKeys == 0 && line.waiting.isEmpty());
    long mostKeys = MOST_KEYS + KEYS_PER_MILLI_OF_TRIP * fetcher.longestTripMicros() / Micros.MILLI;
    for (Line line : lines.values()) {
      while (!line.waiting.isEmpty()
          && (long) line.begunKeys * lines.size() < mostKeys
          && !fetcher.isStalled()) {
        Turn turn = line.waiting.iterator().next();
        line.waiting.remove(turn);
        line.begunKeys += turn.keys;
        turn.begin.run();
      }
    }
  }
}
