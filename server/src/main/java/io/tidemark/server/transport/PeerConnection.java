package io.tidemark.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Counter;
import io.tidemark.host.Network;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.wire.MalformedException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to a peer: the dialer's hello, the other's hello, the further changes from
 * whichever has the newer layout, and then messages both ways. A {@linkplain Spares spare} is
 * greeted in the same way, and then carries only copies, from its dialer. So is a {@linkplain
 * StripedWriter stripe}, which carries only pieces.
 */
final class PeerConnection extends ChannelInboundHandlerAdapter {
  static final int UNKNOWN = -1;

  /** A new connection heals a partition sooner than TCP's ever slower retries would. */
  private static final int UNACKNOWLEDGED_MILLIS = 2_000;

  /** How often the wait for a greeting doubles. */
  private static final int MAX_DOUBLINGS = 2;

  private final PeerNetwork network;
  private final Channel channel;
  private final PeerSocket socket;
  private final boolean dialed;
  private final PeerFrameCodec frames = new PeerFrameCodec(PeerHello.MAX_BYTES);
  private final long number = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final LossGuard guard;
  private final ConnectionWatch watch;
  private final WideLink live;
  private final BulkLink bulk;
  private final LinkReader reader = new LinkReader(this::deliver, this::deliverBulk);
  private long numberAtPeer = PeerHello.NO_CONNECTION;

  /** The connection whose spare or stripe this is. */
  private @Nullable PeerConnection original;

  private Predicate<PeerConnection> user = spare -> true;
  private boolean carriesCopies;
  private int peer;
  private @Nullable PeerLink link;
  private @Nullable PeerHello ours;

  /** The changes that {@link #ours} has named. */
  private List<Proposal> named = List.of();

  /** Set while the peer's newer history is awaited. */
  private @Nullable PeerHello theirs;

  private boolean hasSentHistory;
  private boolean hangingUp;
  private @Nullable Throwable failure;

  /** The peer has turned this process away, and only its last messages are to come. */
  private boolean turnedAway;

  private int quietSeconds;
  private int secondsUnheard;
  private long retransmissions;

