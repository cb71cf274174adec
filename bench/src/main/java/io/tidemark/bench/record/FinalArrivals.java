package io.tidemark.bench.record;

import io.tidemark.bench.workload.Workload;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When each window's finals of one stage had reached the subscribers. Any thread may use it. */
public final class FinalArrivals {
  /**
   * How far one window's finals have come.
   *
   * @param lastMicros when the last subscriber so far had all of it
   * @param lastCold the same for the partitions without a hot key, and {@code lastHot} for those
   *     with
   */
  public record Arrival(int subscribers, long lastMicros, long lastCold, long lastHot) {
    Arrival and(Arrival other) {
      return new Arrival(
          subscribers + other.subscribers,
          Math.max(lastMicros, other.lastMicros),
          Math.max(lastCold, other.lastCold),
          Math.max(lastHot, other.lastHot));
    }

    public boolean isComplete() {
      return subscribers == Workload.REGIONS;
    }
  }

  private static final Arrival NONE = new Arrival(0, 0, 0, 0);

  private final NavigableMap<Long, Arrival> arrivals = new TreeMap<>();

  public synchronized void add(long window, Arrival arrival) {
    arrivals.merge(window, arrival, Arrival::and);
  }

  public synchronized Arrival of(long window) {
    return arrivals.getOrDefault(window, NONE);
  }

  public synchronized NavigableMap<Long, Arrival> all() {
    return new TreeMap<>(arrivals);
  }
}
