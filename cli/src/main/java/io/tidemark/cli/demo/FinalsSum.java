package io.tidemark.cli.demo;

import io.tidemark.query.Answer;
import io.tidemark.query.Subscription;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.time.Micros;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Adds up every final total that a subscriber receives. */
final class FinalsSum implements Subscription.Listener {
  private final NavigableMap<Long, CountAndSum> byWindow = new TreeMap<>();
  private long completeBeforeMicros = Micros.BEGINNING;

  @Override
  public synchronized void onFinal(ResultBlock block, int owner) {
    for (ResultCursor result = block.cursor(); result.next(); ) {
      byWindow.merge(
          block.window(), new CountAndSum(result.count(), result.sum()), CountAndSum::plus);
    }
  }

  @Override
  public synchronized void onCompleteBefore(long window) {
    completeBeforeMicros = window;
    notifyAll();
  }

  /** The demo removes nothing, and {@link #awaitFinal} would tell of it. */
  @Override
  public void onEnd(Answer why) {}

  /** Returns whether the window became final in time. */
  synchronized boolean awaitFinal(long window, Duration limit) throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (completeBeforeMicros <= window && System.nanoTime() < deadline) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    return completeBeforeMicros > window;
  }

  synchronized CountAndSum upTo(long lastWindow) {
    return byWindow.headMap(lastWindow, true).values().stream()
        .reduce(CountAndSum.NONE, CountAndSum::plus);
  }
}
