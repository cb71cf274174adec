package io.tidemark.owner;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.route.FeedPosition;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a new shard group's shards up to the point at which their feeds are opened. For each shard
 * it
 *
 * <ol>
 *   <li>asks the partition's other owners how they stand, which tells it how far back to start;
 *   <li>has the shard read its own archive;
 *   <li>fetches the rest from one of them ({@link SnapshotFetch}).
 * </ol>
 *
 * If no node can give a snapshot, the feeds start where the archive ends, and replay the lanes.
 * Used on the node's loop.
 */
final class CatchUp implements ShardGroup.State {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  /**
   * A fetch gets at most one chunk in this time, which is 40 MB/s with chunks of the usual size.
   */
  private static final long STEP_MICROS = Timing.TICK_MICROS / 2;

  /** How it ended, from best to worst. A shard group's outcome is the worst of its shards'. */
  enum Outcome {
    /** The shard is level with another node's. */
    INSTALLED,
    /** No other node gives the partition's finals. */
    ALONE,
    /** Other nodes give them, but none gave a snapshot. */
    REFUSED,
    /** A snapshot came too slowly for the rate of the partition. */
    OUTRUN,
    /** The shard may have been given wrong events, and must be made again. */
    MISMATCH
  }

  private final Host host;
  private final OtherOwners others;
  private final ChunkShares shares;
  private final PartitionGroup group;
  private final Consumer<ShardHandle> openShard;
  private final long startedAtMicros;
  private final Set<Integer> opened = new HashSet<>();
  private final Map<Integer, SnapshotFetch> fetches = new TreeMap<>();
  private final Cancellable timer;

  /** The group is told in a later turn where its feeds must start, unless this is closed first. */
  CatchUp(
      OtherOwners others,
      ChunkShares shares,
      PartitionGroup group,
      Consumer<ShardHandle> openShard) {
    this.host = group.host;
    this.others = others;
    this.shares = shares;
    this.group = group;
    this.openShard = openShard;
    this.startedAtMicros = host.loop().nowMicros();
    this.timer = host.loop().every(STEP_MICROS, this::step);
    for (ShardHandle shard : group.shards()) {
      others.announce(shard.partition(), OtherOwners.OwnerStatus.STARTING);
    }
  }

  Optional<SnapshotFetch> fetch(int partition) {
    return Optional.ofNullable(fetches.get(partition));
  }

  /** The lowest frontier among the shards that are open, or {@code NEVER}. */
  long frontierMicros() {
    return group.shards().stream()
        .flatMap(shard -> fetch(shard.partition()).stream())
        .mapToLong(fetch -> fetch.position().frontier().micros())
        .min()
        .orElse(Micros.NEVER);
  }

  private void step() {
    long finished = fetches.values().stream().filter(fetch -> !fetch.needsChunks()).count();
    shares.set(
        this,
        group.shards().size() - (int) finished,
        fetches.values().stream().anyMatch(SnapshotFetch::isGaining));
    List<SnapshotFetch> running = new ArrayList<>();
    for (ShardHandle shard : group.shards()) {
      step(shard).ifPresent(running::add);
    }
    boolean mismatch =
        running.stream().anyMatch(one -> one.state() == SnapshotFetch.State.MISMATCH);
    if (mismatch) {
      group.catchUpEnded(Outcome.MISMATCH, FeedPosition.at(Micros.BEGINNING));
    } else if (running.size() == group.shards().size()
        && running.stream().noneMatch(one -> one.state() == SnapshotFetch.State.COPYING)) {
      List<Outcome> outcomes = group.shards().stream().map(this::conclude).toList();
      group.catchUpEnded(
          Collections.max(outcomes),
          running.stream()
              .map(SnapshotFetch::position)
              .reduce(FeedPosition::earlier)
              .orElseThrow());
    }
  }

  /** Returns the shard's fetch, once it has one. */
  private Optional<SnapshotFetch> step(ShardHandle shard) {
    int partition = shard.partition();
    if (!opened.contains(partition) && hasHeardEnough(partition)) {
      opened.add(partition);
      openShard.accept(shard);
    }
    if (shard.openedFrom().isPresent()) {
      fetches
          .computeIfAbsent(
              partition,
              unused ->
                  new SnapshotFetch(host, others, shares, shard, shard.openedFrom().getAsLong()))
          .step();
    }
    return fetch(partition);
  }

  /** It takes a source and a checker, or the knowledge that there are fewer. */
  private boolean hasHeardEnough(int partition) {
    return others.snapshotSources(partition).size() >= 2
        || others.haveAllAnswered(partition)
        || host.loop().nowMicros() - startedAtMicros
            > host.layout().settings().paced(Timing.REFRESH_MICROS);
  }

  private Outcome conclude(ShardHandle shard) {
    int partition = shard.partition();
    if (fetch(partition).orElseThrow().state() == SnapshotFetch.State.LEVEL) {
      host.counters().add(Counter.SNAPSHOTS_INSTALLED, 1);
      LOG.info(
          "Partition {} has started from a snapshot, in {} ms.",
          partition,
          (host.loop().nowMicros() - startedAtMicros) / Micros.MILLI);
      return Outcome.INSTALLED;
    } else if (fetch(partition).orElseThrow().isOutrun()) {
      LOG.info("Partition {} grows too fast for its snapshot, so it replays the lanes.", partition);
      return Outcome.OUTRUN;
    } else if (others.anyCaughtUp(partition)) {
      LOG.warn("No node gave a snapshot of partition {}, so it replays the lanes.", partition);
      return Outcome.REFUSED;
    }
    return Outcome.ALONE;
  }

  @Override
  public void close() {
    timer.cancel();
    shares.remove(this);
  }
}
