package io.tidemark.cli.audit;

/**
 * Tells the events that were surely seen only once from those that may have several copies. It is
 * two Bloom filters, which share each word: the low half for what was seen, and the high half for
 * what was seen again. A filter that is too small only has more doubts.
 */
final class RepeatFilter {
  private final long[] words;

  RepeatFilter(long events, long budgetBytes) {
    words = new long[(int) Math.max(1, Math.min(events / 2, budgetBytes / Long.BYTES))];
  }

  void add(long hash) {
    long bits = bitsOf(hash);
    int index = indexOf(hash);
    words[index] |= (words[index] & bits) == bits ? bits << Integer.SIZE : bits;
  }

  boolean mayBeRepeated(long hash) {
    long bits = bitsOf(hash) << Integer.SIZE;
    return (words[indexOf(hash)] & bits) == bits;
  }

  private int indexOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    return 1L << (hash & 31)
        | 1L << (hash >> 5 & 31)
        | 1L << (hash >> 10 & 31)
        | 1L << (hash >> 15 & 31);
  }
}
