package io.tidemark.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.event.Event;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;

/** Turns the spelling in which an id is saved back into its text. */
final class SpelledIds {
  private static final byte TEXT = 0;
  private static final byte HEX = 64;
  private static final byte HEX_WITH_DASHES = (byte) 128;
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(UTF_8);
  private static final byte[] SIX_BITS =
      "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz".getBytes(UTF_8);

  private SpelledIds() {}

  /** For a spelling of so many bytes, of which the form is the first. */
  static int textLength(byte form, int spelledBytes) {
    int packed = spelledBytes - 1;
    int length =
        switch (form) {
          case TEXT -> packed;
          case HEX -> 2 * packed;
          case HEX_WITH_DASHES -> packed == 16 ? 36 : 0;
          case 1, 2 -> packed * 8 / 6 - (form - 1);
          default -> 0;
        };
    if (length < 1 || length > Event.MAX_NAME_LENGTH) {
      throw new MalformedException("An id fits no form");
    }
    return length;
  }

  static void writeText(byte[] spelled, int offset, int textLength, WireWriter out) {
    int at = out.claim(textLength);
    byte[] text = out.array();
    byte form = spelled[offset];
    if (form == TEXT) {
      System.arraycopy(spelled, offset + 1, text, at, textLength);
    } else if (form == HEX || form == HEX_WITH_DASHES) {
      for (int i = 0, from = offset + 1; i < textLength; from++) {
        if (form == HEX_WITH_DASHES && (i == 8 || i == 13 || i == 18 || i == 23)) {
          text[at + i++] = '-';
        }
        text[at + i++] = DIGITS[spelled[from] >> 4 & 15];
        text[at + i++] = DIGITS[spelled[from] & 15];
      }
    } else {
      // Six bytes are eight characters. A writer has room for a word beyond what is claimed.
      for (int i = 0, from = offset + 1; i < textLength; i += 8, from += 6) {
        long bits = LittleEndian.getLongOrLess(spelled, from);
        long characters = 0;
        for (int j = 0; j < 8; j++) {
          characters |= (long) SIX_BITS[(int) (bits >>> (6 * j)) & 63] << (8 * j);
        }
        LittleEndian.setLong(text, at + i, characters);
      }
    }
  }
}
