package io.tidemark.route;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The barriers that one stream's consumer has asked for, and how far they have been passed.
 *
 * <p>A <i>barrier</i> is a number that a consumer sends with its credit. A mark brings it back once
 * the stream has carried all that its lanes had committed when the consumer first sent it. Passing
 * one passes all lower ones, and 0 is none. A server serves many consumers, so it asks its own
 * sources for a barrier in its own numbering, and this class translates between the two.
 */
final class Barriers {
  /** In a stall the oldest are forgotten, long after their look-ups have given up. */
  static final int MAX_OPEN = 128;

  private record Open(long theirs, long own) {}

  private final LongSupplier raiseOwn;
  private final Deque<Open> open = new ArrayDeque<>();
  private long asked;
  private long passed;

  /** {@code raiseOwn} asks the server's sources for a new barrier, and gives its number. */
  Barriers(LongSupplier raiseOwn) {
    this.raiseOwn = raiseOwn;
  }

  /** Takes the number in a credit, which may be one that has come before. */
  void ask(long theirs) {
    if (theirs > asked) {
      asked = theirs;
      if (open.size() == MAX_OPEN) {
        open.remove();
      }
      open.add(new Open(theirs, raiseOwn.getAsLong()));
    }
  }

  /** Notes that the stream has carried all that lies before one of the server's own barriers. */
  void pass(long own) {
    while (!open.isEmpty() && open.element().own() <= own) {
      passed = open.remove().theirs();
    }
  }

  /** The consumer's highest barrier that has been passed. */
  long passed() {
    return passed;
  }
}
