package io.tidemark.server.http.read;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.liveview.ViewOwner;
import io.tidemark.liveview.ViewPlan;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/views/{view}/alerts}: an {@link AlertSubscription} as server-sent events.
 *
 * <p>Each id names its view, since a replaced view may have a window that ends with its
 * successor's.
 */
final class AlertEventStream implements HttpReply.Chunks {
  private static final int ALERTS_PER_CHUNK = 256;

  private final EngineGateway engine;
  private final HttpCall call;

  /** The views that follow, for a reader that begins in one that has been replaced. */
  private final Iterator<ViewPlan> later;

  private ViewJson json;
  private ViewOutline view;

  /** It ends before the first window that ends at this time or later. */
  private final long toMicros;

  /** These three belong to the node's loop. */
  private AlertSubscription subscription;

  private @Nullable CompletableFuture<?> taker;
  private long dueSinceMicros;

  private Iterator<ViewResult> unsent = Collections.emptyIterator();

  /** Where the reader is once {@link #unsent} has been sent, and where the last id has put it. */
  private AlertPosition reached;

  private @Nullable AlertPosition told;
  private boolean ended;

  private AlertEventStream(
      EngineGateway engine,
      HttpCall call,
      List<ViewPlan> plans,
      AlertPosition from,
      long toMicros) {
    this.engine = engine;
    this.call = call;
    this.toMicros = toMicros;
    later = plans.iterator();
    follow(later.next(), from);
  }

  /** On the node's loop. */
  private void follow(ViewPlan plan, AlertPosition from) {
    view = plan.outline();
    json = new ViewJson(plan.definition());
    subscription = new AlertSubscription(engine.viewReads(call.caller()), view, from);
    reached = subscription.place();
  }

  /** The replaced views whose alerts that reader has not all had, and then the present one. */
  private static List<ViewPlan> plansFrom(AlertPosition seen, ViewPlan present, Layout layout) {
    Schema schema = layout.schema();
    ViewOutline last = present.outline();
    long firstId = seen.nextView(schema, last.name()).orElse(last).id();
    Stream<ViewPlan> replaced =
        schema.replaced(last.name()).stream()
            .filter(old -> firstId <= old.view().id() && old.view().id() < last.id())
            .map(old -> ViewPlan.of(old, schema, layout.settings()));
    return Stream.concat(replaced, Stream.of(present)).toList();
  }

  /** Whether that reader has had every window that ends before {@code toMicros}. */
  private static boolean isPast(
      AlertPosition seen, long toMicros, String name, Layout layout, NodeService service) {
    Schema schema = layout.schema();
    long nextEnd =
        seen.nextView(schema, name)
            .map(next -> nextEndMicros(seen, next, schema))
            .orElse(Micros.NEVER);
    int order = seen.compareTo(AlertPosition.before(toMicros));
    // Just behind a window, a successor may yet have one with the same end.
    return order > 0
        || (order == 0 && nextEnd >= toMicros && knowsViewsBefore(toMicros, layout, service));
  }

  /** The end of the first window that has alerts after that place, in that view or a later one. */
  private static long nextEndMicros(AlertPosition place, ViewOutline view, Schema schema) {
    Stream<ViewOutline> later =
        schema.replaced(view.name()).stream()
            .filter(old -> old.view().id() >= view.id())
            .map(old -> ViewOutline.of(schema, old.successor()));
    return Stream.concat(Stream.of(view), later)
        .mapToLong(one -> one.nextEndMicros(place.within(one).endMicros(), schema))
        .filter(end -> end != Micros.NEVER)
        .findFirst()
        .orElse(Micros.NEVER);
  }

  /**
   * Whether this node knows every view that has a window that ends before that time. A statement
   * ends no window before the cluster's window in which it was proposed.
   */
  private static boolean knowsViewsBefore(long toMicros, Layout layout, NodeService service) {
    long knownMicros = service.status().changesKnownBeforeMicros();
    Settings settings = layout.settings();
    return EngineGateway.isKnown(knownMicros)
        && settings.windowOf(knownMicros) + settings.windowMicros() >= toMicros;
  }

