package io.tidemark.batch;

import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A view of encoded integers, each in as many bits as their range needs. Equal ones take no bits.
 *
 * <pre>
 * bits:byte  [base:zigzag]  (value - base)*
 * </pre>
 *
 * The top bit of the first byte says that a base follows. Values are packed from the low bits up.
 */
public final class IntColumn {
  private static final int HAS_BASE = 0x80;

  /** Wider values take 64 bits, so that each can be read in one access. */
  private static final int MOST_PACKED_BITS = 56;

  private final byte[] bytes;
  private final int offset;
  private final int bits;
  private final long mask;
  private final long base;

  private IntColumn(byte[] bytes, int offset, int bits, long base) {
    this.bytes = bytes;
    this.offset = offset;
    this.bits = bits;
    this.mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
    this.base = base;
  }

  /** Writes the first {@code count} values, but not their number. */
  public static void write(long[] values, int count, WireWriter out) {
    long least = count == 0 ? 0 : values[0];
    long most = least;
    for (int i = 1; i < count; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    int bits = bitsOf(most - least);
    long base = least >= 0 && bitsOf(most) == bits ? 0 : least;
    writeHead(bits, base, out);
    if (bits == Long.SIZE) {
      for (int i = 0; i < count; i++) {
        out.int64(values[i] - base);
      }
    } else if (bits > 0) {
      int at = out.claim(bytesOf(count, bits));
      pack(values, count, base, bits, out.array(), at);
    }
  }

  /** Writes any number of equal values. */
  static void writeEqual(long value, WireWriter out) {
    writeHead(0, value, out);
  }

  private static void writeHead(int bits, long base, WireWriter out) {
    if (base == 0) {
      out.int8(bits);
    } else {
      out.int8(bits | HAS_BASE).zigzag(base);
    }
  }

  private static void pack(long[] values, int count, long base, int bits, byte[] out, int at) {
    long word = 0;
    int used = 0;
    for (int i = 0; i < count; i++) {
      word |= (values[i] - base) << used;
      used += bits;
      LittleEndian.setLong(out, at, word);
      at += used >>> 3;
      word >>>= used & ~7;
      used &= 7;
    }
  }

  private static int bitsOf(long unsigned) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    return bits > MOST_PACKED_BITS ? Long.SIZE : bits;
  }

  private static int bytesOf(int count, int bits) {
    return (int) Math.min(Integer.MAX_VALUE, ((long) count * bits + 7) >>> 3);
  }

  /** Steps over a column of so many values, and returns a view of it. */
  public static IntColumn read(WireReader in, int count) {
    int head = in.int8();
    int bits = head & ~HAS_BASE;
    if (bits > MOST_PACKED_BITS && bits != Long.SIZE) {
      throw new MalformedException("A column has numbers of " + bits + " bits.");
    }
    long base = head >= HAS_BASE ? in.zigzag() : 0;
    return new IntColumn(in.array(), in.skip(bytesOf(count, bits)), bits, base);
  }

  /** Reads a whole column into an array, from the index {@code at} on. */
  public static void read(WireReader in, int count, long[] into, int at) {
    IntColumn column = read(in, count);
    for (int i = 0; i < count; i++) {
      into[at + i] = column.get(i);
    }
  }

  /** The index must be below the count that was read. */
  public long get(int index) {
    long bit = (long) index * bits;
    long word = LittleEndian.getLongOrLess(bytes, offset + (int) (bit >>> 3));
    return base + (word >>> (bit & 7) & mask);
  }

  /** A value that must lie from {@code least} to {@code most}. */
  public int getWithin(int index, int least, int most) {
    long value = get(index);
    if (value < least || value > most) {
      throw new MalformedException(
          "A column has %d where %d to %d belongs.".formatted(value, least, most));
    }
    return (int) value;
  }

  boolean areEqual() {
    return bits == 0;
  }
}
