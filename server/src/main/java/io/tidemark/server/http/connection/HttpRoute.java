package io.tidemark.server.http.connection;

import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.NameValidator;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.call.RequestBody;
import io.tidemark.server.runtime.Permission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A method and a path, and what serves them.
 *
 * @param parameters all that the query may have
 * @param permission what the caller's token must allow; empty only for a route made by {@link
 *     #open}
 */
public record HttpRoute(
    String method,
    List<String> pattern,
    List<String> parameters,
    Optional<Permission> permission,
    int maxBodyBytes,
    Endpoint endpoint) {
  private static final int SMALL_BODY_BYTES = 64 << 10;

  /** For a route that is yet to be {@linkplain #servedBy given its endpoint}. */
  public static final Endpoint UNSERVED =
      call -> CompletableFuture.failedFuture(Problem.notFound("Nothing serves this path."));

  /** Starts on the connection's thread, which it must not keep busy. */
  public interface Endpoint {
    CompletableFuture<HttpReply> serve(HttpCall call);
  }

  /** {@code line} is like {@code GET /v1/windows/{window}?wait&local}. */
  public static HttpRoute of(String line, Permission permission, Endpoint endpoint) {
    return parse(line, Optional.of(permission), endpoint);
  }

  /** A route that needs no token. It must tell nothing of the data, and change nothing. */
  public static HttpRoute open(String line, Endpoint endpoint) {
    return parse(line, Optional.empty(), endpoint);
  }

  private static HttpRoute parse(String line, Optional<Permission> permission, Endpoint endpoint) {
    List<String> words = List.of(line.split("[?&]"));
    String[] parts = words.get(0).split(" /", -1);
    return new HttpRoute(
        parts[0],
        List.of(parts[1].split("/", -1)),
        words.subList(1, words.size()),
        permission,
        SMALL_BODY_BYTES,
        endpoint);
  }

  /**
   * Whether a call changes nothing, whatever its method, and so may be repeated or refused late.
   */
  public boolean isRead() {
    return method.equals("GET") || permission.equals(Optional.of(Permission.READ));
  }

  public HttpRoute servedBy(Endpoint other) {
    return new HttpRoute(method, pattern, parameters, permission, maxBodyBytes, other);
  }

  public HttpRoute withLargeBody() {
    return new HttpRoute(method, pattern, parameters, permission, RequestBody.MAX_BYTES, endpoint);
  }

  /** A parameter that was passed over would let the caller believe that it had been heeded. */
  void refuseUnknown(Set<String> given) {
    for (String name : given) {
      if (!parameters.contains(name)) {
        throw Problem.malformed(
            NameValidator.shortened(name),
            "There is no parameter '%s' here. This call takes %s."
                .formatted(
                    NameValidator.shortened(name),
                    parameters.isEmpty() ? "none" : String.join(", ", parameters)));
      }
    }
  }

  /** The path's named segments, or null if it is another path. */
  @Nullable Map<String, String> match(List<String> segments) {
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
