package io.tidemark.ingest;

import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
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
  private final Map<String, Hold> holds = new TreeMap<>();
  private final Map<String, Integer> logLines = new TreeMap<>();
  private long logLinesResetAt = Long.MIN_VALUE;

  Holds(String node, Loop loop, long horizon) {
    this.node = node;
    this.loop = loop;
    this.horizon = horizon;
  }

  /** Returns null once the hold is in place. */
  Receipt.Refused place(String name, long from, String token) {
    Hold old = current().get(name);
    if (old == null && holds.size() >= MOST) {
      return tooMany("This node", MOST);
    }
    if (old == null || !old.token().equals(token)) {
      if (holds.values().stream().filter(hold -> hold.token().equals(token)).count()
          >= MOST_BY_TOKEN) {
        return tooMany("On this node, the token '" + token + "'", MOST_BY_TOKEN);
      }
      log(token, "placed the hold '" + name + "' at " + from + ", and all finals wait for it");
    }
    holds.put(name, new Hold(from, token, loop.now() + horizon));
    return null;
  }

  public boolean lift(String name, String token) {
    boolean existed = current().remove(name) != null;
    if (existed) {
      log(token, "lifted the hold '" + name + "'");
    }
    return existed;
  }

  public Map<String, Hold> byName() {
    return new TreeMap<>(current());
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
