package io.tidemark.simulator.old.window;

import io.tidemark.wire.LittleEndian;
import java.util.Arrays;

/**
 * Numbers byte strings from 0, in the order they are first seen. The caller brings the hash.
 *
 * <p>Each name's length and first 15 bytes are also kept as two words, so that for nearly all names
 * a match costs one cache miss and no loop.
 */
public final class KeyDictionary {
  private static final int HEAD_BYTES = 15;

  private long[] slots = new long[8];
  private long[] heads = new long[8];
  private int[] offsets = new int[5];
  private byte[] bytes = new byte[64];
  private int size;

  /** The name's number, or -1. */
  public int find(int hash, byte[] name, int offset, int length) {
    return (int) slots[slotOf(hash, name, offset, length)] - 1;
  }

  /** The name's number, which is {@link #size} so far if it is new. At most 255 bytes. */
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

  /** The number that a name with this hash most likely has; 0 if there is no hint. */
  int guess(int hash) {
    int mask = slots.length - 1;
    long first = slots[hash & mask];
    long second = slots[hash + 1 & mask];
    return Math.max(0, (int) ((int) (first >> 32) == hash ? first : second) - 1);
  }

  long head(int number) {
    return heads[2 * number];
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
    long difference =
        (heads[2 * number] ^ firstWord(name, offset, length))
            | (heads[2 * number + 1] ^ secondWord(name, offset, length));
    return difference == 0
        && (length <= HEAD_BYTES
            || Arrays.equals(
                bytes, offsets[number], offsets[number + 1], name, offset, offset + length));
  }

  private static long firstWord(byte[] name, int offset, int length) {
    return word(name, offset, Math.min(length, 7)) << 8 | length;
  }

  private static long secondWord(byte[] name, int offset, int length) {
    return word(name, offset + 7, Math.max(0, Math.min(length - 7, 8)));
  }

  private static long word(byte[] bytes, int offset, int length) {
    if (offset + Long.BYTES <= bytes.length) {
      // Two shifts, since one of 64 would shift by nothing.
      return LittleEndian.getLong(bytes, offset) & ~(-1L << (4 * length) << (4 * length));
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (bytes[offset + i] & 0xFFL) << (8 * i);
    }
    return word;
  }

  private void append(byte[] name, int offset, int length) {
    int end = offsets[size];
    if (end + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (end + length));
    }
    if (size + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size + 2);
      heads = Arrays.copyOf(heads, 2 * offsets.length);
    }
    System.arraycopy(name, offset, bytes, end, length);
    heads[2 * size] = firstWord(name, offset, length);
    heads[2 * size + 1] = secondWord(name, offset, length);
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

  byte[] array() {
    return bytes;
  }

  int offset(int number) {
    return offsets[number];
  }

  int length(int number) {
    return offsets[number + 1] - offsets[number];
  }

  long memoryBytes() {
    return 8L * (slots.length + heads.length) + 4L * offsets.length + bytes.length;
  }

  public void clear() {
    Arrays.fill(slots, 0);
    size = 0;
  }
}
