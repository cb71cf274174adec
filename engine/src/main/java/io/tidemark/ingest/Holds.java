package io.tidemark.ingest;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.Map;
import java.util.TreeMap;

/**
 * Producers' requests to keep this node's frontier back. Each lapses a horizon after it was set.
 */
public final class Holds {
  private static final int MOST = 10_000;

  private record Hold(long from, long lapsesAt) {}

  private final Loop loop;
  private final long horizon;
  private final Map<String, Hold> holds = new TreeMap<>();

  Holds(Loop loop, long horizon) {
    this.loop = loop;
    this.horizon = horizon;
  }

  /** Returns false if there are too many. */
  boolean place(String name, long from) {
    if (current().size() >= MOST && !holds.containsKey(name)) {
      return false;
    }
    holds.put(name, new Hold(from, loop.now() + horizon));
    return true;
  }

  public boolean lift(String name) {
    return current().remove(name) != null;
  }

  public Map<String, Long> byName() {
    Map<String, Long> times = new TreeMap<>();
    current().forEach((name, hold) -> times.put(name, hold.from()));
    return times;
  }

  /** The furthest that the frontier may go. No hold keeps it more than a horizon back. */
  long limit(long passed) {
    long limit = Micros.NEVER;
    for (Hold hold : current().values()) {
      limit = Math.min(limit, Math.max(hold.from(), passed - horizon));
    }
    return limit;
  }

  private Map<String, Hold> current() {
    if (!holds.isEmpty()) {
      holds.values().removeIf(hold -> hold.lapsesAt() <= loop.now());
    }
    return holds;
  }
}
