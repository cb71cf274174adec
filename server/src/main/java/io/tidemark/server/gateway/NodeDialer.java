package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.server.security.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects to nodes' client ports, for a gateway or another node. Any thread may call it. */
public record NodeDialer(Tls tls, Executor lookUps) {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int GET_MILLIS = 2_000;

  /** A node, as the certificate must name it, and where it is. */
  public record Target(String name, HostPort address) {}

  /**
   * Completes on {@code thread}, once the node has proved its name. Add a handler at once.
   *
   * @param asGateway whether it is for a link; if not, the node takes it for any client's
   */
  CompletableFuture<Channel> dial(Target node, EventLoop thread, boolean asGateway) {
    var ready = new CompletableFuture<Channel>();
    CompletableFuture.supplyAsync(node.address()::resolve, lookUps)
        .thenAcceptAsync(address -> connect(node, address, thread, asGateway, ready), thread)
        .exceptionally(
            failure -> {
              ready.completeExceptionally(failure);
              return null;
            });
    return ready;
  }

  /** The body of a small reply, on a connection of its own. It fails unless a 200 comes soon. */
  public CompletableFuture<byte[]> get(
      Target node, EventLoop thread, String target, @Nullable String token) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target);
    request.headers().set(HttpHeaderNames.HOST, node.address().toString());
    if (token != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    }
    CompletableFuture<Channel> dialing = dial(node, thread, false);
    return dialing
        .thenComposeAsync(
            channel -> new NodeExchange(channel, free -> {}).send(request, bytes -> {}).reply(),
            thread)
        .thenCompose(
            reply ->
                reply.status() == 200
                    ? CompletableFuture.completedFuture(reply.body())
                    : CompletableFuture.<byte[]>failedFuture(
                        new IOException("Status " + reply.status())))
        .orTimeout(GET_MILLIS, TimeUnit.MILLISECONDS)
        .whenComplete((body, failure) -> dialing.thenAccept(Channel::close));
  }

  private void connect(
      Target node,
      InetSocketAddress address,
      EventLoop thread,
      boolean asGateway,
      CompletableFuture<Channel> ready) {
    ChannelFuture connecting =
        Sockets.dialer(thread)
            .disableResolver()
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    Channel channel = connecting.channel();
    Consumer<Throwable> fail =
        cause -> {
          if (ready.completeExceptionally(cause)) {
            channel.close();
          }
        };
    var timeout =
        thread.schedule(
            () -> fail.accept(new IOException("It does not answer.")),
            TIMEOUT_MILLIS,
            TimeUnit.MILLISECONDS);
    ready.whenComplete((open, failure) -> timeout.cancel(false));
    Runnable prove =
        () -> {
          if (!tls.proves(channel, node.name())) {
            fail.accept(new IOException("Its certificate is in another name."));
          } else if (!ready.complete(channel)) {
            channel.close();
          }
        };
    connecting.addListener(
        connected -> {
          if (!connected.isSuccess()) {
            fail.accept(connected.cause());
            return;
          }
          if (asGateway) {
            channel.writeAndFlush(Unpooled.buffer().writeInt(LinkFrame.MAGIC));
          }
          tls.dialPeer(channel);
          awaitHandshake(channel, prove, fail);
        });
  }

  private static void awaitHandshake(Channel channel, Runnable done, Consumer<Throwable> fail) {
    SslHandler handshake = channel.pipeline().get(SslHandler.class);
    if (handshake == null) {
      done.run();
      return;
    }
    ChannelHandler quiet =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail.accept(cause);
          }
        };
    channel.pipeline().addLast(quiet);
    handshake
        .handshakeFuture()
        .addListener(
            shaken -> {
              if (shaken.isSuccess()) {
                channel.pipeline().remove(quiet);
                done.run();
              } else {
                fail.accept(shaken.cause());
              }
            });
  }

  /** For logs and refusals, without the wrappers of futures and decoders. */
  static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause != null
            && (failure instanceof CompletionException || failure instanceof DecoderException)
        ? describe(cause)
        : requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
