package io.tidemark.event;

import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Packs ids that are lower-case hexadecimal or UUIDs, two digits to a byte. */
public final class IdCodec {
  public static final int TEXT = 0;
  private static final int HEX = 64;
  private static final int UUID = 128;
  private static final int UUID_BYTES = 16;
  private static final int UUID_LENGTH = 36;

  /** What {@link #pack} may overwrite. */
  static final int ROOM_BYTES = Event.MAX_NAME_LENGTH / 2 + Long.BYTES;

  /** A bit for each byte of a UUID that follows a dash. */
  private static final long AFTER_DASH = 1 << 4 | 1 << 6 | 1 << 8 | 1 << 10;

  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
  private static final long EACH_BYTE = 0x0101010101010101L;

  private IdCodec() {}

  /**
   * Packs a text to {@code out}, which must have 40 bytes of room, and returns its form. If that is
   * {@link #TEXT}, what was written means nothing.
   */
  public static int pack(byte[] text, int offset, int length, byte[] out, int at) {
    if (length == 0 || length > Event.MAX_NAME_LENGTH || length % 2 != 0) {
      return TEXT;
    }
    if (length == UUID_LENGTH && text[offset + 8] == '-') {
      return packUuid(text, offset, out, at) ? UUID : TEXT;
    }
    boolean isHex = packSome(text, offset, length, out, at);
    for (int i = Long.BYTES; isHex && i < length; i += Long.BYTES) {
      isHex = packSome(text, offset + i, length - i, out, at + i / 2);
    }
    return isHex ? HEX : TEXT;
  }

  private static boolean packSome(byte[] text, int offset, int left, byte[] out, int at) {
    long packed = packEight(LittleEndian.getPadded(text, offset, left, '0' * EACH_BYTE));
    LittleEndian.setLong(out, at, packed);
    return packed >= 0;
  }

  private static boolean packUuid(byte[] text, int offset, byte[] out, int at) {
    long first = packEight(LittleEndian.getLong(text, offset));
    long second = packEight(aroundDash(text, offset + 9));
    long third = packEight(aroundDash(text, offset + 19));
    long fourth = packEight(LittleEndian.getLong(text, offset + 28));
    LittleEndian.setLong(out, at, first | second << 32);
    LittleEndian.setLong(out, at + Long.BYTES, third | fourth << 32);
    return (first | second | third | fourth) >= 0
        && text[offset + 13] == '-'
        && text[offset + 18] == '-'
        && text[offset + 23] == '-';
  }

  /** Two groups of four characters, without the one between them. */
  private static long aroundDash(byte[] text, int at) {
    return (LittleEndian.getLong(text, at) & 0xFFFFFFFFL)
        | LittleEndian.getLong(text, at + 5) << 32;
  }

  /** The four bytes that eight digits stand for, or -1 if spelling those gives another text. */
  private static long packEight(long text) {
    long values = ((text & 15 * EACH_BYTE) + 9 * (text >>> 6 & EACH_BYTE)) & 15 * EACH_BYTE;
    long letters = (values + 6 * EACH_BYTE) >>> 4 & EACH_BYTE;
    if (values + '0' * EACH_BYTE + letters * ('a' - '0' - 10) != text) {
      return -1;
    }
    long pairs = (values << 4 | values >>> 8) & 0x00FF00FF00FF00FFL;
    pairs = (pairs | pairs >>> 8) & 0x0000FFFF0000FFFFL;
    return (pairs | pairs >>> 16) & 0xFFFFFFFFL;
  }

  /** How many bytes a text of this length takes in the form that {@link #pack} gave. */
  public static int packedLength(int form, int textLength) {
    return form == TEXT ? textLength : form == UUID ? UUID_BYTES : textLength / 2;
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
