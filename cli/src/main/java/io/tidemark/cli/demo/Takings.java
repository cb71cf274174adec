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
final class Takings implements Subscription.Listener {
  private final NavigableMap<Long, Tally> byWindow = new TreeMap<>();
  private long completeBefore = Micros.BEGINNING;

  @Override
  public synchronized void onFinal(ResultBlock block, int owner) {
    for (ResultCursor result = block.cursor(); result.next(); ) {
      byWindow.merge(block.window(), new Tally(result.count(), result.sum()), Tally::plus);
    }
  }

  @Override
  public synchronized void onCompleteBefore(long window) {
    completeBefore = window;
    notifyAll();
  }

  /** The demo removes nothing, and {@link #awaitFinal} would tell of it. */
  @Override
  public void onEnd(Answer why) {}

  /** Returns whether the window became final in time. */
  synchronized boolean awaitFinal(long window, Duration limit) throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (completeBefore <= window && System.nanoTime() < deadline) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    return completeBefore > window;
  }

  synchronized Tally upTo(long lastWindow) {
    return byWindow.headMap(lastWindow, true).values().stream().reduce(Tally.NONE, Tally::plus);
  }
}
