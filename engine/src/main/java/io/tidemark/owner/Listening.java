package io.tidemark.owner;

import io.tidemark.history.Catalog;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.route.FeedPosition;
import io.tidemark.time.Micros;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catch-up of a stand-in that has nothing, while two other owners give finals. It copies no
 * large snapshot, which would burden the nodes that carry the failure, and only listens to the
 * present. After two horizons it has all that a window needs. Used on the node's loop.
 */
final class Listening {
  private static final Logger LOG = LoggerFactory.getLogger(Listening.class);

  enum Verdict {
    GO_ON,
    /** The shards give finals from their first window on. */
    DONE,
    /** Too few owners are left to wait that long. */
    TOO_SLOW
  }

  private final PartitionGroup group;
  private final OtherOwners others;
  private final long fromMicros;
  private final long firstWindow;

  /** Opens the group's shards, for the events from {@code presentMicros} on. */
  Listening(PartitionGroup group, OtherOwners others, long presentMicros) {
    this.group = group;
    this.others = others;
    var influence = new InfluenceBounds(group.settings);
    fromMicros = presentMicros;
    firstWindow = influence.roundUp(presentMicros) + influence.warmUpMicros();
    for (ShardHandle shard : group.shards()) {
      // Beyond this its archive would say that some other node has all earlier windows.
      shard.holdFrontierAt(firstWindow - 1);
      shard.tell(opening -> opening.openFromArchive(firstWindow));
    }
    LOG.info(
        "Partitions {} have two owners, so this node only listens until {}.",
        group.partitions(),
        firstWindow);
  }

  /**
   * A small copy hurts nobody, and gives this node's region its finals far sooner. With long
   * windows, listening would take far over two horizons. See
   * journal/listening-while-catching-up.md.
   */
  static boolean suits(PartitionGroup group, OtherOwners others) {
    long copyBytes = group.partitions().stream().mapToLong(others::snapshotBytes).sum();
    return !group.isNeededForReady()
        && copyBytes > group.host.tuning().get(SizeLimit.STAND_IN_COPY_BYTES)
        && group.settings.windowMicros() <= group.settings.horizonMicros()
        && group.partitions().stream().allMatch(others::canDoWithoutThisNode)
        && group.shards().stream().allMatch(shard -> hasNothing(group, shard));
  }

  private static boolean hasNothing(PartitionGroup group, ShardHandle shard) {
    Catalog archive = shard.context.catalog;
    long warmUpMicros = new InfluenceBounds(group.settings).warmUpMicros();
    return archive.isLoaded()
        && archive.coverage().end().position() < group.neededFrom(shard) - warmUpMicros;
  }

  FeedPosition position() {
    return FeedPosition.at(fromMicros);
  }

  Verdict review() {
    boolean hasTwoHorizons = group.frontier().hasReached(firstWindow);
    if (hasTwoHorizons && group.storedByOthersBeforeMicros() >= firstWindow) {
      group.shards().forEach(shard -> shard.holdFrontierAt(Micros.NEVER));
      LOG.info(
          "Partitions {} have listened for two horizons, and give finals.", group.partitions());
      return Verdict.DONE;
    }
    boolean mayWait =
        group.partitions().stream()
            .allMatch(hasTwoHorizons ? others::anyCaughtUp : others::canDoWithoutThisNode);
    return mayWait ? Verdict.GO_ON : Verdict.TOO_SLOW;
  }
}
