package io.tidemark.owner;

import io.tidemark.history.Catalog;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Gives out the events that a frozen owner has, so that lanes which have lost them can save them
 * again. A partition whose shard was open is read through its shard, and any other from its
 * archive. Used on the node's loop.
 */
final class Salvage {
  private final Host host;
  private final Archives archives;
  private final IntFunction<Optional<ShardHandle>> frozenShardOf;

  Salvage(Host host, Archives archives, IntFunction<Optional<PartitionGroup>> groupOf) {
    this.host = host;
    this.archives = archives;
    this.frozenShardOf =
        partition ->
            groupOf
                .apply(partition)
                .filter(ShardGroup::isFrozen)
                .map(group -> group.shard(partition));
  }

  /** As {@link Owner#salvageable}. */
  Optional<NavigableMap<Integer, Ranges>> survey() {
    NavigableMap<Integer, Ranges> found = new TreeMap<>();
    for (Catalog catalog : archives.catalogs()) {
      Ranges times = catalog.coverage().present();
      Optional<ShardHandle> shard = frozenShardOf.apply(catalog.id().number());
      if (shard.isPresent()) {
        if (shard.get().unstoredTimes().isEmpty()) {
          return Optional.empty();
        }
        times = times.with(shard.get().unstoredTimes().get());
      }
      times = times.without(catalog.coverage().gaps().with(catalog.damaged()));
      if (!times.isEmpty()) {
        found.put(catalog.id().number(), times);
      }
    }
    return Optional.of(found);
  }

  /** As {@link Owner#salvage}. */
  void read(
      int partition,
      SnapshotCursor cursor,
      long untilMicros,
      Consumer<Optional<SnapshotChunk>> done) {
    int maxBytes = host.tuning().get(SizeLimit.SNAPSHOT_CHUNK_BYTES);
    Snapshot.Reading<SnapshotChunk> reading =
        (snapshot, archive) -> snapshot.salvage(archive, cursor, untilMicros, maxBytes);
    ShardContext context = archives.context(partition);
    boolean needsColdStore =
        cursor.completeBeforeMicros() < context.catalog.coverage().cold().end();
    ShardJobs.Line line = needsColdStore ? ShardJobs.Line.COLD : ShardJobs.Line.SNAPSHOT;
    frozenShardOf
        .apply(partition)
        .ifPresentOrElse(
            shard ->
                shard.readSnapshot(
                    line,
                    Snapshot.Extent.from(cursor.completeBeforeMicros()),
                    Snapshot.bytesToMake(maxBytes),
                    reading,
                    done),
            () -> readArchive(context, line, reading, done));
  }

  private <T> void readArchive(
      ShardContext context,
      ShardJobs.Line line,
      Snapshot.Reading<T> reading,
      Consumer<Optional<T>> done) {
    Consumer<Optional<T>> reply = outcome -> host.loop().execute(() -> done.accept(outcome));
    Runnable fail = () -> reply.accept(Optional.empty());
    context.loop.execute(
        () ->
            new ShardJobs(context, damage -> fail.run())
                .tryToRead(
                    line,
                    archive -> reading.from(Snapshot.ofArchive(context), archive),
                    reply,
                    damage -> fail.run(),
                    error -> fail.run()));
  }
}
