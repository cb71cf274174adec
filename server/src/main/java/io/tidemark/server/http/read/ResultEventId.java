package io.tidemark.server.http.read;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Names;
import io.tidemark.result.Result;
import io.tidemark.server.http.call.Problem;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A final's place in the stream. All nodes send finals in the order of window, partition and key,
 * so the last one that a subscriber saw says exactly which it still needs. An empty key is the
 * place before all finals of the window.
 */
record ResultEventId(long window, String key) {
  private static final Pattern FORM = Pattern.compile("(-?\\d{1,18})-((?:[0-9a-f]{2}){0,256})");

  static ResultEventId before(long window) {
    return new ResultEventId(window, "");
  }

  static ResultEventId parse(String text) {
    Matcher match = FORM.matcher(text);
    if (!match.matches()) {
      throw Problem.malformed(
          "Last-Event-ID", "Last-Event-ID must be the id of an event from /v1/results, unchanged.");
    }
    return new ResultEventId(
        Long.parseLong(match.group(1)),
        new String(HexFormat.of().parseHex(match.group(2)), StandardCharsets.UTF_8));
  }

  boolean precedes(Result result, Layout layout) {
    if (window != result.window() || key.isEmpty()) {
      return window <= result.window();
    }
    int order = Integer.compare(layout.partitionOf(key), layout.partitionOf(result.key()));
    return order == 0 ? Names.ORDER.compare(key, result.key()) < 0 : order < 0;
  }

  /** Whether no final of that window has been seen. */
  boolean precedesAllOf(long other) {
    return key.isEmpty() ? window <= other : window < other;
  }

  /** The key is in hex, because a header loses the spaces at its ends. */
  String format() {
    return window + "-" + HexFormat.of().formatHex(key.getBytes(StandardCharsets.UTF_8));
  }
}
