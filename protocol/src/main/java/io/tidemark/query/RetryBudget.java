package io.tidemark.query;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the asks that a reader adds because an answer is late. An owner that answers in time may
 * get any number. One that is late itself gets few, since they would multiply its overload, and
 * keep it up once its cause has passed.
 */
final class RetryBudget {
  /** A reader with few reads never uses these up. */
  private static final int BURST_ASKS = 64;

  private static final long MICROS_PER_ASK = 50 * Micros.MILLI;

  /** An owner that works through a queue answers something in this time. */
  private static final long HEARD_MICROS = 500 * Micros.MILLI;

  /** An owner may be quick with one partition or kind of query, and overloaded with another. */
  private record Queue(int node, int partition, Class<?> kind) {
    Queue(int node, Query query) {
      this(node, query.partition(), query.getClass());
    }
  }

  private final Loop loop;
  private final Set<Queue> late = new HashSet<>();
  private final Map<Integer, Long> heardAtMicros = new HashMap<>();
  private final Map<Queue, Long> workedAtMicros = new HashMap<>();
  private long refilledAtMicros = Micros.BEGINNING;

  RetryBudget(Loop loop) {
    this.loop = loop;
  }

  void answered(int node, Query query, boolean isInTime) {
    heardAtMicros.put(node, loop.nowMicros());
    workedAtMicros.put(new Queue(node, query), loop.nowMicros());
    if (isInTime) {
      late.remove(new Queue(node, query));
    } else {
      overdue(node, query);
    }
  }

  void overdue(int node, Query query) {
    late.add(new Queue(node, query));
  }

  /** Whether the node has just answered anything, however late. */
  boolean isHeard(int node) {
    return heardAtMicros.getOrDefault(node, Micros.BEGINNING) > loop.nowMicros() - HEARD_MICROS;
  }

  /** Whether it is answering such queries, so that a late one is only waiting for its turn. */
  boolean isWorking(int node, Query query) {
    return workedAtMicros.getOrDefault(new Queue(node, query), Micros.BEGINNING)
        > loop.nowMicros() - HedgedReads.HEDGE_MICROS;
  }

  /** Whether the node may get one more ask. If so, that is counted. */
  boolean tryAsk(int node, Query query) {
    return !late.contains(new Queue(node, query)) || trySpend();
  }

  /** Whether the budget has one more ask. If so, that is counted. */
  boolean trySpend() {
    long now = loop.nowMicros();
    if (refilledAtMicros - now >= BURST_ASKS * MICROS_PER_ASK) {
      return false;
    }
    refilledAtMicros = Math.max(refilledAtMicros, now) + MICROS_PER_ASK;
    return true;
  }
}
