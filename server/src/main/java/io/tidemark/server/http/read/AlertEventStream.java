package io.tidemark.server.http.read;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.host.Timing;
import io.tidemark.node.NodeService;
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
  private final String name;

  /** It ends before the first window that ends at this time or later. */
  private final long toMicros;

  /** These three belong to the node's loop. */
  private final AlertSubscription subscription;

  private @Nullable CompletableFuture<?> taker;
  private long dueSinceMicros;

  private ViewOutline view;
  private Iterator<ViewResult> unsent = Collections.emptyIterator();

  /** Where the reader is once {@link #unsent} has been sent, and where the last id has put it. */
  private AlertPosition reached;

  private @Nullable AlertPosition told;
  private boolean ended;

  private AlertEventStream(
      EngineGateway engine, HttpCall call, ViewOutline newest, AlertPosition from, long toMicros) {
    this.engine = engine;
    this.call = call;
    this.toMicros = toMicros;
    name = newest.name();
    subscription = new AlertSubscription(engine.viewReads(call.caller()), newest, from);
    view = subscription.view();
    reached = subscription.position();
  }

  /** Whether that reader has had every alert that ends before {@code toMicros}. */
  private static boolean isPast(
      AlertPosition seen, long toMicros, String name, Layout layout, NodeService service) {
    // Just behind a window, a successor may yet have one with the same end.
    return seen.compareTo(AlertPosition.before(toMicros)) > 0
        || (isAtEnd(seen, toMicros, name, layout) && knowsViewsBefore(toMicros, layout, service));
  }

  /** As far as this node knows. */
  private static boolean isAtEnd(AlertPosition seen, long toMicros, String name, Layout layout) {
    return seen.compareTo(AlertPosition.before(toMicros)) == 0
        && seen.nextEndMicros(layout.schema(), name) >= toMicros;
  }

  /**
   * Whether this node knows every statement that gives an alert with an end before that time. The
   * first are closing alerts, 1 µs after it begins.
   */
  private static boolean knowsViewsBefore(long toMicros, Layout layout, NodeService service) {
    long knownMicros = service.status().changesKnownBeforeMicros();
    return EngineGateway.isKnown(knownMicros)
        && layout.settings().statementBeginMicros(knownMicros) >= toMicros;
  }

  /** A place in a later view means nothing in this one. No id is less than its proposal's time. */
  private static void requireKnown(long viewId, Schema schema, NodeService service) {
    if (viewId > schema.lastViewId() && viewId >= service.status().changesKnownBeforeMicros()) {
      throw Problem.staleSchema();
    }
  }

  private static void requireNotForgotten(AlertPosition seen, String name, Schema schema) {
    if (seen.isInForgottenView(schema, name)) {
      throw Problem.notFound(
          "Last-Event-ID is from a view '%s' that was dropped, with any alerts that were unread. To read the one made since, leave out the id and give from=0."
              .formatted(name));
    }
  }

  private static String idLine(AlertPosition place) {
    return "id: " + place.format() + "\n";
  }

  static CompletableFuture<HttpReply> open(
      EngineGateway engine, HttpCall call, ViewOutline newest) {
    return open(engine, call, newest, 0);
  }

  private static CompletableFuture<HttpReply> open(
      EngineGateway engine, HttpCall call, ViewOutline newest, long waitedMicros) {
    Optional<AlertPosition> lastSeen =
        Optional.ofNullable(call.header("Last-Event-ID"))
            .filter(id -> !id.isEmpty())
            .map(AlertEventStream::parse);
    String name = newest.name();
    Optional<AlertPosition> from = lastSeen.or(() -> call.time("from").map(AlertPosition::before));
    long to = call.time("to").orElse(Micros.NEVER);
    return engine
        .<CompletableFuture<HttpReply>>call(
            service -> {
              Schema schema = engine.layout().schema();
              if (lastSeen.isPresent()) {
                if (isPast(lastSeen.get(), to, name, engine.layout(), service)) {
                  // Only this status keeps a browser's EventSource from connecting again.
                  return CompletableFuture.completedFuture(HttpReply.NO_CONTENT);
                }
                requireKnown(lastSeen.get().view(), schema, service);
                if (isAtEnd(lastSeen.get(), to, name, engine.layout())
                    && !call.isOver()
                    && waitedMicros < Timing.GIVE_UP_MICROS) {
                  return openLater(engine, call, newest, waitedMicros);
                }
                requireNotForgotten(lastSeen.get(), name, schema);
              }
              // A dropped view is there only for those who have not had its last alerts.
              if (ViewOutline.find(schema, name).isEmpty()
                  && from.flatMap(place -> place.nextView(schema, name)).isEmpty()) {
                throw ViewCalls.noView(name);
              }
              call.lease().resize(Resource.STREAMS, 1);
              call.lease().take(Resource.QUERIES, newest.shares(engine.layout().partitions()));
              AlertPosition start =
                  from.orElseGet(
                      () ->
                          AlertPosition.before(
                              ResultEventStream.oldestOpenMicros(
                                  service.status(), engine.settings())));
              if (lastSeen.isEmpty() && to < start.endMicros()) {
                throw Problem.malformed(
                    "to",
                    "'to' is %d, which is before the stream's start, %d."
                        .formatted(to, start.endMicros()));
              }
              AlertEventStream stream = new AlertEventStream(engine, call, newest, start, to);
              engine.cancelWith(call, stream.subscription);
              engine.cancelWith(
                  call, engine.loop().every(Timing.REFRESH_MICROS, stream::endIfCutOff));
              return CompletableFuture.completedFuture(
                  HttpReply.stream(HttpReply.EVENT_STREAM, stream));
            })
        .thenCompose(reply -> reply);
  }

  /** Another node may have ended the stream, by statements that this one will soon know. */
  private static CompletableFuture<HttpReply> openLater(
      EngineGateway engine, HttpCall call, ViewOutline newest, long waitedMicros) {
    Problem behind = behind(engine, waitedMicros);
    if (behind != null) {
      throw behind;
    }
    call.lease().resize(Resource.STREAMS, 1);
    CompletableFuture<Void> due = new CompletableFuture<>();
    engine.loop().schedule(Timing.HEARTBEAT_MICROS, () -> due.complete(null));
    return due.thenComposeAsync(
        unused -> open(engine, call, newest, waitedMicros + Timing.HEARTBEAT_MICROS),
        call.connectionThread());
  }

  /** A view that is only slow is as slow on any other node, so that is no reason to move. */
  private static @Nullable Problem behind(EngineGateway engine, long waitedMicros) {
    String why = engine.whyBehind(Micros.NEVER, waitedMicros);
    return why == null
        ? null
        : new Problem(503, "behind", why + " Resume on another node, with Last-Event-ID.");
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
    // The first event gives the start, even if the span may turn out to have no window.
    if (isAtEndOfSpan() && told != null) {
      return engine
          .call(this::awaitViewsOfSpan)
          .thenCompose(known -> known)
          .thenCompose(known -> endSpan())
          .exceptionally(this::lastWords);
    } else if (!reached.equals(told)) {
      // Without this, a quiet stream's place would grow old.
      told = reached;
      return text(StreamEvents.position(told.format()));
    }
    return nextBatch();
  }

  /** As far as this node knows. */
  private boolean isAtEndOfSpan() {
    return toMicros != Micros.NEVER && nextEndMicros() >= toMicros && !isCutByDrop();
  }

  /** Whether it has had the last alerts of a name that was dropped within its span. */
  private boolean isCutByDrop() {
    Schema schema = engine.layout().schema();
    return nextEndMicros() == Micros.NEVER
        && schema.endedOf(name).stream().noneMatch(one -> one.closingMicros() >= toMicros - 1);
  }

  private long nextEndMicros() {
    return reached.nextEndMicros(engine.layout().schema(), name);
  }

  private CompletableFuture<byte[]> nextBatch() {
    return engine
        .call(service -> take())
        .thenCompose(taken -> taken)
        .thenCompose(this::begin)
        .exceptionally(this::lastWords);
  }

  /** Until no unknown view can have a window in the span, or a known one has. On the loop. */
  private CompletableFuture<Void> awaitViewsOfSpan(NodeService service) {
    CompletableFuture<Void> known = new CompletableFuture<>();
    taker = known;
    dueSinceMicros = engine.loop().nowMicros();
    checkViewsOfSpan(service, known);
    return known;
  }

  private void checkViewsOfSpan(NodeService service, CompletableFuture<Void> known) {
    if (knowsViewsBefore(toMicros, engine.layout(), service) || !isAtEndOfSpan()) {
      taker = null;
      known.complete(null);
    } else if (!known.isDone() && !call.isOver()) {
      engine.loop().schedule(Timing.REFRESH_MICROS, () -> checkViewsOfSpan(service, known));
    }
  }

  private CompletableFuture<byte[]> endSpan() {
    // If the span has further windows, this view is replaced, so its next batch is not far off.
    ended = isAtEndOfSpan();
    return ended
        ? text(StreamEvents.end(AlertPosition.before(toMicros).in(reached.view()).format()))
        : nextBatch();
  }

  private CompletableFuture<AlertSubscription.Batch> take() {
    CompletableFuture<AlertSubscription.Batch> taken = new CompletableFuture<>();
    if (call.isOver()) {
      return taken;
    }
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
    call.lease().resize(Resource.QUERIES, batch.view().shares(engine.layout().partitions()));
    return batch;
  }

  private void endIfCutOff() {
    Problem behind = behind(engine, engine.loop().nowMicros() - dueSinceMicros);
    if (taker != null && behind != null) {
      taker.completeExceptionally(behind);
    }
  }

  private CompletableFuture<byte[]> begin(AlertSubscription.Batch batch) {
    if (batch.end() != null) {
      throw requireNonNull(EngineGateway.problemOf(batch.end()));
    }
    unsent =
        batch.alerts().stream().filter(alert -> alert.endMicros() < toMicros).toList().iterator();
    view = batch.view();
    reached = batch.position();
    String notices =
        batch
            .notices()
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
      told = AlertPosition.behind(alert).in(view.id());
      out.writeRaw(idLine(told) + "data: ");
      ViewJson.write(out, view, alert, 0);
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
