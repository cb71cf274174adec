package io.tidemark.owner.archive;

import io.tidemark.batch.ByteColumn;
import io.tidemark.event.Event;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A block of finals as an archive keeps it. The keys come first, so that pages can name them by
 * their places. Most keys have an event or two, so most of a result's eight numbers are 0, 1 or 2.
 *
 * <pre>
 * results:varint  key:bytes  (small:int16  number*  [digest:int64])*
 * </pre>
 *
 * {@code small} has two bits for each number, from the low ones up: the number itself, or 3 if it
 * follows as it is in the block. A result without pairs counts as one with three zeros.
 */
final class PackedFinals {
  private static final int NUMBERS = 8;

  /** The number of possible pairs. Unless it is 0, two more and the digest follow in a block. */
  private static final int POSSIBLE = 5;

  private static final int FOLLOWS = 3;
  private static final long VARINT_ENDS = 0x8080808080808080L;

  /** Three numbers of 19 bytes and five of 10, with {@code small} and the digest. */
  private static final int MOST_RESULT_BYTES = 117;

  private PackedFinals() {}

  /** The block must be well formed. */
  static byte[] pack(byte[] block) {
    ByteColumn keys = new ByteColumn();
    byte[] rest = new byte[block.length + MOST_RESULT_BYTES];
    int size = 0;
    for (WireReader in = new WireReader(block); in.remaining() > 0; ) {
      int keyLength = in.count();
      keys.add(block, in.skip(keyLength), keyLength);
      if (rest.length - size < 2 * MOST_RESULT_BYTES) {
        rest = Arrays.copyOf(rest, 2 * rest.length);
      }
      size = packNumbers(in, rest, size);
    }
    WireWriter out = new WireWriter(keys.sizeBytes() + keys.count() + size + 64);
    int[] all = IntStream.range(0, keys.count()).toArray();
    keys.write(all, 0, all.length, new long[all.length], out.varint(all.length));
    return out.raw(rest, 0, size).toBytes();
  }

  /** Whether a number is small follows no pattern, so it is copied anyway, and then overwritten. */
  private static int packNumbers(WireReader in, byte[] out, int start) {
    byte[] block = in.array();
    int from = in.position();
    int to = start + Short.BYTES;
    int small = 0;
    int count = POSSIBLE + 1;
    for (int number = 0; number < count; number++) {
      long word = LittleEndian.getLongOrLess(block, from);
      int length = 1 + Long.numberOfTrailingZeros(~word & VARINT_ENDS) / Byte.SIZE;
      LittleEndian.setLong(out, to, word);
      if (length > Long.BYTES) {
        length = varintBytes(block, from);
        System.arraycopy(block, from, out, to, length);
      }
      int code = Math.min((int) word & 0xFF, FOLLOWS);
      small |= code << (2 * number);
      from += length;
      to += length & -((code + 1) >> 2);
      count = number == POSSIBLE && code != 0 ? NUMBERS : count;
    }
    out[start] = (byte) small;
    out[start + 1] = (byte) (small >> Byte.SIZE);
    in.skip(from - in.position());
    if (count == NUMBERS) {
      LittleEndian.setLong(out, to, in.int64());
      to += Long.BYTES;
    }
    return to;
  }

  private static int varintBytes(byte[] bytes, int at) {
    int end = at;
    while (end < bytes.length && bytes[end] < 0) {
      end++;
    }
    return end + 1 - at;
  }

  /** Reads only the keys. */
  static ByteColumn keys(WireReader in) {
    ByteColumn keys = new ByteColumn();
    keys.read(in, in.count(), 1, Event.MAX_KEY_BYTES);
    return keys;
  }

  /** About the most that {@link #unpack} gives: it adds a length, the prefix and small numbers. */
  static long unpackedBytes(byte[] packed) {
    WireReader in = new WireReader(packed);
    return packed.length == 0
        ? 0
        : packed.length + (long) in.count() * (ByteColumn.readPrefixBytes(in) + NUMBERS);
  }

  static byte[] unpack(WireReader in) {
    ByteColumn keys = keys(in);
    WireWriter block =
        new WireWriter(
            keys.sizeBytes() + NUMBERS * keys.count() + in.remaining() + MOST_RESULT_BYTES);
    for (int result = 0; result < keys.count(); result++) {
      block.varint(keys.length(result)).raw(keys.bytes(), keys.start(result), keys.length(result));
      int small = in.int8() | in.int8() << Byte.SIZE;
      boolean hasPairs = (small >> (2 * POSSIBLE) & FOLLOWS) != 0;
      for (int number = 0; number < (hasPairs ? NUMBERS : POSSIBLE + 1); number++) {
        int code = small >> (2 * number) & FOLLOWS;
        if (code == FOLLOWS) {
          int length = varintBytes(in.array(), in.position());
          block.raw(in.array(), in.skip(length), length);
        } else {
          block.int8(code);
        }
      }
      if (hasPairs) {
        block.int64(in.int64());
      }
    }
    return block.toBytes();
  }
}
