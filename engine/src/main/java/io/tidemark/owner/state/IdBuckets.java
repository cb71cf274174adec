package io.tidemark.owner.state;

import java.util.function.LongToIntFunction;

/**
 * The layout of one of an {@link IdTable}'s arrays. A <i>bucket</i> is a queue of 14 slots, each a
 * fingerprint above a locator. It is named by the index of its first word:
 *
 * <pre>
 * words 0 to 6    slots
 * word 7          a byte for each of the 8 newest slots: its check, or 0 if it is empty
 * word 8          the same for the 6 oldest; the ring's cursor; and eight overflow bits
 * words 9 to 15   slots
 * </pre>
 *
 * A slot's <i>age</i> is the number of copies that have come since. Checks move up with their age,
 * while slots stay in a ring whose cursor is at the oldest. So a new copy reads two words, and
 * replaces a slot that has nearly always expired. If all are still needed, the copy sets the
 * overflow bit of its check, and goes on to the next bucket.
 */
final class IdBuckets {
  static final int SLOTS = 14;
  static final int WORDS = 16;
  static final int OLDEST = SLOTS - 1;

  private static final int NEWER = 7;
  private static final int OLDER = 8;
  private static final int CURSOR_SHIFT = 48;
  private static final int OVERFLOW_SHIFT = 56;
  private static final long OLDER_CHECKS = (1L << CURSOR_SHIFT) - 1;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long TOP_BITS = EACH_BYTE << 7;

  private IdBuckets() {}

  /** Of an identity or a slot. */
  static long fingerprint(long identity) {
    return identity >>> Integer.SIZE;
  }

  static long slotFor(long identity, int locator) {
    return fingerprint(identity) << Integer.SIZE | Integer.toUnsignedLong(locator);
  }

  /** The first bucket of an identity or a slot. */
  static int home(long identity, int tableWords) {
    return (int) ((fingerprint(identity) * tableWords) >>> Integer.SIZE) & -WORDS;
  }

  static int after(int bucket, long[] table) {
    return bucket + WORDS == table.length ? 0 : bucket + WORDS;
  }

  /** Brings it into the cache. Arrays are not aligned, so it lies in three lines. */
  static long touch(long[] table, int bucket) {
    return table[bucket] + table[bucket + OLDER] + table[bucket + WORDS - 1];
  }

  /** False if no copy with that check has this bucket for its home. */
  static boolean mayHave(long[] table, int bucket, int check) {
    long each = check * EACH_BYTE;
    long older = table[bucket + OLDER];
    long first = table[bucket + NEWER] ^ each;
    long second = older ^ each;
    return (((first - EACH_BYTE) & ~first & TOP_BITS)
            | ((second - EACH_BYTE) & ~second & (TOP_BITS & OLDER_CHECKS))
            | (older & overflowBit(check)))
        != 0;
  }

  /** A bit for each age whose slot has this check. */
  static int agesWith(long[] table, int bucket, int check) {
    long each = check * EACH_BYTE;
    int newer = zeroBytes(table[bucket + NEWER] ^ each);
    int older = zeroBytes(table[bucket + OLDER] ^ each);
    return (newer | (older << 8)) & ((1 << SLOTS) - 1);
  }

  private static int zeroBytes(long word) {
    long tops = ~(((word & ~TOP_BITS) + ~TOP_BITS) | word) & TOP_BITS;
    // The product has them side by side in its highest byte.
    return (int) ((tops * 0x0002040810204081L) >>> 56);
  }

  static int checkAt(long[] table, int bucket, int age) {
    return (int) (table[bucket + NEWER + (age >> 3)] >>> (Byte.SIZE * age)) & 0xFF;
  }

  /** With 0, the slot is empty. */
  static void setCheck(long[] table, int bucket, int age, int check) {
    table[bucket + NEWER + (age >> 3)] ^=
        (long) (check ^ checkAt(table, bucket, age)) << (Byte.SIZE * age);
  }

  /** The index of the slot of that age. */
  static int slotAt(long[] table, int bucket, int age) {
    int place = cursor(table[bucket + OLDER]) - 1 - age;
    return wordOf(bucket, place + (place >> 31 & SLOTS));
  }

  static int oldestSlot(long[] table, int bucket) {
    return wordOf(bucket, cursor(table[bucket + OLDER]));
  }

  private static int cursor(long older) {
    return (int) (older >>> CURSOR_SHIFT) & 0xFF;
  }

  private static int wordOf(int bucket, int placeInRing) {
    return bucket + ((OLDER + 1 + placeInRing) & (WORDS - 1));
  }

  /** Puts a copy in the place of the oldest. */
  static void push(long slot, int check, long[] table, int bucket) {
    long newer = table[bucket + NEWER];
    long older = table[bucket + OLDER];
    int cursor = cursor(older);
    long next = nextPlace(cursor);
    table[wordOf(bucket, cursor)] = slot;
    table[bucket + NEWER] = newer << Byte.SIZE | check;
    table[bucket + OLDER] =
        ((older << Byte.SIZE | newer >>> 56) & OLDER_CHECKS)
            | next << CURSOR_SHIFT
            | (older & -1L << OVERFLOW_SHIFT);
  }

  /**
   * Copies all slots and checks, the oldest first, to the index {@code at}. It keeps only those for
   * which {@code onesIfKept} is not 0, and returns where they end.
   */
  static int copyOut(
      long[] table, int bucket, LongToIntFunction onesIfKept, long[] slots, byte[] checks, int at) {
    long newer = table[bucket + NEWER];
    long older = table[bucket + OLDER];
    int place = cursor(older);
    older = older << 16 | newer >>> 48;
    newer <<= 16;
    for (int n = 0; n < SLOTS; n++) {
      int check = (int) (older >>> 56);
      long slot = table[wordOf(bucket, place)];
      slots[at] = slot;
      checks[at] = (byte) check;
      at += -(check & onesIfKept.applyAsInt(slot)) >>> 31;
      older = older << Byte.SIZE | newer >>> 56;
      newer <<= Byte.SIZE;
      place = nextPlace(place);
    }
    return at;
  }

  private static int nextPlace(int placeInRing) {
    return (placeInRing + 1) & ((placeInRing - OLDEST) >> 31);
  }

  private static long overflowBit(int check) {
    return 1L << (OVERFLOW_SHIFT | check);
  }

  static boolean hasOverflowed(long[] table, int bucket, int check) {
    return (table[bucket + OLDER] & overflowBit(check)) != 0;
  }

  /** Notes that a copy with that check goes on to the next bucket, and returns that. */
  static int overflow(int check, long[] table, int bucket) {
    table[bucket + OLDER] |= overflowBit(check);
    return after(bucket, table);
  }
}
