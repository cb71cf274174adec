package io.tidemark.server.http.read;

import io.tidemark.cluster.Schema;
import io.tidemark.event.Refusal;
import io.tidemark.node.NodeStatus;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.result.ViewWindows;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.time.Micros;
import io.tidemark.views.ViewJson;
import io.tidemark.wire.MalformedException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/views/{view}/raised}: the keys that have a grade in one window, a page at a time.
 */
public final class RaisedCalls {
  private static final int USUAL_LIMIT = 1_000;

  /**
   * The newest window's alerts are a moment behind the frontier, and the first list takes a sweep.
   */
  private static final long USUAL_WAIT_MICROS = 5 * Micros.SECOND;

  private final EngineGateway engine;

  public RaisedCalls(EngineGateway engine) {
    this.engine = engine;
  }

  public CompletableFuture<HttpReply> list(HttpCall call) {
    String name = call.segment("view").orElseThrow();
    int limit = call.limit(USUAL_LIMIT, Query.Raised.MAX_KEYS);
    Optional<AlertPosition> cursor = call.text("cursor").map(RaisedCalls::parse);
    return ViewCalls.withNewest(
        engine,
        schema -> {
          ViewOutline present =
              ViewOutline.find(schema, name).orElseThrow(() -> ViewCalls.noView(name));
          ViewCalls.requireKeys(present);
          return (cursor.isPresent()
                  ? CompletableFuture.completedFuture(cursor)
                  : engine.call(service -> newest(schema, name, frontierOf(service.status()))))
              .thenCompose(
                  from ->
                      from.isEmpty()
                          ? CompletableFuture.completedFuture(
                              reply(present, null, Status.FINAL, List.of(), null))
                          : page(call, viewOf(from.get(), schema, name), from.get(), limit));
        });
  }

  private static AlertPosition parse(String cursor) {
    try {
      return AlertPosition.parse(cursor);
    } catch (MalformedException e) {
      throw badCursor();
    }
  }

  private static Problem badCursor() {
    return Problem.malformed(
        "cursor", "'cursor' must be the 'next' of the page before, unchanged.");
  }

  private static ViewOutline viewOf(AlertPosition from, Schema schema, String name) {
    return schema
        .readable(name)
        .filter(one -> one.id() == from.view())
        .findFirst()
        .map(one -> ViewOutline.of(schema, one))
        .orElseThrow(RaisedCalls::badCursor);
  }

  /** A node that is cut off would take an old window for the newest. */
  private long frontierOf(NodeStatus status) {
    String why =
        EngineGateway.isKnown(status.frontier())
            ? engine.whyBehind(Micros.NEVER, Micros.NEVER)
            : "This node does not know yet which windows are final.";
    if (why != null) {
      throw Problem.refused(Refusal.UNAVAILABLE, why);
    }
    return status.frontier();
  }

  /**
   * Before the last window that has ended. Empty if the name has none, or its keys have been
   * cleared since.
   */
  private static Optional<AlertPosition> newest(Schema schema, String name, long frontier) {
    AlertPosition found = null;
    for (ViewWindows windows : ViewWindows.allOf(schema, name)) {
      ViewOutline view = windows.view();
      Optional<Schema.EndedView> ended = schema.ended(view.id());
      long end = windows.newestEndMicros(frontier);
      if (end != Micros.BEGINNING) {
        found = view.perEvent() == null ? AlertPosition.before(end).in(view.id()) : null;
      }
      if (ended
          .filter(old -> old.ending() != Schema.Ending.HANDS_OVER && old.untilMicros() <= frontier)
          .isPresent()) {
        found = null;
      }
    }
    return Optional.ofNullable(found);
  }

  private CompletableFuture<HttpReply> page(
      HttpCall call, ViewOutline view, AlertPosition from, int limit) {
    long waitMicros = call.text("wait").isPresent() ? call.waitMicros() : USUAL_WAIT_MICROS;
    List<CompletableFuture<Answer>> asked =
        IntStream.of(view.partitions(engine.layout().partitions()))
            .mapToObj(
                partition ->
                    engine.ask(
                        call,
                        new Query.Raised(partition, view.id(), from.in(0), limit),
                        waitMicros))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            all ->
                merge(
                    view,
                    from.endMicros(),
                    asked.stream().map(one -> (Answer.ViewResults) one.join()).toList(),
                    limit),
            JsonExecutor.POOL);
  }

  /** It can vouch only for the keys up to which every partition has come. */
  private static HttpReply merge(
      ViewOutline view, long endMicros, List<Answer.ViewResults> pages, int limit) {
    AlertPosition reached =
        pages.stream().map(Answer.ViewResults::next).min(Comparator.naturalOrder()).orElseThrow();
    List<ViewResult> all =
        pages.stream()
            .flatMap(page -> page.results().stream())
            .filter(one -> AlertPosition.behind(one).compareTo(reached) <= 0)
            .sorted(Comparator.comparing(ViewResult::key))
            .toList();
    AlertPosition next = all.size() > limit ? AlertPosition.behind(all.get(limit - 1)) : reached;
    Status status =
        pages.stream().allMatch(Answer.ViewResults::isFinal) ? Status.FINAL : Status.INCOMPLETE;
    return reply(
        view,
        endMicros,
        status,
        all.subList(0, Math.min(limit, all.size())),
        next.after() == null ? null : next.in(view.id()).format());
  }

  private static HttpReply reply(
      ViewOutline view,
      @Nullable Long endMicros,
      Status status,
      List<ViewResult> results,
      @Nullable String next) {
    byte[] body =
        Json.write(
            128 + 320 * results.size(),
            out -> {
              out.writeStartObject();
              out.writeStringField("view", view.name());
              out.writeObjectField("window_end", endMicros);
              out.writeStringField("status", status.text());
              out.writeArrayFieldStart("results");
              for (ViewResult result : results) {
                ViewJson.write(out, view, result, 0);
              }
              out.writeEndArray();
              out.writeStringField("next", next);
              out.writeEndObject();
              out.writeRaw('\n');
            });
    return HttpReply.of(200, HttpReply.JSON, body);
  }
}
