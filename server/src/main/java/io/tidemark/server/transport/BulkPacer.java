package io.tidemark.server.transport;

import io.tidemark.host.Counter;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/** Shares a node's {@link BulkRate} among its links, in turns. It has no timer while none waits. */
final class BulkPacer {
  private static final long TICK_MICROS = 2 * Micros.MILLI;

  /** A late tick makes up for no more than this, so that a busy loop sends less. */
  private static final long MAX_SAVED_MICROS = 4 * TICK_MICROS;

  private static final long REVIEW_MICROS = Timing.HEARTBEAT_MICROS;

  private static final long REST_MICROS = 60 * Micros.SECOND;

  private final PeerNetwork network;
  private final BulkRate rate = new BulkRate();
  private final Deque<BulkLink> waiting = new ArrayDeque<>();
  private boolean ticking;
  private long allowedBytes;
  private long tickedAtMicros;
  private long reviewedAtMicros;
  private long sentBytes;

  BulkPacer(PeerNetwork network) {
    this.network = network;
    tickedAtMicros = reviewedAtMicros = network.nowMicros();
  }

  long queuedBytes() {
    return waiting.stream().mapToLong(BulkLink::queuedBytes).sum();
  }

  void serve(BulkLink link) {
    if (!waiting.contains(link)) {
      waiting.add(link);
    }
    if (!ticking) {
      ticking = true;
      network.execute(this::tick);
    }
  }

  private void tick() {
    long nowMicros = network.nowMicros();
    rate.observe(waiting.stream().mapToLong(BulkLink::queueMicros).max().orElse(0));
    if (nowMicros - reviewedAtMicros >= REVIEW_MICROS) {
      review(nowMicros);
    }
    allowedBytes =
        Math.min(bytesIn(MAX_SAVED_MICROS), allowedBytes + bytesIn(nowMicros - tickedAtMicros));
    tickedAtMicros = nowMicros;
    for (int left = waiting.size(); left > 0 && allowedBytes > 0; left--) {
      BulkLink link = waiting.remove();
      long bytes = link.send(Math.max(BulkRate.MIN_TURN_BYTES, allowedBytes));
      allowedBytes -= bytes;
      sentBytes += bytes;
      network.counters().add(Counter.BULK_BYTES_SENT, bytes);
      if (link.queuedBytes() > 0) {
        waiting.add(link);
      }
    }
    ticking = !waiting.isEmpty();
    if (ticking) {
      network.schedule(TICK_MICROS, this::tick);
    }
  }

  /**
   * A queue counts if both kinds of connections see it. Live ones alone also measure delayed
   * acknowledgements, and a router that queues each connection apart delays only the bulk.
   */
  private void review(long nowMicros) {
    long elapsedMicros = nowMicros - reviewedAtMicros;
    // After a rest, the sockets' figures are those of the last burst.
    if (elapsedMicros < Timing.REFRESH_MICROS && sentBytes > 0) {
      rate.review(sentBytes * Micros.SECOND / elapsedMicros, network::longestLiveQueueMicros);
    } else if (elapsedMicros > REST_MICROS) {
      rate.startAfresh();
    }
    rate.skipPeriod();
    reviewedAtMicros = nowMicros;
    sentBytes = 0;
  }

  private long bytesIn(long micros) {
    return rate.bytesPerSecond() * Math.min(Micros.SECOND, micros) / Micros.SECOND;
  }
}
