package io.tidemark.window;

import io.tidemark.batch.ByteColumn;
import io.tidemark.wire.LittleEndian;
import java.util.Arrays;

/**
 * Numbers byte strings from 0, in the order they are first seen. The caller brings the hash.
 *
 * <p>Each name's length and first 15 bytes are also kept as two words, so that for nearly all names
 * a match costs one cache miss and no loop. The caller's own words for the name may follow those
 * two in its <i>record</i>, and then cost no further miss.
 */
public final class KeyDictionary {
  private static final int HEAD_BYTES = 15;
  private static final int HEAD_WORDS = 2;

  private final int recordWords;
  private long[] slots = new long[8];
  private long[] records;
  private int[] offsets = new int[5];
  private byte[] bytes = new byte[64];
  private int size;

  /** Kept only so that the compiler keeps the reads that fill the cache. */
  long touched;

  public KeyDictionary() {
    this(0);
  }

  /** Each name gets so many words in {@link #values}, which are 0 at first. */
  KeyDictionary(int valueWords) {
    recordWords = HEAD_WORDS + valueWords;
    records = new long[recordWords * offsets.length];
  }

  /** The live array, until the next name is added. */
  long[] values() {
    return records;
  }

  /** Where a name's words begin in {@link #values}. */
  int valuesAt(int number) {
    return recordWords * number + HEAD_WORDS;
  }

  /** The name's number, or -1. */
  public int find(int hash, byte[] name, int offset, int length) {
    return (int) slots[slotOf(hash, name, offset, length)] - 1;
  }

  /** The name's number, which is {@link #size} so far if it is new. */
  public int intern(int hash, byte[] name, int offset, int length) {
    int slot = slotOf(hash, name, offset, length);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    append(name, offset, length);
    slots[slot] = (long) hash << 32 | size;
    if (size * 2 > slots.length) {
      grow();
    }
    return size - 1;
  }

  /**
   * Sets {@code numbers[n]} to the number of the name in the row {@code chosen[n]}, or to -1. Most
   * of the time goes on waiting for memory, so it first guesses them all without a branch.
   *
   * @param hashes by row
   */
  public void find(ByteColumn names, int[] hashes, int[] chosen, int count, int[] numbers) {
    guess(names, hashes, chosen, count, numbers);
    for (int n = 0; n < count; n++) {
      if (numbers[n] < 0) {
        int i = chosen[n];
        numbers[n] = find(hashes[i], names.bytes(), names.start(i), names.length(i));
      }
    }
  }

  /** As that {@code find}, but new names get numbers. */
  public void intern(ByteColumn names, int[] hashes, int[] chosen, int count, int[] numbers) {
    guess(names, hashes, chosen, count, numbers);
    for (int n = 0; n < count; n++) {
      if (numbers[n] < 0) {
        int i = chosen[n];
        numbers[n] = intern(hashes[i], names.bytes(), names.start(i), names.length(i));
      }
    }
  }

  /** As that {@code find}, but it gives -1 for some names that it has. */
  void guess(ByteColumn names, int[] hashes, int[] chosen, int count, int[] numbers) {
    int mask = slots.length - 1;
    for (int n = 0; n < count; n++) {
      int hash = hashes[chosen[n]];
      long first = slots[hash & mask];
      long second = slots[hash + 1 & mask];
      long isOther = -((first >>> 32) ^ Integer.toUnsignedLong(hash)) >> 63;
      numbers[n] = Math.max(0, (int) (first ^ ((first ^ second) & isOther)) - 1);
    }
    // In a loop this short, many more reads wait for memory at once.
    long sum = 0;
    for (int n = 0; n < count; n++) {
      int at = recordWords * numbers[n];
      sum += records[at] + records[at + recordWords - 1];
    }
    touched += sum;
    byte[] text = names.bytes();
    int[] starts = names.starts();
    int longest = 0;
    for (int n = 0; n < count; n++) {
      int start = starts[chosen[n]];
      int length = starts[chosen[n] + 1] - start;
      // As in firstWord and secondWord, but a column has room after its last value.
      int head = Math.min(length, HEAD_BYTES);
      long first = LittleEndian.getFirstOfWord(text, start, head) << 8 | Math.min(length, 0xFF);
      long second = LittleEndian.getFirstOfWord(text, start + 7, head - 7);
      long difference = difference(numbers[n], first, second);
      numbers[n] |= (int) ((difference | -difference) >> 63);
      longest = Math.max(longest, length);
    }
    if (longest > HEAD_BYTES) {
      checkWholeNames(names, chosen, count, numbers);
    }
  }

