package io.tidemark.owner;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.owner.SnapshotMessages.ChunkCredit;
import io.tidemark.owner.SnapshotMessages.ChunkRequest;
import io.tidemark.owner.SnapshotMessages.Seam;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.route.Feeds;
import java.util.HashMap;
import java.util.Map;

/**
 * The receiving end of one source's chunks. They go to the shard in any order, but the cursor moves
 * only over those that follow on from it. Credit keeps what is on its way and what waits for the
 * shard within twice the shard's share of memory. Used on the node's loop.
 */
final class ChunkStream {
  private static final int MAX_CHUNKS_ON_THE_WAY = 32;

  /** The window then doubles with each round trip, as the chunks show how large they are. */
  private static final int FIRST_CHUNKS = 4;

  /**
   * A shard works its queue off while chunks travel, so this many times the queue's room may be on
   * the way. See journal/spreading-snapshots.md.
   */
  private static final int ROOMS_ON_THE_WAY = 2;

  private record Step(SnapshotCursor next, boolean isLast) {}

  final int source;
  final long id;

  private final Host host;
  private final ShardHandle shard;
  private final Seam seam;
  private final int chunkBytes;

  /** The chunks that have overtaken another, by where they begin. */
  private final Map<SnapshotCursor, Step> early = new HashMap<>();

  private SnapshotCursor cursor;
  private long largestBytes;
  private long allowed;
  private long passed;
  private long activeAtMicros;
  private boolean hasEnded;

  /** Nothing is sent before the first {@link #giveCredit}. */
  ChunkStream(Host host, ShardHandle shard, int source, SnapshotCursor from, Seam seam) {
    this.host = host;
    this.shard = shard;
    this.source = source;
    this.seam = seam;
    id = host.random().nextLong();
    chunkBytes = (int) Math.max(1, Math.min(SnapshotMessages.chunkBytes(host), shareBytes() / 2));
    largestBytes = chunkBytes;
    cursor = from;
  }

  /** The feeds stop when the shard's queue is full, so the copy leaves them some of it. */
  private long shareBytes() {
    return Math.min(
        shard.context.memory.evenShareOf(Feeds.queueLimitBytes(host) * 3 / 4), linkShareBytes());
  }

  /** All of a node's partitions may be copied at once, and from one source. */
  private long linkShareBytes() {
    return shard.context.memory.evenShareOf(host.memory().ceilingBytes(MemoryBudget.Use.LINKS) / 2);
  }

  /** A node that has a queue keeps the first window, in bytes, since its lanes need it more. */
  void giveCredit(boolean isQueued) {
    long roomBytes = shareBytes() - shard.backlogBytes();
    if (hasEnded || roomBytes < 0 || shard.isBehindWithSpills()) {
      return;
    }
    long most =
        isQueued
            ? (FIRST_CHUNKS * (long) chunkBytes + largestBytes - 1) / largestBytes
            : Math.min(MAX_CHUNKS_ON_THE_WAY, FIRST_CHUNKS + passed);
    long windowBytes = Math.min(ROOMS_ON_THE_WAY * roomBytes, linkShareBytes());
    long wanted = passed + Math.max(1, Math.min(most, windowBytes / largestBytes));
    if (wanted <= allowed) {
      return;
    }
    activeAtMicros = allowed == passed ? host.loop().nowMicros() : activeAtMicros;
    host.network()
        .send(
            source,
            allowed == 0
                ? new ChunkRequest(
                        id, cursor, seam.untilMicros(), seam.incarnation(), chunkBytes, wanted)
                    .toMessage(shard.partition())
                : new ChunkCredit(id, wanted).toMessage(shard.partition()));
    allowed = wanted;
  }

  /** Gathers its events for the shard. The caller passes them on. */
  void take(SnapshotCursor after, SnapshotChunk chunk) {
    activeAtMicros = host.loop().nowMicros();
    host.counters().add(Counter.SNAPSHOT_BYTES_COPIED, chunk.events().sizeBytes());
    largestBytes = Math.max(largestBytes, chunk.events().sizeBytes());
    shard.gather(chunk.events());
    early.put(after, new Step(chunk.next(), chunk.isLast()));
    for (Step step = early.remove(cursor); step != null; step = early.remove(cursor)) {
      cursor = step.next();
      hasEnded |= step.isLast();
      passed++;
    }
  }

  SnapshotCursor cursor() {
    return cursor;
  }

  /** Whether the source has sent all that it can for now. */
  boolean hasEnded() {
    return hasEnded;
  }

  /** Whether the source owes a chunk, and has since before that time. */
  boolean isSilentSince(long timeMicros) {
    return passed < allowed && activeAtMicros < timeMicros;
  }
}
