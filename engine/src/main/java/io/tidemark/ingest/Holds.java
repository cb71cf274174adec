package io.tidemark.ingest;

import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Producers' requests to keep this node's frontier back. Each lapses a horizon after it was set.
 */
public final class Holds {
  private static final Logger LOG = LoggerFactory.getLogger(Holds.class);

  static final int MOST = 4_096;
  static final int MOST_BY_TOKEN = 1_024;

  /**
   * In each horizon. A token that places and lifts without end must not fill the disk with logs.
   */
  private static final int MOST_LOG_LINES_BY_TOKEN = 100;

  /**
   * @param token the name of the token that placed it, or last moved it
   */
  public record Hold(long from, String token, long lapsesAt) {}

  private final String node;
  private final Loop loop;
  private final long horizon;

  /** By name, in the order in which they lapse. */
  private final Map<String, Hold> holds = new LinkedHashMap<>();

  private final Map<String, Integer> countByToken = new HashMap<>();
  private final TreeMap<Long, Integer> countByFrom = new TreeMap<>();
  private final Map<String, Integer> logLines = new TreeMap<>();
  private long logLinesResetAt = Long.MIN_VALUE;

  Holds(String node, Loop loop, long horizon) {
    this.node = node;
    this.loop = loop;
    this.horizon = horizon;
  }

  /** Returns null once the hold is in place. */
  Receipt.Refused place(String name, long from, String token) {
    dropLapsed();
    Hold old = holds.get(name);
    if (old == null && holds.size() >= MOST) {
      return tooMany("This node", MOST);
    }
    if (old == null || !old.token().equals(token)) {
      if (countByToken.getOrDefault(token, 0) >= MOST_BY_TOKEN) {
        return tooMany("On this node, the token '" + token + "'", MOST_BY_TOKEN);
      }
      log(token, "placed the hold '" + name + "' at " + from + ", and all finals wait for it");
    }
    remove(name);
    Hold hold = new Hold(from, token, loop.now() + horizon);
    holds.put(name, hold);
    count(hold, 1);
    return null;
  }

  public boolean lift(String name, String token) {
    dropLapsed();
    boolean existed = remove(name);
    if (existed) {
      log(token, "lifted the hold '" + name + "'");
    }
    return existed;
  }

  public Map<String, Hold> byName() {
    dropLapsed();
    return new TreeMap<>(holds);
  }

  /** The furthest that the frontier may go. No hold keeps it more than a horizon back. */
  long limit(long passed) {
    dropLapsed();
    return holds.isEmpty()
        ? Micros.NEVER
        : Math.min(Micros.NEVER, Math.max(countByFrom.firstKey(), passed - horizon));
  }

  private void dropLapsed() {
    while (!holds.isEmpty()) {
      Map.Entry<String, Hold> oldest = holds.entrySet().iterator().next();
      if (oldest.getValue().lapsesAt() > loop.now()) {
        return;
      }
      remove(oldest.getKey());
    }
  }

  private boolean remove(String name) {
    Hold removed = holds.remove(name);
    if (removed != null) {
      count(removed, -1);
    }
    return removed != null;
  }

  private void count(Hold hold, int change) {
    countByToken.merge(hold.token(), change, Holds::sumUnlessZero);
    countByFrom.merge(hold.from(), change, Holds::sumUnlessZero);
  }

  private static Integer sumUnlessZero(int count, int change) {
    return count + change == 0 ? null : count + change;
  }

  private void log(String token, String deed) {
    if (loop.now() >= logLinesResetAt) {
      logLinesResetAt = loop.now() + horizon;
      logLines.clear();
    }
    int lines = logLines.merge(token, 1, Integer::sum);
    if (lines < MOST_LOG_LINES_BY_TOKEN) {
      LOG.info("{}: The token '{}' {}.", node, token, deed);
    } else if (lines == MOST_LOG_LINES_BY_TOKEN) {
      LOG.warn("{}: The token '{}' changes too many holds to log. See /v1/status.", node, token);
    }
  }

  private static Receipt.Refused tooMany(String who, int limit) {
    return new Receipt.Refused(
        Refusal.OVERLOADED, who + " has " + limit + " holds, its limit. Lift some.");
  }
}