  /** {@code peer} is whom we dialed, or {@link #UNKNOWN} if the other end did. */
  PeerConnection(PeerNetwork network, Channel channel, int peer) {
    this.network = network;
    this.channel = channel;
    socket = new PeerSocket(channel, this::take, this::end);
    this.peer = peer;
    dialed = peer != UNKNOWN;
    watch = new ConnectionWatch(network.patienceSeconds());
    guard = new LossGuard(network, this, this::read);
    live = new WideLink(network, this);
    bulk = new BulkLink(network, this);
    Sockets.giveUpAfter(channel, UNACKNOWLEDGED_MILLIS);
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(2 << 10, 4 << 10, 256 << 10).maxMessagesPerRead(4));
  }

  /** A spare or a stripe for this connection, on a channel that is being dialled. */
  PeerConnection newSpare(Channel dialled, Predicate<PeerConnection> user) {
    var spare = new PeerConnection(network, dialled, peer);
    spare.original = this;
    spare.user = user;
    return spare;
  }

  /** Whether it carries that peer's messages, and has that number here. */
  boolean is(int peer, long number) {
    return link != null && this.peer == peer && this.number == number;
  }

  int peer() {
    return peer;
  }

  LossGuard guard() {
    return guard;
  }

  WideLink live() {
    return live;
  }

  BulkLink bulk() {
    return bulk;
  }

  /** Whether it is some link's connection, and no spare or stripe. */
  boolean isMain() {
    return link != null;
  }

  /** What is kept against lost packets, and what has come before its turn. */
  long heldBytes() {
    return guard.heldBytes() + reader.heldBytes();
  }

  /** It is in use, although nothing may be sent on it. Its stripes would close with it. */
  void keepOpen() {
    quietSeconds = 0;
  }

  TcpState tcpState() {
    return network.tcpState(channel);
  }

  Channel channel() {
    return channel;
  }

  /** Write, flush and close only through this. */
  PeerSocket socket() {
    return socket;
  }

  /** Whether its greeting is over, and it carries messages, copies or pieces. */
  boolean isGreeted() {
    return link != null || carriesCopies;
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
    return socket.unsentBytes();
  }

  /** Writes frames of messages. */
  void write(ByteBuf bytes) {
    watch.noteSent();
    keepOpen();
    live.write(bytes);
  }

  void writeFrames(ByteBuf bytes) {
    quietSeconds = 0;
    guard.noteWritten(bytes);
    socket.write(bytes);
  }

  /** Call it once a second. It closes a connection that is of no use. */
  void age() {
    TcpState state = tcpState();
    long total = state.retransmissions();
    if (isGreeted() && total > retransmissions) {
      network.note(Counter.TCP_RETRANSMISSIONS, peer, total - retransmissions);
      retransmissions = total;
    }
    secondsUnheard++;
    guard.age(state);
    watch.age();
    if (link != null) {
      live.age(state);
      bulk.age();
    }
    if (hangingUp && hasSentHistory && unsentBytes() > 0) {
      // A long history takes its time. TCP gives up if none of it is taken.
      keepOpen();
    }
    if (++quietSeconds > idleSeconds()) {
      if (link == null && dialed && original == null) {
        network.link(peer).noteUnansweredGreeting();
      }
      socket.close();
    } else if (reader.age() > network.patienceSeconds() || watch.isDead()) {
      network.noteDeadConnection(peer);
      // Bytes of a frame that never ends must not make this look like the end of the peer's
      // process.
      secondsUnheard = network.patienceSeconds();
      socket.close();
    } else if ((link != null || awaitsHistoryForLink()) && watch.isAnswerDue()) {
      watch.noteAnswered();
      send(new byte[] {LossGuard.PROBE});
    }
  }

  /** The other end has begun to use this connection, and expects signs of life on it. */
  private boolean awaitsHistoryForLink() {
    return theirs != null
        && !hangingUp
        && original == null
        && theirs.spareFor() == PeerHello.NO_CONNECTION;
  }

  private long idleSeconds() {
    if (carriesCopies) {
      return network.spareIdleSeconds();
    }
    return link == null ? greetingSeconds() : link.idleSeconds(this);
  }

  /**
   * A dial that is given up stays in the peer's queue, and costs it a handshake. So a peer that is
   * too busy to answer is waited for longer, and is not given more to do.
   */
  private int greetingSeconds() {
    int unanswered = dialed ? network.link(peer).unansweredGreetings() : 0;
    return network.patienceSeconds() << Math.min(unanswered, MAX_DOUBLINGS);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    network.opened(this);
    if (dialed) {
      long spareFor = original == null ? PeerHello.NO_CONNECTION : original.numberAtPeer;
      say(network.handshake().hello(peer, number, spareFor));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    socket.onRead((ByteBuf) read);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    socket.onReadComplete();
  }

  private void take(ByteBuf bytes) {
    try {
      guard.takeOriginal(bytes);
    } catch (Throwable cause) {
      fail(cause);
    } finally {
      bytes.release();
    }
  }

  private void read(ByteBuf bytes) {
    watch.noteBytes(bytes.readableBytes());
    if (theirs != null && !isGreeted()) {
      keepOpen();
    }
    for (byte[] message;
        !hangingUp && socket.isReading() && (message = frames.read(bytes)) != null; ) {
      if (link != null || turnedAway) {
        if (Piece.isIn(message)) {
          readPiece(message, socket);
        } else if (message.length > 1 || message[0] != LossGuard.PROBE) {
          reader.takePlain(message);
        } else {
          watch.noteSignOfLife();
        }
      } else if (carriesCopies) {
        quietSeconds = 0;
        requireNonNull(original).readFromSpare(message, socket);
      } else if (theirs == null) {
        greet(PeerHello.decode(message));
      } else {
        network.learn(theirs, named, message);
        admit(theirs);
      }
    }
    if (link != null && socket.isReading()) {
      quietSeconds = secondsUnheard = 0;
      link.heardOn(this);
    }
  }

  private void deliver(byte[] message) {
    if (socket.isReading()) {
      quietSeconds = secondsUnheard = 0;
      watch.noteMessage();
      network.deliver(peer, message);
    }
  }

  /** It may have come on a stripe, so it says nothing of this connection's health. */
  private void deliverBulk(byte[] message) {
    if (socket.isReading()) {
      network.deliver(peer, message);
    }
  }

  private void readPiece(byte[] frame, PeerSocket from) {
    keepOpen();
    Piece piece = Piece.decode(frame);
    if (piece.stream() == Piece.LIVE) {
      watch.noteBytes(frame.length);
    }
    reader.takePiece(piece, from);
  }

  /**
   * A bad copy may have left a frame half read, so it ends this connection and not only the spare.
   */
  private void readFromSpare(byte[] frame, PeerSocket spare) {
    try {
      if (Piece.isIn(frame)) {
        readPiece(frame, spare);
      } else {
        guard.takeCopy(frame);
      }
    } catch (MalformedException e) {
      network.failed(channel, e);
      socket.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    socket.onInactive();
  }

  private void end() {
    socket.close();
    network.closed(this);
    live.close();
    bulk.close();
    guard.close();
    if (link != null) {
      link.lost(this);
    } else if (dialed && original == null) {
      network.dialFailures().notAdmitted(peer, failure);
      network.link(peer).dialFailed();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    socket.afterReads(() -> fail(cause));
  }

  private void fail(Throwable cause) {
    failure = failure == null ? cause : failure;
    network.failed(channel, cause);
    socket.close();
  }

  private void greet(PeerHello hello) {
    PeerHandshake handshake = network.handshake();
    if (!handshake.authenticate(hello, channel, peer)) {
      socket.close();
      return;
    }
    if (!dialed) {
      // Even a node that differs gets an answer, so that it can say what is wrong with it.
      say(handshake.replyTo(hello, number));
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
        send(hello.historyOf(network.layout()));
        hasSentHistory = true;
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
    socket.takeTurnsIn(network.inbound());
    if (tcpState().isFar()) {
      // A failure turns a quiet link into a busy one at once. See journal/rising-links.md.
      Sockets.openReceiveWindow(channel, (int) SendBuffer.USUAL_LIMIT_BYTES);
    }
    if (!dialed) {
      ClientConnection.of(channel).exempt();
    }
    if (original != null || hello.spareFor() != PeerHello.NO_CONNECTION) {
      becomeSpare(hello);
      return;
    }
    numberAtPeer = hello.connection();
    frames.raiseLimit(Network.MAX_MESSAGE_BYTES);
    link = network.link(peer);
    network.dialFailures().forget(peer);
    link.established(this);
  }

  private void becomeSpare(PeerHello hello) {
    if (!dialed) {
      original = network.connectionNumbered(peer, hello.spareFor()).orElse(null);
    }
    carriesCopies = original != null && original.guard.attach(this) && user.test(this);
    if (carriesCopies) {
      frames.raiseLimit(Long.BYTES + Spares.MAX_COPIED_BYTES);
    } else {
      hangUp();
    }
  }

  /** Closes once all that was written has left. */
  private void hangUp() {
    hangingUp = true;
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void say(PeerHello hello) {
    ours = hello;
    named = network.layout().history();
    send(hello.encode());
  }

  void sendCopy(byte[] copy) {
    network.counters().add(Counter.SPARE_BYTES_SENT, copy.length - Long.BYTES);
    send(copy);
  }

  void send(byte[] message) {
    ByteBuf frame = channel.alloc().buffer(PeerFrameCodec.HEADER_BYTES + message.length);
    PeerFrameCodec.write(message, frame);
    network.count(peer, frame.readableBytes(), 0);
    writeFrames(frame);
    socket.flush();
  }
}
