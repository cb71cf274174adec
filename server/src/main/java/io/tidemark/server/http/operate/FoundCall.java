package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.event.Refusal;
import io.tidemark.history.cold.StoreProgress;
import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.identity.FoundOutcome;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Takes an operator's word to found a cluster. */
public final class FoundCall {
  private static final int MAX_CODE_LENGTH = 64;

  private FoundCall() {}

  public static CompletableFuture<HttpReply> answer(EngineGateway engine, HttpCall call) {
    JsonNode body = call.object("{\"code\": \"3f9a-07c1\"}", "identity", "cold", "reached");
    JsonNode code = body.path("code");
    if (!code.isTextual() || code.textValue().length() > MAX_CODE_LENGTH) {
      throw Problem.malformed("code", "'code' must be the code that a waiting node shows.");
    }
    if (!body.has("identity")) {
      return engine.found(code.textValue()).thenApply(FoundCall::reply);
    }
    var named =
        new NamedStore(identityIn(body), urlIn(body.path("cold")), marksIn(body.path("reached")));
    return engine.foundAgain(code.textValue(), named).thenApply(FoundCall::reply);
  }

  /** {@link SavedIdentity#NONE} if the body names none. */
  static int identityIn(JsonNode body) {
    JsonNode identity = body.path("identity");
    if (identity.isMissingNode()) {
      return SavedIdentity.NONE;
    } else if (!identity.isTextual() || !identity.textValue().matches("[0-9a-f]{8}")) {
      throw Problem.malformed("identity", "'identity' must be eight hexadecimal digits.");
    }
    return Integer.parseUnsignedInt(identity.textValue(), 16);
  }

  private static Optional<ColdUrl> urlIn(JsonNode cold) {
    try {
      return cold.isMissingNode() ? Optional.empty() : Optional.of(ColdUrl.parse(cold.asText()));
    } catch (IllegalArgumentException e) {
      throw Problem.malformed("cold", String.valueOf(e.getMessage()));
    }
  }

  private static StoreProgress marksIn(JsonNode reached) {
    if (!reached.isMissingNode()
        && !(reached.isObject() && reached.valueStream().allMatch(JsonNode::isIntegralNumber))) {
      throw Problem.malformed("reached", "'reached' must be an object of whole numbers.");
    }
    NavigableMap<String, Long> marks = new TreeMap<>();
    reached.forEachEntry((name, number) -> marks.put(name, number.longValue()));
    return new StoreProgress(marks);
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
