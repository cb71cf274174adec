package io.tidemark.server.http.connection;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidemark.server.http.call.Problem;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A request's path and query, decoded. Segments are never merged or resolved, because "." and ".."
 * are keys like any other.
 */
record RequestTarget(List<String> segments, Map<String, List<String>> query) {
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("^https?://[^/?]*");

  static RequestTarget parse(String uri) {
    LongHeads.check(uri);
    String relative = uri.startsWith("/") ? uri : SCHEME_AND_HOST.matcher(uri).replaceFirst("");
    try {
      QueryStringDecoder decoder =
          new QueryStringDecoder(
              escapeBytes(relative), StandardCharsets.UTF_8, true, Integer.MAX_VALUE, true);
      List<String> parts = Arrays.asList(decoder.rawPath().split("/", -1));
      List<String> segments = parts.subList(1, parts.size());
      segments.replaceAll(RequestTarget::decode);
      return new RequestTarget(segments, decoder.parameters());
    } catch (IllegalArgumentException e) {
      throw Problem.malformed(null, "The address has a broken percent-escape. Write % as %25.");
    }
  }

  /** Some clients send a key's UTF-8 unescaped. It arrives as one character for each byte. */
  private static String escapeBytes(String target) {
    StringBuilder escaped = new StringBuilder();
    int copied = 0;
    for (int i = 0; i < target.length(); i++) {
      if (target.charAt(i) >= 0x80) {
        HexFormat.of()
            .toHexDigits(escaped.append(target, copied, i).append('%'), (byte) target.charAt(i));
        copied = i + 1;
      }
    }
    return copied == 0 ? target : escaped.append(target, copied, target.length()).toString();
  }

  /** In a path, unlike a query, '+' stands for itself. */
  private static String decode(String segment) {
    return QueryStringDecoder.decodeComponent(segment.replace("+", "%2B"));
  }
}
