package io.tidemark.gossip;

import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps on disk how far each column's windows are stored. Gossip forgets that when all nodes stop
 * at once, and a partition whose owners have no archive yet would then be computed from the start
 * of history. A file that is old, missing or damaged only makes such a replay longer.
 */
public final class SavedClusterProgress {
  private static final StateFile<List<Long>> FILE =
      new StateFile<>(
          "progress/stored",
          in -> in.list(Micros::read),
          (times, out) -> out.list(times, WireWriter::int64));

  private SavedClusterProgress() {}

  /** Blocks while it adds what the disk has to {@code progress}, which it saves from then on. */
  public static void keep(Host host, ClusterProgress progress) throws IOException {
    List<Long> times = FILE.read(host.disk()).orElse(List.of());
    if (times.size() == host.layout().columns()) {
      IntStream.range(0, times.size())
          .forEach(column -> progress.columnStored(column, times.get(column)));
    }
    StateSaver<List<Long>> saver = new StateSaver<>(host, FILE);
    host.loop()
        .every(
            10 * Timing.REFRESH_MICROS,
            () ->
                saver.save(
                    IntStream.range(0, host.layout().columns())
                        .mapToObj(progress::storedBeforeMicros)
                        .toList()));
  }
}
