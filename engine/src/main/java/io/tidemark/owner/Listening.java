package io.tidemark.owner;

import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.route.FeedPosition;
import io.tidemark.time.Micros;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catch-up of a stand-in that has nothing, while two other owners give finals. It copies no
 * snapshot, which would burden the nodes that carry the failure, and only listens to the present.
 * After two horizons it has all that a window needs. Used on the node's loop.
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

  /** Whether it is enough for a shard. With long windows it would take far over two horizons. */
  static boolean suits(PartitionGroup group, OtherOwners others, ShardHandle shard) {
    ShardContext context = shard.context;
    long neededFromMicros =
        group.neededFrom(shard) - new InfluenceBounds(group.settings).warmUpMicros();
    return !group.isNeededForReady()
        && group.settings.windowMicros() <= group.settings.horizonMicros()
        && others.canDoWithoutThisNode(shard.partition())
        && context.catalog.isLoaded()
        && context.catalog.coverage().end().position() < neededFromMicros;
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
