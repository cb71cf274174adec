package io.tidemark.client;

import io.tidemark.binary.Frame;
import io.tidemark.cluster.Schema;
import java.util.concurrent.Semaphore;

/** Starts each batch's {@link BatchDelivery}, and bounds the bytes that have not settled. */
final class BatchProducer {
  private final ClientLoop loop;
  private final ClusterMetadata nodes;
  private final SendTargets targets;
  private final InFlightLimiter limiter;
  private final NodeSelector nodeSelector;
  private final BusyLines busyLines;
  private final long deadlineMicros;
  private final int maxBytes;
  private final Semaphore room;
  private volatile boolean draining;

  BatchProducer(ClientLoop loop, ClusterMetadata nodes, ClientConfig config) {
    this(loop, nodes, nodes, config, new Semaphore(config.maxBytesInFlight));
  }

  /** One that sends to other targets. The two share their room, so drain both. */
  BatchProducer towards(SendTargets others, ClientConfig config) {
    return new BatchProducer(loop, nodes, others, config, room);
  }

  private BatchProducer(
      ClientLoop loop,
      ClusterMetadata nodes,
      SendTargets targets,
      ClientConfig config,
      Semaphore room) {
    this.targets = targets;
    this.loop = loop;
    this.nodes = nodes;
    this.limiter = new InFlightLimiter(targets.active(), loop);
    targets.onChange(() -> limiter.setTargets(targets.active()));
    this.nodeSelector = new NodeSelector(targets, limiter, loop);
    this.deadlineMicros = config.deadline.toNanos() / 1000;
    this.maxBytes = config.maxBytesInFlight;
    this.room = room;
    this.busyLines = new BusyLines(loop, () -> nodes.layout().partitions(), maxBytes / 2);
  }

  /** The largest batch that can ever be sent. */
  int maxBatchBytes() {
    return Math.min(
        maxBytes, Frame.MAX_REQUEST_BYTES - Frame.SUBMIT.header(Long.MAX_VALUE, 0).length);
  }

  boolean tryReserve(int bytes) {
    return room.tryAcquire(bytes) && keep(bytes);
  }

  /** Waits for room, which every deadline makes. The loop itself can't wait, and may get false. */
  boolean reserve(int bytes) {
    if (loop.isCurrent()) {
      return tryReserve(bytes);
    }
    room.acquireUninterruptibly(bytes);
    return keep(bytes);
  }

  /** Asked only once the room is held: so either {@link #drain} waits for it, or this throws. */
  private boolean keep(int bytes) {
    if (draining) {
      room.release(bytes);
      throw new TidemarkException(TidemarkException.CLOSED);
    }
    return true;
  }

  void release(int bytes) {
    room.release(bytes);
  }

  /** Takes nothing more, and waits until nothing is in flight. */
  void drain() {
    draining = true;
    room.acquireUninterruptibly(maxBytes);
    room.release(maxBytes);
  }

  /**
   * Any thread may call it, with room reserved for the run. With {@code mayShed}, the events of
   * busy keys are refused while their lines are full, since the caller has not waited for that.
   */
  void deliver(Destination to, byte[] run, int count, boolean mayShed, BatchListener listener) {
    var batch = new PendingBatch(this, to, run, count, mayShed, listener);
    batch.prepare();
    loop.execute(
        () -> {
          if (!batch.startsInParts()) {
            limiter.join(batch);
          }
        });
  }

  BusyLines busyLines() {
    return busyLines;
  }

  Schema schema() {
    return nodes.layout().schema();
  }

  ClientLoop loop() {
    return loop;
  }

  InFlightLimiter limiter() {
    return limiter;
  }

  NodeSelector nodeSelector() {
    return nodeSelector;
  }

  NodeConnection connectionTo(int node) {
    return targets.forSending(node).connection();
  }

  /** A first try that left no time for a second could well end in doubt. */
  long lastFirstTryMicros(long batchDeadlineMicros) {
    return batchDeadlineMicros - deadlineMicros / 8;
  }

  long deadlineMicros() {
    return deadlineMicros;
  }
}
