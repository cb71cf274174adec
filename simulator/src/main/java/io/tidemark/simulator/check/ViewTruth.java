package io.tidemark.simulator.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Names;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one saved view should give, by brute force. */
final class ViewTruth {
  record Version(int number, ModelView model) {}

  /** The last window of a view whose raised keys are taken over or cleared. */
  record LastWindow(ViewTruth view, long endMicros) {
    AlertGrade gradeOf(List<Object> key) {
      return view.result(key, endMicros).grade();
    }
  }

  /** Each grades the windows that end after its time. The view has none before the first. */
  private final NavigableMap<Long, Version> versions;

  /** By key, in the contract's order. */
  private final Map<List<Object>, List<Event>> events = new TreeMap<>(ViewTruth::compareKeys);

  /** How surely each event passes the subquery, if there is one. */
  private final IdentityHashMap<Event, AlertGrade> passing = new IdentityHashMap<>();

  /** As if the view never ended. */
  final NavigableMap<Long, List<ViewResult>> alerts = new TreeMap<>();

  /** In a view of single events, the key of PARTITION BY for each alert's own. */
  final Map<ViewKey, ViewKey> keysOfEvents = new HashMap<>();

  final long id;
  final long sinceMicros;

  @Nullable LastWindow inherited;

  /** By the end of its closing alerts, wherever a statement has put that. */
  final Map<Long, LastWindow> cleared = new TreeMap<>();

  /** By the same ends. If a loss undoes that statement, the view may get later versions. */
  private final Map<Long, Version> closingVersions = new TreeMap<>();

  /** As those, but as its owners give them: its own, if it has no window. */
  private final Map<Long, Version> ownersClosingVersions = new TreeMap<>();

  private final Set<Long> crossedEnds = new TreeSet<>();

  ViewTruth(long id, NavigableMap<Long, Version> versions, long sinceMicros, List<Event> counted) {
    this.id = id;
    this.versions = versions;
    this.sinceMicros = sinceMicros;
    ModelView.Exists exists = first().exists();
    Map<String, List<Event>> byKey =
        exists == null ? Map.of() : counted.stream().collect(Collectors.groupingBy(Event::key));
    for (Event event : counted) {
      if (exists != null) {
        passing.put(event, exists.grade(event, requireNonNull(byKey.get(event.key()))));
      }
      if (isTaken(event)) {
        first()
            .keyOf(event)
            .ifPresent(key -> events.computeIfAbsent(key, unused -> new ArrayList<>()).add(event));
      }
    }
    events.forEach(isPerEvent() ? this::judgeEach : this::findAlerts);
    if (isPerEvent()) {
      sortEventsAlerts();
    }
  }

  boolean isPerEvent() {
    return first().rangeMicros() != null;
  }

  /**
   * Beside a frame, a subquery is in the outer WHERE, so an authorization that fails it is still a
   * member.
   */
  private boolean isTaken(Event event) {
    if (!isPerEvent()) {
      return event.savedStamp().midpoint() >= sinceMicros && passes(event) != AlertGrade.NONE;
    }
    return event.savedStamp().latest() >= sinceMicros
        && (first().exists() == null || event.kind() != Kind.SIGNAL);
  }

  private void judgeEach(List<Object> key, List<Event> own) {
    for (Event event : own) {
      judge(key, event, own, first().endFrom(event.savedStamp().latest() + 1));
    }
  }

  /** A view of windows takes over at that end, and would not have those stamps in any value. */
  void judgeCrossing(long end) {
    if (!crossedEnds.add(end)) {
      return;
    }
    events.forEach(
        (key, own) -> {
          List<Event> begun =
              own.stream().filter(one -> one.savedStamp().earliest() < end).toList();
          begun.stream()
              .filter(one -> one.savedStamp().midpoint() < end && end <= one.savedStamp().latest())
              .forEach(event -> judge(key, event, begun, end));
        });
    sortEventsAlerts();
  }

  private void judge(List<Object> key, Event event, List<Event> own, long end) {
    if (end >= firstEnd()) {
      Version version = requireNonNull(versions.lowerEntry(end)).getValue();
      ViewResult result =
          new ModelEventView(version.model(), requireNonNull(first().rangeMicros()))
              .result(event, own, passes(event), version.number())
              .cutAt(end);
      if (result.grade() != AlertGrade.NONE) {
        alerts.computeIfAbsent(end, unused -> new ArrayList<>()).add(result);
        keysOfEvents.put(result.key(), ViewKey.of(key));
      }
    }
  }

  private void sortEventsAlerts() {
    for (List<ViewResult> ofStep : alerts.values()) {
      ofStep.sort(Comparator.comparing(one -> one.key().values(), ViewTruth::compareKeys));
    }
  }

  ModelView first() {
    return versions.firstEntry().getValue().model();
  }

  AlertGrade passes(Event event) {
    return passing.getOrDefault(event, AlertGrade.CERTAIN);
  }

