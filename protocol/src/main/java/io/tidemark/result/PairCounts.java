package io.tidemark.result;

/** Cumulative counts of pairs, and a digest of the events that decide them: 0 if there are none. */
public record PairCounts(long certain, long likely, long possible, long digest) {
  public static final PairCounts ZERO = new PairCounts(0, 0, 0, 0);
}
