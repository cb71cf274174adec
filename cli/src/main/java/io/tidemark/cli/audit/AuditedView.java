package io.tidemark.cli.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Field;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.result.Heir;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.result.ViewWindows;
import io.tidemark.time.Micros;
import io.tidemark.views.LiveView;
import io.tidemark.views.LiveViews;
import io.tidemark.views.ViewJson;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A view that a cluster has, or once had.
 *
 * @param lastEndMicros where its last window ends, or never
 * @param crossingMicros as {@link Schema.EndedView#crossingMicros}
 * @param closingMicros the end of its closing alerts, or never
 * @param closingOrigin that of those alerts, if it has any
 * @param droppedMicros when a DROP by a release before 0.4.0 cut its streams short, or never
 * @param heir where its raised keys go
 */
record AuditedView(
    LiveView live,
    ViewOutline outline,
    long lastEndMicros,
    long crossingMicros,
    long closingMicros,
    ViewResult.@Nullable Origin closingOrigin,
    long droppedMicros,
    @Nullable Heir heir) {
  /** In the order of their making. */
  static List<AuditedView> allOf(Layout newest) {
    Schema schema = newest.schema();
    long never = Micros.NEVER;
    Map<Long, AuditedView> all = new TreeMap<>();
    for (Schema.SavedView view : schema.views()) {
      all.put(view.id(), of(schema, view, never, null, never, null));
    }
    for (Schema.EndedView old : schema.ended()) {
      Heir closing = schema.clearedBy(old).flatMap(one -> Heir.of(schema, one)).orElse(null);
      Heir heir = Heir.of(schema, old).orElse(null);
      all.put(old.view().id(), of(schema, old.view(), old.lastEndMicros(), closing, never, heir));
    }
    for (Schema.EndedView old : schema.forgotten()) {
      all.put(
          old.view().id(),
          of(schema, old.view(), old.lastEndMicros(), null, old.untilMicros() + 1, null));
    }
    return List.copyOf(all.values());
  }

  private static AuditedView of(
      Schema schema,
      Schema.SavedView view,
      long lastEnd,
      @Nullable Heir closing,
      long dropped,
      @Nullable Heir heir) {
    Schema.SavedView closingAs = closing == null ? null : closing.closingAs();
    return new AuditedView(
        new LiveViews().decode(view),
        ViewOutline.of(schema, view),
        lastEnd,
        schema.ended(view.id()).map(Schema.EndedView::crossingMicros).orElse(Micros.BEGINNING),
        closing == null ? Micros.NEVER : closing.endMicros(),
        closingAs == null ? null : new LiveViews().decode(closingAs).closingOrigin(),
        dropped,
        heir);
  }

  /** That of its alerts with that end. */
  ViewResult.Origin originAt(long endMicros) {
    return closingOrigin != null && endMicros == closingMicros
        ? closingOrigin
        : live.originAt(outline.endFrom(endMicros));
  }

  /** Those of its results' keys. */
  List<Field.Type> keyTypes() {
    return outline.perEvent() != null
        ? JudgedEvent.PLACE_TYPES
        : outline.keyColumns().stream().map(Field::type).toList();
  }

  boolean hasSubqueries() {
    return live.revisions().stream().anyMatch(one -> !one.view().subqueries().isEmpty());
  }

  boolean isNamed(String name) {
    return outline.name().equalsIgnoreCase(name);
  }

  /**
   * Whether that line has the version, the window, the key's size and the values of one of its
   * alerts.
   */
  boolean mayHave(JsonNode alert, long endMicros) {
    long startMicros = outline.startMicros(endMicros);
    return Math.min(outline.endFrom(endMicros), lastEndMicros) == endMicros
        && alert.path("version").asInt(originAt(endMicros).version())
            == originAt(endMicros).version()
        && alert.path("key").size() == outline.keyColumns().size()
        && IntStream.range(0, outline.keyColumns().size())
            .filter(place -> outline.keyColumns().get(place).type() != Field.Type.STRING)
            .allMatch(place -> alert.path("key").path(place).asText().matches("-?\\d+"))
        && alert.path("values").size() == outline.valueNames().size()
        && outline.valueNames().stream().allMatch(alert.path("values")::has)
        && alert.path("window_start").asLong() == startMicros
        && alert.path("partial").asBoolean() == (startMicros < outline.sinceMicros());
  }

  /** The ends of its windows, and of its closing alerts. */
  Ranges life() {
    Ranges windows =
        Ranges.of(new ViewWindows(outline, lastEndMicros).firstEndMicros(), Micros.NEVER)
            .within(Micros.BEGINNING, Math.min(lastEndMicros + 1, droppedMicros));
    return closingMicros == Micros.NEVER ? windows : windows.with(closingMicros, closingMicros + 1);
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
      ViewJson.write(out, outline, alert, 0);
    }
    return text.toString();
  }
}
