package io.tidemark.cli.demo;

/** A number of authorizations, and their sum. */
record Tally(long count, long cents) {
  static final Tally NONE = new Tally(0, 0);

  Tally plus(Tally other) {
    return new Tally(count + other.count, cents + other.cents);
  }
}
