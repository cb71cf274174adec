package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cluster.EventShape;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Field;
import io.tidemark.history.Ranges;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.views.expr.Exact;
import io.tidemark.wire.WireWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's file of alerts, held to those that the logs give. It must have each alert of the
 * views that it names exactly once, whichever statement made them. Where the audit's time has no
 * end, the subscriber may have stopped at its last alert, and likewise at the start.
 */
final class ReceivedAlerts {
  private record Alert(int view, ViewResult result) {}

  private static final Comparator<Alert> ORDER =
      Comparator.<Alert>comparingLong(alert -> alert.result().endMicros())
          .thenComparingInt(Alert::view)
          .thenComparing(alert -> alert.result().key());

  /** Before 0.4.0 a view's streams ended when it was dropped, without the alerts on their way. */
  private static final long ON_THEIR_WAY_MICROS = 3 * Micros.SECOND;

  private final Path file;
  private final List<AuditedView> views;
  private final AlertScope scope;
  private final Settings settings;
  private final AuditFindings findings;
  private final ExternalSorter.Source sorted;

  /** By the view's name, of all the file's alerts, whichever part of the audit has them. */
  private final Map<String, Alert> firsts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, Alert> lasts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** By the view's id. */
  private final Map<Long, Alert> lastsBeforeDrop = new HashMap<>();

  /**
   * Lines of the window that a view shares with its successor, where either may have given them,
   * since releases before 0.4.0 wrote no version. Each is the list of its readings, and stands
   * under each of those until one is expected.
   */
  private final Map<Alert, List<List<Alert>>> ambiguous = new LinkedHashMap<>();

  private List<Ranges> decided = List.of();
  private @Nullable Alert next;
  private @Nullable Alert previous;
  private long compared;

