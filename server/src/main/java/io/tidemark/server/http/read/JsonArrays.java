package io.tidemark.server.http.read;

import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one JSON array of an answer in NDJSON, for a caller that asks for that. */
final class JsonArrays {
  private JsonArrays() {}

  /** Each chunk of {@code lines} must end with a line. */
  static CompletableFuture<HttpReply> ifAsked(HttpCall call, CompletableFuture<HttpReply> lines) {
    return prefersArray(call.header("Accept")) ? lines.thenApply(JsonArrays::of) : lines;
  }

  /**
   * A tie with a wildcard goes to NDJSON: libraries such as axios name JSON beside one, whatever
   * their program reads. Of two types that are named with the same weight, the first wins.
   */
  static boolean prefersArray(@Nullable String accept) {
    if (accept == null) {
      return false;
    }
    List<String> ranges =
        Stream.of(accept.toLowerCase(Locale.ROOT).replaceAll("\\s", "").split(",")).toList();
    int array = indexOf(ranges, HttpReply.JSON);
    if (array < 0) {
      return false;
    }
    int named = indexOf(ranges, ReadCalls.NDJSON);
    double ofLines =
        Stream.of(named, indexOf(ranges, "application/*"), indexOf(ranges, "*/*"))
            .filter(index -> index >= 0)
            .findFirst()
            .map(index -> weightOf(ranges.get(index)))
            .orElse(0.0);
    double ofArray = weightOf(ranges.get(array));
    return ofArray > ofLines || (ofArray == ofLines && ofArray > 0 && array < named);
  }

  private static int indexOf(List<String> ranges, String type) {
    return ranges.stream().map(range -> range.split(";", 2)[0]).toList().indexOf(type);
  }

  private static double weightOf(String range) {
    return Stream.of(range.split(";", -1))
        .filter(parameter -> parameter.matches("q=[01](\\.\\d*)?"))
        .mapToDouble(parameter -> Double.parseDouble(parameter.substring("q=".length())))
        .findFirst()
        .orElse(1);
  }

  static HttpReply of(HttpReply lines) {
    HttpReply.Chunks chunks = lines.chunks();
    if (chunks != null) {
      return HttpReply.stream(HttpReply.JSON, new Elements(chunks)).withHeaders(lines.headers());
    }
    byte[] body = lines.body();
    byte[] array = new byte[Math.max(1, body.length) + 2];
    shift(body, '[', array);
    array[array.length - 2] = ']';
    array[array.length - 1] = '\n';
    return HttpReply.of(lines.status(), HttpReply.JSON, array).withHeaders(lines.headers());
  }

  /** Each line gets a separator before it, in place of the line feed behind it. */
  private static void shift(byte[] lines, char first, byte[] into) {
    into[0] = (byte) first;
    for (int i = 1; i < lines.length; i++) {
      into[i] = lines[i - 1] == '\n' ? (byte) ',' : lines[i - 1];
    }
  }

  private static final class Elements implements HttpReply.Chunks {
    private final HttpReply.Chunks lines;
    private boolean isOpened;
    private boolean isClosed;

    Elements(HttpReply.Chunks lines) {
      this.lines = lines;
    }

    @Override
    public CompletableFuture<byte[]> next() {
      return isClosed
          ? CompletableFuture.completedFuture(null)
          : lines.next().thenApply(this::convert);
    }

    private byte[] convert(byte @Nullable [] chunk) {
      if (chunk == null) {
        isClosed = true;
        return (isOpened ? "]\n" : "[]\n").getBytes(StandardCharsets.US_ASCII);
      }
      byte[] elements = new byte[chunk.length];
      if (chunk.length > 0) {
        shift(chunk, isOpened ? ',' : '[', elements);
        isOpened = true;
      }
      return elements;
    }

    @Override
    public Optional<HttpReply.Chunks> again() {
      return lines.again().map(Elements::new);
    }
  }
}
