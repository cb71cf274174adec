package io.tidemark.wire;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends little-endian numbers, varints and strings to a growing array. */
public final class WireWriter {
  private static final int SHORT_BYTES = 32;

  private byte[] bytes;
  private int size;

  public WireWriter() {
    this(64);
  }

  public WireWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public WireWriter int8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public WireWriter bool(boolean value) {
    return int8(value ? 1 : 0);
  }

  public WireWriter int32(int value) {
    reserve(4);
    LittleEndian.setInt(bytes, size, value);
    size += 4;
    return this;
  }

  public WireWriter int64(long value) {
    reserve(8);
    LittleEndian.setLong(bytes, size, value);
    size += 8;
    return this;
  }

  /** Seven bits to a byte: short for small values that are not negative. */
  public WireWriter varint(long value) {
    reserve(10);
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      bytes[size++] = (byte) (value | 0x80);
    }
    bytes[size++] = (byte) value;
    return this;
  }

  /** Short for small values of either sign. */
  public WireWriter zigzag(long value) {
    return varint(value << 1 ^ value >> 63);
  }

  /** The same bytes as {@link #zigzag} for a value that fits a long, and more for a larger one. */
  public WireWriter wideZigzag(BigInteger value) {
    BigInteger left = value.signum() < 0 ? value.shiftLeft(1).not() : value.shiftLeft(1);
    for (; left.bitLength() > 7; left = left.shiftRight(7)) {
      int8(left.intValue() | 0x80);
    }
    return int8(left.intValue());
  }

  public WireWriter raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** The same, and quicker if there are mostly no more than 32. */
  public WireWriter rawShort(byte[] source, int offset, int length) {
    if (length > SHORT_BYTES
        || offset > source.length - SHORT_BYTES
        || size > bytes.length - SHORT_BYTES) {
      return raw(source, offset, length);
    }
    for (int at = 0; at < SHORT_BYTES; at += Long.BYTES) {
      LittleEndian.setLong(bytes, size + at, LittleEndian.getLong(source, offset + at));
    }
    size += length;
    return this;
  }

  public WireWriter raw(byte[] source) {
    return raw(source, 0, source.length);
  }

  /**
   * Appends bytes that the caller fills in, and returns where in {@link #array} they start. The 16
   * bytes behind them may be overwritten too.
   */
  public int claim(int length) {
    reserve(length + 2 * Long.BYTES);
    size += length;
    return size - length;
  }

  /** The length, then the bytes. */
  public WireWriter bytes(byte[] source) {
    return varint(source.length).raw(source);
  }

  public WireWriter string(String value) {
    return bytes(utf8(value));
  }

  /**
   * Half a surrogate pair becomes U+FFFD, which no name may hold. The JDK would make it a lawful
   * '?', and so one name of two.
   */
  public static byte[] utf8(String value) {
    for (int i = 0; i < value.length(); i++) {
      if (Character.isSurrogate(value.charAt(i))) {
        int[] whole =
            value
                .codePoints()
                .map(c -> Character.getType(c) == Character.SURROGATE ? 0xFFFD : c)
                .toArray();
        return new String(whole, 0, whole.length).getBytes(StandardCharsets.UTF_8);
      }
    }
    return value.getBytes(StandardCharsets.UTF_8);
  }

  /** A string that may be null. */
  public WireWriter optional(@Nullable String value) {
    return value == null ? bool(false) : bool(true).string(value);
  }

  /** The number of items, then each. */
  public <T> WireWriter list(Collection<T> items, BiConsumer<WireWriter, T> item) {
    varint(items.size());
    items.forEach(each -> item.accept(this, each));
    return this;
  }

  public int size() {
    return size;
  }

  /** The live array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  private void reserve(int length) {
    if (length > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, bytes.length * 2));
    }
  }
}
