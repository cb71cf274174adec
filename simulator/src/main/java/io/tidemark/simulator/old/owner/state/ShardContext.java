package io.tidemark.simulator.old.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import io.tidemark.simulator.old.owner.archive.Archive;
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




  public final Host host;
  public final Settings settings;
  public final int partition;
  public final Catalog catalog;
  public final Loop loop;
  public final ReadMemory readMemory;

  final WorkMemory workMemory;

  private final int sharers;
  private final Map<ShardJobs.Line, Worker> workers = new EnumMap<>(ShardJobs.Line.class);
  private final Map<String, Worker> longReadWorkers = new HashMap<>();

  public ShardContext(
      Host host, Catalog catalog, Loop loop, WorkMemory workMemory, ReadMemory readMemory) {

    this.readMemory = readMemory;
    this.workMemory = workMemory;
    this.host = host;
    this.settings = host.layout().settings();
    this.partition = catalog.id().number();
    this.catalog = catalog;
    this.loop = loop;
    this.sharers = Math.max(1, host.layout().partitionsOf(host.self()).length);
    for (ShardJobs.Line line : ShardJobs.Line.values()) {
      if (line != ShardJobs.Line.LONG_QUERY) {
        workers.put(
            line,
            host.worker("owner-" + line.name().toLowerCase(Locale.ROOT) + "-" + partition, loop));
      }
    }
  }

  /** One partition's even share of a budget for all of this node's. */
  public long shareOf(long budgetBytes) {
    return budgetBytes / sharers;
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
    return new Archive(host.disk(), catalog, settings, host.tableHash());
  }




}
