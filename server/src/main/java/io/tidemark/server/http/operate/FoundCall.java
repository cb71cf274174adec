package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.event.Refusal;
import io.tidemark.node.FoundOutcome;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import java.util.concurrent.CompletableFuture;

/** Takes an operator's word to found a cluster. */
public final class FoundCall {
  private static final int MAX_CODE_LENGTH = 64;

  private FoundCall() {}

  public static CompletableFuture<HttpReply> answer(EngineGateway engine, HttpCall call) {
    JsonNode body = call.object("{\"code\": \"3f9a-07c1\"}", "identity");
    JsonNode code = body.path("code");
    if (!code.isTextual() || code.textValue().length() > MAX_CODE_LENGTH) {
      throw Problem.malformed("code", "'code' must be the code that a waiting node shows.");
    }
    JsonNode identity = body.path("identity");
    if (identity.isMissingNode()) {
      return engine.found(code.textValue()).thenApply(FoundCall::reply);
    } else if (!identity.isTextual() || !identity.textValue().matches("[0-9a-f]{8}")) {
      throw Problem.malformed("identity", "'identity' must be eight hexadecimal digits.");
    }
    return engine
        .foundAgain(code.textValue(), Integer.parseUnsignedInt(identity.textValue(), 16))
        .thenApply(FoundCall::reply);
  }

  private static HttpReply reply(FoundOutcome outcome) {
    return switch (outcome.kind()) {
      case FOUNDED -> HttpReply.json(Json.object().put("detail", outcome.detail()));
      case ALREADY_FOUNDED -> throw new Problem(409, "already-founded", outcome.detail());
      case WRONG_CODE -> throw new Problem(409, "wrong-code", outcome.detail());
      case NOT_RESTORABLE -> throw new Problem(409, "not-restorable", outcome.detail());
      case TRY_AGAIN -> throw Problem.refused(Refusal.UNAVAILABLE, outcome.detail());
    };
  }
}
