package io.tidemark.query;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * The nodes that have let a client down lately. A suspect is passed over, but tried again after a
 * rest that grows with each failure, and trusted again after one success.
 */
public final class Suspects {
  private static final long FIRST_REST = 250 * Micros.MILLI;
  private static final long LONGEST_REST = 4 * Micros.SECOND;

  /** A node that nobody has had a reason to try for this long gets the benefit of the doubt. */
  private static final long MEMORY = 30 * Micros.SECOND;

  private record Failure(long at, long rest) {}

  private final Loop loop;
  private final Failure[] failures;

  public Suspects(int nodes, Loop loop) {
    this.loop = loop;
    this.failures = new Failure[nodes];
  }

  public void failed(int node) {
    if (!contains(node)) {
      failures[node] = new Failure(loop.now(), FIRST_REST);
    } else if (!isResting(node)) {
      failures[node] = new Failure(loop.now(), Math.min(2 * failures[node].rest(), LONGEST_REST));
    }
  }

  public void succeeded(int node) {
    failures[node] = null;
  }

  public boolean contains(int node) {
    return failures[node] != null && loop.now() < failures[node].at() + MEMORY;
  }

  /** Whether it is a suspect that is not yet due to be tried again. */
  public boolean isResting(int node) {
    return failures[node] != null && loop.now() < failures[node].at() + failures[node].rest();
  }
}
