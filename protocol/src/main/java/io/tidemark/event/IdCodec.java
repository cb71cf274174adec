package io.tidemark.event;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Spells ids. Most are lower-case hexadecimal or UUIDs, and each is written to six disks, so those
 * are packed, two digits to a byte. A saved id is packed whenever it can be: with only one spelling
 * for each, equal ids have equal bytes.
 */
public final class IdCodec {
  static final int TEXT = 0;
  private static final int HEX = 64;
  private static final int UUID = 128;
  private static final int UUID_BYTES = 16;
  private static final int UUID_LENGTH = 36;

  /** A bit for each byte of a UUID that follows a dash. */
  private static final long AFTER_DASH = 1 << 4 | 1 << 6 | 1 << 8 | 1 << 10;

  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] VALUES = new byte[256];

  static {
    Arrays.fill(VALUES, (byte) -1);
    for (byte value = 0; value < DIGITS.length; value++) {
      VALUES[DIGITS[value]] = value;
    }
  }

  private IdCodec() {}

  /** The shortest form that this text has. */
  static int formOf(byte[] text, int offset, int length) {
    if (length == 0 || length > Event.MAX_NAME_LENGTH || length % 2 != 0) {
      return TEXT;
    }
    boolean dashed = length == UUID_LENGTH && text[offset + 8] == '-';
    long dashes = dashed ? AFTER_DASH : 0;
    for (int at = offset; at < offset + length; at += 2, dashes >>>= 1) {
      if (((dashes & 1) != 0 && text[at++] != '-') || pair(text, at) < 0) {
        return TEXT;
      }
    }
    return dashed ? UUID : HEX;
  }

  /** Writes the length and the bytes of a text in the form that {@link #formOf} gave. */
  static void write(int form, byte[] text, int offset, int length, WireWriter out) {
    if (form == TEXT) {
      out.varint(length).raw(text, offset, length);
      return;
    }
    out.varint(form == UUID ? UUID_BYTES : length / 2);
    long dashes = form == UUID ? AFTER_DASH : 0;
    for (int at = offset; at < offset + length; at += 2, dashes >>>= 1) {
      at += (int) dashes & 1;
      out.int8(pair(text, at));
    }
  }

  /** The byte that two digits stand for, or a negative number. */
  private static int pair(byte[] text, int at) {
    return VALUES[text[at] & 0xFF] << 4 | VALUES[text[at + 1] & 0xFF];
  }

  /** How long the text is, or -1 if no id is spelled with these flags and so many bytes. */
  public static int textLength(int flags, int length) {
    return switch (flags & EventFlags.ID_FORM) {
      case TEXT -> length;
      case HEX -> length > 0 && length <= Event.MAX_NAME_LENGTH / 2 ? 2 * length : -1;
      case UUID -> length == UUID_BYTES ? UUID_LENGTH : -1;
      default -> -1;
    };
  }

  /** The id as its producer gave it. */
  public static byte[] text(int flags, byte[] bytes, int offset, int length) {
    int form = flags & EventFlags.ID_FORM;
    if (form == TEXT) {
      return Arrays.copyOfRange(bytes, offset, offset + length);
    }
    if (textLength(form, length) < 0) {
      throw new MalformedException("A packed id of " + length + " bytes fits no form.");
    }
    byte[] text = new byte[textLength(form, length)];
    long dashes = form == UUID ? AFTER_DASH : 0;
    for (int i = offset, at = 0; i < offset + length; i++, dashes >>>= 1) {
      if ((dashes & 1) != 0) {
        text[at++] = '-';
      }
      text[at++] = DIGITS[bytes[i] >> 4 & 15];
      text[at++] = DIGITS[bytes[i] & 15];
    }
    return text;
  }
}
