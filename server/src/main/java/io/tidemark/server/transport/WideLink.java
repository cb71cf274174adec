package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.host.Counter;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * Sends a connection's live messages. When a far connection is nearly full, it <i>widens</i>: it
 * sends {@link #SWITCH}, and from then on deals the messages over itself and some stripes. Once it
 * has needed no stripe for a while, it ends that stream's part with another switch, and is plain
 * again. The peer's {@link LinkReader} follows the switches, so messages keep their order.
 */
final class WideLink {
  /** A frame of this one byte says that the next messages come the other way. */
  static final byte SWITCH = -3;

  /** A socket does not tell when its window has room, so a queue looks this often. */
  private static final long POLL_MICROS = 4 * Micros.MILLI;

  private static final int NARROW_AFTER_SECONDS = 20;

  /** Messages that have waited at each of so many checks, a second apart, are no mere burst. */
  private static final int WAITING_SECONDS = 2;

  private static final int LIMITED_SECONDS = 5;

  private final PeerNetwork network;
  private final PeerConnection main;
  private final StripedWriter writer;
  private boolean wide;
  private boolean polling;
  private int secondsWithoutNeed;
  private int secondsWaiting;
  private long nextCheckMicros = Micros.BEGINNING;

  WideLink(PeerNetwork network, PeerConnection main) {
    this.network = network;
    this.main = main;
    // The reader then has a prefix of the messages, as after any broken connection.
    writer = new StripedWriter(network, main, Piece.LIVE, () -> main.socket().close());
  }

  long queuedBytes() {
    return writer.queuedBytes();
  }

  /** Whether messages keep waiting for this link, although the peer reads what it gets. */
  boolean isTheLimit() {
    return secondsWaiting >= LIMITED_SECONDS;
  }

  void write(ByteBuf frames) {
    if (wide && main.channel().isActive()) {
      writer.add(frames);
    } else {
      main.writeFrames(frames);
    }
  }

  void flush() {
    if (wide) {
      deal();
      return;
    }
    main.socket().flush();
    if (main.unsentBytes() > 0 && network.nowMicros() >= nextCheckMicros) {
      nextCheckMicros = network.nowMicros() + Timing.TICK_MICROS;
      widenIfNeeded(main.tcpState());
    }
  }

  private void deal() {
    writer.sendOn(main, Long.MAX_VALUE);
    if (writer.queuedBytes() > 0) {
      secondsWithoutNeed = 0;
      network.counters().add(Counter.STRIPED_BYTES_SENT, writer.sendOnStripes(Long.MAX_VALUE));
    }
    if (writer.queuedBytes() > 0 && !polling) {
      writer.widen();
      polling = true;
      network.schedule(
          POLL_MICROS,
          () -> {
            polling = false;
            deal();
          });
    }
  }

  /** Call it once a second. */
  void age(TcpState state) {
    boolean waits = main.unsentBytes() + writer.queuedBytes() > 0;
    secondsWaiting = waits && state.isPeerReading() ? secondsWaiting + 1 : 0;
    writer.closeIdleStripes();
    if (!wide) {
      widenIfNeeded(state);
    } else if (waits || isHalfFull(state)) {
      secondsWithoutNeed = 0;
    } else if (++secondsWithoutNeed >= NARROW_AFTER_SECONDS) {
      wide = false;
      writer.add(switchFrame());
      writer.write(main, Long.MAX_VALUE);
    }
  }

  private void widenIfNeeded(TcpState state) {
    if (state.isFar()
        && state.isFlowing()
        && (isHalfFull(state) || secondsWaiting >= WAITING_SECONDS)) {
      wide = true;
      secondsWithoutNeed = 0;
      main.writeFrames(switchFrame());
      main.socket().flush();
      writer.widen();
    }
  }

  private boolean isHalfFull(TcpState state) {
    return 2 * state.flyingBytes() >= network.sendBuffer().limitBytes();
  }

  private ByteBuf switchFrame() {
    ByteBuf frame = main.channel().alloc().directBuffer(PeerFrameCodec.HEADER_BYTES + 1);
    PeerFrameCodec.write(new byte[] {SWITCH}, frame);
    return frame;
  }

  void close() {
    writer.discard();
  }
}