  /** {@code views} are those of {@code all} that the audit computes. */
  ReceivedAlerts(
      Path file,
      List<AuditedView> all,
      List<AuditedView> views,
      AlertScope scope,
      Settings settings,
      ExternalSorter sorter,
      AuditFindings findings)
      throws IOException {
    this.file = file;
    this.views = views;
    this.scope = scope;
    this.settings = settings;
    this.findings = findings;
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new SetupException("Can't read " + file + ".");
    }
    long number = 1;
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line; (line = lines.readLine()) != null; number++) {
        if (!line.isBlank()) {
          add(AuditCommand.JSON.readTree(line), all, sorter);
        }
      }
    } catch (JacksonException | CharacterCodingException | IllegalArgumentException e) {
      throw new SetupException(
          "Line %d of %s is not an alert as `tidemark views alerts --json` prints it."
              .formatted(number, file),
          e);
    }
    sorted = sorter.sorted();
    advance();
  }

  private void add(JsonNode json, List<AuditedView> all, ExternalSorter sorter) throws IOException {
    String name = json.required("view").asText();
    long endMicros = json.has("id") ? endOfEvent(json, name, all) : whole(json, "window_end");
    List<AuditedView> alive =
        all.stream()
            .filter(one -> one.isNamed(name) && one.life().contains(endMicros))
            .filter(one -> json.has("id") == (one.outline().perEvent() != null))
            .toList();
    if (alive.isEmpty()) {
      if (scope.hasEnd(endMicros)) {
        findings.alertDifference(file.toString(), "no such view had that window: " + json);
      }
      return;
    }
    List<AuditedView> fitting = alive.stream().filter(one -> one.mayHave(json, endMicros)).toList();
    List<AuditedView> owners = fitting.isEmpty() ? alive.subList(0, 1) : fitting;
    List<Alert> readings = new ArrayList<>();
    for (AuditedView owner : owners) {
      readings.add(new Alert(views.indexOf(owner), parse(json, endMicros, owner)));
    }
    AuditedView view = owners.get(0);
    Alert alert = readings.get(0);
    firsts.merge(name, readings.get(readings.size() - 1), BinaryOperator.minBy(ORDER));
    lasts.merge(name, alert, BinaryOperator.maxBy(ORDER));
    lastsBeforeDrop.merge(view.outline().id(), alert, BinaryOperator.maxBy(ORDER));
    List<Object> key = alert.result().key().values();
    if (alert.view() >= 0 && scope.hasEnd(endMicros) && scope.hasKey(alert.result().ownKey())) {
      if (readings.size() > 1) {
        readings.forEach(
            one -> ambiguous.computeIfAbsent(one, unused -> new ArrayList<>()).add(readings));
        return;
      }
      if ((!json.has("id")
              && whole(json, "window_start") != view.outline().startMicros(alert.result()))
          || json.path("partial").asBoolean() != view.outline().isPartial(alert.result())) {
        report("it has " + json + ", but that window makes it ", alert);
      }
      SortKey row = new SortKey().number(endMicros).number(alert.view());
      for (Object value : key) {
        row = value instanceof Long whole ? row.number(whole) : row.text((String) value);
      }
      ViewResult result = alert.result();
      result.writeTo(result.origin().writeTo(row.tail().varint(result.status().ordinal())));
      sorter.add(row);
    }
  }

  /** That of the window with its {@code latest}, unless its version has ended within its stamp. */
  private long endOfEvent(JsonNode json, String name, List<AuditedView> all) {
    long midpoint = new Stamp(whole(json, "earliest"), whole(json, "latest")).midpoint();
    return all.stream()
        .filter(one -> one.isNamed(name) && midpoint < one.crossingMicros())
        .filter(one -> one.originAt(one.crossingMicros()).version() == json.path("version").asInt())
        .mapToLong(AuditedView::crossingMicros)
        .reduce(settings.windowOf(whole(json, "latest")) + settings.windowMicros(), Math::min);
  }

  private static long whole(JsonNode json, String name) {
    return Long.parseLong(json.required(name).asText());
  }

  private static JudgedEvent parseEvent(JsonNode json, EventShape shape) {
    Map<String, @Nullable String> texts = new LinkedHashMap<>();
    for (String name : shape.textNames()) {
      texts.put(name, json.required("values").required(name).required("value").textValue());
    }
    return new JudgedEvent(
        text(json.required("id")),
        text(json.required("key")),
        text(json.required("kind")),
        new Stamp(whole(json, "earliest"), whole(json, "latest")),
        texts);
  }

  private static String text(JsonNode part) {
    String text = part.asText();
    if (text.indexOf(0) >= 0 || WireWriter.utf8(text).length > Field.MAX_TEXT_BYTES) {
      throw new IllegalArgumentException("The view has no such key.");
    }
    return text;
  }

  private static ViewKey parseKey(JsonNode json, ViewOutline view) {
    if (json.size() != view.keyColumns().size()) {
      throw new IllegalArgumentException("The view has no such key.");
    }
    List<Object> key = new ArrayList<>();
    for (Field column : view.keyColumns()) {
      String text = text(json.required(key.size()));
      key.add(column.type() == Field.Type.STRING ? text : (Object) Long.valueOf(text));
    }
    return ViewKey.of(key);
  }

  /** Numbers may be strings, as keys are in Kafka's records. */
  private static ViewResult parse(JsonNode json, long endMicros, AuditedView owner) {
    ViewOutline view = owner.outline();
    JudgedEvent event = view.perEvent() == null ? null : parseEvent(json, view.perEvent());
    List<Bounds> values = new ArrayList<>();
    ViewResult.Origin origin = owner.originAt(endMicros);
    for (String name : origin.valueNames()) {
      JsonNode bounds = json.required("values").required(name);
      values.add(
          new Bounds(number(bounds, "value"), number(bounds, "low"), number(bounds, "high")));
    }
    return new ViewResult(
        event == null ? parseKey(json.required("key"), view) : event.place(),
        endMicros,
        Status.valueOf(json.required("status").asText().toUpperCase(Locale.ROOT)),
        AlertGrade.valueOf(json.required("grade").asText().toUpperCase(Locale.ROOT)),
        values,
        new ViewResult.Origin(
            json.path("version").asInt(origin.version()),
            origin.valueNames(),
            json.path("closing").asBoolean()),
        event);
  }

  private static @Nullable BigDecimal number(JsonNode json, String name) {
    JsonNode number = json.required(name);
    if (number.isNull()) {
      return null;
    }
    return number.isDouble()
        ? Exact.significant(number.decimalValue())
        : new BigDecimal(number.asText());
  }

  /** An empty file claims that no view had an alert. */
  boolean follows(int view) {
    return firsts.isEmpty() || firsts.containsKey(views.get(view).outline().name());
  }

  /** Only the alerts with these ends, for each view, are compared. */
  void limitTo(List<Ranges> ends) {
    decided = ends;
  }

  /** Takes the logs' alerts, in order. */
  void expect(int view, ViewResult result) throws IOException {
    Alert expected = new Alert(view, result);
    while (next != null && ORDER.compare(next, expected) < 0) {
      reject(next);
    }
    if (next != null && ORDER.compare(next, expected) == 0) {
      compared++;
      if (!next.equals(expected)) {
        report("it has " + toJson(next) + ", but the logs give ", expected);
      }
      advance();
    } else if (takeAmbiguous(expected)) {
      compared++;
    } else if (isOwed(expected) && wasOnItsWay(expected)) {
      findings.note(
          "%s lacks alerts of the last %d s before %s was dropped, at %d. No stream need have had them."
              .formatted(
                  file,
                  ON_THEIR_WAY_MICROS / Micros.SECOND,
                  views.get(view).outline().name(),
                  views.get(view).droppedMicros()));
    } else if (isOwed(expected)) {
      report("it lacks ", expected);
    }
  }

  /** Returns how many of the file's alerts were compared. */
  long finish() throws IOException {
    while (next != null) {
      reject(next);
    }
    for (Alert alert : ambiguous.keySet()) {
      while (takeAmbiguous(alert)) {
        reportSurplus(alert);
      }
    }
    return compared;
  }

  private boolean takeAmbiguous(Alert alert) {
    List<List<Alert>> lines = ambiguous.getOrDefault(alert, List.of());
    if (lines.isEmpty()) {
      return false;
    }
    List<Alert> readings = lines.get(0);
    readings.forEach(one -> requireNonNull(ambiguous.get(one)).remove(readings));
    return true;
  }

  private boolean isOwed(Alert alert) {
    String name = views.get(alert.view()).outline().name();
    Alert first = firsts.get(name);
    Alert last = lasts.get(name);
    if (first == null || last == null) {
      return firsts.isEmpty();
    }
    return (scope.whole().fromMicros() > Micros.BEGINNING || ORDER.compare(alert, first) > 0)
        && (scope.whole().toMicros() < Micros.NEVER || ORDER.compare(alert, last) < 0);
  }

  private boolean wasOnItsWay(Alert alert) {
    AuditedView view = views.get(alert.view());
    Alert last = lastsBeforeDrop.get(view.outline().id());
    return alert.result().endMicros() >= view.droppedMicros() - ON_THEIR_WAY_MICROS
        && (last == null || ORDER.compare(alert, last) > 0);
  }

  private void reject(Alert alert) throws IOException {
    reportSurplus(alert);
    advance();
  }

  private void reportSurplus(Alert alert) throws IOException {
    if (decided.get(alert.view()).contains(alert.result().endMicros())) {
      compared++;
      report(alert.equals(previous) ? "it repeats " : "the logs do not give ", alert);
    }
  }

  private void report(String what, Alert alert) throws IOException {
    findings.alertDifference(file.toString(), what + toJson(alert));
  }

  private String toJson(Alert alert) throws IOException {
    return views.get(alert.view()).toJson(alert.result());
  }

  private void advance() throws IOException {
    previous = next;
    byte[] row = sorted.next();
    next = row == null ? null : decode(new SortKey.Fields(row));
  }

  private Alert decode(SortKey.Fields in) {
    in.number();
    int view = (int) in.number();
    for (Field.Type type : views.get(view).keyTypes()) {
      if (type == Field.Type.STRING) {
        in.skipText();
      } else {
        in.number();
      }
    }
    return new Alert(
        view,
        ViewResult.read(
            in.tail(), in.tail().oneOf(Status.values()), ViewResult.Origin.read(in.tail())));
  }
}
