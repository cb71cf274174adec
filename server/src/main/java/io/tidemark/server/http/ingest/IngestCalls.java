package io.tidemark.server.http.ingest;

import io.tidemark.cluster.Schema;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.EventIntake;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.call.RequestBody;
import io.tidemark.server.limits.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** {@code POST /v1/events}, at a node or a gateway. */
public final class IngestCalls {
  /**
   * Plain events of up to this size are read and answered where they arrive: that takes under a
   * millisecond, and spares two wake-ups.
   */
  private static final int PLAIN_AT_ONCE_BYTES = 256 << 10;

  private final EventIntake engine;
  private final RefusalBudget refusals = new RefusalBudget(() -> System.nanoTime() / 1_000);

  public IngestCalls(EventIntake engine) {
    this.engine = engine;
  }

  public CompletableFuture<HttpReply> events(HttpCall call) {
    RequestBody body = call.body();
    Executor worker = JsonExecutor.forBody(call);
    if (body.length() > PLAIN_AT_ONCE_BYTES) {
      return CompletableFuture.supplyAsync(() -> admit(call).read(), worker)
          .thenCompose(batch -> save(batch, call, worker));
    }
    PostedEvents batch = admit(call);
    return batch.readIfAllPlain()
        ? save(batch, call, call.connectionThread())
        : CompletableFuture.supplyAsync(batch::read, worker)
            .thenCompose(read -> save(read, call, worker));
  }

  private CompletableFuture<HttpReply> save(PostedEvents batch, HttpCall call, Executor replier) {
    return submit(batch, call).thenApplyAsync(batch::reply, replier);
  }

  private PostedEvents admit(HttpCall call) {
    if (refusals.isSpent()) {
      engine.counters().add(Refusal.OVERLOADED, 1);
      throw Problem.refused(
          Refusal.OVERLOADED,
          "This node is being sent far more than the cluster can take. Nothing was read or saved."
              + " Slow down, and send it again.");
    }
    return new PostedEvents(
        call.body().array(),
        call.body().length(),
        engine.layout().settings(),
        engine.layout().schema(),
        bytes -> call.lease().take(Resource.REQUEST_BYTES, bytes));
  }

  private CompletableFuture<List<Receipts>> submit(PostedEvents batch, HttpCall call) {
    int bodyBytes = call.body().length();
    CompletableFuture<Void> judged =
        (batch.hasUnknownMembers()
                ? engine.confirmNewest(batch.schema())
                : CompletableFuture.completedFuture(true))
            .thenAccept(isNewest -> batch.settleRefusals(isNewest, engine.counters()));
    List<Receipts> receipts = new ArrayList<>();
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (EventWriter run : batch.runs()) {
      done =
          done.thenCompose(previous -> submitUnlessOver(run, batch.schema(), call))
              .thenAccept(
                  ofRun -> {
                    receipts.add(ofRun);
                    if (ofRun.usual() instanceof Receipt.Refused refused
                        && refused.refusal() == Refusal.OVERLOADED
                        && refused.busy() == null) {
                      refusals.spend(bodyBytes / batch.runs().size());
                    }
                  });
    }
    return done.thenCombine(judged, (last, settled) -> receipts);
  }

  /** A producer that has gone gets no receipts, so it must send the whole batch again anyway. */
  private CompletableFuture<Receipts> submitUnlessOver(
      EventWriter run, Schema readBy, HttpCall call) {
    return call.isOver() ? new CompletableFuture<>() : engine.submit(run, readBy, call);
  }
}
