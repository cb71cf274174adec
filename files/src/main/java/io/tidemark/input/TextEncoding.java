package io.tidemark.input;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;

/** An input's encoding, and what its bytes show of its lines before they are decoded. */
public record TextEncoding(Charset charset) {
  public static final TextEncoding USUAL = new TextEncoding(UTF_8);

  private static final String LINE_ENDS = "\r\n";

  public TextEncoding {
    if (!isUtf16(charset) && !new String(LINE_ENDS.getBytes(US_ASCII), charset).equals(LINE_ENDS)) {
      throw new IllegalArgumentException(
          "--encoding %s is not supported. Convert the input to UTF-8, as with iconv."
              .formatted(charset));
    }
  }

  public static TextEncoding named(String name) {
    Charset charset;
    try {
      charset = Charset.forName(name);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--encoding %s is not known. Give a name such as windows-1252, UTF-16 or Shift_JIS."
              .formatted(name),
          e);
    }
    return new TextEncoding(charset);
  }

  /** Whether decoding may begin behind any byte that is a line feed. */
  public boolean isSplittable() {
    return charset.equals(UTF_8)
        || (charset.canEncode() && charset.newEncoder().maxBytesPerChar() == 1);
  }

  /** Whether an input of that size, with these last two bytes, ends with a whole line. */
  boolean endsLine(long sizeBytes, byte beforeLast, byte last) {
    if (!isUtf16(charset)) {
      return isLineEnd(last);
    }
    return sizeBytes % 2 == 0
        && ((beforeLast == 0 && isLineEnd(last)) || (isLineEnd(beforeLast) && last == 0));
  }

  private static boolean isLineEnd(byte one) {
    return LINE_ENDS.indexOf(one) >= 0;
  }

  private static boolean isUtf16(Charset charset) {
    return List.of(UTF_16, UTF_16LE, UTF_16BE).contains(charset);
  }
}
