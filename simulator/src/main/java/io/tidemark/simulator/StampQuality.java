package io.tidemark.simulator;

import io.tidemark.simulator.check.ReceiptChecker;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * How well stamps tell which batches arrived together. Any two that reached the cluster within the
 * setting {@code within} of each other, by true time, stand for a pair.
 */
final class StampQuality implements ReceiptChecker.StampWatcher {
  private record Stamped(long arrivalMicros, Stamp stamp) {}

  private final long withinMicros;
  private final List<Stamped> all = new ArrayList<>();

  StampQuality(long withinMicros) {
    this.withinMicros = withinMicros;
  }

  @Override
  public void stamped(long arrivalMicros, Stamp stamp) {
    all.add(new Stamped(arrivalMicros, stamp));
  }

  /**
   * Of the batches that arrived between two times: their stamps' mean width, and how many of a
   * million pairs are not even possible by their stamps, or are not likely by their midpoints.
   */
  Map<String, Double> figures(long fromMicros, long toMicros) {
    List<Stamped> batches =
        all.stream()
            .filter(one -> one.arrivalMicros >= fromMicros && one.arrivalMicros < toMicros)
            .sorted(Comparator.comparingLong(Stamped::arrivalMicros))
            .toList();
    SplittableRandom random = new SplittableRandom(fromMicros);
    long pairs = 0;
    long impossible = 0;
    long unlikely = 0;
    int end = 0;
    for (int first = 0; first < batches.size(); first++) {
      Stamped one = batches.get(first);
      while (end < batches.size()
          && batches.get(end).arrivalMicros - one.arrivalMicros <= withinMicros) {
        end++;
      }
      if (end > first + 1) {
        Stamp other = batches.get(random.nextInt(first + 1, end)).stamp;
        long gapMicros =
            Math.max(other.earliest() - one.stamp.latest(), one.stamp.earliest() - other.latest());
        pairs++;
        impossible += gapMicros > withinMicros ? 1 : 0;
        unlikely += Math.abs(other.midpoint() - one.stamp.midpoint()) > withinMicros ? 1 : 0;
      }
    }
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put(
        "stamp_us", batches.stream().mapToLong(one -> one.stamp.uncertainty()).average().orElse(0));
    figures.put("pairs_lost_ppm", 1e6 * impossible / Math.max(1, pairs));
    figures.put("pairs_unlikely_ppm", 1e6 * unlikely / Math.max(1, pairs));
    return figures;
  }
}
