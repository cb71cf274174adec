package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.ingest.PartitionLags;
import io.tidemark.route.stream.OwnerLag;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What a lane's home knows of the age of its unworked entries: each holder passes on the lags of
 * the owners that it feeds. One slow owner must not slow the producers, since the others give its
 * finals. So a partition has the lag that most of its owners have, or that of its last one.
 *
 * <p>An owner's finals wait for its latest lane, and each owner may have another. So the owners are
 * ranked by that, and this lane is charged with the partition's lag if it is that late at any.
 */
final class BackpressureSignal {
  /** A report that is not repeated lapses, since its withdrawal may be lost. */
  static final long LIFE_MICROS = Timing.SILENCE_MICROS;

  private record Report(List<OwnerLag> lags, long atMicros) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final Map<Integer, Report> heard = new HashMap<>();
  private PartitionLags agreed = PartitionLags.NONE;
  private long worstMicros;
  private long agreedAtMicros = Micros.BEGINNING;

  BackpressureSignal(Host host, FailureDetector failureDetector) {
    this.host = host;
    this.failureDetector = failureDetector;
  }

  void receive(int holder, List<OwnerLag> lags) {
    heard.put(holder, new Report(lags, host.loop().nowMicros()));
  }

  PartitionLags lags() {
    long now = host.loop().nowMicros();
    if (now - agreedAtMicros >= Timing.BATCH_MICROS / 2) {
      agreedAtMicros = now;
      heard.values().removeIf(report -> now - report.atMicros() >= LIFE_MICROS);
      worstMicros = 0;
      agreed = heard.isEmpty() ? PartitionLags.NONE : agree();
    }
    return agreed;
  }

  /** The longest lag of any partition, whichever lane it is due to. */
  long worstMicros() {
    lags();
    return worstMicros;
  }

  private PartitionLags agree() {
    Map<Integer, Map<Integer, OwnerLag>> byPartition = new HashMap<>();
    for (Report report : heard.values()) {
      for (OwnerLag lag : report.lags()) {
        for (int partition : lag.partitions().stream().toArray()) {
          byPartition
              .computeIfAbsent(partition, unused -> new HashMap<>())
              .merge(lag.owner(), lag, (one, other) -> one.micros() < other.micros() ? one : other);
        }
      }
    }
    Map<Integer, Long> lags = new TreeMap<>();
    byPartition.forEach(
        (partition, owners) -> {
          long micros = agreedMicros(partition, owners.values());
          worstMicros = Math.max(worstMicros, micros);
          long ownMicros = Math.min(micros, ownMicros(owners.values()));
          if (ownMicros >= OwnerLag.LEAST_MICROS) {
            lags.put(partition, ownMicros);
          }
        });
    return new PartitionLags(lags);
  }

  private long agreedMicros(int partition, Collection<OwnerLag> owners) {
    return owners.stream()
        .filter(lag -> lag.isLast() || mostLag(partition, owners, lag.worstMicros()))
        .mapToLong(OwnerLag::worstMicros)
        .max()
        .orElse(0);
  }

  /**
   * An owner that is far behind counts too, or the lanes that only it is late for would have no
   * limit, and would leave it further and further behind.
   */
  private static long ownMicros(Collection<OwnerLag> owners) {
    return owners.stream().mapToLong(OwnerLag::micros).max().orElse(0);
  }

  /**
   * Nodes in their slow start are expected to be slow, so most of the other nodes that compute the
   * partition must lag that much too.
   */
  private boolean mostLag(int partition, Collection<OwnerLag> owners, long micros) {
    Layout layout = host.layout();
    var slow =
        owners.stream().filter(lag -> lag.worstMicros() >= micros).map(OwnerLag::owner).toList();
    if (slow.size() <= layout.cluster().replicas() / 2) {
      return false;
    }
    long warmAndSlow = slow.stream().filter(node -> !failureDetector.isStarting(node)).count();
    long warmAndWell =
        IntStream.of(layout.owners(partition, failureDetector))
            .filter(node -> !failureDetector.isStarting(node) && !slow.contains(node))
            .count();
    return warmAndWell == 0 || warmAndSlow > warmAndWell;
  }
}
