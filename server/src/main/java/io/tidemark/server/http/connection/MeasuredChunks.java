package io.tidemark.server.http.connection;

import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Problem;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A body whose Content-Length has been sent. A client takes it for whole once it has so many bytes,
 * so the last of them are given only if the body really ends there. Otherwise it fails.
 */
final class MeasuredChunks implements HttpReply.Chunks {
  private final HttpReply.Chunks body;
  private long owedBytes;
  private boolean hasEnded;

  MeasuredChunks(HttpReply.Chunks body, long lengthBytes) {
    this.body = body;
    this.owedBytes = lengthBytes;
  }

  @Override
  public CompletableFuture<byte[]> next() {
    return hasEnded ? CompletableFuture.completedFuture(null) : body.next().thenCompose(this::pass);
  }

  private CompletableFuture<byte[]> pass(byte @Nullable [] chunk) {
    require(chunk == null ? owedBytes == 0 : chunk.length <= owedBytes);
    owedBytes -= chunk == null ? 0 : chunk.length;
    return chunk == null || owedBytes > 0
        ? CompletableFuture.completedFuture(chunk)
        : awaitEnd().thenApply(none -> chunk);
  }

  private CompletableFuture<Void> awaitEnd() {
    return body.next()
        .thenCompose(
            more -> {
              hasEnded = more == null;
              require(more == null || more.length == 0);
              return hasEnded ? CompletableFuture.completedFuture(null) : awaitEnd();
            });
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw Problem.refused(Refusal.UNAVAILABLE, "The answer changed while it was being sent.");
    }
  }
}
