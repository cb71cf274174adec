package io.tidemark.server.launch;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidemark.time.Micros;
import java.util.function.LongSupplier;

/**
 * Closes, unread, the client connections that were open or waiting during a pause longer than the
 * horizon. Their senders have given up, and the events that lay in them are too old to be saved.
 */
final class PauseGuard {
  /** Connections accepted this soon after a pause were made during it. */
  private static final long BACKLOG_MICROS = 250 * Micros.MILLI;

  /** However short the horizon, the usual delays of a busy machine are no pause. */
  private static final long SHORTEST_PAUSE_MICROS = Micros.SECOND;

  private final LongSupplier monotonic;
  private final long pauseMicros;
  private volatile long lastBeatMicros;
  private volatile long staleBeforeMicros = Long.MIN_VALUE;

  PauseGuard(LongSupplier monotonic, long horizonMicros) {
    this.monotonic = monotonic;
    this.pauseMicros = Math.max(horizonMicros, SHORTEST_PAUSE_MICROS);
    lastBeatMicros = monotonic.getAsLong();
  }

  long beatMicros() {
    return Math.min(pauseMicros / 8, BACKLOG_MICROS);
  }

  /** Call it every {@link #beatMicros}. */
  void beat() {
    long now = monotonic.getAsLong();
    if (now - lastBeatMicros > pauseMicros) {
      staleBeforeMicros = now + BACKLOG_MICROS;
    }
    lastBeatMicros = now;
  }

  /** For the head of a new connection's pipeline. */
  ChannelHandler watch() {
    long accepted = monotonic.getAsLong();
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        // A read may come before the first beat after the pause.
        if (monotonic.getAsLong() - lastBeatMicros > pauseMicros || accepted < staleBeforeMicros) {
          ((ByteBuf) bytes).release();
          context.close();
        } else {
          context.fireChannelRead(bytes);
        }
      }
    };
  }
}
