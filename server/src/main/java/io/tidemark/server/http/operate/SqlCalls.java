package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.EventShape;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberChange.Operation;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Field;
import io.tidemark.event.Refusal;
import io.tidemark.node.NodeStatus;
import io.tidemark.result.ViewOutline;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import io.tidemark.views.sql.SqlFault;
import io.tidemark.views.sql.SqlScript;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs statements, and lists the fields and views that they have made. */
public final class SqlCalls {
  /** The parser recurses deeply, and a node's other threads may have small stacks. */
  private static final long STACK_BYTES = 8 << 20;

  /** For a view to begin. The commands give a call 30 s. */
  private static final long LONGEST_WAIT_MICROS = 25 * Micros.SECOND;

  /** Its one thread is there only while statements come. */
  private static final Executor COMPILER =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          job -> {
            Thread thread = new Thread(null, job, "sql", STACK_BYTES);
            thread.setDaemon(true);
            return thread;
          });

  /**
   * @param request 0 if the call has no {@code Idempotency-Key}
   */
  private record Script(HttpCall call, String text, long request) {
    String key() {
      return Long.toHexString(request);
    }
  }

  private final EngineGateway engine;

  public SqlCalls(EngineGateway engine) {
    this.engine = engine;
  }

  public CompletableFuture<HttpReply> views(HttpCall call) {
    return engine
        .requireNewest(engine.layout().schema())
        .thenApply(schema -> HttpReply.json(viewsOf(schema)));
  }

  public CompletableFuture<HttpReply> fields(HttpCall call) {
    return engine
        .requireNewest(engine.layout().schema())
        .thenApply(schema -> HttpReply.json(fieldsOf(schema)));
  }

  public CompletableFuture<HttpReply> run(HttpCall call) {
    if (call.body().length() > SqlScript.MAX_LENGTH) {
      throw Problem.tooLarge(
          "Statements may have " + SqlScript.MAX_LENGTH + " bytes in all. Run fewer at a time.");
    }
    String text = new String(call.body().array(), 0, call.body().length(), StandardCharsets.UTF_8);
    if (text.indexOf(0xFFFD) >= 0) {
      throw Problem.malformed(null, "The body must be SQL, as text in UTF-8.");
    }
    String key = call.header("Idempotency-Key");
    var script = new Script(call, text, key == null ? 0 : KeyHash.hash(key + "\n" + text) | 1);
    long firstViewId = firstViewIdOf(script);
    return save(script)
        .thenCompose(
            hasViews ->
                engine.call(
                    service -> hasViews ? beginningOfViews(service.status()) : Micros.BEGINNING))
        .thenCompose(engine::schemaInForce)
        .thenApply(
            inForce -> {
              Schema schema =
                  inForce.orElseThrow(
                      () ->
                          Problem.refused(
                              Refusal.UNAVAILABLE,
                              "The statements are saved, but too many nodes can't be told. Ask again under the same Idempotency-Key."));
              ObjectNode json = Json.object();
              json.set("fields", fieldsOf(schema));
              json.set("views", viewsOf(schema));
              List<Schema.SavedView> restarted = restartedIn(schema, firstViewId);
              restarted.stream()
                  .filter(view -> hasCounts(ViewOutline.of(schema, view)))
                  .map(Schema.SavedView::name)
                  .forEach(json.putArray("restarted")::add);
              json.set("ungraded", ungradedBefore(restarted, schema));
              return HttpReply.json(json);
            });
  }

  /** No view that the script makes, or made when it was first sent, has a lower id. */
  private long firstViewIdOf(Script script) {
    Layout layout = engine.layout();
    return earlierRun(script, layout)
        .map(Proposal::timeMicros)
        .orElse(layout.schema().lastViewId() + 1);
  }

  private static Optional<Proposal> earlierRun(Script script, Layout layout) {
    return layout.history().stream()
        .filter(
            earlier ->
                script.request() != 0
                    && earlier.change() instanceof MemberChange.Define done
                    && done.request() == script.request())
        .findFirst();
  }

  /** The views from that id on that have replaced another, and lack its counts. */
  private static List<Schema.SavedView> restartedIn(Schema schema, long firstViewId) {
    return schema.views().stream()
        .filter(view -> view.id() >= firstViewId)
        .filter(
            view ->
                view.sinceMicros() == view.beginMicros()
                    || view.sinceMicros() != sinceBefore(view, schema))
        .filter(view -> view.revisions().get(0).version() > 1)
        .toList();
  }

  /** That of the view that it has replaced, or never. */
  private static long sinceBefore(Schema.SavedView view, Schema schema) {
    List<Schema.EndedView> earlier = schema.endedOf(view.name());
    return earlier.isEmpty() ? Micros.NEVER : earlier.get(earlier.size() - 1).view().sinceMicros();
  }

  private static boolean hasCounts(ViewOutline view) {
    return view.perEvent() == null || view.perEvent().hasFrame();
  }

  /** The times before those views began that no earlier version grades, as after a DROP. */
  private static ArrayNode ungradedBefore(List<Schema.SavedView> restarted, Schema schema) {
    ArrayNode list = Json.object().arrayNode();
    for (Schema.SavedView view : restarted) {
      List<Schema.EndedView> earlier = schema.endedOf(view.name());
      long fromMicros =
          earlier.stream()
              .filter(Schema.EndedView::hasWindows)
              .mapToLong(Schema.EndedView::lastEndMicros)
              .max()
              .orElse((earlier.isEmpty() ? view : earlier.get(0).view()).sinceMicros());
      if (fromMicros < view.sinceMicros()) {
        list.addObject()
            .put("view", view.name())
            .put("from", fromMicros)
            .put("until", view.sinceMicros());
      }
    }
    return list;
  }

  /** If that is further off than callers wait, they are told when to ask again. */
  private long beginningOfViews(NodeStatus status) {
    long beginMicros =
        engine.layout().schema().views().stream()
            .mapToLong(view -> view.newest().fromMicros())
            .max()
            .orElse(Micros.BEGINNING);
    if (EngineGateway.isKnown(status.nowMicros())
        && beginMicros > status.nowMicros() + LONGEST_WAIT_MICROS) {
      throw Problem.refused(
          Refusal.UNAVAILABLE,
          "The statements are saved, but their views begin only at %s, the next window's edge. Ask again then, under the same Idempotency-Key."
              .formatted(Instant.EPOCH.plus(beginMicros, ChronoUnit.MICROS)));
    }
    return beginMicros;
  }

  /**
   * Of scripts that were compiled against one schema, one is accepted, and the others start over.
   * Gives whether the script may have a view that has yet to begin.
   */
  private CompletableFuture<Boolean> save(Script script) {
    Layout layout = engine.layout();
    if (earlierRun(script, layout).map(Proposal::change).orElse(null)
        instanceof MemberChange.Define done) {
      return CompletableFuture.completedFuture(!done.views().isEmpty());
    }
    return engine
        .confirmNewest(layout.schema())
        .thenCompose(
            isNewest ->
                isNewest
                    ? compileAndPropose(script, layout)
                    : startOverOr(script, layout, Problem.staleSchema()));
  }

  private CompletableFuture<Boolean> compileAndPropose(Script script, Layout layout) {
    return engine
        .call(service -> service.readLatest().orElseGet(() -> latestByOthers(service.status())))
        .thenApplyAsync(nowMicros -> compile(script, layout, nowMicros), COMPILER)
        .thenCompose(
            change ->
                change.isEmpty() || script.request() == 0
                    ? propose(script, layout, change)
                    : proposeUnlessDone(script, layout, change));
  }

  /** It may have changed nothing when it first ran, so that no change has its key. */
  private CompletableFuture<Boolean> proposeUnlessDone(
      Script script, Layout layout, Optional<MemberChange.Define> change) {
    return engine
        .readKey(Operation.SCRIPT, script.key())
        .thenCompose(
            known ->
                known.uses().isEmpty()
                    ? propose(script, layout, change)
                    : CompletableFuture.completedFuture(true));
  }

  private CompletableFuture<ChangeOutcome> saveKeyOfIdle(Script script, ChangeOutcome outcome) {
    if (script.request() == 0 || !(outcome instanceof ChangeOutcome.Accepted)) {
      return CompletableFuture.completedFuture(outcome);
    }
    String token = script.call().caller().name();
    return engine
        .useKey(new MemberChange.KeyUse(Operation.SCRIPT, script.key(), token, List.of()))
        .thenApply(saved -> outcome);
  }

  private CompletableFuture<Boolean> propose(
      Script script, Layout layout, Optional<MemberChange.Define> change) {
    return change
        .map(engine::propose)
        .orElseGet(
            () -> engine.confirmUnchanged(layout).thenCompose(one -> saveKeyOfIdle(script, one)))
        .thenCompose(
            outcome -> {
              if (outcome.equals(EngineGateway.OVERTAKEN)) {
                return save(script);
              } else if (outcome instanceof ChangeOutcome.Rejected rejected) {
                return startOverOr(script, layout, ChangeProposals.objection(rejected.detail()));
              } else if (outcome instanceof ChangeOutcome.Unknown unknown) {
                throw Problem.refused(
                    Refusal.UNAVAILABLE,
                    unknown.detail()
                        + " The statements may still take effect. Under one Idempotency-Key they do so only once.");
              }
              // One that changes nothing may repeat a view that was made a moment ago.
              return CompletableFuture.completedFuture(
                  change.map(one -> !one.views().isEmpty()).orElse(true));
            });
  }

  /** For a node that does not trust its own clock. 0 if it knows of no other. */
  private long latestByOthers(NodeStatus status) {
    return EngineGateway.isKnown(status.nowMicros())
        ? status.nowMicros() + engine.settings().maxUncertaintyMicros() / 2
        : 0;
  }

  private CompletableFuture<Boolean> startOverOr(
      Script script, Layout compiledFor, Problem problem) {
    if (engine.layout().schema().version() == compiledFor.schema().version()) {
      throw problem;
    }
    return save(script);
  }

  private static Optional<MemberChange.Define> compile(
      Script script, Layout layout, long nowMicros) {
    Runnable requireCaller =
        () -> {
          if (script.call().isOver()) {
            throw Problem.refused(Refusal.UNAVAILABLE, "The caller has gone.");
          }
        };
    requireCaller.run();
    Optional<MemberChange.Define> change;
    try {
      change =
          SqlChange.compile(
              script.text(), layout.schema(), layout.settings(), nowMicros, requireCaller);
    } catch (SqlFault fault) {
      throw Problem.malformed(null, String.valueOf(fault.getMessage()))
          .at(fault.line(), fault.column());
    }
    if (nowMicros == 0 && change.filter(one -> !one.views().isEmpty()).isPresent()) {
      throw Problem.refused(
          Refusal.UNAVAILABLE,
          "This node does not know the time, so it can't say when a view begins. Ask another.");
    }
    return change.map(one -> one.forRequest(script.request()));
  }

  private static ArrayNode fieldsOf(Schema schema) {
    ArrayNode list = Json.object().arrayNode();
    schema
        .fields()
        .forEach(
            field -> list.addObject().put("name", field.name()).put("type", field.type().name()));
    return list;
  }

  private static ArrayNode viewsOf(Schema schema) {
    ArrayNode list = Json.object().arrayNode();
    for (Schema.SavedView view : schema.views()) {
      ViewOutline outline = ViewOutline.of(schema, view);
      ObjectNode json =
          list.addObject()
              .put("name", view.name())
              .put("version", view.newest().version())
              .put("sql", view.newest().view().sql())
              .put("since", view.sinceMicros())
              .put(
                  "first_window_end",
                  outline.endFrom(Math.max(view.fromMicros(), view.newest().fromMicros()) + 1))
              .put("step", outline.stepMicros())
              .put("size", outline.sizeMicros())
              .put("offset", outline.offsetMicros());
      outline.keyColumns().stream().map(Field::name).forEach(json.putArray("key")::add);
      ArrayNode values = json.putArray("values");
      EventShape perEvent = outline.perEvent();
      if (perEvent != null) {
        json.put("per_event", true).put("range", perEvent.rangeMicros());
        perEvent.textNames().forEach(values::add);
      }
      outline.valueNames().forEach(values::add);
    }
    return list;
  }
}
