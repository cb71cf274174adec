package io.tidemark.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveFolder;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.time.Loop;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Where one partition is computed. It outlasts a rebuild, so that a new shard's jobs queue behind
 * the old one's writes. Used on that partition's loop.
 */
public final class ShardContext {
  public final Host host;
  public final Settings settings;
  public final int partition;
  public final ArchiveFolder folder;
  public final Loop loop;

  /** Later windows have not been stored for {@code keep} of running time. */
  final LongSupplier mayHaveAgedBeforeMicros;

  private final Map<ShardJobs.Line, Worker> workers = new EnumMap<>(ShardJobs.Line.class);

  public ShardContext(
      Host host, ArchiveFolder folder, Loop loop, LongSupplier mayHaveAgedBeforeMicros) {
    this.mayHaveAgedBeforeMicros = mayHaveAgedBeforeMicros;
    this.host = host;
    this.settings = host.layout().settings();
    this.partition = folder.partition();
    this.folder = folder;
    this.loop = loop;
    for (ShardJobs.Line line : ShardJobs.Line.values()) {
      workers.put(
          line,
          host.worker("owner-" + line.name().toLowerCase(Locale.ROOT) + "-" + partition, loop));
    }
  }

  Worker worker(ShardJobs.Line line) {
    return workers.get(line);
  }

  Archive openArchive() {
    return new Archive(host.disk(), settings, folder, host.tableHash());
  }

  /**
   * Deletes the archive, after the writes of a shard that has been closed. Any loop may call it.
   */
  public void deleteArchive() {
    loop.execute(
        () ->
            worker(ShardJobs.Line.WRITE)
                .submit(
                    () -> {
                      try (ArchiveWriter writer =
                          new ArchiveWriter(host.disk(), settings, folder)) {
                        writer.deleteAll();
                      }
                      return folder;
                    },
                    deleted -> {}));
  }
}
