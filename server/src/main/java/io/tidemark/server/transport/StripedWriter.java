package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Sends one stream of frames over several connections to a peer, its <i>stripes</i>, as numbered
 * {@linkplain Piece pieces}. A stripe gets only what it can send at once, since a piece that waited
 * there would hold up all later ones. The first stripes are filled first, so the last fall idle
 * when they are not needed, and close. See journal/bulk-and-wide-links.md.
 */
final class StripedWriter {
  static final int MAX_STRIPES = 16;

  /** Less room than this is not worth a packet. */
  private static final int MIN_PIECE_BYTES = 1 << 10;

  private static final int MAX_DIALS_AT_ONCE = 4;

  /** The other end waits for longer, so it never closes a stripe that is about to be used. */
  private static final long IDLE_MICROS = 30 * Micros.SECOND;

  private static final class Stripe {
    final PeerConnection connection;
    long usedAtMicros;

    Stripe(PeerConnection connection, long nowMicros) {
      this.connection = connection;
      usedAtMicros = nowMicros;
    }
  }

  private final PeerNetwork network;
  private final PeerConnection main;
  private final Runnable onBroken;
  private final Queue<ByteBuf> queue = new ArrayDeque<>();
  private final List<Stripe> stripes = new ArrayList<>();
  private int stream;
  private long offset;
  private long queuedBytes;
  private long nextDialMicros = Micros.BEGINNING;

  /** {@code onBroken} runs when a stripe ends with bytes that may not have arrived. */
  StripedWriter(PeerNetwork network, PeerConnection main, int stream, Runnable onBroken) {
    this.network = network;
    this.main = main;
    this.stream = stream;
    this.onBroken = onBroken;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  int stripes() {
    return stripes.size();
  }

  /** Takes whole frames, and releases them later. */
  void add(ByteBuf frames) {
    queue.add(frames);
    queuedBytes += frames.readableBytes();
  }

  /** Sends what the stripes have room for, up to the limit. Returns how much that was. */
  long sendOnStripes(long limitBytes) {
    long sentBytes = 0;
    for (Stripe stripe : List.copyOf(stripes)) {
      long bytes = sendOn(stripe.connection, limitBytes - sentBytes);
      if (bytes > 0) {
        sentBytes += bytes;
        stripe.usedAtMicros = network.nowMicros();
      }
    }
    return sentBytes;
  }

  /** The same for one connection. */
  long sendOn(PeerConnection connection, long limitBytes) {
    long sentBytes = 0;
    while (sentBytes < limitBytes && queuedBytes > 0) {
      long roomBytes = roomBytes(connection);
      if (TcpState.contentBytes(roomBytes) < Math.min(MIN_PIECE_BYTES, queuedBytes)) {
        break;
      }
      sentBytes += write(connection, limitBytes - sentBytes, roomBytes);
    }
    return sentBytes;
  }

  /** Writes so much of the queue, whether or not there is room. Returns how much it had. */
  long write(PeerConnection connection, long limitBytes) {
    return write(connection, limitBytes, Long.MAX_VALUE);
  }

  /**
   * Headers take room too. One byte beyond it would wait for an acknowledgement, which on a stripe
   * that was idle takes a whole round trip.
   */
  private long write(PeerConnection connection, long limitBytes, long roomBytes) {
    long leftBytes = limitBytes;
    long roomLeftBytes = roomBytes;
    while (leftBytes > 0 && TcpState.contentBytes(roomLeftBytes) > 0 && !queue.isEmpty()) {
      ByteBuf frames = queue.element();
      long mostBytes = Math.min(leftBytes, TcpState.contentBytes(roomLeftBytes));
      int sizeBytes = (int) Math.min(mostBytes, Math.min(Piece.MAX_BYTES, frames.readableBytes()));
      roomLeftBytes -= TcpState.framedBytes(sizeBytes);
      var piece = new Piece(stream, offset, frames.readRetainedSlice(sizeBytes));
      offset += sizeBytes;
      queuedBytes -= sizeBytes;
      leftBytes -= sizeBytes;
      if (!frames.isReadable()) {
        queue.remove().release();
      }
      connection.writeFrames(piece.frameHead());
      connection.writeFrames(piece.bytes());
    }
    connection.socket().flush();
    return limitBytes - leftBytes;
  }

  private long roomBytes(PeerConnection connection) {
    if (!connection.channel().isActive() || connection.unsentBytes() > 0) {
      return 0;
    }
    TcpState state = connection.tcpState();
    if (state.equals(TcpState.UNKNOWN)) {
      return Piece.MAX_BYTES;
    }
    long bytes = Math.min(state.roomBytes(), network.sendBuffer().roomBytes(connection.channel()));
    // Only bytes that wait in the socket make TCP ask whether a closed window has opened again.
    long leastBytes = state.unacknowledgedBytes() == 0 ? TcpState.framedBytes(MIN_PIECE_BYTES) : 0;
    return Math.max(leastBytes, bytes);
  }

  /**
   * Dials more stripes, if the round trip is what limits the present ones. They would not help a
   * peer that has stopped reading, or a path that is full.
   */
  void widen() {
    long nowMicros = network.nowMicros();
    if (nowMicros < nextDialMicros) {
      return;
    }
    nextDialMicros = nowMicros + Timing.ROUND_TRIP_MICROS;
    TcpState state = (stripes.isEmpty() ? main : stripes.get(0).connection).tcpState();
    int dials = stripes.isEmpty() ? 1 : 0;
    if (state.isFar() && (stripes.isEmpty() || state.isFlowing())) {
      dials = Math.min(MAX_STRIPES - stripes.size(), Math.max(2, stripes.size()));
    }
    for (int i = 0; i < Math.min(MAX_DIALS_AT_ONCE, dials); i++) {
      network.dialer().dialStripe(main, this::attach);
      nextDialMicros = nowMicros + Timing.RETRY_MICROS + 3 * state.roundTripMicros();
    }
  }

  private boolean attach(PeerConnection connection) {
    if (stripes.size() == MAX_STRIPES) {
      return false;
    }
    var stripe = new Stripe(connection, network.nowMicros());
    stripes.add(stripe);
    // Not at once: a write may close the channel, and the queue is then in use.
    connection.channel().closeFuture().addListener(closed -> network.execute(() -> lose(stripe)));
    return true;
  }

  private void lose(Stripe stripe) {
    if (stripes.remove(stripe)) {
      onBroken.run();
    }
  }

  /** How much longer than the shortest a round trip takes, on the stripe that is used first. */
  long queueMicros() {
    return (stripes.isEmpty() ? main : stripes.get(0).connection).tcpState().networkQueueMicros();
  }

  void closeIdleStripes() {
    for (Stripe stripe : List.copyOf(stripes)) {
      if (network.nowMicros() - stripe.usedAtMicros > IDLE_MICROS) {
        stripes.remove(stripe);
        stripe.connection.socket().close();
      }
    }
  }

  /** Begins the next stream. What has been sent of this one may be lost. */
  void startOver() {
    stream++;
    offset = 0;
    if (!queue.isEmpty() && queue.element().readerIndex() > 0) {
      queuedBytes -= queue.element().readableBytes();
      queue.remove().release();
    }
  }

  /** The stripes close with the main connection. */
  void discard() {
    stripes.clear();
    queue.forEach(ByteBuf::release);
    queue.clear();
    queuedBytes = 0;
  }
}
