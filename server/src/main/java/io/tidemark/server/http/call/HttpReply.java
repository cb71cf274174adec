package io.tidemark.server.http.call;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An answer: a whole {@code body}, or else {@code chunks}. */
public record HttpReply(
    int status, String type, Map<String, String> headers, byte[] body, Chunks chunks) {
  public static final String JSON = "application/json";
  public static final String EVENT_STREAM = "text/event-stream";
  public static final HttpReply NO_CONTENT = of(204, null, new byte[0]);

  /** A body that is made only as fast as the client takes it. */
  public interface Chunks {
    /** The next piece, or null at the end. Called again only once that has been sent. */
    CompletableFuture<byte[]> next();
  }

  public static HttpReply of(int status, String type, byte[] body) {
    return new HttpReply(status, type, Map.of(), body, null);
  }

  public static HttpReply json(JsonNode json) {
    return of(200, JSON, Json.bytes(json));
  }

  public static HttpReply stream(String type, Chunks chunks) {
    return new HttpReply(200, type, Map.of(), null, chunks);
  }

  public CompletableFuture<HttpReply> now() {
    return CompletableFuture.completedFuture(this);
  }
}
