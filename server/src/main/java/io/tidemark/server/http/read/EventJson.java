package io.tidemark.server.http.read;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import java.util.Set;

/** A saved event in an answer. */
final class EventJson {
  /** Answers have members of their own by these names, so such fields go under {@code fields}. */
  private static final Set<String> TAKEN =
      Set.of("window", "status", "complete_before", "pairs", "fields");

  private EventJson() {}

  static ObjectNode of(Event event, Layout layout) {
    if (!layout.schema().covers(event)) {
      throw Problem.refused(
          Refusal.UNAVAILABLE,
          "An event has a field that this node has yet to hear of. Ask again.");
    }
    ObjectNode json =
        Json.object()
            .put("id", event.id())
            .put("key", event.key())
            .put("kind", layout.settings().nameOf(event.kind()));
    if (event.kind() == Kind.AUTHORIZATION) {
      json.put("amount", event.amount());
    }
    if (event.device() != null) {
      json.put("device", event.device());
    }
    layout
        .schema()
        .named(event)
        .forEach(
            (name, value) -> {
              ObjectNode parent = TAKEN.contains(name) ? json.withObjectProperty("fields") : json;
              if (value instanceof Long number) {
                parent.put(name, number);
              } else if (value instanceof Boolean truth) {
                parent.put(name, truth);
              } else {
                parent.put(name, (String) value);
              }
            });
    return json.put("earliest", event.savedStamp().earliest())
        .put("latest", event.savedStamp().latest())
        .put("window", event.savedStamp().window(layout.settings().windowMicros()));
  }
}
