package io.tidemark.owner.state;

/**
 * The layout of one of an {@link IdTable}'s arrays. A <i>bucket</i> is as large as a cache line,
 * and is named by the index of its first word:
 *
 * <pre>
 * words 0 to 6   slots: a fingerprint above a locator
 * word 7         the head: each slot's check in a byte, 0 if it is empty; and eight overflow bits
 * </pre>
 *
 * A copy that finds its bucket full sets the overflow bit of its check, and goes on to the next. So
 * one word shows most new ids to be new.
 */
final class IdBuckets {
  static final int SLOTS = 7;
  static final int WORDS = SLOTS + 1;

  private static final long EACH_CHECK = 0x01010101010101L;
  private static final long LOW_BITS = 0x7F * EACH_CHECK;

  private IdBuckets() {}

  /** Of an identity or a slot. */
  static long fingerprint(long identity) {
    return identity >>> Integer.SIZE;
  }

  static long slotFor(long identity, int locator) {
    return fingerprint(identity) << Integer.SIZE | Integer.toUnsignedLong(locator);
  }

  /** The first bucket of an identity or a slot. */
  static int home(long identity, long[] table) {
    return (int) ((fingerprint(identity) * table.length) >>> Integer.SIZE) & -WORDS;
  }

  static int after(int bucket, long[] table) {
    return bucket + WORDS == table.length ? 0 : bucket + WORDS;
  }

  static long head(long[] table, int bucket) {
    return table[bucket + SLOTS];
  }

  /** A bit for each slot that has this check. */
  static long slotsWith(long head, byte check) {
    long differences = head ^ (check & 0xFF) * EACH_CHECK;
    return ~(((differences & LOW_BITS) + LOW_BITS) | differences) & (EACH_CHECK << 7);
  }

  /** The place in its bucket of the first of those. */
  static int firstOf(long slots) {
    return Long.numberOfTrailingZeros(slots) >>> 3;
  }

  static long overflowBit(byte check) {
    return 1L << (Byte.SIZE * SLOTS + (check & 7));
  }

  /** 0 if no copy with that check has this bucket for its home. */
  static long mayHave(long head, byte check) {
    return slotsWith(head, check) | (head & overflowBit(check));
  }

  /** False if the bucket is full. */
  static boolean put(long slot, byte check, long[] table, int bucket) {
    long head = head(table, bucket);
    long empty = slotsWith(head, (byte) 0);
    if (empty == 0) {
      return false;
    }
    table[bucket + firstOf(empty)] = slot;
    table[bucket + SLOTS] = head | (check & 0xFFL) << (Byte.SIZE * firstOf(empty));
    return true;
  }

  /** Notes that a copy with that check goes on to the next bucket, and returns that. */
  static int overflow(byte check, long[] table, int bucket) {
    table[bucket + SLOTS] |= overflowBit(check);
    return after(bucket, table);
  }

  /** Empties the slot at that index. */
  static void empty(long[] table, int at) {
    table[at | SLOTS] &= ~(0xFFL << (Byte.SIZE * (at % WORDS)));
  }
}
