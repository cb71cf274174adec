package io.tidemark.host;

import io.tidemark.time.Alarm;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits how fast a node fetches old history, for all who share it. The size of an answer is not
 * known before it comes, so bytes are charged afterwards, and the next request waits until they are
 * paid for. It belongs to the node's loop.
 */
public final class CopyThrottle {
  private final Loop loop;
  private final Counters counters;
  private final long bytesPerSecond;
  private final Alarm alarm;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private long paidUpAtMicros = Micros.BEGINNING;

  public CopyThrottle(Host host) {
    loop = host.loop();
    counters = host.counters();
    long megabyte = host.tuning().get(SizeLimit.COPY_MEGABYTE_BYTES);
    bytesPerSecond = host.layout().settings().copyBytesPerSecond() * megabyte >> 20;
    alarm = new Alarm(loop, this::release);
  }

  /** Runs the request in a later turn, once all that was charged is paid for. */
  public void whenAllowed(Runnable request) {
    counters.add(Counter.COPY_THROTTLE_WAITS, paidUpAtMicros > loop.nowMicros() ? 1 : 0);
    waiting.add(request);
    alarm.ringBy(paidUpAtMicros);
  }

  public void charge(long bytes) {
    paidUpAtMicros =
        Math.max(paidUpAtMicros, loop.nowMicros()) + bytes * Micros.SECOND / bytesPerSecond;
  }

  private void release() {
    for (int left = waiting.size(); left > 0 && loop.nowMicros() >= paidUpAtMicros; left--) {
      waiting.poll().run();
    }
    if (!waiting.isEmpty()) {
      alarm.ringBy(paidUpAtMicros);
    }
  }
}
