package io.tidemark.server.http.call;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An answer: a whole {@code body}, or else an empty one and {@code chunks}. */
public record HttpReply(
    int status,
    @Nullable String type,
    Map<String, String> headers,
    byte[] body,
    @Nullable Chunks chunks) {
  public static final String JSON = "application/json";
  public static final String EVENT_STREAM = "text/event-stream";
  public static final HttpReply NO_CONTENT = of(204, null, new byte[0]);

  /** A body that is made only as fast as the client takes it. */
  public interface Chunks {
    /** The next piece, or null at the end. Called again only once that has been sent. */
    CompletableFuture<byte[]> next();

    /**
     * The same body from its start, by which its length can be found before it is sent. Empty for a
     * body that has no end. It is called before {@link #next}, if at all.
     */
    default Optional<Chunks> again() {
      return Optional.empty();
    }
  }

  public static HttpReply of(int status, @Nullable String type, byte[] body) {
    return new HttpReply(status, type, Map.of(), body, null);
  }

  public static HttpReply json(JsonNode json) {
    return of(200, JSON, Json.bytes(json));
  }

  public static HttpReply stream(String type, Chunks chunks) {
    return new HttpReply(200, type, Map.of(), new byte[0], chunks);
  }

  public HttpReply withHeaders(Map<String, String> others) {
    return new HttpReply(status, type, others, body, chunks);
  }

  public CompletableFuture<HttpReply> now() {
    return CompletableFuture.completedFuture(this);
  }
}
