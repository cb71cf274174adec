package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.time.Micros;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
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
public final class EventsAtRisk {
  private record Span(String lane, long fromMicros, long untilMicros) {
    /**
     * It ends with the lane's latest event up to there, which may be earlier, or none. A closed
     * lane's begins after all times.
     */
    boolean mayHaveEvents() {
      return untilMicros != 0 && untilMicros >= fromMicros && fromMicros < Micros.NEVER;
    }
  }

  /** The end of a span that reaches up to the present. */
  private static final long OPEN = Long.MAX_VALUE;

  /** For each lane without a majority, from when its events are at risk. */
  private final Map<String, Long> tails = new TreeMap<>();

  private final Set<Span> history = new TreeSet<>(order());

  /** Whether some node waits for the record of a loss. */
  private boolean unfinished;

  private boolean takesNewIdentity;

  /** What keeps a record from being made, as the node that hears most of the others sees it. */
  private Optional<String> waitsFor = Optional.empty();

  /** How many losses the cluster has accepted, and the windows that those have left incomplete. */
  private int losses;

  private JsonNode incomplete = MembersClient.JSON.createArrayNode();

  /**
   * Every node judges all lanes. The one that has the newest records and heard the most knows best.
   */
  static EventsAtRisk of(List<JsonNode> answers) {
    var risk = new EventsAtRisk();
    answers.stream()
        .min(
            Comparator.comparingInt((JsonNode answer) -> -answer.path("losses").asInt())
                .thenComparingInt(answer -> answer.get("unheard").size())
                .thenComparingInt(answer -> -answer.get("at_risk").size())
                .thenComparing(answer -> !answer.hasNonNull("waits_for")))
        .ifPresent(risk::take);
    return risk;
  }

  private void take(JsonNode answer) {
    for (Span span : spans(answer).toList()) {
      if (span.untilMicros() == OPEN) {
        tails.put(span.lane(), span.fromMicros());
      } else {
        history.add(span);
      }
    }
    unfinished = answer.path("unfinished").asBoolean();
    takesNewIdentity = answer.path("new_identity").asBoolean();
    waitsFor = Optional.ofNullable(answer.path("waits_for").textValue());
    losses = answer.path("losses").asInt();
    incomplete = answer.path("incomplete");
  }

  void addAll(EventsAtRisk other) {
    other.tails.forEach((lane, fromMicros) -> tails.merge(lane, fromMicros, Math::min));
    history.addAll(other.history);
    if (other.losses > losses) {
      losses = other.losses;
      incomplete = other.incomplete;
    }
  }

  public boolean isEmpty() {
    return tails.isEmpty() && history.isEmpty();
  }

  /** The hour from which on the newest events are at risk, if they are. */
  public Optional<Instant> firstHour() {
    return tails.values().stream()
        .min(Long::compare)
        .map(micros -> time(micros).truncatedTo(ChronoUnit.HOURS));
  }

  public Set<String> lanes() {
    return all().map(Span::lane).collect(Collectors.toCollection(TreeSet::new));
  }

  boolean sharesALaneWith(EventsAtRisk other) {
    return !Collections.disjoint(lanes(), other.lanes());
  }

  public boolean isUnfinished() {
    return unfinished;
  }

  public boolean takesNewIdentity() {
    return takesNewIdentity;
  }

  Optional<String> waitsFor() {
    return waitsFor;
  }

  public int losses() {
    return losses;
  }

  /** What the accepted losses mean for readers. */
  String describeIncomplete() {
    if (incomplete.isEmpty()) {
      return "No window lacks an event, so all stay final.";
    }
    return incomplete
        .valueStream()
        .map(
            windows ->
                "%n  from %s until %s"
                    .formatted(
                        start(windows.get("from").asLong()), time(windows.get("until").asLong())))
        .collect(Collectors.joining("", "These windows are incomplete:", ""));
  }

  Set<String> lanesWithoutMajority() {
    return tails.keySet();
  }

  /** If not, only entries without events are lost. That still takes a record. */
  public boolean hasEvents() {
    return all().anyMatch(Span::mayHaveEvents);
  }

  /** A line for each lane and span of time that may have events, each after a line break. */
  public String describe() {
    return all()
        .filter(Span::mayHaveEvents)
        .map(span -> "%n  the lane of %s, %s".formatted(span.lane(), times(span)))
        .distinct()
        .collect(Collectors.joining());
  }

  private static String start(long micros) {
    return micros == 0 ? "the beginning" : time(micros).toString();
  }

  private static String times(Span span) {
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
    outcome.put("losses", losses).set("incomplete", incomplete);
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
