package io.tidemark.client;

import io.tidemark.binary.ReceiptCodec;
import io.tidemark.event.Receipt;
import io.tidemark.wire.WireReader;

/** What came of placing a hold. */
public sealed interface Held {
  /** The node takes events with an {@code earliest} of {@code from} or later. */
  record At(long from) implements Held {}

  /** Nothing has changed. */
  record Not(Receipt.Refused why) implements Held {}

  static Held read(WireReader reply) {
    return reply.bool() ? new Not(ReceiptCodec.readRefused(reply)) : new At(reply.int64());
  }
}
