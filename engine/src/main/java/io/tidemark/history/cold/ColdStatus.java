package io.tidemark.history.cold;

import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a node's series are in the cold store, as far as it has seen.
 *
 * @param storedBeforeMicros all that its disk has of earlier times is there. It may be {@code
 *     BEGINNING}
 * @param lagMicros how long the oldest of the rest has been waiting
 * @param problems why the last attempts have failed, in words
 */
public record ColdStatus(long storedBeforeMicros, long lagMicros, List<String> problems) {
  /** Of a series that is not this node's business. */
  static final ColdStatus NOTHING_TO_STORE = new ColdStatus(Micros.NEVER, 0, List.of());

  private static final int MAX_PROBLEMS = 10;

  public ColdStatus and(ColdStatus other) {
    return new ColdStatus(
        Math.min(storedBeforeMicros, other.storedBeforeMicros),
        Math.max(lagMicros, other.lagMicros),
        Stream.concat(problems.stream(), other.problems.stream())
            .distinct()
            .limit(MAX_PROBLEMS)
            .toList());
  }
}
