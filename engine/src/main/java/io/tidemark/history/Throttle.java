package io.tidemark.history;

import io.tidemark.time.Alarm;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits how fast history is fetched, for all who share it. The size of an answer is not known
 * before it comes, so bytes are charged afterwards, and the next request waits until they are paid
 * for. It belongs to the node's loop.
 */
public final class Throttle {
  private final Loop loop;
  private final Runnable onWait;
  private final Alarm alarm;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private long bytesPerSecond;
  private long paidUpAtMicros = Micros.BEGINNING;

  Throttle(Loop loop, long bytesPerSecond, Runnable onWait) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.onWait = onWait;
    alarm = new Alarm(loop, this::release);
  }

  void setRate(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Runs the request in a later turn, once all that was charged is paid for. */
  public void whenAllowed(Runnable request) {
    if (paidUpAtMicros > loop.nowMicros()) {
      onWait.run();
    }
    waiting.add(request);
    alarm.ringBy(paidUpAtMicros);
  }

  public void charge(long bytes) {
    charge(bytes, loop.nowMicros());
  }

  /** The time since the bytes were asked for counts towards them. */
  void charge(long bytes, long askedAtMicros) {
    paidUpAtMicros =
        Math.max(paidUpAtMicros, askedAtMicros) + bytes * Micros.SECOND / bytesPerSecond;
  }

  private void release() {
    for (int left = waiting.size(); left > 0 && loop.nowMicros() >= paidUpAtMicros; left--) {
      waiting.remove().run();
    }
    if (!waiting.isEmpty()) {
      alarm.ringBy(paidUpAtMicros);
    }
  }
}
