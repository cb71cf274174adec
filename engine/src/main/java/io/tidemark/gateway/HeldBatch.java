package io.tidemark.gateway;

import io.tidemark.event.EventBatch;
import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/** One producer's batch in a gateway, until it has its answer. */
final class HeldBatch {
  /** About what a batch takes besides its events, in memory or in a message. */
  private static final int OVERHEAD_BYTES = 256;

  final byte[] credential;
  final EventBatch events;
  final BatchReply reply;

  /** Null if the node is to stamp it. */
  final @Nullable Stamp stamp;

  /** What the gateway's own clock claimed when the batch came. */
  final @Nullable Stamp ownClock;

  /** Whether one node has refused it already. */
  boolean redirected;

  HeldBatch(
      byte[] credential,
      EventBatch events,
      BatchReply reply,
      @Nullable Stamp stamp,
      @Nullable Stamp ownClock) {
    this.credential = credential;
    this.events = events;
    this.reply = reply;
    this.stamp = stamp;
    this.ownClock = ownClock;
  }

  int sizeBytes() {
    return OVERHEAD_BYTES + credential.length + events.sizeBytes();
  }
}
