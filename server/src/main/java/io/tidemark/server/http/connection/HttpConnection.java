package io.tidemark.server.http.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.call.RequestBody;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.ClientDeadline;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.limits.LimitException;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.PipelineEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one connection's requests one at a time, so that replies keep their order. While a request
 * waits behind another, nothing more is read: a client that does not listen only stalls itself.
 */
public final class HttpConnection extends ChannelDuplexHandler {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int LINGER_SECONDS = 10;

  /** The most memory that a request's line and headers take, once they are parsed. */
  private static final int HEAD_BYTES = 64 << 10;

  /** A reply of up to this size is part of what any connection costs. */
  private static final int FREE_REPLY_BYTES = 32 << 10;

  private enum State {
    IDLE,
    RECEIVING,
    REPLYING,
    /** The last reply is out. Closing on unread input could make the client lose it. */
    LINGERING
  }

  private final HttpRouter router;
  private final Queue<HttpObject> waiting = new ArrayDeque<>();
  private ChannelHandlerContext context;
  private ClientConnection client;

  /** What the parts in {@link #waiting} hold; null while none has had to wait. */
  private @Nullable Lease backlog;

  private State state = State.IDLE;
  private @Nullable HttpRequest request;
  private HttpRouter.@Nullable Admitted admitted;
  private @Nullable Problem rejection;
  private boolean inputEnded;
  private boolean shuttingDown;
  private @Nullable ReplyWriter writer;
  private CompletableFuture<HttpReply> reply = new CompletableFuture<>();

  public HttpConnection(HttpRouter router) {
    this.router = router;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    client = ClientConnection.of(context.channel());
  }

  /** Netty's epoll transport closes a socket that is asked to read after its input has ended. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!(context.channel() instanceof DuplexChannel socket && socket.isInputShutdown())) {
      context.read();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpObject part) {
      waiting.add(part);
      if (state == State.REPLYING) {
        chargeForWaiting(part);
      }
      proceed();
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  /** One read can bring many pipelined requests, or thousands of tiny chunks. */
  private void chargeForWaiting(HttpObject part) {
    backlog = backlog == null ? client.newLease() : backlog;
    try {
      backlog.take(
          Resource.REQUEST_BYTES,
          part instanceof HttpContent body ? 256 + body.content().readableBytes() : HEAD_BYTES);
    } catch (LimitException full) {
      dropWaiting();
      state = State.LINGERING;
      context.close();
    }
  }

  private void dropWaiting() {
    waiting.forEach(ReferenceCountUtil::release);
    waiting.clear();
    if (backlog != null) {
      backlog.close();
      backlog = null;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endCall();
    dropWaiting();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof LimitException why) {
      sayWhyItCloses(Problem.of(why));
    } else if (event instanceof ChannelInputShutdownEvent) {
      // The client has gone, or has only finished talking, as netcat does. We can't tell which.
      inputEnded = true;
      closeSoon();
      proceed();
    } else if (event == PipelineEvent.SHUTTING_DOWN) {
      shuttingDown = true;
      if (state == State.REPLYING) {
        sendAway();
      }
    }
  }

