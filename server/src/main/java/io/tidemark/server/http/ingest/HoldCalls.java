package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import io.tidemark.time.Micros;
import java.util.concurrent.CompletableFuture;

/** What producers with their own stamps call. */
public final class HoldCalls {
  private final EngineGateway engine;

  public HoldCalls(EngineGateway engine) {
    this.engine = engine;
  }

  public CompletableFuture<HttpReply> placeHold(HttpCall call) {
    String name = call.name("name");
    JsonNode body = call.object("{\"from\": 1799070000000000}");
    long from =
        HttpCall.requireMicros(
            "from", HttpCall.wholeNumber(body, "from", Micros.BEGINNING, Micros.NEVER));
    return engine
        .hold(name, from, call.caller())
        .thenApply(
            refused -> {
              if (refused.isPresent()) {
                throw Problem.refused(refused.get().refusal(), refused.get().detail());
              }
              return HttpReply.json(Json.object().put("name", name).put("from", from));
            });
  }

  /** Lifting a hold that has gone is no error, so that a retry is safe. */
  public CompletableFuture<HttpReply> liftHold(HttpCall call) {
    String name = call.name("name");
    return engine
        .change(service -> service.liftHold(name, call.caller().name()))
        .thenApply(lifted -> HttpReply.NO_CONTENT);
  }
}
