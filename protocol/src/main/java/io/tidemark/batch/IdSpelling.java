package io.tidemark.batch;

import io.tidemark.event.Event;
import io.tidemark.event.EventFlags;
import io.tidemark.event.IdCodec;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * The one spelling of a saved id. It follows from the id alone, so equal ids have equal bytes. A
 * byte for its form comes first, and the form is the first of these that fits:
 *
 * <pre>
 * 128   a lower-case UUID                     16 bytes
 * 64    an even number of lower-case digits   two to a byte
 * 1, 2  only letters, digits, '-' and '_'     six bits each, from the low bits up
 * 0     any other                             as it is
 * </pre>
 *
 * Three characters of six bits take as many bytes as four. So the form is 2 if the length is one
 * short of a multiple of four.
 */
public final class IdSpelling {
  public static final int MAX_BYTES = 1 + Event.MAX_NAME_LENGTH;

  private static final int SIX_BITS = 1;
  private static final int SIX_BITS_ONE_SHORT = 2;
  private static final String ALPHABET =
      "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

  /** Eight of the character whose bits are 0. */
  private static final long DASHES = 0x0101010101010101L * '-';

  /** The 12 bits of any two characters, or -1; and the way back. */
  private static final short[] BITS_OF_PAIR = new short[1 << 16];

  private static final char[] PAIR_OF_BITS = new char[1 << 12];

  static {
    Arrays.fill(BITS_OF_PAIR, (short) -1);
    for (short bits = 0; bits < PAIR_OF_BITS.length; bits++) {
      PAIR_OF_BITS[bits] = (char) (ALPHABET.charAt(bits & 63) | ALPHABET.charAt(bits >> 6) << 8);
      BITS_OF_PAIR[PAIR_OF_BITS[bits]] = bits;
    }
  }

  private IdSpelling() {}

  public static byte[] of(String id) {
    ByteColumn one = new ByteColumn();
    byte[] text = WireWriter.utf8(id);
    add(IdCodec.TEXT, text, 0, text.length, one);
    return Arrays.copyOf(one.bytes(), one.length(0));
  }

  /** Adds an id to a column. It comes as in a producer's row, in one of {@link IdCodec}'s forms. */
  static void add(int rowForm, byte[] source, int offset, int length, ByteColumn ids) {
    int at = ids.reserve(1, Math.max(MAX_BYTES, 1 + length));
    byte[] out = ids.bytes();
    int form = rowForm;
    int size = length;
    if (rowForm == IdCodec.TEXT) {
      form = IdCodec.pack(source, offset, length, out, at + 1);
      size = IdCodec.packedLength(form, length);
      if (form == IdCodec.TEXT && packSixBits(source, offset, length, out, at + 1)) {
        form = length % 4 == 3 ? SIX_BITS_ONE_SHORT : SIX_BITS;
        size = (6 * length + 7) / 8;
      }
    }
    if (form == rowForm) {
      LittleEndian.copyShort(source, offset, out, at + 1, length);
    }
    out[at] = (byte) form;
    ids.endValue(at + 1 + size);
  }

  /** The first three words are taken without a loop, which would cost more than its turns. */
  private static boolean packSixBits(byte[] text, int offset, int length, byte[] out, int at) {
    long all = packEight(text, offset, length, out, at);
    if (length > 8) {
      all |= packEight(text, offset + 8, length - 8, out, at + 6);
    }
    if (length > 16) {
      all |= packEight(text, offset + 16, length - 16, out, at + 12);
    }
    for (int i = 24; i < length; i += 8) {
      all |= packEight(text, offset + i, length - i, out, at + i / 8 * 6);
    }
    return all >= 0;
  }

  /** Returns their 48 bits, or a negative number if one of the characters has none. */
  private static long packEight(byte[] text, int offset, int left, byte[] out, int at) {
    long word = LittleEndian.getPadded(text, offset, left, DASHES);
    long bits =
        BITS_OF_PAIR[(char) word]
            | (long) BITS_OF_PAIR[(char) (word >>> 16)] << 12
            | (long) BITS_OF_PAIR[(char) (word >>> 32)] << 24
            | (long) BITS_OF_PAIR[(char) (word >>> 48)] << 36;
    LittleEndian.setLong(out, at, bits);
    return bits;
  }

  /** The id as its producer gave it. */
  public static byte[] text(byte[] spelled, int offset, int length) {
    requireForm(spelled[offset], length);
    byte[] row = new byte[MAX_BYTES + 2 * Long.BYTES];
    return IdCodec.text(rowForm(spelled[offset]), row, 0, toRow(spelled, offset, length, row, 0));
  }

  /** The form that the id has in a row. */
  public static int rowForm(byte form) {
    return form & EventFlags.ID_FORM;
  }

  /** Writes the bytes that the id has in a row, and returns their number. It needs 80 of room. */
  public static int toRow(byte[] spelled, int offset, int length, byte[] out, int at) {
    int form = spelled[offset];
    if (form != SIX_BITS && form != SIX_BITS_ONE_SHORT) {
      LittleEndian.copyShort(spelled, offset + 1, out, at, length - 1);
      return length - 1;
    }
    unpackEight(spelled, offset + 1, out, at);
    unpackEight(spelled, offset + 7, out, at + 8);
    unpackEight(spelled, offset + 13, out, at + 16);
    for (int word = 3; 1 + 6 * word < length; word++) {
      unpackEight(spelled, offset + 1 + 6 * word, out, at + 8 * word);
    }
    return charactersOf(form, length - 1);
  }

  private static void unpackEight(byte[] packed, int offset, byte[] out, int at) {
    long bits = LittleEndian.getLongOrLess(packed, offset);
    long word =
        PAIR_OF_BITS[(int) bits & 0xFFF]
            | (long) PAIR_OF_BITS[(int) (bits >>> 12) & 0xFFF] << 16
            | (long) PAIR_OF_BITS[(int) (bits >>> 24) & 0xFFF] << 32
            | (long) PAIR_OF_BITS[(int) (bits >>> 36) & 0xFFF] << 48;
    LittleEndian.setLong(out, at, word);
  }

  private static int charactersOf(int form, int packedBytes) {
    return packedBytes * 4 / 3 - (form - SIX_BITS);
  }

  /** Fails unless some id is spelled with this first byte and so many bytes in all. */
  public static void requireForm(byte form, int length) {
    int characters =
        form == SIX_BITS || (form == SIX_BITS_ONE_SHORT && length % 3 == 1)
            ? charactersOf(form, length - 1)
            : (form & 0xFF) == rowForm(form) ? IdCodec.textLength(form, length - 1) : -1;
    if (characters < 1 || characters > Event.MAX_NAME_LENGTH) {
      throw new MalformedException("A saved id of " + length + " bytes fits no form.");
    }
  }

  /** Checks the ids of a column from that row on. */
  public static void requireForms(ByteColumn ids, int from) {
    int checked = -1;
    for (int row = from; row < ids.count(); row++) {
      byte form = ids.bytes()[ids.start(row)];
      int shape = ids.length(row) << Byte.SIZE | (form & 0xFF);
      if (shape != checked) {
        requireForm(form, ids.length(row));
        checked = shape;
      }
    }
  }
}
