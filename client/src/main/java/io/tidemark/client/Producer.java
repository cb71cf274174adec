package io.tidemark.client;

import io.tidemark.binary.Frame;
import io.tidemark.cluster.MemberState;
import java.util.concurrent.Semaphore;

/** Starts each batch's {@link Delivery}, and bounds the bytes that have not settled. */
final class Producer {
  private final SelectorLoop loop;
  private final Nodes nodes;
  private final Gate gate;
  private final Steering steering;
  private final long deadlineMicros;
  private final int maxBytes;
  private final Semaphore room;
  private volatile boolean draining;

  Producer(SelectorLoop loop, Nodes nodes, ClientConfig config) {
    this.loop = loop;
    this.nodes = nodes;
    this.gate = new Gate(nodes.layout().nodes(MemberState.ACTIVE), loop);
    nodes.onChange(() -> gate.setTargets(nodes.layout().nodes(MemberState.ACTIVE)));
    this.steering = new Steering(nodes, gate, loop);
    this.deadlineMicros = config.deadline.toNanos() / 1000;
    this.maxBytes = config.maxBytesInFlight;
    this.room = new Semaphore(maxBytes);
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

  /** Any thread may call it, with room reserved for the run. */
  void deliver(int node, byte[] run, int count, BatchListener listener) {
    loop.execute(() -> gate.join(new Delivery(this, node, run, count, listener)));
  }

  SelectorLoop loop() {
    return loop;
  }

  Gate gate() {
    return gate;
  }

  Steering steering() {
    return steering;
  }

  Connection connectionTo(int node) {
    return nodes.forSending(node).connection();
  }

  long deadlineMicros() {
    return deadlineMicros;
  }
}
