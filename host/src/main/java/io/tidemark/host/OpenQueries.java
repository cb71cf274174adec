package io.tidemark.host;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts open queries by their tokens' names. Once there are too many in all, a token that has only
 * a few may still open more, so that no token can shut out another.
 */
public final class OpenQueries {
  private static final int ALWAYS_ALLOWED = 1_000;

  private final int limit;
  private final Map<String, Integer> byToken = new HashMap<>();
  private int total;

  public OpenQueries(int limit) {
    this.limit = limit;
  }

  public boolean tryOpen(String token) {
    if (total >= limit && byToken.getOrDefault(token, 0) >= ALWAYS_ALLOWED) {
      return false;
    }
    total++;
    byToken.merge(token, 1, Integer::sum);
    return true;
  }

  public void close(String token) {
    total--;
    byToken.compute(token, (name, open) -> open == 1 ? null : open - 1);
  }
}
