package io.tidemark.owner;

import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.owner.state.OwnerMemory;
import java.util.stream.IntStream;

/**
 * Says whether a node has the memory to stand in for further owners. One that had to spill for it
 * would slow its own partitions, and might be the next to fail. It stands in all the same if a
 * partition is down to one owner, or has lost one for good.
 */
final class StandInRoom {
  private final Host host;
  private final FailureDetector failureDetector;
  private final long bytesPerShard;
  private long freeBytes;

  StandInRoom(Host host, FailureDetector failureDetector, OwnerMemory memory, int shards) {
    this.host = host;
    this.failureDetector = failureDetector;
    bytesPerShard = host.memory().heldBytes(Use.STATE) / Math.max(1, shards);
    freeBytes = memory.freeBytes();
  }

  /** True as well if none of its owners is away. */
  boolean isFor(int partition) {
    if (freeBytes >= bytesPerShard) {
      return true;
    }
    int[] owners = host.layout().owners(partition);
    long present = IntStream.of(owners).filter(node -> !failureDetector.isAway(node)).count();
    return present == owners.length
        || present < 2
        || IntStream.of(owners).anyMatch(failureDetector::isGone);
  }

  /** One more shard has been started. */
  void take() {
    freeBytes -= bytesPerShard;
  }
}
