package io.tidemark.server.http.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Names;
import io.tidemark.owner.answers.PairListWarmUp;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Pair;
import io.tidemark.result.Result;
import io.tidemark.result.Status;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.NameValidator;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Resource;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls that read one window, one key or one event. */
public final class ReadCalls {
  static final String NDJSON = "application/x-ndjson";
  private static final int USUAL_PAGE = 1_000;
  private static final int MAX_PAGE = 10_000;
  private static final int USUAL_BUSIEST = 10;
  private static final int MAX_BUSIEST = 100;

  private final EngineGateway engine;
  private final Layout layout;
  private final Settings settings;

  public ReadCalls(EngineGateway engine) {
    this.engine = engine;
    this.layout = engine.layout();
    this.settings = layout.settings();
  }

  public CompletableFuture<HttpReply> result(HttpCall call) {
    String key = call.key();
    return engine
        .ask(call, new Query.KeyResult(layout.partitionOf(key), key, call.window(settings)))
        .thenApply(Answer.OneResult.class::cast)
        .thenApply(
            one ->
                Json.write(
                    256, out -> ResultJson.writeLine(out, one.result(), engine.name(one.owner()))))
        .thenApply(body -> HttpReply.of(200, HttpReply.JSON, body));
  }

  /** Nothing is sent until every partition has answered, so a 200 is never silently partial. */
  public CompletableFuture<HttpReply> window(HttpCall call) {
    return JsonArrays.ifAsked(call, windowLines(call));
  }

  private CompletableFuture<HttpReply> windowLines(HttpCall call) {
    long window = call.window(settings);
    long wait = call.waitMicros();
    WindowCollector.Source source =
        (partition, waitMicros) ->
            engine
                .ask(call, new Query.Window(partition, window), waitMicros)
                .thenApply(this::onlyBlock);
    return engine
        .call(service -> isOverdue(window, service.status().nowMicros(), wait))
        .thenCompose(
            overdue -> new WindowCollector(source, overdue).read(layout.partitions(), wait))
        .thenApply(
            blocks -> {
              call.lease().take(Resource.REPLY_BYTES, ResultChunks.workingBytes(blocks));
              return HttpReply.stream(NDJSON, ResultChunks.forRead(blocks))
                  .withHeaders(WindowCollector.statusHeaders(blocks));
            })
        .exceptionallyCompose(
            failure ->
                Problem.isTooLarge(failure)
                    ? PagedWindow.open(engine, call, window)
                    : CompletableFuture.failedFuture(failure));
  }

  private ComputedBlock onlyBlock(Answer answer) {
    if (answer instanceof Answer.Blocks one) {
      return new ComputedBlock(one.blocks().get(0), engine.name(one.owner()));
    }
    throw Problem.tooLarge("The window has to be read in pages.");
  }

  /** Whether the window should be final once the wait is over. Without a clock, any may be. */
  private boolean isOverdue(long window, long nowMicros, long waitMicros) {
    return !EngineGateway.isKnown(nowMicros)
        || window < nowMicros + waitMicros - settings.graceMicros() - settings.windowMicros();
  }

  public CompletableFuture<HttpReply> busiest(HttpCall call) {
    return JsonArrays.ifAsked(call, busiestLines(call));
  }

  private CompletableFuture<HttpReply> busiestLines(HttpCall call) {
    int limit = call.limit(USUAL_BUSIEST, MAX_BUSIEST);
    BusiestCollector.Source source =
        (partition, untilMicros) ->
            engine
                .ask(call, new Query.Busiest(partition, limit, untilMicros))
                .thenApply(Answer.Blocks.class::cast);
    return new BusiestCollector(source)
        .read(layout.partitions())
        .thenApply(this::blocksOf)
        .thenApplyAsync(
            blocks ->
                HttpReply.of(200, NDJSON, Json.write(4096, out -> writeTop(out, blocks, limit)))
                    .withHeaders(WindowCollector.statusHeaders(blocks)),
            JsonExecutor.forRead(call));
  }

  public CompletableFuture<HttpReply> pairs(HttpCall call) {
    String key = call.key();
    boolean unpaired = call.text("unpaired").isPresent();
    if (unpaired && call.text("grade").isPresent()) {
      throw Problem.malformed("grade", "'unpaired' names the grade itself. Leave 'grade' out.");
    }
    Query query =
        new Query.Pairs(
            layout.partitionOf(key),
            key,
            call.window(settings),
            choice(call, unpaired ? "unpaired" : "grade", Grade.POSSIBLE, ReadCalls::nameOf),
            call.text("authorization")
                .map(id -> NameValidator.require("authorization", id))
                .orElse(null),
            call.text("cursor").orElse(null),
            call.limit(USUAL_PAGE, MAX_PAGE),
            unpaired,
            call.flag("events"));
    return engine
        .ask(call, query)
        .thenApplyAsync(
            answer -> toReply((Answer.PairPage) answer, this::toJson), JsonExecutor.forRead(call));
  }

  public CompletableFuture<HttpReply> event(HttpCall call) {
    String key = call.key();
    String id = call.name("id");
    Kind kind = choice(call, "kind", Kind.AUTHORIZATION, settings::nameOf);
    Long sent = call.time("sent").orElse(null);
    return engine
        .ask(call, new Query.FindEvent(layout.partitionOf(key), key, kind, id, sent))
        .thenApply(
            answer -> {
              if (answer instanceof Answer.Found found) {
                return HttpReply.json(toJson(found));
              }

              String event = "%s '%s' of key '%s'".formatted(settings.nameOf(kind), id, key);
              if (answer instanceof Answer.NotFound absent) {
                throw (absent.mayBeLost()
                        ? mayBeLost(event)
                        : Problem.notFound(explain(absent, event, sent)))
                    .absence(absent.lookedFromMicros(), Status.of(absent.isFinal()));
              }
              // Without 'sent', a repeat has led the search to the loss of the copy before it.
              long fromMicros =
                  sent == null
                      ? ((Answer.Lost) answer).fromMicros()
                      : sent - settings.horizonMicros();
              throw mayBeLost(event).absence(Math.max(0, fromMicros), Status.INCOMPLETE);
            });
  }

