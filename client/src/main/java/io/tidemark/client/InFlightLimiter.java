package io.tidemark.client;

import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Alarm;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Keeps a backlog in the client, where it costs the cluster nothing. Each node has a limit on the
 * bytes that it owes receipts for, which halves when it refuses or is slow and grows as it saves.
 * Batches that find no room wait in one line, oldest first. So the tries that a struggling cluster
 * sees do not grow with the number of batches that wait.
 */
final class InFlightLimiter {
  /** A batch that wants to be sent. */
  interface Waiter {
    long deadlineMicros();

    /** When it is no longer worth sending. */
    long lastCallMicros();

    /** Some node has room, or the only one is silent. */
    void onTurn();

    void onTooLate(Receipt.Refused why);
  }

  private static final long MAX_BYTES = 8 << 20;
  private static final long MIN_BYTES = 8 << 10;

  /** How long a node is left alone after it has let a batch down. */
  private static final long REST_MICROS = 30 * Micros.MILLI;

  /** While a node refuses as overloaded, its rest doubles up to so many times that. */
  private static final double MAX_BACKOFF = 16;

  /** If a batch was saved this recently, the cluster works and is only too slow. */
  private static final long RECENTLY_MICROS = 2 * Micros.SECOND;

  /**
   * A line for one node is let go when that node has owed receipts, and given none, for so long.
   */
  private static final long SILENCE_MICROS = Micros.SECOND;

  private static final Receipt.Refused OVERLOADED =
      new Receipt.Refused(
          Refusal.OVERLOADED,
          "The cluster takes less than this client is given. Slow down, and send it again.");

  private record NodeLimit(long deadlineMicros, long order, Waiter waiter) {}

  private final Loop loop;
  private final Alarm alarm;
  private long[] limit = {};
  private long[] owed = {};
  private long[] cutAt = {};

  /** How many times the usual rest each node gets. Its least limit shrinks to match. */
  private double[] backoff = {};

  private int[] targets;
  private final Queue<NodeLimit> line =
      new PriorityQueue<>(
          Comparator.comparingLong(NodeLimit::deadlineMicros).thenComparing(NodeLimit::order));

  /** The nodes that have saved something since their last cut. */
  private final BitSet hasSaved = new BitSet();

  private boolean isOfOneNode;

  /** When an attempt last ended, or left for a node that owed nothing. */
  private long movedAtMicros;

  private long joined;
  private long savedAtMicros = Micros.BEGINNING;
  private Receipt.Refused lastRefusal = OVERLOADED;

  InFlightLimiter(int[] targets, Loop loop) {
    this.loop = loop;
    alarm = new Alarm(loop, this::callNext);
    setTargets(targets);
  }

  /** While that node is silent, each waiter has its turn, so that it can look for another. */
  static InFlightLimiter ofOneNode(int node, Loop loop) {
    InFlightLimiter limiter = new InFlightLimiter(new int[] {node}, loop);
    limiter.isOfOneNode = true;
    return limiter;
  }

  /** Names the nodes that take events, in ascending order. */
  void setTargets(int[] nodes) {
    targets = nodes;
    int known = limit.length;
    int size = Math.max(known, nodes[nodes.length - 1] + 1);
    limit = Arrays.copyOf(limit, size);
    owed = Arrays.copyOf(owed, size);
    cutAt = Arrays.copyOf(cutAt, size);
    backoff = Arrays.copyOf(backoff, size);
    Arrays.fill(backoff, known, size, 1);
    Arrays.fill(limit, known, size, MAX_BYTES);
    Arrays.fill(cutAt, known, size, Micros.BEGINNING);
  }

  boolean hasRoom(int node) {
    return owed[node] < limit[node]
        && loop.nowMicros() >= cutAt[node] + (long) (backoff[node] * REST_MICROS);
  }

  /** Gives the waiter its turn, at once if it can. */
  void join(Waiter waiter) {
    if (line.isEmpty() && givesTurn()) {
      waiter.onTurn();
    } else {
      line.add(new NodeLimit(waiter.deadlineMicros(), joined++, waiter));
      alarm.ringBy(loop.nowMicros() + REST_MICROS / 3);
    }
  }

  void sent(int node, int bytes) {
    movedAtMicros = owed[node] == 0 ? loop.nowMicros() : movedAtMicros;
    owed[node] += bytes;
  }

  /** An attempt is over, however it went. */
  void ended(int node, int bytes) {
    movedAtMicros = loop.nowMicros();
    owed[node] -= bytes;
    if (!line.isEmpty()) {
      alarm.ringBy(loop.nowMicros());
    }
  }

  void saved(int node, int bytes) {
    limit[node] = Math.min(MAX_BYTES, limit[node] + bytes / 2);
    hasSaved.set(node);
    savedAtMicros = loop.nowMicros();
  }

  /** Attempts that left before the last cut tell nothing new, so one trouble makes one cut. */
  void failed(int node, long sentAtMicros, Receipt.Refused why) {
    lastRefusal = why;
    if (sentAtMicros > cutAt[node]) {
      double factor = hasSaved.get(node) ? 0.5 : 2;
      backoff[node] =
          why.refusal() == Refusal.OVERLOADED
              ? Math.max(1, Math.min(MAX_BACKOFF, factor * backoff[node]))
              : 1;
      hasSaved.clear(node);
      limit[node] =
          Math.max((long) (MIN_BYTES / backoff[node]), Math.min(limit[node], owed[node]) / 2);
      cutAt[node] = loop.nowMicros();
    }
  }

  private void callNext() {
    while (!line.isEmpty()) {
      if (line.peek().waiter().lastCallMicros() <= loop.nowMicros()) {
        line.remove()
            .waiter()
            .onTooLate(
                loop.nowMicros() - savedAtMicros < RECENTLY_MICROS ? OVERLOADED : lastRefusal);
      } else if (givesTurn()) {
        line.remove().waiter().onTurn();
      } else {
        alarm.ringBy(loop.nowMicros() + REST_MICROS / 3);
        return;
      }
    }
  }

  private boolean givesTurn() {
    return IntStream.of(targets).anyMatch(this::hasRoom)
        || (isOfOneNode
            && owed[targets[0]] > 0
            && loop.nowMicros() - movedAtMicros > SILENCE_MICROS);
  }
}
