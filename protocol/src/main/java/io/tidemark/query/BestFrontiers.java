package io.tidemark.query;

import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest frontier among each partition's owners, while that is old. A hold or a stall makes
 * every answer stale. Readers of totals would then ask all regions every time, to learn that none
 * is better. So one ask at a time finds that out for all of them.
 */
final class BestFrontiers {
  private static final long PERIOD_MICROS = 500 * Micros.MILLI;
  private static final long VALID_MICROS = 4 * PERIOD_MICROS;

  private static final class Entry {
    long frontierMicros;
    long heardAtMicros = Micros.BEGINNING;
    boolean asking;
  }

  private final HedgedReads reads;
  private final Map<Integer, Entry> byPartition = new HashMap<>();

  BestFrontiers(HedgedReads reads) {
    this.reads = reads;
  }

  /** For a stale answer: whether no owner has lately been much further. */
  boolean isAsGoodAsAny(Query.RecentTotals query, Answer.Blocks answer) {
    Entry entry = byPartition.computeIfAbsent(query.partition(), first -> new Entry());
    long ageMicros = reads.loop().nowMicros() - entry.heardAtMicros;
    if (ageMicros > PERIOD_MICROS && !entry.asking) {
      entry.asking = true;
      // A key's result is heard from all owners if it is stale. So far ahead, it costs them
      // nothing.
      long window = reads.layout().settings().windowOf(Micros.NEVER - 1);
      reads.ask(
          new Query.KeyResult(query.partition(), query.keys().get(0), window),
          0,
          best -> {
            entry.asking = false;
            entry.frontierMicros = CompleteBefore.of(best);
            entry.heardAtMicros = reads.loop().nowMicros();
          });
    }
    return ageMicros < VALID_MICROS
        && CompleteBefore.of(answer) >= entry.frontierMicros - HedgedReads.HEDGE_MICROS;
  }
}
