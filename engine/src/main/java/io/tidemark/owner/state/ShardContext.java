package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.owner.archive.Archive;
import io.tidemark.time.Loop;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Where one partition is computed. It outlasts a rebuild, so that a new shard's jobs queue behind
 * the old one's writes. Used on that partition's loop.
 */
public final class ShardContext {

  /** A read of the cold store mostly waits, and a long one must not hold up all others. */
  private static final int COLD_READS_AT_ONCE = 4;

  public final Host host;
  public final Settings settings;
  public final int partition;
  public final Catalog catalog;
  public final Loop loop;

  public final OwnerMemory memory;
  private final Map<ShardJobs.Line, Worker> workers = new EnumMap<>(ShardJobs.Line.class);
  private final Map<String, Worker> longReadWorkers = new HashMap<>();

  public ShardContext(Host host, Catalog catalog, Loop loop, OwnerMemory memory) {

    this.memory = memory;
    this.host = host;
    this.settings = host.layout().settings();
    this.partition = catalog.id().number();
    this.catalog = catalog;
    this.loop = loop;

    for (ShardJobs.Line line : ShardJobs.Line.values()) {
      String name = "owner-" + line.name().toLowerCase(Locale.ROOT) + "-" + partition;
      if (line == ShardJobs.Line.COLD) {
        workers.put(line, new ParallelWorkers(COLD_READS_AT_ONCE, () -> host.worker(name, loop)));
      } else if (line != ShardJobs.Line.LONG_QUERY) {
        workers.put(line, host.worker(name, loop));
      }
    }
  }

  Worker worker(ShardJobs.Line line) {
    return requireNonNull(workers.get(line));
  }

  /** Each token has a worker of its own for long reads, so that none waits for another's. */
  Worker worker(ShardJobs.Line line, String token) {
    return line == ShardJobs.Line.LONG_QUERY
        ? longReadWorkers.computeIfAbsent(
            token, name -> host.worker("owner-long_query-" + partition, loop))
        : worker(line);
  }

  Archive openArchive() {
    return new Archive(catalog, settings, host.tableHash()).sharing(memory.unpacked);
  }

  /** It also reads what only the cold store has. */
  Archive openColdArchive() {
    return new Archive(partition, catalog.coldReader(), settings, host.tableHash())
        .sharing(memory.unpacked);
  }

  public PartitionState newState() {
    return new PartitionState(settings, partition, host.tableHash());
  }
}
