package io.tidemark.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes little-endian numbers at any offset of a byte array, each in one access. */
public final class LittleEndian {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * Masks for the first 0 to 16 bytes of a word. Negative counts wrap round to the zeros at the
   * end.
   */
  private static final long[] FIRST_BYTES = new long[32];

  static {
    for (int count = 1; count <= 2 * Long.BYTES; count++) {
      FIRST_BYTES[count] = FIRST_BYTES[count - 1] << Byte.SIZE | 0xFF;
    }
  }

  private LittleEndian() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  /** The same, also near the end of the array: bytes beyond it read as zeros. */
  public static long getLongOrLess(byte[] bytes, int offset) {
    return offset <= bytes.length - Long.BYTES ? getLong(bytes, offset) : getRest(bytes, offset);
  }

  private static long getRest(byte[] bytes, int offset) {
    long rest = 0;
    for (int at = bytes.length - 1; at >= offset; at--) {
      rest = rest << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return rest;
  }

  /** The first {@code count} bytes from the offset, at least one, and then those of the filling. */
  public static long getPadded(byte[] bytes, int offset, int count, long filling) {
    long taken = -1L >>> Math.max(0, Long.SIZE - Byte.SIZE * count);
    return (getLongOrLess(bytes, offset) & taken) | (filling & ~taken);
  }

  /**
   * Copies a few bytes faster than {@code System.arraycopy}. It may overwrite the 16 bytes from
   * {@code to} even if the length is less, so the target must have them.
   */
  public static void copyShort(byte[] source, int from, byte[] target, int to, int length) {
    if (length > 2 * Long.BYTES || from > source.length - 2 * Long.BYTES) {
      System.arraycopy(source, from, target, to, length);
    } else {
      setLong(target, to, getLong(source, from));
      setLong(target, to + Long.BYTES, getLong(source, from + Long.BYTES));
    }
  }

  /**
   * Up to eight of the first {@code count} bytes from the offset, and then zeros. It may be
   * negative.
   */
  public static long getFirst(byte[] bytes, int offset, int count) {
    return getLongOrLess(bytes, offset) & FIRST_BYTES[Math.max(0, Math.min(count, Long.BYTES))];
  }

  /**
   * The same, and quicker, where the array has a whole word at the offset, and the count is from -8
   * to 16.
   */
  public static long getFirstOfWord(byte[] bytes, int offset, int count) {
    return getLong(bytes, offset) & FIRST_BYTES[count & FIRST_BYTES.length - 1];
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  static int getInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  static void setInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }
}
