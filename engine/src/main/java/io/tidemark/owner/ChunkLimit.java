package io.tidemark.owner;

import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * How large a node makes the chunks of its snapshots. New events come first, and the node would
 * refuse them if chunks kept its link or its loop full. So, as with TCP's window, the limit halves
 * while the node has a queue, and grows evenly while it has none. Used on the node's loop.
 */
final class ChunkLimit {
  /** Well below the wait at which events are refused. */
  private static final long QUEUED_MICROS = Timing.QUEUE_MICROS / 2;

  private final Host host;
  private long cutToBytes = Integer.MAX_VALUE;
  private long cutAtMicros = Micros.BEGINNING;
  private long queuedAtMicros = Micros.BEGINNING;
  private long lastBytes;

  ChunkLimit(Host host) {
    this.host = host;
  }

  /** The size for the next chunk, given how long messages wait on their way into this node. */
  int allow(int askedBytes, long waitMicros) {
    long now = host.loop().nowMicros();
    long leastBytes = host.tuning().get(SizeLimit.SNAPSHOT_CHUNK_BYTES);
    if (waitMicros > QUEUED_MICROS) {
      queuedAtMicros = now;
      if (now - cutAtMicros > Timing.ROUND_TRIP_MICROS) {
        cutAtMicros = now;
        cutToBytes = Math.max(leastBytes, lastBytes / 2);
      }
    }
    long calmSteps =
        Math.min(now - queuedAtMicros, Timing.BACKGROUND_MICROS) / Timing.REFRESH_MICROS;
    long limitBytes = cutToBytes + calmSteps * leastBytes;
    lastBytes = Math.min(Math.min(askedBytes, limitBytes), SnapshotMessages.mostChunkBytes(host));
    return (int) lastBytes;
  }
}
