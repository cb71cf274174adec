package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.MemberChange.KeyUse;
import io.tidemark.cluster.MemberChange.Operation;
import io.tidemark.cluster.Proposal;
import io.tidemark.node.KeyOutcome;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Resource;
import java.util.concurrent.CompletableFuture;

/**
 * What senders have said of a file or a prefix of ids, by its SHA-256. A node keeps that, and acts
 * on none of it.
 */
public final class FileCalls {
  private static final long ENTRY_BYTES = 1_024;

  private final EngineGateway engine;

  public FileCalls(EngineGateway engine) {
    this.engine = engine;
  }

  public CompletableFuture<HttpReply> read(HttpCall call) {
    String key = keyOf(call);
    call.lease().take(Resource.QUERIES, 1);
    return engine.readKey(operationOf(call), key).thenCompose(known -> reply(call, known));
  }

  public CompletableFuture<HttpReply> add(HttpCall call) {
    var progress = FileProgress.of(call.object("{}", FileProgress.MEMBERS.toArray(String[]::new)));
    var use = new KeyUse(operationOf(call), keyOf(call), call.caller().name(), progress.values());
    call.lease().take(Resource.QUERIES, 1);
    return engine.useKey(use).thenCompose(known -> reply(call, known));
  }

  private static Operation operationOf(HttpCall call) {
    return call.flag("prefix") ? Operation.PREFIX : Operation.FILE;
  }

  private static String keyOf(HttpCall call) {
    String key = call.name("sha256");
    if (!key.matches("[0-9a-f]{64}")) {
      throw Problem.malformed("sha256", "Give the file's SHA-256 as 64 digits from 0-9 and a-f.");
    }
    return key;
  }

  private CompletableFuture<HttpReply> reply(HttpCall call, KeyOutcome.Known known) {
    call.lease().take(Resource.REPLY_BYTES, ENTRY_BYTES * known.uses().size());
    return engine
        .call(service -> service.status().nowMicros())
        .thenApplyAsync(
            nowMicros -> toReply(known, nowMicros, call.caller().name()), call.connectionThread());
  }

  private static HttpReply toReply(KeyOutcome.Known known, long nowMicros, String token) {
    ObjectNode json = Json.object().put("now", Math.max(0, nowMicros)).put("token", token);
    ArrayNode entries = json.put("losses", known.losses()).putArray("entries");
    for (Proposal proposal : known.uses()) {
      var use = (KeyUse) proposal.change();
      ObjectNode entry =
          entries.addObject().put("time", proposal.timeMicros()).put("token", use.token());
      FileProgress.of(use.values()).toMap().forEach(entry.putObject("progress")::put);
    }
    return HttpReply.json(json);
  }
}
