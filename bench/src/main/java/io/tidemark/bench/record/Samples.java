package io.tidemark.bench.record;

import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.Workload;
import io.tidemark.result.PairCounts;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The light probes beside the main load, as they were seen. The check judges them afterwards. */
public record Samples(Queue<Authorization> authorizations, Queue<Provisional> provisionals) {
  /** Keys that each subscriber watches for provisional totals. */
  public static final int WATCHED_PER_REGION = 3;

  /** So few that a provisional count and sum tell which of them are in. */
  private static final double WATCHED_AUTHORIZATIONS_PER_WINDOW = 4;

  /** One authorization's own pairs, as they were called final at {@code timeMicros}. */
  public record Authorization(long serial, long timeMicros, Stamp stamp, PairCounts pairs) {}

  /** A watched merchant's totals, as a subscriber had them at {@code timeMicros}. */
  public record Provisional(int merchant, long window, long timeMicros, long count, long sum) {}

  public static List<Integer> watched(TrafficModel traffic) {
    return traffic.quietMerchants(
        Workload.REGIONS * WATCHED_PER_REGION, WATCHED_AUTHORIZATIONS_PER_WINDOW);
  }

  public Samples() {
    this(new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>());
  }
}
