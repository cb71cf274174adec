package io.tidemark.server.http.operate;

import io.tidemark.event.Refusal;
import io.tidemark.history.HistoryRequest;
import io.tidemark.history.HistoryService;
import io.tidemark.history.SeriesId;
import io.tidemark.node.NodeService;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** This node's own history, as it is stored, for {@code audit} and {@code checkpoint}. */
public final class HistoryCalls {
  private static final String BYTES = "application/octet-stream";

  private final NodeContext node;
  private final EngineGateway engine;

  public HistoryCalls(NodeContext node, EngineGateway engine) {
    this.node = node;
    this.engine = engine;
  }

  public CompletableFuture<HttpReply> summary(HttpCall call) {
    return engine
        .call(service -> trusted(service).summarizeHistory(node::clientAddress))
        .thenApply(summary -> reply(call, summary.writeTo(new WireWriter()).toBytes()));
  }

  public CompletableFuture<HttpReply> extent(HttpCall call) {
    return serve(call, new HistoryRequest.Extent(series(call)));
  }

  public CompletableFuture<HttpReply> boundary(HttpCall call) {
    return serve(
        call,
        new HistoryRequest.Seek(
            series(call),
            number(call, "reach", Long.MIN_VALUE, Long.MAX_VALUE),
            number(call, "frontier", Long.MIN_VALUE, Long.MAX_VALUE)));
  }

  public CompletableFuture<HttpReply> blocks(HttpCall call) {
    int mostBytes = HistoryRequest.Blocks.MAX_BYTES;
    return serve(
        call,
        new HistoryRequest.Blocks(
            series(call),
            number(call, "position", Micros.BEGINNING, Micros.NEVER - 1),
            (int) number(call, "skip", 0, Integer.MAX_VALUE),
            call.limit(mostBytes, mostBytes)));
  }

  private CompletableFuture<HttpReply> serve(HttpCall call, HistoryRequest request) {
    call.lease().take(Resource.QUERIES, 1);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    HistoryService.Asker asker =
        new HistoryService.Asker() {
          @Override
          public boolean isWaiting() {
            return !call.isOver();
          }

          @Override
          public void answer(byte[] bytes) {
            answer.complete(bytes);
          }

          @Override
          public void refuse(String reason) {
            answer.completeExceptionally(Problem.refused(Refusal.UNAVAILABLE, reason));
          }
        };
    return engine
        .call(
            service -> {
              trusted(service).serveHistory(request, asker);
              return answer;
            })
        .thenCompose(pending -> pending.thenApply(bytes -> reply(call, bytes)));
  }

  private static NodeService trusted(NodeService service) {
    Optional<String> doubt = service.doubtAboutHistory();
    if (doubt.isPresent()) {
      throw Problem.refused(Refusal.UNAVAILABLE, doubt.get());
    }
    return service;
  }

  private static HttpReply reply(HttpCall call, byte[] bytes) {
    call.lease().take(Resource.REPLY_BYTES, bytes.length);
    return HttpReply.of(200, BYTES, bytes);
  }

  private static SeriesId series(HttpCall call) {
    return SeriesId.parse(call.name("series"))
        .orElseThrow(
            () -> Problem.malformed("series", "A series is named like lane-3 or archive-5."));
  }

  private static long number(HttpCall call, String parameter, long least, long most) {
    return call.text(parameter)
        .filter(text -> text.matches("-?\\d{1,19}"))
        .map(BigInteger::new)
        .filter(value -> value.bitLength() < Long.SIZE)
        .map(BigInteger::longValue)
        .filter(value -> least <= value && value <= most)
        .orElseThrow(
            () ->
                Problem.malformed(
                    parameter,
                    "'%s' must be a whole number from %d to %d."
                        .formatted(parameter, least, most)));
  }
}
