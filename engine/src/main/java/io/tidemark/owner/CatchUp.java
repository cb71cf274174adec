package io.tidemark.owner;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.SnapshotFetch.State;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.route.FeedPosition;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a new group's shards to the present. It
 *
 * <ol>
 *   <li>asks the partitions' other owners how they stand, which tells it how far back to start;
 *   <li>has each shard read its own archive;
 *   <li>opens the feeds where another owner's stand;
 *   <li>copies the gap between the two from that owner ({@link SnapshotFetch}).
 * </ol>
 *
 * If no node can give a gap, the feeds go back to its start, and replay the lanes. A stand-in may
 * leave the gap out ({@link Listening}). Used on the node's loop.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  static final long STEP_MICROS = Timing.TICK_MICROS / 2;

  /** In calm, no event is this far beyond its owner's frontier. */
  private static final long HELD_BACK_MICROS = 2 * Timing.REFRESH_MICROS;

  /** How it ended, from best to worst. A shard group's outcome is the worst of its shards'. */
  enum Outcome {
    /** The shard has all that its feeds have passed, as far as it needs that. */
    LEVEL,
    /** No other node gives the partition's finals. */
    ALONE,
    /** Other nodes give them, but none gave a snapshot. */
    REFUSED,
    /** The shard has only listened, and must be made again to catch up sooner. */
    NEEDED_SOONER,
    /** The shard may have been given wrong events, and must be made again. */
    MISMATCH
  }

  private final Host host;
  private final OtherOwners others;
  private final PartitionGroup group;
  private final InfluenceBounds influence;
  private final long startedAtMicros;
  private final Map<Integer, SnapshotFetch> fetches = new TreeMap<>();

  /** The partitions whose gaps the feeds replay. */
  private final Set<Integer> replayed = new HashSet<>();

  private final Cancellable timer;
  private boolean hasOpenedShards;
  private @Nullable Listening listening;

  /** The group's shards must be new. It is called back in later turns, unless this is closed. */
  CatchUp(OtherOwners others, PartitionGroup group) {
    this.host = group.host;
    this.others = others;
    this.group = group;
    this.influence = new InfluenceBounds(group.settings);
    this.startedAtMicros = host.loop().nowMicros();
    this.timer = host.loop().every(STEP_MICROS, this::step);
    for (ShardHandle shard : group.shards()) {
      others.announce(shard.partition(), OtherOwners.OwnerStatus.STARTING);
    }
  }

  Optional<SnapshotFetch> fetch(int partition) {
    return Optional.ofNullable(fetches.get(partition));
  }

  /** Whether the feeds have gone back for a gap that no node gave. */
  boolean replays() {
    return !replayed.isEmpty();
  }

  boolean onlyListens() {
    return listening != null;
  }

  /**
   * Whether all that is left to copy lies beyond the frontier, where a hold or a stall has piled it
   * up. The shards can then give every final that any owner can.
   */
  boolean lacksOnlyBacklog() {
    return group.feeds().isPresent()
        && listening == null
        && !replays()
        && group.shards().stream().allMatch(this::hasAllFinals)
        && fetches.values().stream()
            .anyMatch(fetch -> fetch.isSeamHeldBackBy(group.settings.paced(HELD_BACK_MICROS)));
  }

  private boolean hasAllFinals(ShardHandle shard) {
    return shard.heldAtMicros()
        >= Math.max(group.frontier().micros(), others.frontier(shard.partition()));
  }

  private void step() {
    if (!hasOpenedShards) {
      openShards();
    } else if (group.shards().stream().allMatch(shard -> shard.openedFrom().isPresent())) {
      // A seam that waited for another shard's archive might be older than the relays' backlogs.
      if (listening != null) {
        listen(listening);
      } else {
        copy();
      }
    }
  }

  private void openShards() {
    if (!group.partitions().stream().allMatch(this::hasHeardEnough)) {
      return;
    }
    hasOpenedShards = true;
    if (Listening.suits(group, others)) {
      listening = new Listening(group, others, group.presentMicros());
    } else {
      group.shards().forEach(group::openFromArchive);
    }
  }

  /** It takes a source and a checker, or the knowledge that there are fewer. */
  private boolean hasHeardEnough(int partition) {
    return others.snapshotSources(partition).size() >= 2
        || others.haveAllAnswered(partition)
        || host.loop().nowMicros() - startedAtMicros > group.settings.paced(Timing.REFRESH_MICROS);
  }

  private void listen(Listening begun) {
    if (group.feeds().isEmpty()) {
      group.feedFrom(begun.position(), false);
    }
    switch (begun.review()) {
      case GO_ON -> {}
      case DONE -> group.catchUpEnded(Outcome.LEVEL);
      case TOO_SLOW -> group.catchUpEnded(Outcome.NEEDED_SOONER);
    }
  }

  private void copy() {
    if (fetches.isEmpty()) {
      LOG.info(
          "Partitions {} have read their archives after {} ms.", group.partitions(), tookMillis());
    }
    fetches.keySet().retainAll(group.partitions());
    for (ShardHandle shard : group.shards()) {
      SnapshotFetch fetch =
          fetches.computeIfAbsent(
              shard.partition(), unused -> new SnapshotFetch(others, group, shard));
      fetch.needOnlyFor(group.neededFrom(shard), influence);
      fetch.step();
    }
    if (anyIs(State.MISMATCH)) {
      group.catchUpEnded(Outcome.MISMATCH);
    } else if (!anyIs(State.SEEKING)) {
      feed();
      if (!anyIs(State.COPYING)) {
        group.catchUpEnded(
            Collections.max(group.partitions().stream().map(this::conclude).toList()));
      }
    }
  }

  private boolean anyIs(State state) {
    return fetches.values().stream().anyMatch(fetch -> fetch.state() == state);
  }

  /** Opens the feeds, or takes them back to a gap that has lost its last source. */
  private void feed() {
    List<ShardHandle> stranded =
        group.shards().stream()
            .filter(shard -> fetch(shard.partition()).orElseThrow().state() == State.NO_SOURCE)
            .filter(shard -> !replayed.contains(shard.partition()))
            .toList();
    if (group.feeds().isEmpty()) {
      group.feedFrom(
          fetches.values().stream()
              .map(SnapshotFetch::position)
              .reduce(FeedPosition::earlier)
              .orElseThrow(),
          stranded.isEmpty());
    } else if (!stranded.isEmpty()) {
      group.feedFrom(
          stranded.stream()
              .map(shard -> fetch(shard.partition()).orElseThrow().position())
              .reduce(group.position(), FeedPosition::earlier),
          false);
    }
    for (ShardHandle shard : stranded) {
      replayed.add(shard.partition());
      shard.holdFrontierAt(Micros.NEVER);
    }
  }

  private Outcome conclude(int partition) {
    State state = fetch(partition).orElseThrow().state();
    long tookMillis = tookMillis();
    if (state == State.COPIED) {
      host.counters().add(Counter.SNAPSHOTS_INSTALLED, 1);
      LOG.info("Partition {} has started from a snapshot, in {} ms.", partition, tookMillis);
      return Outcome.LEVEL;
    } else if (state == State.DROPPED) {
      LOG.info(
          "Partition {} has listened for {} ms, and no longer needs its snapshot. Older windows will be copied.",
          partition,
          tookMillis);
      return Outcome.LEVEL;
    } else if (others.anyCaughtUp(partition)) {
      LOG.warn("No node gave a snapshot of partition {}, so it replays the lanes.", partition);
      return Outcome.REFUSED;
    }
    return Outcome.ALONE;
  }

  private long tookMillis() {
    return (host.loop().nowMicros() - startedAtMicros) / Micros.MILLI;
  }

  void close() {
    timer.cancel();
  }
}
