package io.tidemark.server.http.connection;

import io.tidemark.server.http.call.Call;
import io.tidemark.server.http.call.Names;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.call.Reply;
import io.tidemark.server.http.call.Upload;
import io.tidemark.server.runtime.Right;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A method and a path, and what serves them.
 *
 * @param parameters all that the query may have
 * @param right what the caller's token must allow; empty only for a route made by {@link #open}
 */
public record Route(
    String method,
    List<String> pattern,
    List<String> parameters,
    Optional<Right> right,
    int maxBodyBytes,
    Endpoint endpoint) {
  private static final int SMALL_BODY = 64 << 10;

  /** Starts on the connection's thread, which it must not keep busy. */
  public interface Endpoint {
    CompletableFuture<Reply> serve(Call call);
  }

  /** {@code line} is like {@code GET /v1/windows/{window}?wait&local}. */
  public static Route of(String line, Right right, Endpoint endpoint) {
    return parse(line, Optional.of(right), endpoint);
  }

  /** A route that needs no token. It must tell nothing of the data, and change nothing. */
  public static Route open(String line, Endpoint endpoint) {
    return parse(line, Optional.empty(), endpoint);
  }

  private static Route parse(String line, Optional<Right> right, Endpoint endpoint) {
    List<String> words = List.of(line.split("[?&]"));
    String[] parts = words.get(0).split(" /", -1);
    return new Route(
        parts[0],
        List.of(parts[1].split("/", -1)),
        words.subList(1, words.size()),
        right,
        SMALL_BODY,
        endpoint);
  }

  public Route withLargeBody() {
    return new Route(method, pattern, parameters, right, Upload.MAX_BYTES, endpoint);
  }

  /** A parameter that was passed over would let the caller believe that it had been heeded. */
  void refuseUnknown(Set<String> given) {
    for (String name : given) {
      if (!parameters.contains(name)) {
        throw Problem.malformed(
            Names.shortened(name),
            "There is no parameter '%s' here. This call takes %s."
                .formatted(
                    Names.shortened(name),
                    parameters.isEmpty() ? "none" : String.join(", ", parameters)));
      }
    }
  }

  /** The path's named segments, or null if it is another path. */
  Map<String, String> match(List<String> segments) {
    if (segments.size() != pattern.size()) {
      return null;
    }
    Map<String, String> named = new HashMap<>();
    for (int i = 0; i < segments.size(); i++) {
      String part = pattern.get(i);
      if (part.startsWith("{")) {
        named.put(part.substring(1, part.length() - 1), segments.get(i));
      } else if (!part.equals(segments.get(i))) {
        return null;
      }
    }
    return named;
  }
}
