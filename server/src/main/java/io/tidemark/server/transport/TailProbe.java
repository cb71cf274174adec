package io.tidemark.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import io.tidemark.time.Micros;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Makes TCP notice soon that the last packet of a write was lost. Left alone, Linux waits 200 ms.
 * But once a later packet is acknowledged, it sends the lost one again at once. So if a write is
 * unacknowledged after a few milliseconds, a few bytes without meaning follow it.
 *
 * <p>The loss still costs a round trip, so far peers get {@link Spares} instead. Use it on the
 * channel's thread.
 */
public final class TailProbe {
  /** A write is checked after one to two times this, so that many share a wake-up. */
  private static final long WAIT_MICROS = 3 * Micros.MILLI;

  /** One thread's probes that are not due yet, the oldest first. */
  private static final class Waiting {
    final Set<TailProbe> probes = new LinkedHashSet<>();
    boolean scheduled;

    void schedule(EventLoop thread) {
      if (!scheduled && !probes.isEmpty()) {
        scheduled = true;
        long delayMicros = probes.iterator().next().dueMicros + WAIT_MICROS - nowMicros();
        thread.schedule(() -> sendDue(thread), delayMicros, TimeUnit.MICROSECONDS);
      }
    }

    void sendDue(EventLoop thread) {
      scheduled = false;
      while (!probes.isEmpty() && probes.iterator().next().dueMicros <= nowMicros()) {
        TailProbe due = probes.iterator().next();
        probes.remove(due);
        if (due.state.get().unacknowledgedBytes() > 0) {
          due.send.run();
        }
      }
      schedule(thread);
    }
  }

  private static final FastThreadLocal<Waiting> WAITING =
      new FastThreadLocal<>() {
        @Override
        protected Waiting initialValue() {
          return new Waiting();
        }
      };

  private final Supplier<EventLoop> thread;
  private final Supplier<TcpState> state;
  private final Runnable send;
  private long dueMicros;

  /** {@code send} writes and flushes something that the receiver ignores. */
  public TailProbe(Channel channel, Runnable send) {
    this(channel::eventLoop, () -> TcpState.of(channel), send);
  }

  TailProbe(Supplier<EventLoop> thread, Supplier<TcpState> state, Runnable send) {
    this.thread = thread;
    this.state = state;
    this.send = send;
  }

  /** Call it after a write that must not be late. */
  public void watch() {
    Waiting waiting = WAITING.get();
    dueMicros = nowMicros() + WAIT_MICROS;
    waiting.probes.remove(this);
    waiting.probes.add(this);
    waiting.schedule(thread.get());
  }

  private static long nowMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
  }
}
