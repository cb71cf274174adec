package io.tidemark.bench.traffic;

import io.tidemark.bench.workload.KeyStyle;
import io.tidemark.wire.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Devices are 8 hexadecimal digits, and keys begin with 8. */
public final class HexKeys {
  private static final byte[] NAME =
      " EXEMPLO COMERCIO E DISTRIBUICAO DE MATERIAIS E FERRAGEM"
          .getBytes(StandardCharsets.US_ASCII);

  private HexKeys() {}

  /** Writes eight digits at once: spreads the nibbles over bytes, then turns each into ASCII. */
  static void write(int value, byte[] out, int offset) {
    long x = value & 0xFFFFFFFFL;
    x = (x | x << 16) & 0x0000FFFF0000FFFFL;
    x = (x | x << 8) & 0x00FF00FF00FF00FFL;
    x = (x | x << 4) & 0x0F0F0F0F0F0F0F0FL;
    long letters = (x + 0x0606060606060606L) >>> 4 & 0x0101010101010101L;
    long digits = x + 0x3030303030303030L + letters * ('a' - '0' - 10);
    LittleEndian.setLong(out, offset, Long.reverseBytes(digits));
  }

  public static String of(int value) {
    return of(value, KeyStyle.HEX);
  }

  public static String of(int merchant, KeyStyle style) {
    byte[] digits = new byte[KeyStyle.DIGITS];
    write(merchant, digits, 0);
    return new String(withName(digits, style.nameLength(merchant)), StandardCharsets.US_ASCII);
  }

  /** It is the array of the digits itself, if nothing follows them. */
  static byte[] withName(byte[] digits, int nameLength) {
    if (nameLength == 0) {
      return digits;
    }
    byte[] key = Arrays.copyOf(digits, digits.length + nameLength);
    System.arraycopy(NAME, 0, key, digits.length, nameLength);
    return key;
  }

  /** What eight digits stand for, from 0 to 2^32 - 1, or a negative number if they are none. */
  public static long read(byte[] bytes, int offset, int length) {
    long value = length == 8 ? 0 : -1;
    for (int i = offset; i < offset + length && value >= 0; i++) {
      int c = bytes[i];
      value =
          value << 4 | (c >= '0' && c <= '9' ? c - '0' : c >= 'a' && c <= 'f' ? c - 'a' + 10 : -1);
    }
    return value;
  }
}
