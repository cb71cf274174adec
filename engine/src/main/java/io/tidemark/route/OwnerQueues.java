package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.route.stream.OwnerLag;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Where an {@link OwnerLag} begins: the age of the work that waits in each of a sink's shards. */
final class OwnerQueues {
  private record Standing(long micros, long worstMicros, boolean isLast) {}

  private final Host host;
  private final PartitionSet partitions;
  private final FeedSink sink;
  private final List<OverloadDetector> detectors = new ArrayList<>();

  /** What each partition has been fed since the last look. */
  private final Int2LongOpenHashMap fedBytes = new Int2LongOpenHashMap();

  private List<OwnerLag> lags = List.of();
  private long lookedAtMicros = Micros.BEGINNING;

  OwnerQueues(Host host, PartitionSet partitions, FeedSink sink) {
    this.host = host;
    this.partitions = partitions;
    this.sink = sink;
    partitions.stream()
        .forEach(
            partition ->
                detectors.add(
                    new OverloadDetector(
                        host,
                        () -> sink.workedBeforeMicros(partition),
                        () -> sink.backlogBytes(partition))));
  }

  void fed(int partition, long bytes) {
    fedBytes.addTo(partition, bytes);
  }

  /** A partition that is catching up has none, however late its events are. */
  List<OwnerLag> lags(long frontierMicros, LongSupplier upstreamMicros) {
    long now = host.loop().nowMicros();
    if (now - lookedAtMicros >= 2 * Timing.BATCH_MICROS) {
      lookedAtMicros = now;
      lags = look(frontierMicros, upstreamMicros.getAsLong());
    }
    return lags;
  }

  private List<OwnerLag> look(long frontierMicros, long upstreamMicros) {
    Map<Standing, List<Integer>> alike = new LinkedHashMap<>();
    for (int i = 0; i < partitions.size(); i++) {
      int partition = partitions.get(i);
      OverloadDetector detector = detectors.get(i);
      detector.fed(fedBytes.put(partition, 0), frontierMicros);
      long micros = OwnerLag.rounded(detector.waitMicros());
      if (!detector.isCatchingUp()) {
        long lateMicros = Math.max(0, upstreamMicros - detector.slackMicros());
        alike
            .computeIfAbsent(
                new Standing(
                    micros, OwnerLag.rounded(micros + lateMicros), sink.isLastOwnerOf(partition)),
                unused -> new ArrayList<>())
            .add(partition);
      }
    }
    List<OwnerLag> found = new ArrayList<>();
    if (!alike.isEmpty() && sink.maySlowIngest()) {
      alike.forEach(
          (standing, some) ->
              found.add(
                  new OwnerLag(
                      host.self(),
                      PartitionSet.of(some.stream().mapToInt(partition -> partition)),
                      standing.micros(),
                      standing.worstMicros(),
                      standing.isLast())));
    }
    return found;
  }
}
