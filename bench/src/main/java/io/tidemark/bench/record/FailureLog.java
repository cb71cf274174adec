package io.tidemark.bench.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Counts failures, and keeps the first few of each kind in words. Any thread may use it. */
public final class FailureLog {
  private static final int EXAMPLES_OF_EACH = 5;

  /** {@code counts} are in the order of {@link FailureKind}. */
  public record Summary(long[] counts, List<String> examples) {}

  private final long[] counts = new long[FailureKind.values().length];
  private final int[] described = new int[counts.length];
  private final List<String> examples = new ArrayList<>();

  public synchronized void add(FailureKind failure, long count, Supplier<String> example) {
    if (count > 0) {
      counts[failure.ordinal()] += count;
      if (described[failure.ordinal()] < EXAMPLES_OF_EACH) {
        described[failure.ordinal()]++;
        examples.add(failure.label() + ": " + example.get());
      }
    }
  }

  public synchronized void add(Summary other) {
    Arrays.setAll(counts, failure -> counts[failure] + other.counts[failure]);
    examples.addAll(other.examples);
  }

  public synchronized Summary summary() {
    return new Summary(counts.clone(), examples());
  }

  public synchronized long count(FailureKind failure) {
    return counts[failure.ordinal()];
  }

  public synchronized boolean passed() {
    return examples.isEmpty();
  }

  public synchronized List<String> examples() {
    return examples.stream().distinct().sorted().toList();
  }
}
