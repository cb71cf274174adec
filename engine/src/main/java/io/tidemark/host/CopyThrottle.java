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
  private final long bytesPerSecond;
  private final Alarm alarm;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private long paidUpAt = Micros.BEGINNING;

  public CopyThrottle(Loop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    alarm = new Alarm(loop, this::release);
  }

  /** Runs the request in a later turn, once all that was charged is paid for. */
  public void whenAllowed(Runnable request) {
    waiting.add(request);
    alarm.ringBy(paidUpAt);
  }

  public void charge(long bytes) {
    paidUpAt = Math.max(paidUpAt, loop.now()) + bytes * Micros.SECOND / bytesPerSecond;
  }

  private void release() {
    for (int left = waiting.size(); left > 0 && loop.now() >= paidUpAt; left--) {
      waiting.poll().run();
    }
    if (!waiting.isEmpty()) {
      alarm.ringBy(paidUpAt);
    }
  }
}
