package io.tidemark.simulator.check;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A {@link ModelView} that gives a result for each event: its groups are PARTITION BY, and its
 * HAVING and its subquery are the outer WHERE. It also selects the event's device and amount.
 *
 * @param rangeMicros 0 if it has only a WHERE
 */
record ModelEventView(ModelView view, long rangeMicros) {
  String sql() {
    String begin = "CREATE OR REPLACE VIEW " + view.name() + " AS SELECT device, amount";
    String subquery = view.exists() == null ? "" : view.exists().condition();
    if (rangeMicros == 0) {
      return begin + " FROM events a WHERE " + view.where().sql() + subquery;
    }
    List<ModelView.Sum> all =
        Stream.concat(
                view.aggregates().stream(),
                view.having().stream().flatMap(List::stream).map(ModelView.Limit::of))
            .toList();
    String rule =
        view.having().stream()
            .map(
                limits ->
                    limits.stream()
                        .map(
                            one ->
                                "a"
                                    + all.indexOf(one.of())
                                    + (one.isAbove() ? " > " : " <= ")
                                    + one.limit())
                        .collect(Collectors.joining(" AND ")))
            .collect(Collectors.joining(" OR "));
    return "%s, %s FROM (SELECT *, %s FROM events WHERE %s%s WINDOW w AS (PARTITION BY %s ORDER BY event_time RANGE %s PRECEDING)) a WHERE (%s)%s"
        .formatted(
            begin,
            String.join(", ", view.valueNames()),
            IntStream.range(0, all.size())
                .mapToObj(i -> all.get(i).sql() + " OVER w AS a" + i)
                .collect(Collectors.joining(", ")),
            view.where().sql(),
            view.exists() == null ? "" : " AND kind = 'authorization'",
            view.groups().stream().map(ModelView.Column::sql).collect(Collectors.joining(", ")),
            ModelView.interval(rangeMicros),
            rule.isEmpty() ? "TRUE" : rule,
            subquery);
  }

  /**
   * An event's final.
   *
   * @param peers all of its key's events that the view takes
   * @param passes how surely it passes the subquery
   */
  ViewResult result(Event event, List<Event> peers, AlertGrade passes, int version) {
    Stamp e = event.savedStamp();
    List<Event> near =
        rangeMicros == 0
            ? List.of()
            : peers.stream()
                .filter(
                    f ->
                        f.savedStamp().earliest() <= e.latest()
                            && f.savedStamp().latest() >= e.earliest() - rangeMicros)
                .toList();
    Function<ModelView.Sum, ModelAggregate> inFrame =
        one ->
            new ModelAggregate(
                one,
                near,
                f ->
                    f.equals(event)
                        || (f.savedStamp().latest() <= e.earliest()
                            && f.savedStamp().earliest() >= e.latest() - rangeMicros),
                f ->
                    f.savedStamp().midpoint() <= e.midpoint()
                        && f.savedStamp().midpoint() >= e.midpoint() - rangeMicros);
    AlertGrade grade = view.grade(inFrame).filter(own -> own.compareTo(passes) < 0).orElse(passes);
    Bounds amount =
        event.kind() == Kind.SIGNAL
            ? Bounds.NULL
            : Bounds.of(event.amount(), event.amount(), event.amount());
    return new ViewResult(
        new JudgedEvent(
            event.id(),
            event.key(),
            Settings.DEFAULTS.nameOf(event.kind()),
            e,
            Collections.singletonMap("device", event.device())),
        view.endFrom(e.latest() + 1),
        Status.FINAL,
        grade,
        Stream.concat(
                Stream.of(amount),
                view.aggregates().stream().map(inFrame).map(ModelAggregate::bounds))
            .toList(),
        new ViewResult.Origin(
            version,
            Stream.concat(Stream.of("amount"), view.valueNames().stream()).toList(),
            false));
  }
}
