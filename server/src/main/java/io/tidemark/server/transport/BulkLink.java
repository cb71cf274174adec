package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * Sends the bulk for one connection's peer, on stripes of its own, as the {@link BulkPacer} allows.
 * A stripe that breaks loses some bulk, and leaves the live messages alone.
 */
final class BulkLink {
  private final PeerNetwork network;
  private final PeerConnection main;
  private final StripedWriter writer;
  private long withoutStripeSinceMicros = Micros.NEVER;

  BulkLink(PeerNetwork network, PeerConnection main) {
    this.network = network;
    this.main = main;
    writer = new StripedWriter(network, main, Piece.LIVE + 1, this::startOver);
  }

  private void startOver() {
    writer.startOver();
  }

  long queuedBytes() {
    return writer.queuedBytes();
  }

  long queueMicros() {
    return writer.queueMicros();
  }

  void add(ByteBuf frames) {
    if (main.channel().isActive()) {
      writer.add(frames);
      network.bulkPacer().serve(this);
    } else {
      frames.release();
    }
  }

  /** Returns how much of that it could send. */
  long send(long limitBytes) {
    long nowMicros = network.nowMicros();
    main.keepOpen();
    withoutStripeSinceMicros =
        writer.stripes() > 0 ? Micros.NEVER : Math.min(withoutStripeSinceMicros, nowMicros);
    // Perhaps only the peer can dial. The main connection then gets what would not wait on it.
    long sentBytes =
        nowMicros - withoutStripeSinceMicros > Timing.SILENCE_MICROS
            ? writer.sendOn(main, limitBytes)
            : writer.sendOnStripes(limitBytes);
    if (sentBytes < limitBytes && writer.queuedBytes() > 0) {
      writer.widen();
    }
    return sentBytes;
  }

  /** Call it once a second. */
  void age() {
    writer.closeIdleStripes();
  }

  void close() {
    writer.discard();
  }
}
