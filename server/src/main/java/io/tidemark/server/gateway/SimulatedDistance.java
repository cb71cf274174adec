package io.tidemark.server.gateway;

import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One direction of a link: runs its arrivals in order, late by the delay of {@code wan}, if any.
 */
final class SimulatedDistance {
  /** Links that are due within one share a wake-up. */
  private static final long TICK_MICROS = 500;

  private record Arrival(long dueMicros, Runnable task) {}

  private final Loop loop;
  private final long delayMicros;
  private final Queue<Arrival> underWay = new ArrayDeque<>();

  SimulatedDistance(Loop loop, long delayMicros) {
    this.loop = loop;
    this.delayMicros = delayMicros;
  }

  void travel(Runnable arrival) {
    if (delayMicros == 0) {
      arrival.run();
      return;
    }
    long now = loop.nowMicros();
    long due = Math.floorDiv(now + delayMicros + TICK_MICROS / 2, TICK_MICROS) * TICK_MICROS;
    underWay.add(new Arrival(due, arrival));
    if (underWay.size() == 1) {
      loop.schedule(due - now, this::arrive);
    }
  }

  /** An arrival stays in the queue while it runs, so that what it sends sets no second timer. */
  private void arrive() {
    while (!underWay.isEmpty() && underWay.element().dueMicros() <= loop.nowMicros()) {
      underWay.element().task().run();
      underWay.remove();
    }
    if (!underWay.isEmpty()) {
      loop.schedule(underWay.element().dueMicros() - loop.nowMicros(), this::arrive);
    }
  }
}
