package io.tidemark.server.runtime;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.tidemark.host.Timing;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A {@link Loop} on one of Netty's threads, which would only log an exception and go on. */
public final class NettyLoop implements Loop {
  /** A process's nodes share threads, so they tick together. A machine's processes should not. */
  private static final long FIRST_TICK_MICROS = System.nanoTime() / 1_000;

  private final EventExecutor thread;
  private final HaltHandler halt;
  private final Set<Future<?>> timers = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  public NettyLoop(EventExecutor thread, HaltHandler halt) {
    this.thread = thread;
    this.halt = halt;
  }

  @Override
  public long nowMicros() {
    return System.nanoTime() / 1_000;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> run(task));
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    if (stopped) {
      return Cancellable.NOTHING;
    }
    Future<?> timer = thread.schedule(() -> run(task), delayMicros, TimeUnit.MICROSECONDS);
    timers.add(timer);
    timer.addListener(timers::remove);
    return () -> timer.cancel(false);
  }

  /**
   * A period of whole ticks ends at the nearest tick, so that one wake-up serves all such tasks.
   */
  @Override
  public long pauseMicros(long periodMicros) {
    long now = nowMicros();
    return periodMicros % Timing.TICK_MICROS == 0
        ? nearestTickMicros(now + periodMicros) - now
        : periodMicros;
  }

  static long nearestTickMicros(long timeMicros) {
    long later = timeMicros + Timing.TICK_MICROS / 2;
    return later - Math.floorMod(later - FIRST_TICK_MICROS, Timing.TICK_MICROS);
  }

  /** Drops every task from now on. The thread goes on, for other nodes of the process. */
  public void stop() {
    stopped = true;
    // Until it is due, any timer keeps a whole stopped engine on the heap, beside the next one.
    thread.execute(() -> timers.forEach(timer -> timer.cancel(false)));
  }

  private void run(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (Throwable bug) {
      halt.halt("A task failed, so the node's state can't be believed.", bug);
    }
  }
}
