package io.tidemark.owner.answers;

import io.tidemark.query.Query;
import io.tidemark.time.Loop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts each token's look-ups of old events in one shard. It lets no more be open than the shard
 * has just shown that it answers before their readers ask elsewhere.
 */
final class OpenSearches {
  /** So many may be open however slow the last was, since one search can serve them all. */
  static final int LEAST_OPEN = 256;

  private static final long IN_TIME_MICROS = Query.FindEvent.CONFIRMATION_MICROS;

  /** One look-up, from its arrival to its end. */
  final class Search {
    private final String token;
    private final Line line;
    private final int place;
    private final long cameAtMicros = loop.nowMicros();

    private Search(String token, Line line) {
      this.token = token;
      this.line = line;
      place = ++line.open;
    }

    /** To be called once. One that was withdrawn shows only that it would have taken longer. */
    void end(boolean isAnswered) {
      long inTime = place * IN_TIME_MICROS / Math.max(1, loop.nowMicros() - cameAtMicros);
      line.mostOpen = isAnswered ? inTime : Math.min(line.mostOpen, inTime);
      if (--line.open == 0) {
        lines.remove(token);
      }
    }
  }

  private static final class Line {
    int open;
    long mostOpen = Long.MAX_VALUE;
  }

  private final Loop loop;
  private final Map<String, Line> lines = new HashMap<>();

  OpenSearches(Loop loop) {
    this.loop = loop;
  }

  /** Null if it would be answered too late. */
  @Nullable Search tryBegin(String token) {
    Line line = lines.computeIfAbsent(token, unused -> new Line());
    return line.open < Math.max(LEAST_OPEN, line.mostOpen) ? new Search(token, line) : null;
  }
}
