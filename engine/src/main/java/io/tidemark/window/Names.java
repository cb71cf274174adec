package io.tidemark.window;

import java.util.Arrays;

/** Numbers byte strings from 0, in the order they are first seen. The caller brings the hash. */
public final class Names {
  private long[] slots = new long[8];
  private int[] offsets = new int[8];
  private byte[] bytes = new byte[64];
  private int size;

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

  /** Reads the place of a hash, so that it is in the processor's cache when it is needed. */
  public long touch(int hash) {
    return slots[hash & slots.length - 1];
  }

  private int slotOf(int hash, byte[] name, int offset, int length) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = slot + 1 & mask) {
      long entry = slots[slot];
      if (entry == 0 || (int) (entry >> 32) == hash && is((int) entry - 1, name, offset, length)) {
        return slot;
      }
    }
  }

  private boolean is(int number, byte[] name, int offset, int length) {
    return Arrays.equals(
        bytes, offsets[number], offsets[number + 1], name, offset, offset + length);
  }

  private void append(byte[] name, int offset, int length) {
    int end = offsets[size];
    if (end + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (end + length));
    }
    if (size + 2 > offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    System.arraycopy(name, offset, bytes, end, length);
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
    return 8L * slots.length + 4L * offsets.length + bytes.length;
  }

  public void clear() {
    Arrays.fill(slots, 0);
    size = 0;
  }

  Names copy() {
    Names copy = new Names();
    copy.slots = slots.clone();
    copy.offsets = Arrays.copyOf(offsets, size + 1);
    copy.bytes = Arrays.copyOf(bytes, offsets[size]);
    copy.size = size;
    return copy;
  }
}
