package io.tidemark.gossip;

import io.tidemark.host.AtomicFiles;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps on disk how far each column's windows are stored. Gossip forgets that when all nodes stop
 * at once, and a partition whose owners have no archive yet would then be computed from the start
 * of history. A file that is old, missing or damaged only makes such a replay longer.
 */
public final class SavedClusterProgress {
  private static final String PATH = "progress/stored";
  private static final long PERIOD_MICROS = 10 * Micros.SECOND;

  private final Host host;
  private final ClusterProgress progress;
  private final Worker worker;
  private long[] saved;
  private boolean saving;

  private SavedClusterProgress(Host host, ClusterProgress progress) {
    this.host = host;
    this.progress = progress;
    worker = host.worker("progress", host.loop());
    saved = storedByColumn();
  }

  /** Blocks while it adds what the disk has to {@code progress}, which it saves from then on. */
  public static void keep(Host host, ClusterProgress progress) throws IOException {
    List<Long> times =
        AtomicFiles.readChecked(host.disk(), PATH, in -> in.list(WireReader::int64))
            .orElse(List.of());
    if (times.size() == host.layout().columns()) {
      IntStream.range(0, times.size())
          .forEach(column -> progress.columnStored(column, times.get(column)));
    }
    host.loop().every(PERIOD_MICROS, new SavedClusterProgress(host, progress)::saveIfChanged);
  }

  private long[] storedByColumn() {
    return IntStream.range(0, host.layout().columns())
        .mapToLong(progress::storedBeforeMicros)
        .toArray();
  }

  private void saveIfChanged() {
    long[] stored = storedByColumn();
    if (saving || Arrays.equals(stored, saved)) {
      return;
    }
    saving = true;
    WireWriter content =
        new WireWriter().list(Arrays.stream(stored).boxed().toList(), WireWriter::int64);
    worker.attempt(
        () -> {
          AtomicFiles.replaceChecked(host.disk(), PATH, content);
          return stored;
        },
        written -> {
          saving = false;
          saved = written;
        },
        failure -> saving = false);
  }
}