  /** Events that are being saved get no refusal, since that would say that they were not. */
  private void sayWhyItCloses(Problem why) {
    if (state == State.IDLE || state == State.RECEIVING) {
      hangUp(why);
    } else if (state == State.REPLYING && isRead()) {
      requireNonNull(writer).breakOff(why);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Dropped the HTTP connection {}.", context.channel(), cause);
    context.close();
  }

  private void proceed() {
    while (state != State.REPLYING && !waiting.isEmpty()) {
      HttpObject part = waiting.remove();
      try {
        take(part);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    if (waiting.isEmpty()) {
      dropWaiting();
    }
    if (inputEnded && state != State.REPLYING) {
      closeWhenFlushed();
    } else {
      context.channel().config().setAutoRead(waiting.isEmpty());
    }
  }

  private void take(HttpObject part) {
    if (state == State.LINGERING) {
      if (part instanceof LastHttpContent) {
        closeWhenFlushed();
      }
    } else if (part.decoderResult().isFailure()) {
      String why = part.decoderResult().cause().getMessage();
      hangUp(Problem.malformed(null, "This is not a valid HTTP request: " + why));
    } else if (part instanceof HttpRequest head) {
      begin(head);
    } else {
      receive((HttpContent) part);
    }
  }

  private void begin(HttpRequest head) {
    state = State.RECEIVING;
    client.await(ClientDeadline.BODY);
    request = head;
    rejection = null;
    try {
      admitted = router.admit(head, client, context.executor());
    } catch (LimitException full) {
      hangUp(Problem.of(full));
      return;
    } catch (RuntimeException e) {
      rejection = Problem.of(e);
    }
    boolean asksFirst = HttpUtil.is100ContinueExpected(head);
    if (rejection == null && asksFirst) {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    } else if (rejection != null
        && (asksFirst || HttpUtil.getContentLength(head, 0L) > RequestBody.MAX_BYTES)) {
      hangUp(rejection);
    }
  }

  private void receive(HttpContent content) {
    if (rejection == null) {
      try {
        requireNonNull(admitted).call().body().append(content.content());
      } catch (Problem | LimitException refusal) {
        hangUp(Problem.of(refusal));
        take(content);
        return;
      }
    }
    if (content instanceof LastHttpContent) {
      state = State.REPLYING;
      client.await(ClientDeadline.NOTHING);
      writer = new ReplyWriter(context, requireNonNull(request), this::replied);
      reply = new CompletableFuture<>();
      reply.thenAcceptAsync(writer::write, context.executor());
      if (shuttingDown) {
        sendAway();
      }
      String accept = accept();
      serve()
          .exceptionally(failure -> Problem.of(failure).toReply(accept))
          .thenAccept(reply::complete);
    }
  }

  /** A read is told to go to another node. Anything else is answered: it may have been done. */
  private void sendAway() {
    Problem why = Problem.refused(Refusal.UNAVAILABLE, "This node is shutting down. Ask another.");
    requireNonNull(writer).makeLast(why);
    if (isRead()) {
      reply.complete(why.toReply(accept()));
    }
  }

  private CompletableFuture<HttpReply> serve() {
    if (rejection != null) {
      return CompletableFuture.failedFuture(rejection);
    }
    HttpCall call = requireNonNull(admitted).call();
    Executor inTurn = isRead() ? ReadTurns.of(context.executor(), call.caller()) : Runnable::run;
    return CompletableFuture.completedFuture(call)
        .thenComposeAsync(admitted.endpoint()::serve, inTurn)
        .thenApply(chargeForBody(call));
  }

  private String accept() {
    return isRead() ? requireNonNull(request).headers().get("Accept", "") : "";
  }

  private boolean isRead() {
    return request != null
        && (request.method().equals(HttpMethod.GET)
            || request.method().equals(HttpMethod.HEAD)
            || (admitted != null && admitted.onlyReads()));
  }

  /** Only a read may be refused once it is done. Receipts are paid for as their events are read. */
  private UnaryOperator<HttpReply> chargeForBody(HttpCall call) {
    boolean isRead = isRead();
    return made -> {
      if (isRead && made.body().length > FREE_REPLY_BYTES) {
        call.lease().take(Resource.REPLY_BYTES, made.body().length);
      }
      return made;
    };
  }

  private void replied() {
    endCall();
    state = State.IDLE;
    client.await(ClientDeadline.NEXT_REQUEST);
    proceed();
  }

  private void hangUp(Problem problem) {
    HttpReply last = problem.toReply(state == State.RECEIVING ? accept() : "");
    endCall();
    state = State.LINGERING;
    client.await(ClientDeadline.REPLY);
    context
        .writeAndFlush(ReplyWriter.whole(last, false))
        .addListener(
            sent -> {
              if (context.channel() instanceof DuplexChannel socket) {
                socket.shutdownOutput();
              }
            });
    closeSoon();
  }

  private void closeWhenFlushed() {
    context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void closeSoon() {
    Future<?> timer =
        context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    context.channel().closeFuture().addListener(closed -> timer.cancel(false));
  }

  private void endCall() {
    if (admitted != null) {
      admitted.call().end();
      admitted = null;
    }
  }
}
