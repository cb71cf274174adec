package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.OwnerMemory;
import java.util.stream.IntStream;

/**
 * Says whether a node has the room to stand in for further owners. One that had to spill for it
 * would slow its own partitions, and might be the next to fail. It stands in all the same if a
 * partition is down to one owner, or has lost one for good.
 *
 * <p>A busy node's stand-in doubles its work at once, and is of use only after two horizons of
 * {@link Listening}. So it begins only when the owner has been away for as long, which a restart is
 * not. See journal/standing-in-at-the-peak.md.
 */
final class StandInRoom {
  /** What about 400,000 events a second take, with the default horizon. */
  private static final long BUSY_BYTES = 512 << 20;

  private final Host host;
  private final FailureDetector failureDetector;
  private final long bytesPerShard;
  private final long afterMicros;
  private long freeBytes;

  StandInRoom(Host host, FailureDetector failureDetector, OwnerMemory memory, int shards) {
    this.host = host;
    this.failureDetector = failureDetector;
    long heldBytes = host.memory().heldBytes(Use.STATE);
    Settings settings = host.layout().settings();
    bytesPerShard = heldBytes / Math.max(1, shards);
    afterMicros =
        heldBytes < BUSY_BYTES
            ? 0
            : Math.min(new InfluenceBounds(settings).warmUpMicros(), settings.copyDelayMicros());
    freeBytes = memory.freeBytes();
  }

  /** True as well if none of its owners is away. */
  boolean isFor(int partition) {
    int[] owners = host.layout().owners(partition);
    int[] away = IntStream.of(owners).filter(failureDetector::isAway).toArray();
    return away.length == 0
        || owners.length - away.length < 2
        || IntStream.of(owners).anyMatch(failureDetector::isGone)
        || (freeBytes >= bytesPerShard && IntStream.of(away).allMatch(this::hasStayedAway));
  }

  private boolean hasStayedAway(int node) {
    return afterMicros == 0 || failureDetector.silenceMicros(node) >= afterMicros;
  }

  /** One more shard has been started. */
  void take() {
    freeBytes -= bytesPerShard;
  }
}
