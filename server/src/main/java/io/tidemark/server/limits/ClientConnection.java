package io.tidemark.server.limits;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import io.netty.util.AttributeKey;
import io.tidemark.server.runtime.Caller;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One accepted connection, as {@link ClientLimits} sees it: whose it is, what it holds, and what
 * the node is waiting for it to do. It is the first handler of the pipeline. Before the limits
 * close it, it passes the reason down the pipeline as a user event, so that the protocol can tell
 * the client.
 */
public final class ClientConnection extends ChannelInboundHandlerAdapter {
  static final AttributeKey<ClientConnection> KEY =
      AttributeKey.valueOf(ClientConnection.class, "connection");

  /** So much of a body counts as progress. */
  private static final int PROGRESS_BYTES = 64 << 10;

  private final ClientLimits limits;
  private final Channel channel;
  private ChannelHandlerContext context;
  private long bodyBytes;
  private volatile @Nullable String token;

  // These three are guarded by the limits.
  final long[] held = new long[Resource.COUNT];

  @SuppressWarnings("NullAway.Init") // The limits set it as they admit the connection.
  ClientAccount account;

  boolean evicted;

  volatile long waitingSinceTick;
  volatile ClientDeadline wait = ClientDeadline.FIRST_REQUEST;

  ClientConnection(ClientLimits limits, Channel channel) {
    this.limits = limits;
    this.channel = channel;
    waitingSinceTick = limits.ticks();
  }

  public static ClientConnection of(Channel channel) {
    return channel.attr(KEY).get();
  }

  /** Closes those whose latest call had a token that {@code tokens} picks. */
  public static void closeByToken(ChannelGroup clients, Predicate<String> tokens) {
    clients.close(
        client ->
            Optional.ofNullable(of(client))
                .flatMap(ClientConnection::token)
                .filter(tokens)
                .isPresent());
  }

  /** Whether the limits have closed it, so that what it held counts as free. */
  public boolean wasEvicted() {
    synchronized (limits) {
      return evicted;
    }
  }

  /** For a connection whose work is dropped, so that nobody will close its leases. */
  public void releaseAll() {
    limits.release(this);
  }

  public String address() {
    return String.valueOf(channel.remoteAddress()).replaceFirst("^/", "");
  }

  /** Must come before the token is looked up, so that revoking it can't miss this connection. */
  public void noteToken(@Nullable String shown) {
    token = shown;
  }

  /** The token of its latest call. */
  public Optional<String> token() {
    return Optional.ofNullable(token);
  }

  public Lease newLease() {
    return new Lease(limits, this);
  }

  /**
   * From now on the connection counts against this caller, unless that is an anonymous client.
   *
   * @throws LimitException if the caller may have no more connections
   */
  public void identify(Caller caller) {
    limits.identify(this, caller);
  }

  /** The other end has proved to be a node, so no limit applies any more. */
  public void exempt() {
    limits.forget(this);
    channel.pipeline().remove(this);
  }

  /** Starts the client's time afresh. Only on the channel's thread. */
  public void await(ClientDeadline next) {
    bodyBytes = 0;
    waitingSinceTick = limits.ticks();
    wait = next;
  }

  /** The same, but a wait of this kind that has already begun goes on. */
  public void keepAwaiting(ClientDeadline next) {
    if (wait != next) {
      await(next);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (wait == ClientDeadline.NEXT_REQUEST) {
      await(ClientDeadline.HEADERS);
    } else if (wait == ClientDeadline.BODY
        && (bodyBytes += ((ByteBuf) bytes).readableBytes()) >= PROGRESS_BYTES) {
      await(ClientDeadline.BODY);
    }
    context.fireChannelRead(bytes);
  }

  long held(Resource resource) {
    return held[resource.ordinal()];
  }

  /** Whether the client has the next move. Between requests, it has only if none is under way. */
  boolean isWaitingForClient() {
    ClientDeadline now = wait;
    return now.isBetweenRequests()
        ? held(Resource.REQUEST_BYTES) + held(Resource.QUERIES) == 0
        : now != ClientDeadline.NOTHING;
  }

  /** Closes the socket itself, since TLS would wait for the client to read its last words. */
  void closeSoon(LimitException why) {
    channel.eventLoop().execute(() -> close(why));
  }

  private void close(LimitException why) {
    if (!channel.isOpen()) {
      return;
    }
    if (!channel.isRegistered() || !channel.eventLoop().inEventLoop()) {
      // It is on its way to another thread.
      channel.eventLoop().schedule(() -> close(why), 10, TimeUnit.MILLISECONDS);
      return;
    }
    if (!wait.isBetweenRequests()) {
      context.fireUserEventTriggered(why);
    }
    context.close();
  }
}
