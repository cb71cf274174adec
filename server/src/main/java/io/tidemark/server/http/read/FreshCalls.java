package io.tidemark.server.http.read;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.json.EventFields;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshKey;
import io.tidemark.query.FreshRead;
import io.tidemark.result.FreshResult;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import io.tidemark.views.ViewJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fresh reads of views. Nothing is sent until every key has its result. */
public final class FreshCalls {
  private static final String EXAMPLE =
      "{\"keys\": [{\"view\": \"card_hour\", \"key\": [\"c1\"]}]}";

  /** The present views of a schema, by their names in any case. */
  private record Outlines(int schemaVersion, Map<String, ViewOutline> byName) {}

  /** What a call wants, given the views that a schema has. */
  private record Request(List<FreshRead.Wanted> keys, @Nullable Event inHand) {}

  private final EngineGateway engine;
  private volatile Outlines outlines = new Outlines(0, Map.of());

  public FreshCalls(EngineGateway engine) {
    this.engine = engine;
  }

  /** {@code POST /v1/views/read}. */
  public CompletableFuture<HttpReply> several(HttpCall call) {
    JsonNode body = bodyOf(call);
    return read(call, schema -> requestOf(body, schema), true);
  }

  /** The read of a key with {@code fresh=true}. */
  CompletableFuture<HttpReply> one(HttpCall call) {
    for (String other : List.of("window_end", "wait", "local")) {
      if (call.text(other).isPresent()) {
        throw Problem.malformed(
            other,
            "A fresh read is of the open window, and waits for nothing. Leave out '%s' or 'fresh'."
                .formatted(other));
      }
    }
    return read(
        call,
        schema -> {
          ViewOutline view = find(schema, call.segment("view").orElseThrow());
          return new Request(
              List.of(new FreshRead.Wanted(view, ViewCalls.keyOf(call, view))), null);
        },
        false);
  }

  private CompletableFuture<HttpReply> read(
      HttpCall call, Function<Schema, Request> parse, boolean isList) {
    return ViewCalls.withNewest(
        engine,
        schema -> {
          Request request = parse.apply(schema);
          return engine
              .fill(call, readOf(request, call.flag("allow_stale")))
              .thenComposeAsync(
                  over -> {
                    Answer failure = over.failure();
                    if (failure == null) {
                      return CompletableFuture.completedFuture(
                          HttpReply.of(
                              200, HttpReply.JSON, print(request, over.results(), isList)));
                    } else if (failure.equals(AlertSubscription.OVER)) {
                      return newerThan(schema)
                          .thenComposeAsync(
                              newer -> read(call, parse, isList), call.connectionThread());
                    }
                    throw requireNonNull(EngineGateway.problemOf(failure));
                  },
                  call.connectionThread());
        });
  }

  /** An owner has heard of a statement that ends a view, so this node soon will. */
  private CompletableFuture<Boolean> newerThan(Schema schema) {
    return engine
        .confirmNewest(schema)
        .thenApply(
            isNewest -> {
              if (engine.layout().schema().version() == schema.version()) {
                throw Problem.staleSchema();
              }
              return true;
            });
  }

  // allow_stale: off by default, as an owner that is cut off gives zeros for a busy key. Turn it on
  // to be answered during a cut or a stall. See journal/reads-in-a-cut.md.
  private FreshRead readOf(Request request, boolean allowsStale) {
    try {
      FreshRead read = new FreshRead(engine.layout(), request.keys(), request.inHand());
      return allowsStale ? read.allowStale() : read;
    } catch (IllegalArgumentException e) {
      throw Problem.malformed("event", String.valueOf(e.getMessage()));
    }
  }

  private static byte[] print(Request request, List<FreshResult> results, boolean isList) {
    return Json.write(
        320 * results.size(),
        out -> {
          if (isList) {
            out.writeStartArray();
          }
          for (int i = 0; i < results.size(); i++) {
            FreshResult one = results.get(i);
            ViewJson.write(
                out, request.keys().get(i).view(), one.result(), one.completeBeforeMicros());
          }
          if (isList) {
            out.writeEndArray();
          }
          out.writeRaw('\n');
        });
  }

  /** An array is short for an object that has only {@code keys}. */
  private static JsonNode bodyOf(HttpCall call) {
    JsonNode body = Json.parse(call.body().array(), call.body().length());
    if (body.isArray()) {
      return Json.object().set("keys", body);
    }
    requireObject(body, "The body", EXAMPLE, List.of("keys", "event"));
    return body;
  }

  private static void requireObject(
      JsonNode json, String what, String example, List<String> members) {
    if (!json.isObject()) {
      throw Problem.malformed(
          null, "%s must be a JSON object, such as %s.".formatted(what, example));
    }
    HttpCall.refuseOtherMembers(json, what, members);
  }

  private Request requestOf(JsonNode body, Schema schema) {
    JsonNode keys = body.path("keys");
    String fault =
        keys.isArray()
            ? FreshKey.countFault(keys.size())
            : "'keys' must be an array, as in " + EXAMPLE + ".";
    if (fault != null) {
      throw Problem.malformed("keys", fault);
    }
    List<FreshRead.Wanted> wanted = new ArrayList<>(keys.size());
    for (JsonNode one : keys) {
      requireObject(
          one,
          "Each of 'keys'",
          "{\"view\": \"card_hour\", \"key\": [\"c1\"]}",
          List.of("view", "key"));
      if (!one.path("view").isTextual()) {
        throw Problem.malformed("view", "Each of 'keys' needs a view's name in 'view'.");
      }
      ViewOutline view = find(schema, one.path("view").textValue());
      wanted.add(new FreshRead.Wanted(view, keyOf(one.path("key"), view)));
    }
    return new Request(
        wanted, body.hasNonNull("event") ? eventOf(body.get("event"), schema) : null);
  }

  private static ViewKey keyOf(JsonNode key, ViewOutline view) {
    ViewCalls.requireKeys(view);
    List<Field> columns = view.keyColumns();
    if (!key.isArray() || key.size() != columns.size()) {
      throw Problem.malformed(
          "key",
          "'key' must be an array with one value for each column that %s groups by: %s."
              .formatted(view.name(), columns.stream().map(Field::name).toList()));
    }
    List<Object> values = new ArrayList<>(columns.size());
    for (Field column : columns) {
      JsonNode value = key.get(values.size());
      boolean isText = column.type() == Field.Type.STRING;
      if (isText ? !value.isTextual() : !value.isIntegralNumber()) {
        throw Problem.malformed(
            column.name(),
            "In a key of %s, '%s' must be %s."
                .formatted(view.name(), column.name(), isText ? "a string" : "a whole number"));
      }
      values.add(ViewCalls.valueOf(column, value.asText()));
    }
    return ViewKey.of(values);
  }

  private Event eventOf(JsonNode json, Schema schema) {
    try (JsonParser in = json.traverse()) {
      in.nextToken();
      EventFields fields = EventFields.read(in, engine.settings(), schema);
      String fault = fields.fault();
      if (fault != null) {
        throw Problem.malformed("event", fault);
      }
      return fields.toEvent();
    } catch (IOException e) {
      throw Json.broken(e);
    }
  }

  private ViewOutline find(Schema schema, String name) {
    Outlines known = outlines;
    if (known.schemaVersion() != schema.version()) {
      Map<String, ViewOutline> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      schema.views().forEach(view -> byName.put(view.name(), ViewOutline.of(schema, view)));
      known = new Outlines(schema.version(), byName);
      outlines = known;
    }
    ViewOutline view = known.byName().get(name);
    if (view == null) {
      throw ViewCalls.noView(name);
    }
    return view;
  }
}
