package io.tidemark.owner;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.history.Catalog;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.state.OwnerMemory;
import io.tidemark.owner.state.ShardContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Computes the archives of some partitions from events that no cluster feeds, for an import. It is
 * an ordinary group of shards, so the archives are those that owners would have written. Used on
 * the host's loop.
 */
public final class ArchiveBuilder {
  private final Group group;

  /**
   * Each catalog must be one gap, which it fills. It takes events once the host has run all its
   * tasks.
   */
  public ArchiveBuilder(Host host, List<Catalog> archives) {
    var memory = new OwnerMemory(host.memory());
    group = new Group(host);
    group.makeShards(
        archives.stream()
            .map(archive -> new ShardContext(host, archive, host.loop(), memory))
            .toList());
    for (ShardHandle handle : group.shards()) {
      handle.tell(shard -> shard.openForGap(handle.context.catalog.coverage().range()));
    }
  }

  /** Takes events of its partitions, after which all before that frontier have come. */
  public void take(EventColumns events, long frontierMicros) {
    Map<Integer, EventColumns> byPartition = new TreeMap<>();
    for (int row = 0; row < events.count(); row++) {
      byPartition
          .computeIfAbsent(events.partition(row), first -> new EventColumns())
          .add(events, row);
    }
    byPartition.forEach((partition, own) -> group.events(partition, SavedBatch.of(own)));
    group.shards().forEach(shard -> shard.deliver(frontierMicros, false));
  }

  /** Whether some shard has events that it has not worked through. */
  public boolean isBehind() {
    return group.backlogBytes() > 0;
  }

  private static final class Group extends ShardGroup {
    Group(Host host) {
      super(
          host,
          (partitions, from, sink) -> {
            throw new IllegalStateException("An import has no feeds.");
          });
    }

    @Override
    void damaged(int partition, DamagedException damage) {
      host.halt("A scratch file is damaged.", damage);
    }

    @Override
    public long leadMicros() {
      return settings.horizonMicros();
    }
  }
}
