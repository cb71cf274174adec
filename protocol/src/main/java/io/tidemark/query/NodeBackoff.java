package io.tidemark.query;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes that have let a client down lately. A suspect is passed over, but tried again after a
 * rest that grows with each failure, and trusted again after one success.
 */
public final class NodeBackoff {
  private static final long FIRST_BACKOFF_MICROS = 250 * Micros.MILLI;
  private static final long MAX_BACKOFF_MICROS = 4 * Micros.SECOND;

  /** A node that nobody has had a reason to try for this long gets the benefit of the doubt. */
  private static final long MEMORY_MICROS = 30 * Micros.SECOND;

  private record Failure(long atMicros, long backoffMicros) {}

  private final Loop loop;
  private final Map<Integer, Failure> failures = new HashMap<>();

  public NodeBackoff(Loop loop) {
    this.loop = loop;
  }

  public void failed(int node) {
    Failure last = failures.get(node);
    if (last == null || !contains(node)) {
      failures.put(node, new Failure(loop.nowMicros(), FIRST_BACKOFF_MICROS));
    } else if (!isResting(node)) {
      failures.put(
          node,
          new Failure(loop.nowMicros(), Math.min(2 * last.backoffMicros(), MAX_BACKOFF_MICROS)));
    }
  }

  public void succeeded(int node) {
    failures.remove(node);
  }

  public boolean contains(int node) {
    return failures.containsKey(node)
        && loop.nowMicros() < failures.get(node).atMicros() + MEMORY_MICROS;
  }

  /** Whether it is a suspect that is not yet due to be tried again. */
  public boolean isResting(int node) {
    return failures.containsKey(node)
        && loop.nowMicros() < failures.get(node).atMicros() + failures.get(node).backoffMicros();
  }
}
