package io.tidemark.server.gateway;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.LimitException;
import io.tidemark.server.limits.Resource;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Passes HTTP calls on to nodes, each with its caller's token. A read goes to the next node if one
 * fails before its reply has begun. Any other call is made once, since it may have been done.
 */
public final class HttpRelay {
  private static final int MAX_TRIES = 3;
  private static final int MAX_IDLE_CONNECTIONS = 16;
  private static final long WATCH_MILLIS = 500;
  private static final long PROMPT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final String UNAVAILABLE = "\"code\":\"" + Refusal.UNAVAILABLE.code() + "\"";
  private static final List<String> PASSED_HEADERS =
      List.of("Authorization", "Accept", "Content-Type", "Last-Event-ID", "Idempotency-Key");

  private final NodeDialer dialer;
  private final EventLoop thread;
  private final Supplier<CompletableFuture<List<NodeDialer.Target>>> answering;
  private final Map<NodeDialer.Target, Deque<NodeExchange>> idle = new HashMap<>();
  private final Map<NodeExchange.Reading, NodeDialer.Target> open = new HashMap<>();
  private boolean watching;

  /** {@code answering} gives the nodes that are heard from, the best first. */
  public HttpRelay(
      NodeDialer dialer,
      EventLoop thread,
      Supplier<CompletableFuture<List<NodeDialer.Target>>> answering) {
    this.dialer = dialer;
    this.thread = thread;
    this.answering = answering;
  }

  /** Any thread may call it. */
  public CompletableFuture<HttpReply> pass(HttpCall call, boolean isRead) {
    call.lease().take(Resource.QUERIES, 1);
    return answering
        .get()
        .thenComposeAsync(
            nodes ->
                tryEach(
                    call, isRead, nodes.subList(0, Math.min(nodes.size(), isRead ? MAX_TRIES : 1))),
            thread);
  }

  private CompletableFuture<HttpReply> tryEach(
      HttpCall call, boolean isRead, List<NodeDialer.Target> nodes) {
    if (nodes.isEmpty() || call.isOver()) {
      throw Problem.refused(Refusal.UNAVAILABLE, "This gateway reaches no node. Ask another.");
    }
    NodeDialer.Target node = nodes.get(0);
    long beganNanos = System.nanoTime();
    return connection(node, isRead)
        .thenComposeAsync(exchange -> ask(exchange, node, call), thread)
        .handleAsync(
            (reply, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause instanceof LimitException && isRead) {
                throw Problem.of(cause);
              } else if (nodes.size() > 1 && (failure != null || sendsAway(reply, beganNanos))) {
                return tryEach(call, isRead, nodes.subList(1, nodes.size()));
              } else if (failure != null) {
                throw Problem.refused(
                    Refusal.UNAVAILABLE,
                    "The gateway has no answer from %s. %s %s"
                        .formatted(
                            node.name(),
                            NodeDialer.describe(failure),
                            isRead ? "Ask again." : "The call may have been carried out."));
              }
              return reply.now();
            },
            thread)
        .thenCompose(reply -> reply);
  }

  /**
   * As a node does that stops or starts. To repeat any other refusal would add to an overload, or
   * to a wait.
   */
  private static boolean sendsAway(HttpReply reply, long beganNanos) {
    return reply.status() == 503
        && System.nanoTime() - beganNanos < PROMPT_NANOS
        && new String(reply.body(), StandardCharsets.UTF_8).contains(UNAVAILABLE);
  }

  /** Only a read takes one that was idle, which the node may be closing just then. */
  private CompletableFuture<NodeExchange> connection(NodeDialer.Target node, boolean mayBeOld) {
    Deque<NodeExchange> free = idle.computeIfAbsent(node, any -> new ArrayDeque<>());
    if (mayBeOld && !free.isEmpty()) {
      return CompletableFuture.completedFuture(free.removeLast());
    }
    return dialer
        .dial(node, thread, false)
        .thenApply(
            channel -> {
              var exchange =
                  new NodeExchange(
                      channel,
                      done -> {
                        free.addLast(done);
                        if (free.size() > MAX_IDLE_CONNECTIONS) {
                          free.removeFirst().channel().close();
                        }
                      });
              channel.closeFuture().addListener(closed -> free.remove(exchange));
              return exchange;
            });
  }

  private CompletableFuture<HttpReply> ask(
      NodeExchange exchange, NodeDialer.Target node, HttpCall call) {
    HttpRequest head = call.head();
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            head.protocolVersion(),
            head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method(),
            head.uri(),
            Unpooled.wrappedBuffer(call.body().array(), 0, call.body().length()));
    PASSED_HEADERS.forEach(name -> request.headers().add(name, head.headers().getAll(name)));
    request.headers().set(HttpHeaderNames.HOST, node.address().toString());
    HttpUtil.setContentLength(request, call.body().length());
    // The connection charges for one copy of a whole reply. This is for the one that is gathered.
    NodeExchange.Reading reading =
        exchange.send(request, bytes -> call.lease().take(Resource.REPLY_BYTES, bytes));
    open.put(reading, node);
    call.whenOver(
        () ->
            thread.execute(
                () -> {
                  open.remove(reading);
                  reading.fail(new IOException("The client has gone."));
                }));
    watchSoon();
    return reading.reply();
  }

  private void watchSoon() {
    if (!watching && !open.isEmpty()) {
      watching = true;
      thread.schedule(
          () -> answering.get().thenAcceptAsync(this::breakOffUnless, thread),
          WATCH_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** A reply may rightly take an hour, so only the node's link tells that it will never come. */
  private void breakOffUnless(List<NodeDialer.Target> heard) {
    Map.copyOf(open)
        .forEach(
            (reading, node) -> {
              if (!heard.contains(node)) {
                reading.fail(new IOException("It has fallen silent."));
              }
            });
    watching = false;
    watchSoon();
  }
}
