package io.tidemark.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.tidemark.host.Counter;
import io.tidemark.host.Network;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.runtime.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to a peer: the dialer's hello, the other's hello, the history of changes from
 * whichever has the newer layout, and then messages both ways.
 */
final class PeerConnection extends ChannelInboundHandlerAdapter {
  static final int UNKNOWN = -1;

  /** A new connection heals a partition sooner than TCP's ever slower retries would. */
  private static final int UNACKNOWLEDGED_MILLIS = 2_000;

  private static final int GREETING_SECONDS = 5;

  /**
   * Never reached: {@link LinkMemory} limits the queue, and this mark only serves to measure it.
   */
  private static final int HIGH_WATER_BYTES = 1 << 30;

  private final PeerNetwork network;
  private final Channel channel;
  private final boolean dialed;
  private final PeerFrameCodec frames = new PeerFrameCodec(PeerHello.MAX_BYTES);
  private int peer;
  private @Nullable PeerLink link;
  private @Nullable PeerHello ours;

  /** Set while the peer's newer history is awaited. */
  private @Nullable PeerHello theirs;

  private boolean hangingUp;

  /** The peer has turned this process away, and only its last messages are to come. */
  private boolean turnedAway;

  private int quietSeconds;
  private int secondsUnheard;
  private long retransmissions;

  /** {@code peer} is whom we dialed, or {@link #UNKNOWN} if the other end did. */
  PeerConnection(PeerNetwork network, Channel channel, int peer) {
    this.network = network;
    this.channel = channel;
    this.peer = peer;
    dialed = peer != UNKNOWN;
    Sockets.giveUpAfter(channel, UNACKNOWLEDGED_MILLIS);
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(HIGH_WATER_BYTES, HIGH_WATER_BYTES));
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(2 << 10, 4 << 10, 256 << 10).maxMessagesPerRead(4));
  }

  Channel channel() {
    return channel;
  }

  boolean dialed() {
    return dialed;
  }

  boolean heardLately() {
    return secondsUnheard <= 2;
  }

  boolean heardJustNow() {
    return secondsUnheard <= 1;
  }

  long unsentBytes() {
    return channel.isActive() ? Math.max(0, HIGH_WATER_BYTES - channel.bytesBeforeUnwritable()) : 0;
  }

  void write(ByteBuf bytes) {
    quietSeconds = 0;
    channel.write(bytes, channel.voidPromise());
  }

  /** Call it once a second. It closes a connection that is of no use. */
  void age() {
    long total = TcpState.of(channel).retransmissions();
    if (link != null && total > retransmissions) {
      network.note(Counter.TCP_RETRANSMISSIONS, peer, total - retransmissions);
      retransmissions = total;
    }
    secondsUnheard++;
    if (++quietSeconds > (link == null ? GREETING_SECONDS : link.idleSeconds(this))) {
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    network.opened(this);
    if (dialed) {
      say(network.handshake().hello(peer));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    ByteBuf bytes = (ByteBuf) read;
    try {
      for (byte[] message;
          !hangingUp && channel.isOpen() && (message = frames.read(bytes)) != null; ) {
        if (link != null || turnedAway) {
          network.deliver(peer, message);
        } else if (theirs == null) {
          greet(PeerHello.decode(message));
        } else {
          network.learn(theirs, message);
          admit(theirs);
        }
      }
      if (link != null && channel.isOpen()) {
        quietSeconds = secondsUnheard = 0;
        link.heardOn(this);
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    network.closed(this);
    if (link != null) {
      link.lost(this);
    } else if (dialed) {
      network.link(peer).dialFailed();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    network.failed(channel, cause);
    channel.close();
  }

  private void greet(PeerHello hello) {
    PeerHandshake handshake = network.handshake();
    if (!handshake.authenticate(hello, channel, peer)) {
      channel.close();
      return;
    }
    if (!dialed) {
      // Even a node that differs gets an answer, so that it can say what is wrong with it.
      say(handshake.replyTo(hello));
    }
    PeerHello ours = requireNonNull(this.ours);
    network.greeted(hello);
    // An empty node gets the changes to the members only once it has joined, and saved that.
    int newer =
        hello.identity() == ours.identity()
            ? Integer.compare(hello.layoutVersion(), ours.layoutVersion())
            : 0;
    if (!handshake.sharesCluster(ours, hello) || !handshake.sharesTerms(hello)) {
      hangUp();
    } else if (dialed && hello.duplicateRuns()) {
      frames.raiseLimit(PeerHello.MAX_HISTORY_BYTES);
      turnedAway = true;
    } else if (ours.duplicateRuns()) {
      handshake.rejectDuplicateProcess(hello).forEach(this::send);
      hangUp();
    } else if (dialed && handshake.hasDuplicateProcess(hello)) {
      hangUp();
    } else if (newer > 0 && !handshake.isRemoved(hello)) {
      frames.raiseLimit(PeerHello.MAX_HISTORY_BYTES);
      theirs = hello;
    } else {
      if (newer < 0 || hello.layoutVersion() == PeerHello.NO_LAYOUT) {
        // This is also how a removed node is told so.
        send(network.history());
      }
      admit(hello);
    }
  }

  private void admit(PeerHello hello) {
    int sender = network.handshake().admit(hello);
    if (sender == UNKNOWN) {
      hangUp();
      return;
    }
    peer = sender;
    if (!dialed) {
      ClientConnection.of(channel).exempt();
    }
    frames.raiseLimit(Network.MAX_MESSAGE_BYTES);
    link = network.link(peer);
    link.established(this);
  }

  /** Closes once all that was written has left. */
  private void hangUp() {
    hangingUp = true;
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void say(PeerHello hello) {
    ours = hello;
    send(hello.encode());
  }

  private void send(byte[] message) {
    ByteBuf frame = channel.alloc().buffer();
    PeerFrameCodec.write(message, frame);
    network.count(peer, frame.readableBytes(), 0);
    write(frame);
    channel.flush();
  }
}
