package io.tidemark.cli.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.audit.Checkpoint.Statements;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Field;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import io.tidemark.views.LiveView;
import io.tidemark.views.LiveViews;
import io.tidemark.views.ViewJson;
import java.io.IOException;
import java.io.StringWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A view that a cluster has, or once had.
 *
 * @param lastEndMicros where a replacement has ended its last window, or never
 * @param droppedMicros when a DROP of its name cut its streams short, or never
 */
record AuditedView(
    LiveView live, ViewOutline outline, long lastEndMicros, long droppedMicros, ViewJson format) {
  /**
   * In the order of their making. A replaced view's last window may end with its successor's first.
   */
  static List<AuditedView> allOf(Layout newest) {
    Map<Long, LiveView> views = new TreeMap<>();
    Map<Long, Long> lastEnds = new TreeMap<>();
    Map<Long, Long> drops = new TreeMap<>();
    LiveViews decoder = new LiveViews();
    Layout layout = new Layout(newest.founding());
    for (Proposal script : Statements.before(Micros.NEVER, newest)) {
      layout = layout.after(script);
      Schema schema = layout.schema();
      Set<Long> served = new HashSet<>();
      for (LiveView view : decoder.of(schema)) {
        views.put(view.id(), view);
        served.add(view.id());
      }
      for (Schema.ReplacedView old : schema.replaced()) {
        lastEnds.put(old.view().id(), ViewOutline.lastEndMicros(schema, old));
        served.add(old.view().id());
      }
      views.keySet().stream()
          .filter(id -> !served.contains(id))
          .forEach(id -> drops.putIfAbsent(id, script.timeMicros() + 1));
    }

    return views.values().stream()
        .map(
            view ->
                new AuditedView(
                    view,
                    view.newest()
                        .shape()
                        .outline(
                            view.name(), view.id(), view.sinceMicros(), newest.schema().fields()),
                    lastEnds.getOrDefault(view.id(), Micros.NEVER),
                    drops.getOrDefault(view.id(), Micros.NEVER),
                    new ViewJson(view.newest())))
        .toList();
  }

  boolean isNamed(String name) {
    return outline.name().equalsIgnoreCase(name);
  }

  /** Whether that line has the window, the key's size and the values of one of its alerts. */
  boolean mayHave(JsonNode alert, long endMicros) {
    long startMicros = outline.startMicros(endMicros);
    return Math.min(outline.endFrom(endMicros), lastEndMicros) == endMicros
        && alert.path("key").size() == outline.keyColumns().size()
        && IntStream.range(0, outline.keyColumns().size())
            .filter(place -> outline.keyColumns().get(place).type() != Field.Type.STRING)
            .allMatch(place -> alert.path("key").path(place).asText().matches("-?\\d+"))
        && alert.path("values").size() == outline.valueNames().size()
        && outline.valueNames().stream().allMatch(alert.path("values")::has)
        && alert.path("window_start").asLong() == startMicros
        && alert.path("partial").asBoolean() == (startMicros < outline.sinceMicros());
  }

  /** The ends of its windows. */
  Ranges life() {
    long firstEnd = Math.min(outline.firstEndMicros(), lastEndMicros);
    return Ranges.of(Math.max(firstEnd, outline.sinceMicros() + 1), Micros.NEVER)
        .within(Micros.BEGINNING, Math.min(lastEndMicros + 1, droppedMicros));
  }

  /** The ends of the windows whose alerts depend on those times, give or take a margin. */
  Ranges endsNeeding(Ranges times, long marginMicros) {
    long reachMicros = outline.sizeMicros() + outline.stepMicros() + marginMicros;
    return new Ranges(
        times.within(outline.sinceMicros(), Micros.NEVER).list().stream()
            .map(range -> new Range(range.from() - marginMicros, range.until() + reachMicros))
            .toList());
  }

  String toJson(ViewResult alert) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = AuditCommand.JSON.createGenerator(text)) {
      format.write(out, alert, outline.sinceMicros(), 0);
    }
    return text.toString();
  }
}
