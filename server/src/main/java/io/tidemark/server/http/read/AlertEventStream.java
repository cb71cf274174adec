package io.tidemark.server.http.read;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.host.Timing;
import io.tidemark.liveview.ViewPlan;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Resource;
import io.tidemark.time.Micros;
import io.tidemark.views.ViewJson;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/views/{view}/alerts}: an {@link AlertSubscription} as server-sent events. */
final class AlertEventStream implements HttpReply.Chunks {
  private static final int ALERTS_PER_CHUNK = 256;

  private final EngineGateway engine;
  private final HttpCall call;
  private final ViewJson json;
  private final ViewOutline view;

  /** It ends before the first window that ends at this time or later. */
  private final long toMicros;

  /** These three belong to the node's loop. */
  private final AlertSubscription subscription;

  private @Nullable CompletableFuture<AlertSubscription.Batch> taker;
  private long dueSinceMicros;

  private Iterator<ViewResult> unsent = Collections.emptyIterator();

  /** Where the reader is once {@link #unsent} has been sent, and where the last id has put it. */
  private AlertPosition reached;

  private @Nullable AlertPosition told;
  private boolean ended;

  private AlertEventStream(
      EngineGateway engine, HttpCall call, ViewPlan plan, AlertPosition from, long toMicros) {
    this.engine = engine;
    this.call = call;
    this.toMicros = toMicros;
    view = plan.outline();
    json = new ViewJson(plan.definition());
    subscription = new AlertSubscription(engine.viewReads(call.caller()), view, from);
    reached = subscription.position();
  }

  static CompletableFuture<HttpReply> open(EngineGateway engine, HttpCall call, ViewPlan plan) {
    Optional<AlertPosition> lastSeen =
        Optional.ofNullable(call.header("Last-Event-ID"))
            .filter(id -> !id.isEmpty())
            .map(AlertEventStream::parse);
    Optional<AlertPosition> from = lastSeen.or(() -> call.time("from").map(AlertPosition::before));
    long to = call.time("to").orElse(Micros.NEVER);
    if (lastSeen.isPresent() && lastSeen.get().endMicros() >= to) {
      // Only this status keeps a browser's EventSource from connecting again.
      return HttpReply.NO_CONTENT.now();
    }
    call.lease().take(Resource.STREAMS, 1);
    call.lease().take(Resource.QUERIES, plan.outline().shares(engine.layout().partitions()));
    return engine.call(
        service -> {
          AlertPosition start =
              from.orElseGet(
                  () ->
                      AlertPosition.before(
                          ResultEventStream.oldestOpenMicros(service.status(), engine.settings())));
          if (to < start.endMicros()) {
            throw Problem.malformed(
                "to",
                "'to' is %d, which is before the stream's start, %d."
                    .formatted(to, start.endMicros()));
          }
          AlertEventStream stream = new AlertEventStream(engine, call, plan, start, to);
          engine.cancelWith(call, stream.subscription);
          engine.cancelWith(call, engine.loop().every(Timing.REFRESH_MICROS, stream::endIfCutOff));
          return HttpReply.stream(HttpReply.EVENT_STREAM, stream);
        });
  }

  private static AlertPosition parse(String id) {
    try {
      return AlertPosition.parse(id);
    } catch (MalformedException e) {
      throw Problem.malformed(
          "Last-Event-ID", "Last-Event-ID must be the id of an event from this stream, unchanged.");
    }
  }

  @Override
  public CompletableFuture<byte[]> next() {
    if (unsent.hasNext()) {
      return CompletableFuture.supplyAsync(
          () -> Json.write(4096, this::writeSome), JsonExecutor.POOL);
    } else if (ended) {
      return CompletableFuture.completedFuture(null);
    }
    ended = reached.endMicros() >= toMicros;
    if (ended || !reached.equals(told)) {
      // Without this, a quiet stream's place would grow old.
      told = ended ? AlertPosition.before(toMicros) : reached;
      AlertPosition id = ended ? told : told.earliest(view.stepMicros());
      return text("id: " + id.format() + (ended ? "\nevent: end" : "") + "\n\n");
    }
    return engine
        .call(service -> take())
        .thenCompose(taken -> taken)
        .thenCompose(this::begin)
        .exceptionally(this::lastWords);
  }

  private CompletableFuture<AlertSubscription.Batch> take() {
    CompletableFuture<AlertSubscription.Batch> taken = new CompletableFuture<>();
    taker = taken;
    dueSinceMicros = engine.loop().nowMicros();
    subscription.next(taken::complete);
    return taken.thenApply(this::charge);
  }

  private AlertSubscription.Batch charge(AlertSubscription.Batch batch) {
    taker = null;
    long bytes =
        subscription.heldBytes() + batch.alerts().stream().mapToLong(ViewResult::memoryBytes).sum();
    call.lease().resize(Resource.REPLY_BYTES, bytes);
    return batch;
  }

  /** A view that is only slow is as slow on any other node, so that is no reason to move. */
  private void endIfCutOff() {
    String why = engine.whyBehind(Micros.NEVER, engine.loop().nowMicros() - dueSinceMicros);
    if (taker != null && why != null) {
      taker.completeExceptionally(
          new Problem(503, "behind", why + " Resume on another node, with Last-Event-ID."));
    }
  }

  private CompletableFuture<byte[]> begin(AlertSubscription.Batch batch) {
    if (batch.end() != null) {
      throw requireNonNull(EngineGateway.problemOf(batch.end()));
    }
    unsent =
        batch.alerts().stream().filter(alert -> alert.endMicros() < toMicros).toList().iterator();
    reached = batch.position();
    String notices =
        batch.incomplete().stream()
            .filter(span -> span.fromMicros() < toMicros)
            .map(
                span ->
                    Json.object()
                        .put("view", view.name())
                        .put("from", span.fromMicros())
                        .put("until", span.untilMicros()))
            .map(data -> "event: incomplete\ndata: " + data + "\n\n")
            .collect(Collectors.joining());
    return notices.isEmpty() ? next() : text(notices);
  }

  private void writeSome(JsonGenerator out) throws IOException {
    for (int written = 0; written < ALERTS_PER_CHUNK && unsent.hasNext(); written++) {
      ViewResult alert = unsent.next();
      told = AlertPosition.behind(alert);
      out.writeRaw("id: " + told.format() + "\ndata: ");
      json.write(out, alert, view.sinceMicros(), 0);
      out.writeRaw("\n\n");
    }
  }

  private byte[] lastWords(Throwable failure) {
    ended = true;
    unsent = Collections.emptyIterator();
    return Problem.of(failure).toEvent();
  }

  private static CompletableFuture<byte[]> text(String events) {
    return CompletableFuture.completedFuture(events.getBytes(StandardCharsets.UTF_8));
  }
}