  long firstEnd() {
    return first().endFrom(versions.firstKey() + 1);
  }

  List<Event> eventsOf(List<Object> key) {
    return events.getOrDefault(key, List.of());
  }

  Version versionAt(long end) {
    return requireNonNull(versions.lowerEntry(first().endFrom(end))).getValue();
  }

  ViewResult result(List<Object> key, long end) {
    Version version = versionAt(end);
    return version
        .model()
        .result(key, eventsOf(key), this::passes, end)
        .with(new ViewResult.Origin(version.number(), first().valueNames(), false));
  }

  Stream<ViewResult> raisedAt(long end) {
    return events.keySet().stream()
        .map(key -> result(key, end))
        .filter(one -> one.grade() != AlertGrade.NONE);
  }

  void clearAt(long end, LastWindow last, Version version, Version ofOwners) {
    ownersClosingVersions.put(end, ofOwners);
    cleared.put(end, last);
    closingVersions.put(end, version);
  }

  /** Whether that copy is of that key, if it counts. */
  boolean takes(Event copy, List<Object> key) {
    return copy.savedStamp().midpoint() >= sinceMicros
        && first().keyOf(copy).equals(Optional.of(key));
  }

  /**
   * Whether those events give that provisional result. It has the grade of the version that it
   * names, since a later one may still come to own its window.
   */
  boolean mayGive(ViewResult got, List<Event> some) {
    ViewResult plain = first().result(got.key().values(), some, got.endMicros());
    List<Version> named =
        versions.values().stream().filter(one -> one.number() == got.version()).toList();
    return plain.values().equals(got.values())
        && named.stream()
            .allMatch(
                one ->
                    one.model().result(got.key().values(), some, got.endMicros()).grade()
                        == got.grade());
  }

  ViewResult closingAlert(List<Object> key, long end) {
    return closingAlert(key, end, requireNonNull(closingVersions.get(end)));
  }

  /** What a subscription must make of an owner's alert. */
  ViewResult asFollowed(ViewResult given) {
    long end = given.endMicros();
    Version version = ownersClosingVersions.get(end);
    List<Object> key = given.key().values();
    return version != null && given.equals(closingAlert(key, end, version).with(given.status()))
        ? closingAlert(key, end).with(given.status())
        : given;
  }

  private ViewResult closingAlert(List<Object> key, long end, Version version) {
    return version
        .model()
        .result(key, List.of(), this::passes, end)
        .with(new ViewResult.Origin(version.number(), version.model().valueNames(), true));
  }

  /** Its first alerts become changes from the grades in that window. */
  void takeOver(LastWindow last) {
    inherited = last;
    alerts.put(firstEnd(), changesFrom(last, firstEnd()));
  }

  /** From the grades in that window, or from none, to those at that end. */
  private List<ViewResult> changesFrom(@Nullable LastWindow last, long end) {
    return Stream.concat(
            events.keySet().stream(),
            last == null ? Stream.of() : last.view().events.keySet().stream())
        .distinct()
        .sorted(ViewTruth::compareKeys)
        .filter(
            key -> result(key, end).grade() != (last == null ? AlertGrade.NONE : last.gradeOf(key)))
        .map(key -> result(key, end))
        .toList();
  }

  List<ViewResult> closingAlerts(long end) {
    LastWindow last = requireNonNull(cleared.get(end));
    return last.view().events.keySet().stream()
        .filter(key -> last.gradeOf(key) != AlertGrade.NONE)
        .map(key -> closingAlert(key, end))
        .toList();
  }

  /** Those of a last window that ends there, within a step. */
  List<ViewResult> alertsOfCut(long end) {
    long previous = first().endFrom(end) - first().stepMicros();
    return changesFrom(previous >= firstEnd() ? new LastWindow(this, previous) : inherited, end);
  }

  /** Tries the key in every window that one of its events touches, and in the one after those. */
  private void findAlerts(List<Object> key, List<Event> own) {
    long step = first().stepMicros();
    Set<Long> ends = new TreeSet<>();
    for (Event event : own) {
      long end = Math.max(firstEnd(), first().endFrom(event.savedStamp().earliest() + 1));
      for (; end <= event.savedStamp().latest() + first().sizeMicros() + step; end += step) {
        ends.add(end);
      }
    }
    AlertGrade before = AlertGrade.NONE;
    for (long end : ends) {
      ViewResult now = result(key, end);
      if (now.grade() != before) {
        alerts.computeIfAbsent(end, unused -> new ArrayList<>()).add(now);
      }
      before = now.grade();
    }
  }

  private static int compareKeys(List<Object> one, List<Object> other) {
    int order = 0;
    for (int i = 0; i < one.size() && order == 0; i++) {
      order =
          one.get(i) instanceof Long number
              ? number.compareTo((Long) other.get(i))
              : Names.ORDER.compare((String) one.get(i), (String) other.get(i));
    }
    return order;
  }
}