  private static Problem mayBeLost(String event) {
    return new Problem(
        404,
        Status.INCOMPLETE.text(),
        "No %s was found, but the time that was searched is incomplete: an operator has accepted a loss of events there. It may have been saved and lost."
            .formatted(event));
  }

  private static String explain(Answer.NotFound absent, String event, @Nullable Long sent) {
    if (sent == null) {
      long from = absent.lookedFromMicros();
      return "No %s is stamped at %d (%s) or later. Older events were not searched: add ?sent=TIME for one. If it is new, add ?wait=5s."
          .formatted(event, from, Instant.EPOCH.plus(from, ChronoUnit.MICROS));
    }
    return absent.isFinal()
        ? "No %s is stamped within a horizon of %d, and none ever will be.".formatted(event, sent)
        : "No %s is stamped within a horizon of %d yet, but a copy may be on its way until finals are a horizon past that. Ask again, or add ?wait=5s."
            .formatted(event, sent);
  }

  public CompletableFuture<HttpReply> events(HttpCall call) {
    String key = call.key();
    int limit = call.limit(USUAL_PAGE, MAX_PAGE);
    return engine
        .ask(
            call,
            new Query.Events(
                layout.partitionOf(key),
                key,
                call.window(settings),
                limit,
                call.text("cursor").orElse(null)))
        .thenApplyAsync(
            answer -> {
              Answer.Events list = (Answer.Events) answer;
              ObjectNode json = ResultJson.putStatus(Json.object(), list);
              ArrayNode events = json.putArray("events");
              list.events().forEach(event -> events.add(toJson(event)));
              return HttpReply.json(json.put("next", list.next()));
            },
            JsonExecutor.forRead(call));
  }

  private List<ComputedBlock> blocksOf(List<Answer.Blocks> answers) {
    return answers.stream()
        .flatMap(one -> ComputedBlock.all(one.blocks(), engine.name(one.owner())).stream())
        .toList();
  }

  private static void writeTop(JsonGenerator out, List<ComputedBlock> blocks, int limit)
      throws IOException {
    List<Map.Entry<Result, String>> results = new ArrayList<>();
    for (ComputedBlock computed : blocks) {
      computed.block().toList().forEach(result -> results.add(Map.entry(result, computed.by())));
    }
    results.sort(
        Map.Entry.comparingByKey(
            Comparator.<Result>comparingLong(r -> -r.totals().count() - r.totals().signals())
                .thenComparing(Result::key, Names.ORDER)));
    for (var result : results.subList(0, Math.min(limit, results.size()))) {
      ResultJson.writeLine(out, result.getKey(), result.getValue());
    }
  }

  /** Without this, a process takes several times as long over its first pages of pairs. */
  public static void warmUpPairs() {
    try {
      for (Answer page : PairListWarmUp.pages()) {
        byte[] sent = AnswerCodec.write(new WireWriter(), page).toBytes();
        toReply((Answer.PairPage) AnswerCodec.read(new WireReader(sent)), event -> Json.object());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpReply toReply(Answer.PairPage page, Function<Event, ObjectNode> eventJson) {
    return HttpReply.of(
        200,
        HttpReply.JSON,
        Json.write(96 * page.pairs().size(), out -> write(page, eventJson, out)));
  }

  private static void write(
      Answer.PairPage page, Function<Event, ObjectNode> eventJson, JsonGenerator out)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("status", page.status().text());
    ResultJson.writeCompleteBefore(out, page.completeBeforeMicros());
    out.writeArrayFieldStart("pairs");
    for (Pair pair : page.pairs()) {
      out.writeStartObject();
      out.writeStringField("authorization", pair.authorization());
      out.writeStringField("signal", pair.signal());
      out.writeStringField("grade", nameOf(pair.grade()));
      if (pair.authorizationEvent() != null) {
        Json.writeField(out, "authorization_event", eventJson.apply(pair.authorizationEvent()));
      }
      if (pair.signalEvent() != null) {
        Json.writeField(out, "signal_event", eventJson.apply(pair.signalEvent()));
      }
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeStringField("next", page.next());
    out.writeEndObject();
    out.writeRaw('\n');
  }

  private ObjectNode toJson(Answer.Found found) {
    ObjectNode json = ResultJson.putStatus(toJson(found.event()), found);
    if (found.pairs() != null) {
      json.putObject("pairs")
          .put("status", found.status().text())
          .put("certain", found.pairs().certain())
          .put("likely", found.pairs().likely())
          .put("possible", found.pairs().possible());
    }
    return json;
  }

  private ObjectNode toJson(Event event) {
    return EventJson.of(event, engine.layout());
  }

  private static String nameOf(Grade grade) {
    return grade.name().toLowerCase(Locale.ROOT);
  }

  private static <E extends Enum<E>> E choice(
      HttpCall call, String parameter, E usual, Function<E, String> nameOf) {
    List<E> choices = List.of(usual.getDeclaringClass().getEnumConstants());
    List<String> names = choices.stream().map(nameOf).toList();
    String given = call.text(parameter).orElse(nameOf.apply(usual));
    if (!names.contains(given)) {
      throw Problem.malformed(
          parameter, "'%s' is '%s'; it must be one of %s.".formatted(parameter, given, names));
    }
    return choices.get(names.indexOf(given));
  }
}
