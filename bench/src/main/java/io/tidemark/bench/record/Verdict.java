package io.tidemark.bench.record;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Counts failures, and keeps the first few of each kind in words. Any thread may use it. */
public final class Verdict {
  private static final int EXAMPLES_OF_EACH = 5;

  private final long[] counts = new long[Failure.values().length];
  private final int[] described = new int[counts.length];
  private final List<String> examples = new ArrayList<>();

  public synchronized void add(Failure failure, long count, Supplier<String> example) {
    if (count > 0) {
      counts[failure.ordinal()] += count;
      if (described[failure.ordinal()] < EXAMPLES_OF_EACH) {
        described[failure.ordinal()]++;
        examples.add(failure.label() + ": " + example.get());
      }
    }
  }

  public synchronized long count(Failure failure) {
    return counts[failure.ordinal()];
  }

  public synchronized boolean passed() {
    return examples.isEmpty();
  }

  public synchronized List<String> examples() {
    return examples.stream().sorted().toList();
  }
}
