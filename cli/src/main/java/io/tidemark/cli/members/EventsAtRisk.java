package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.time.Micros;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The saved events that may be on lost disks alone, from answers to {@code /v1/members/gone}. */
final class EventsAtRisk {
  private record Span(String lane, long fromMicros, long untilMicros) {}

  /** How far around lost older history, and around any withheld window, answers may be refused. */
  private record Margins(long resultsMicros, long lookupsMicros, long absenceMicros) {}

  /** The end of a span that reaches up to the present. */
  private static final long OPEN = Long.MAX_VALUE;

  /** For each lane without a majority, from when its events are at risk. */
  private final Map<String, Long> tails = new TreeMap<>();

  private final Set<Span> history = new TreeSet<>(order());

  /** These lie before the tails, since a lost signal may have paired with earlier events. */
  private long resultsWithheldFromMicros = Micros.NEVER;

  private long lookupsWithheldFromMicros = Micros.NEVER;

  /** They follow from the cluster's settings, so all nodes give the same. */
  private Optional<Margins> margins = Optional.empty();

  /**
   * Only its holders know that a lane has no majority, so all answers count for that. Every node
   * judges older history, and the one that heard most of the others knows best.
   */
  static EventsAtRisk of(List<JsonNode> answers) {
    var risk = new EventsAtRisk();
    answers.stream()
        .flatMap(EventsAtRisk::spans)
        .filter(span -> span.untilMicros() == OPEN)
        .forEach(span -> risk.tails.merge(span.lane(), span.fromMicros(), Math::min));
    answers.stream().min(Comparator.comparingInt(answer -> answer.get("unheard").size())).stream()
        .flatMap(EventsAtRisk::spans)
        .filter(span -> span.untilMicros() != OPEN)
        .forEach(risk.history::add);
    for (JsonNode answer : answers) {
      risk.withholdFrom(
          answer.path("results_withheld_from").asLong(Micros.NEVER),
          answer.path("lookups_withheld_from").asLong(Micros.NEVER));
      if (answer.has("absence_margin")) {
        risk.margins =
            Optional.of(
                new Margins(
                    answer.path("history_results_margin").asLong(),
                    answer.path("history_lookups_margin").asLong(),
                    answer.path("absence_margin").asLong()));
      }
    }
    return risk;
  }

  private void withholdFrom(long resultsMicros, long lookupsMicros) {
    resultsWithheldFromMicros = Math.min(resultsWithheldFromMicros, resultsMicros);
    lookupsWithheldFromMicros = Math.min(lookupsWithheldFromMicros, lookupsMicros);
  }

  void addAll(EventsAtRisk other) {
    other.tails.forEach((lane, fromMicros) -> tails.merge(lane, fromMicros, Math::min));
    history.addAll(other.history);
    margins = margins.or(() -> other.margins);
    withholdFrom(other.resultsWithheldFromMicros, other.lookupsWithheldFromMicros);
  }

  boolean isEmpty() {
    return tails.isEmpty() && history.isEmpty();
  }

  Set<String> lanesWithoutMajority() {
    return tails.keySet();
  }

  /**
   * A line for each lane and span of time, and some for what may be withheld, each after a line
   * break.
   */
  String describe() {
    return all()
            .map(span -> "%n  the lane of %s, %s".formatted(span.lane(), times(span)))
            .distinct()
            .collect(Collectors.joining())
        + withheld()
        + margins.map(this::describe).orElse("");
  }

  private String describe(Margins around) {
    String older =
        history.isEmpty()
            ? ""
            : "%nBefore and after each span that ends, results may be withheld, for any key, for another %d s, and look-ups and lists of pairs for %d s."
                .formatted(seconds(around.resultsMicros()), seconds(around.lookupsMicros()));
    return older.isEmpty() && withheld().isEmpty()
        ? ""
        : older
            + "%nA look-up can't deny an event that was sent within %d s of withheld results."
                .formatted(seconds(around.absenceMicros()));
  }

  private static long seconds(long micros) {
    return (micros + Micros.SECOND - 1) / Micros.SECOND;
  }

  private String withheld() {
    return resultsWithheldFromMicros == Micros.NEVER
        ? ""
        : "%nResults may be withheld, for any key, as far back as %s, and look-ups and lists of pairs as far back as %s."
            .formatted(start(resultsWithheldFromMicros), start(lookupsWithheldFromMicros));
  }

  private static String start(long micros) {
    return micros == 0 ? "the beginning" : time(micros).toString();
  }

  /** A span ends with the lane's latest event up to there, which may be earlier, or none. */
  private static String times(Span span) {
    if (span.untilMicros() == 0 || span.untilMicros() < span.fromMicros()) {
      return "some older entries that had no events";
    } else if (span.fromMicros() >= Micros.NEVER) {
      return "only entries after it was closed, which had no events";
    }
    return "from %s %s"
        .formatted(
            span.fromMicros() == 0 ? "its beginning" : time(span.fromMicros()),
            span.untilMicros() == OPEN ? "on" : "until " + time(span.untilMicros()));
  }

  ObjectNode addTo(ObjectNode outcome) {
    tails.keySet().forEach(outcome.putArray("lanes_without_majority")::add);
    var spans = outcome.putArray("at_risk");
    for (Span span : all().toList()) {
      ObjectNode json = spans.addObject().put("lane", span.lane()).put("from", span.fromMicros());
      if (span.untilMicros() != OPEN) {
        json.put("until", span.untilMicros());
      }
    }
    if (resultsWithheldFromMicros != Micros.NEVER) {
      outcome.put("results_withheld_from", resultsWithheldFromMicros);
      outcome.put("lookups_withheld_from", lookupsWithheldFromMicros);
    }
    margins.ifPresent(
        around ->
            outcome
                .put("history_results_margin", around.resultsMicros())
                .put("history_lookups_margin", around.lookupsMicros())
                .put("absence_margin", around.absenceMicros()));
    return outcome;
  }

  private Stream<Span> all() {
    return Stream.concat(
            history.stream(),
            tails.entrySet().stream().map(tail -> new Span(tail.getKey(), tail.getValue(), OPEN)))
        .sorted(order());
  }

  private static Comparator<Span> order() {
    return Comparator.comparing(Span::lane)
        .thenComparingLong(Span::fromMicros)
        .thenComparingLong(Span::untilMicros);
  }

  private static Stream<Span> spans(JsonNode answer) {
    return answer
        .get("at_risk")
        .valueStream()
        .map(
            json ->
                new Span(
                    json.get("lane").asText(),
                    json.get("from").asLong(),
                    json.path("until").asLong(OPEN)));
  }

  private static Instant time(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
