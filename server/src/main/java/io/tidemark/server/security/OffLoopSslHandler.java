package io.tidemark.server.security;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;

/**
 * TLS for an accepted connection, whose handshake is signed on other threads. Any anonymous client
 * can ask for a signature, so the node's loop must never wait for one. The JDK's engine is locked
 * while it signs, so a connection that closes meanwhile leaves the engine alone.
 */
final class OffLoopSslHandler extends SslHandler {
  /** Added to the number of running steps once the connection closes. No step starts after that. */
  private static final int CLOSED = Integer.MIN_VALUE;

  private final AtomicInteger steps;

  OffLoopSslHandler(SSLEngine engine, Executor threads) {
    this(engine, threads, new AtomicInteger());
  }

  private OffLoopSslHandler(SSLEngine engine, Executor threads, AtomicInteger steps) {
    super(engine, step -> threads.execute(() -> runUnlessClosed(step, steps)));
    this.steps = steps;
    // ClientLimits has the deadline, and counts those who miss it.
    setHandshakeTimeoutMillis(0);
  }

  private static void runUnlessClosed(Runnable step, AtomicInteger steps) {
    try {
      if (steps.getAndIncrement() >= 0) {
        step.run();
      }
    } finally {
      steps.decrementAndGet();
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
    if (closesWhileSigning()) {
      context.close(promise);
    } else {
      super.close(context, promise);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (closesWhileSigning()) {
      context.fireChannelInactive();
    } else {
      super.channelInactive(context);
    }
  }

  private boolean closesWhileSigning() {
    return steps.updateAndGet(running -> running | CLOSED) != CLOSED && !handshakeFuture().isDone();
  }
}