  /** Takes back the guesses that are right only in their heads. */
  private void checkWholeNames(ByteColumn names, int[] chosen, int count, int[] numbers) {
    long sum = 0;
    for (int n = 0; n < count; n++) {
      sum += offsets[Math.max(0, numbers[n])];
    }
    for (int n = 0; n < count; n++) {
      int number = Math.max(0, numbers[n]);
      sum += bytes[offsets[number]] + bytes[Math.max(0, offsets[number + 1] - 1)];
    }
    touched += sum;
    for (int n = 0; n < count; n++) {
      int i = chosen[n];
      if (numbers[n] >= 0 && !isWhole(numbers[n], names.bytes(), names.start(i), names.length(i))) {
        numbers[n] = -1;
      }
    }
  }

  /** By number, each name's number in another dictionary with the same hashes, or -1. */
  public int[] numbersIn(KeyDictionary other) {
    int[] numbers = new int[size];
    for (long entry : slots) {
      if (entry != 0) {
        int number = (int) entry - 1;
        numbers[number] = other.find((int) (entry >> 32), bytes, offset(number), length(number));
      }
    }
    return numbers;
  }

  private int slotOf(int hash, byte[] name, int offset, int length) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = slot + 1 & mask) {
      long entry = slots[slot];
      if (entry == 0
          || ((int) (entry >> 32) == hash && is((int) entry - 1, name, offset, length))) {
        return slot;
      }
    }
  }

  private boolean is(int number, byte[] name, int offset, int length) {
    return difference(number, firstWord(name, offset, length), secondWord(name, offset, length))
            == 0
        && (length <= HEAD_BYTES || isWhole(number, name, offset, length));
  }

  private boolean isWhole(int number, byte[] name, int offset, int length) {
    return Arrays.equals(
        bytes, offsets[number], offsets[number + 1], name, offset, offset + length);
  }

  private long difference(int number, long first, long second) {
    int at = recordWords * number;
    return (records[at] ^ first) | (records[at + 1] ^ second);
  }

  /** No name is empty, so it is never 0. */
  private static long firstWord(byte[] name, int offset, int length) {
    return LittleEndian.getFirst(name, offset, Math.min(length, 7)) << 8 | Math.min(length, 0xFF);
  }

  private static long secondWord(byte[] name, int offset, int length) {
    return LittleEndian.getFirst(name, offset + 7, length - 7);
  }

  private void append(byte[] name, int offset, int length) {
    int end = offsets[size];
    if (end + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (end + length));
    }
    if (size + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, size + size / 2 + 2);
      records = Arrays.copyOf(records, recordWords * offsets.length);
    }
    System.arraycopy(name, offset, bytes, end, length);
    int at = recordWords * size;
    records[at] = firstWord(name, offset, length);
    records[at + 1] = secondWord(name, offset, length);
    // The array may have been used before. Emptying it all at once would fetch it twice.
    for (int word = HEAD_WORDS; word < recordWords; word++) {
      records[at + word] = 0;
    }
    offsets[++size] = end + length;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >> 32) & mask;
        while (slots[slot] != 0) {
          slot = slot + 1 & mask;
        }
        slots[slot] = entry;
      }
    }
  }

  public int size() {
    return size;
  }

  /** Of all names together. */
  public int sizeBytes() {
    return offsets[size];
  }

  byte[] array() {
    return bytes;
  }

  int offset(int number) {
    return offsets[number];
  }

  int length(int number) {
    return offsets[number + 1] - offsets[number];
  }

  public long memoryBytes() {
    return 8L * (slots.length + records.length) + 4L * offsets.length + bytes.length;
  }

  public void clear() {
    Arrays.fill(slots, 0);
    // A guess that finds no slot is held against this one.
    records[0] = 0;
    size = 0;
  }
}