  /** A place in a later view means nothing in this one. No id is less than its proposal's time. */
  private static void requireKnown(long viewId, ViewPlan plan, Layout layout, NodeService service) {
    long presentId = plan.outline().id();
    if (viewId > presentId
        && (viewId >= service.status().changesKnownBeforeMicros()
            || layout.schema().replaced(presentId).isPresent())) {
      throw Problem.staleSchema();
    }
  }

  private static void requireNoDropSince(AlertPosition seen, String name, Schema schema) {
    if (seen.isInDroppedView(schema, name)) {
      throw Problem.notFound(
          "Last-Event-ID is from a view '%s' that was dropped, with any alerts that were unread. To read the one made since, leave out the id and give from=0."
              .formatted(name));
    }
  }

  private static String idLine(AlertPosition place) {
    return "id: " + place.format() + "\n";
  }

  static CompletableFuture<HttpReply> open(EngineGateway engine, HttpCall call, ViewPlan plan) {
    Optional<AlertPosition> lastSeen =
        Optional.ofNullable(call.header("Last-Event-ID"))
            .filter(id -> !id.isEmpty())
            .map(AlertEventStream::parse);
    String name = plan.outline().name();
    Optional<AlertPosition> from = lastSeen.or(() -> call.time("from").map(AlertPosition::before));
    long to = call.time("to").orElse(Micros.NEVER);
    return engine.call(
        service -> {
          if (lastSeen.isPresent()) {
            if (isPast(lastSeen.get(), to, name, engine.layout(), service)) {
              // Only this status keeps a browser's EventSource from connecting again.
              return HttpReply.NO_CONTENT;
            }
            requireKnown(lastSeen.get().view(), plan, engine.layout(), service);
            requireNoDropSince(lastSeen.get(), name, engine.layout().schema());
          }
          call.lease().take(Resource.STREAMS, 1);
          call.lease().take(Resource.QUERIES, plan.outline().shares(engine.layout().partitions()));
          AlertPosition start =
              from.orElseGet(
                  () ->
                      AlertPosition.before(
                          ResultEventStream.oldestOpenMicros(service.status(), engine.settings())));
          if (lastSeen.isEmpty() && to < start.endMicros()) {
            throw Problem.malformed(
                "to",
                "'to' is %d, which is before the stream's start, %d."
                    .formatted(to, start.endMicros()));
          }
          List<ViewPlan> plans =
              from.map(place -> plansFrom(place, plan, engine.layout())).orElse(List.of(plan));
          AlertEventStream stream = new AlertEventStream(engine, call, plans, start, to);

          engine.cancelWith(call, () -> stream.subscription.cancel());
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
    if (isAtEndOfSpan()) {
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

  /** A window that is cut short may still end in it. */
  private boolean isAtEndOfSpan() {
    return Math.max(view.firstEndMicros(), view.endFrom(reached.within(view).endMicros()))
        >= toMicros;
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
    Layout layout = engine.layout();
    if (knowsViewsBefore(toMicros, layout, service)
        || nextEndMicros(reached, view, layout.schema()) < toMicros) {
      taker = null;
      known.complete(null);
    } else if (!known.isDone() && !call.isOver()) {
      engine.loop().schedule(Timing.REFRESH_MICROS, () -> checkViewsOfSpan(service, known));
    }
  }

  private CompletableFuture<byte[]> endSpan() {
    // If the span has further windows, this view is replaced, so its next batch is not far off.
    ended = nextEndMicros(reached, view, engine.layout().schema()) >= toMicros;
    return ended
        ? text(StreamEvents.end(AlertPosition.before(toMicros).in(view.id()).format()))
        : nextBatch();
  }

  private CompletableFuture<byte[]> goOnWithNextView() {
    return engine
        .call(
            service -> {
              subscription.cancel();
              follow(later.next(), reached);
              return this;
            })
        .thenCompose(AlertEventStream::next);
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
    if (ViewOwner.DROPPED.equals(batch.end()) && later.hasNext()) {
      return goOnWithNextView();
    } else if (batch.end() != null) {
      throw requireNonNull(EngineGateway.problemOf(batch.end()));
    }
    unsent =
        batch.alerts().stream().filter(alert -> alert.endMicros() < toMicros).toList().iterator();
    reached = batch.position().in(view.id());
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
      told = AlertPosition.behind(alert).in(view.id());
      out.writeRaw(idLine(told) + "data: ");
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
