package io.tidemark.server.http.read;

import io.tidemark.cluster.Schema;
import io.tidemark.event.Field;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.result.ViewWindows;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.NameValidator;
import io.tidemark.server.http.call.Problem;
import io.tidemark.time.Micros;
import io.tidemark.views.ViewJson;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads of a view's results and alerts. */
public final class ViewCalls {
  private final EngineGateway engine;
  private final FreshCalls fresh;

  public ViewCalls(EngineGateway engine, FreshCalls fresh) {
    this.engine = engine;
    this.fresh = fresh;
  }

  public CompletableFuture<HttpReply> result(HttpCall call) {
    // fresh: off by default, as a plain read gives a final. Turn it on to decide on a payment: it
    // gains the last second. See journal/fresh-reads.md.
    if (call.flag("fresh")) {
      return fresh.one(call);
    } else if (call.flag("allow_stale")) {
      throw Problem.malformed("allow_stale", "'allow_stale' goes only with 'fresh=true'.");
    }
    return withView(
        call,
        (schema, name) ->
            ViewWindows.at(schema, name, call.time("window_end").orElse(Micros.NEVER)),
        windows -> resultOf(call, windows));
  }

  private CompletableFuture<HttpReply> resultOf(HttpCall call, ViewWindows windows) {
    ViewOutline view = windows.view();
    ViewKey key = keyOf(call, view);
    long end =
        call.time("window_end")
            .map(time -> requireEnd(windows, time))
            .orElse(Query.KeyOfView.NEWEST);
    int partition = view.partitionOf(key, engine.layout().partitions());
    return engine
        .ask(call, new Query.KeyOfView(partition, view.id(), key, end))
        .thenApply(
            answer -> {
              Answer.ViewResults found = (Answer.ViewResults) answer;
              ViewResult result = found.results().get(0);
              // The newest final may be an earlier version's.
              ViewOutline giver =
                  result.status() == Status.PROVISIONAL || windows.has(result.endMicros())
                      ? view
                      : ViewOutline.find(engine.layout().schema(), view.name(), result.endMicros())
                          .orElseThrow(() -> noView(view.name()));
              byte[] body =
                  Json.write(
                      256,
                      out -> {
                        ViewJson.write(out, giver, result, found.completeBeforeMicros());
                        out.writeRaw('\n');
                      });
              return HttpReply.of(200, HttpReply.JSON, body);
            });
  }

  public CompletableFuture<HttpReply> alerts(HttpCall call) {
    return withView(call, ViewOutline::newest, view -> AlertEventStream.open(engine, call, view));
  }

  private <T> CompletableFuture<HttpReply> withView(
      HttpCall call,
      BiFunction<Schema, String, Optional<T>> find,
      Function<T, CompletableFuture<HttpReply>> read) {
    String name = call.segment("view").orElseThrow();
    return withNewest(
        engine, schema -> read.apply(find.apply(schema, name).orElseThrow(() -> noView(name))));
  }

  /** A client gives up at a 400 or a 404, so those must not come from an outdated schema. */
  static CompletableFuture<HttpReply> withNewest(
      EngineGateway engine, Function<Schema, CompletableFuture<HttpReply>> read) {
    Schema schema = engine.layout().schema();
    return CompletableFuture.completedFuture(schema)
        .thenCompose(read)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof Problem problem
                        && (problem.status() == 400 || problem.status() == 404)
                    ? engine
                        .requireNewest(schema)
                        .thenCompose(newest -> CompletableFuture.failedFuture(failure))
                    : CompletableFuture.failedFuture(failure));
  }

  static Problem noView(String name) {
    return Problem.notFound(
        "There is no view '%s'. GET /v1/views lists them."
            .formatted(NameValidator.shortened(name)));
  }

  static void requireKeys(ViewOutline view) {
    String fault = view.whyNoKeys();
    if (fault != null) {
      throw Problem.malformed("view", fault);
    }
  }

  static ViewKey keyOf(HttpCall call, ViewOutline view) {
    requireKeys(view);
    List<String> texts =
        IntStream.rangeClosed(1, ViewKey.MAX_VALUES)
            .boxed()
            .flatMap(n -> call.segment("value" + n).stream())
            .toList();
    List<Field> columns = view.keyColumns();
    if (texts.size() != columns.size()) {
      throw Problem.malformed(
          "key",
          "Give one value for each column that the view groups by: /v1/views/%s/keys/%s."
              .formatted(
                  view.name(),
                  columns.stream()
                      .map(column -> "{" + column.name() + "}")
                      .collect(Collectors.joining("/"))));
    }
    return ViewKey.of(
        IntStream.range(0, texts.size())
            .mapToObj(i -> valueOf(columns.get(i), texts.get(i)))
            .toList());
  }

  static Object valueOf(Field column, String text) {
    if (column.type() == Field.Type.BIGINT && text.matches("-?\\d{1,18}")) {
      return Long.valueOf(text);
    } else if (column.type() == Field.Type.STRING
        && WireWriter.utf8(text).length <= Field.MAX_TEXT_BYTES) {
      return text;
    }
    throw Problem.malformed(
        column.name(),
        "'%s' is '%s'; give %s."
            .formatted(
                column.name(),
                NameValidator.shortened(text),
                column.type() == Field.Type.BIGINT
                    ? "a whole number"
                    : "at most " + Field.MAX_TEXT_BYTES + " bytes of UTF-8"));
  }

  private static long requireEnd(ViewWindows windows, long endMicros) {
    ViewOutline view = windows.view();
    if (windows.has(endMicros)) {
      return endMicros;
    } else if (view.endFrom(endMicros) != endMicros) {
      throw Problem.malformed(
          "window_end",
          "No window ends at %d: the view's step is %s. The next window ends at %d."
              .formatted(
                  endMicros,
                  Micros.format(view.stepMicros()),
                  Math.min(view.endFrom(endMicros), windows.lastEndMicros())));
    } else if (endMicros < view.firstEndMicros()) {
      throw Problem.notFound(
          "No version of the view has that window. The present one's first ends at %d."
              .formatted(view.firstEndMicros()));
    }
    return endMicros;
  }
}
