package io.tidemark.bench.traffic;

import io.tidemark.bench.workload.IdStyle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Spells a number as an id, and reads it back. What the number leaves over is random filling. */
final class IdText {
  private static final byte[] ALPHABET =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
          .getBytes(StandardCharsets.US_ASCII);
  private static final byte[] PREFIX = "evt_".getBytes(StandardCharsets.US_ASCII);

  /** Each half of a text id is this many characters, and holds half of the number. */
  private static final int HALF = 8;

  /** How many times 2^32 fits into 62^8. */
  private static final int FILLINGS = 50_836;

  private IdText() {}

  static void write(IdStyle style, long number, byte[] out) {
    int high = (int) (number >>> 32);
    long filling = StatelessRandom.mix(~number);
    switch (style) {
      case HEX -> {
        HexKeys.write(high, out, 0);
        HexKeys.write((int) number, out, 8);
      }
      case UUID -> {
        HexKeys.write(high, out, 0);
        HexKeys.write((int) filling, out, 9);
        HexKeys.write((int) (filling >>> 32), out, 17);
        HexKeys.write((int) StatelessRandom.mix(filling), out, 20);
        HexKeys.write((int) number, out, 28);
        out[8] = out[13] = out[18] = out[23] = '-';
        out[14] = '4';
        out[19] = '8';
      }
      case TEXT -> {
        System.arraycopy(PREFIX, 0, out, 0, PREFIX.length);
        writeHalf(high, filling, out, PREFIX.length);
        writeHalf((int) number, filling << 32, out, PREFIX.length + HALF);
      }
    }
  }

  /** The id must have the style's length. If it is no such id, the number is arbitrary. */
  static long read(IdStyle style, byte[] id) {
    return switch (style) {
      case HEX, UUID -> HexKeys.read(id, 0, 8) << 32 | HexKeys.read(id, id.length - 8, 8);
      case TEXT -> readHalf(id, PREFIX.length) << 32 | readHalf(id, PREFIX.length + HALF);
    };
  }

  private static void writeHalf(int half, long filling, byte[] out, int offset) {
    long value = (long) StatelessRandom.below(filling, FILLINGS) << 32 | (half & 0xFFFFFFFFL);
    for (int i = HALF - 1; i >= 0; i--) {
      out[offset + i] = ALPHABET[(int) (value % ALPHABET.length)];
      value /= ALPHABET.length;
    }
  }

  private static long readHalf(byte[] id, int offset) {
    long value = 0;
    for (int i = 0; i < HALF; i++) {
      value = value * ALPHABET.length + Arrays.binarySearch(ALPHABET, id[offset + i]);
    }
    return value & 0xFFFFFFFFL;
  }
}
