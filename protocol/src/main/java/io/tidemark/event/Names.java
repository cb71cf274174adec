package io.tidemark.event;

import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules for ids, keys and devices. A device has that of a key. */
public final class Names {
  public static final String ID_RULE = "1 to 64 printable ASCII characters";
  public static final String KEY_RULE = "1 to 256 bytes of UTF-8, with no control character";

  /** The order of keys everywhere: by code points, which is also that of their bytes. */
  public static final Comparator<String> ORDER = Names::compare;

  /** What decoders make of broken text. Allowing it would make one key of many. */
  private static final int REPLACEMENT = 0xFFFD;

  private static final long EACH_BYTE = 0x0101010101010101L;

  private Names() {}

  /** What is wrong with an id, or null. */
  public static @Nullable String idFault(String field, String id) {
    if (id.isEmpty() || id.length() > Event.MAX_NAME_LENGTH) {
      return "'%s' has %d characters; it must have 1 to %d."
          .formatted(field, id.length(), Event.MAX_NAME_LENGTH);
    }
    for (int i = 0; i < id.length(); i++) {
      if (id.charAt(i) < ' ' || id.charAt(i) > '~') {
        return "'%s' has the character U+%04X; only printable ASCII is allowed."
            .formatted(field, (int) id.charAt(i));
      }
    }
    return null;
  }

  /** What is wrong with a key or a device, or null. */
  public static @Nullable String keyFault(String field, String key) {
    boolean ascii = true;
    for (int i = 0, next; i < key.length(); i += Character.charCount(next)) {
      next = key.codePointAt(i);
      if (Character.isISOControl(next)) {
        return "'%s' has the control character U+%04X. Leave it out.".formatted(field, next);
      } else if (next > '~') {
        ascii = false;
        if (isBroken(next)) {
          return "'%s' has U+%04X, which shows broken text. Give UTF-8.".formatted(field, next);
        }
      }
    }
    int bytes = ascii ? key.length() : WireWriter.utf8(key).length;
    return bytes == 0 || bytes > Event.MAX_KEY_BYTES
        ? "'%s' has %d bytes; it must have 1 to %d.".formatted(field, bytes, Event.MAX_KEY_BYTES)
        : null;
  }

  /** Enough of a name from a client to recognize it in an error. */
  public static String shortened(String name) {
    return name.length() <= Event.MAX_NAME_LENGTH
        ? name
        : name.substring(0, Event.MAX_NAME_LENGTH) + "...";
  }

  static boolean isBroken(int codePoint) {
    return codePoint == REPLACEMENT || Character.getType(codePoint) == Character.SURROGATE;
  }

  public static boolean isId(byte[] bytes, int offset, int length) {
    return length > 0 && length <= Event.MAX_NAME_LENGTH && isPrintable(bytes, offset, length);
  }

  /** Whether the bytes can be a key or a device. */
  public static boolean isKey(byte[] bytes, int offset, int length) {
    return length > 0
        && length <= Event.MAX_KEY_BYTES
        && (isPrintable(bytes, offset, length)
            || keyFault("key", new String(bytes, offset, length, StandardCharsets.UTF_8)) == null);
  }

  /** Most names take three overlapping words and no loop, which would cost more than its turns. */
  private static boolean isPrintable(byte[] bytes, int offset, int length) {
    if (length <= Long.BYTES) {
      return unprintable(LittleEndian.getPadded(bytes, offset, length, ' ' * EACH_BYTE)) == 0;
    }
    int last = offset + length - Long.BYTES;
    long found =
        unprintable(LittleEndian.getLong(bytes, offset))
            | unprintable(LittleEndian.getLong(bytes, Math.min(offset + Long.BYTES, last)))
            | unprintable(LittleEndian.getLong(bytes, last));
    for (int at = offset + 2 * Long.BYTES; at < last; at += Long.BYTES) {
      found |= unprintable(LittleEndian.getLong(bytes, at));
    }
    return found == 0;
  }

  /** Not 0 if any byte is below ' ' or above '~'. */
  private static long unprintable(long word) {
    return (word | (word - ' ' * EACH_BYTE) | (word + EACH_BYTE)) & (EACH_BYTE << 7);
  }

  private static int compare(String one, String other) {
    for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
      if (one.charAt(i) != other.charAt(i)) {
        return Integer.compare(one.codePointAt(i), other.codePointAt(i));
      }
    }
    return Integer.compare(one.length(), other.length());
  }

  /**
   * What is wrong with an event's id, key or device. A file can hold more names than a cluster
   * takes.
   */
  public static Optional<String> faultOf(Event event) {
    return Optional.ofNullable(idFault("id", event.id()))
        .or(() -> Optional.ofNullable(keyFault("key", event.key())))
        .or(() -> Optional.ofNullable(event.device()).map(name -> keyFault("device", name)));
  }
}
