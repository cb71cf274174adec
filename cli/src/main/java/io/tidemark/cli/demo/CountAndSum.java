package io.tidemark.cli.demo;

/** A number of authorizations, and their sum. */
record CountAndSum(long count, long cents) {
  static final CountAndSum NONE = new CountAndSum(0, 0);

  CountAndSum plus(CountAndSum other) {
    return new CountAndSum(count + other.count, cents + other.cents);
  }
}
