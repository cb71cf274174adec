package io.tidemark.owner.state;

/** Copies of one page on their way into an {@link IdTable}. It is meant to be used again. */
final class NewIds {
  long[] identities = {};
  int[] locators = {};

  /** Room for the table to work in. */
  int[] homes = {};

  int count;

  /** Empties it, and makes room for so many. */
  void reset(int most) {
    if (identities.length < most) {
      identities = new long[Integer.highestOneBit(2 * most - 1)];
      locators = new int[identities.length];
      homes = new int[identities.length];
    }
    count = 0;
  }

  void add(long identity, int locator) {
    identities[count] = identity;
    locators[count++] = locator;
  }

  long memoryBytes() {
    return 16L * identities.length;
  }
}
