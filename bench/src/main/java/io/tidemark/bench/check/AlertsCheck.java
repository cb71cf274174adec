package io.tidemark.bench.check;

import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ReceivedAlerts;
import io.tidemark.bench.traffic.EventRows;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.query.AlertPosition;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import io.tidemark.views.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the alerts that came against those that a sample of each view's keys should have. */
final class AlertsCheck {
  private static final long MOST_SAMPLE_BYTES = 2L << 30;

  /** Generous guesses at the heap that a sampled event takes. */
  private static final int ROW_BYTES = 200;

  private static final int OPERAND_BYTES = 50;

  private final Observations seen;
  private final RunPlan plan;
  private final List<ReceivedAlerts.Followed> views;
  private final List<ViewSample> samples;

  AlertsCheck(Observations seen) {
    this.seen = seen;
    plan = seen.plan();
    views = seen.alerts().views();
    samples = views.stream().map(this::emptySample).toList();
  }

  private ViewSample emptySample(ReceivedAlerts.Followed view) {
    View definition = view.definition();
    long bytes = Math.min(MOST_SAMPLE_BYTES, Runtime.getRuntime().maxMemory() / 8) / views.size();
    return new ViewSample(
        definition,
        view.version(),
        view.sinceMicros(),
        received(view),
        plan.workload().rate().highest() * plan.workload().lengthMicros() / Micros.SECOND,
        bytes / (ROW_BYTES + (long) OPERAND_BYTES * definition.aggregates().size()));
  }

  private Stream<ViewResult> received(ReceivedAlerts.Followed view) {
    return view.ends(plan.firstWindow(), plan)
        .mapToObj(end -> seen.alerts().complete(view.name(), end))
        .flatMap(Optional::stream)
        .flatMap(window -> window.alerts().stream());
  }

  /** Takes those of one merchant's events that are filed in the window. Any thread may call it. */
  void add(long window, List<CountedEvent> events) {
    if (samples.isEmpty()) {
      return;
    }
    GeneratedEvent draw = new GeneratedEvent(seen.traffic());
    Function<CountedEvent, @Nullable Object[]> rows =
        event ->
            EventRows.of(
                draw.at(event.serial()).toEvent(), event.midpointMicros(), plan.settings());
    List<List<NearSignals>> signals = new ArrayList<>();
    for (ViewSample sample : samples) {
      signals.add(
          sample.subqueries().stream().map(one -> new NearSignals(one, events, rows)).toList());
    }
    for (CountedEvent event : events) {
      if (plan.settings().windowOf(event.midpointMicros()) == window) {
        @Nullable Object[] columns = rows.apply(event);
        for (int view = 0; view < samples.size(); view++) {
          samples.get(view).offer(event, columns, signals.get(view));
        }
      }
    }
  }

  /**
   * Failures go to the verdict.
   *
   * @param wholeBeforeMicros every event with an earlier midpoint has been added
   */
  CheckStatistics.Alerts finish(long wholeBeforeMicros) {
    long keys = 0;
    long checked = 0;
    for (int place = 0; place < views.size(); place++) {
      ReceivedAlerts.Followed view = views.get(place);
      long before =
          Math.min(
              firstMissingEnd(view), wholeBeforeMicros - plan.settings().maxUncertaintyMicros());
      keys += samples.get(place).keys();
      checked += compare(view, samples.get(place), before);
    }
    return new CheckStatistics.Alerts(
        views.stream().flatMap(this::received).count(), checked, keys);
  }

  private long firstMissingEnd(ReceivedAlerts.Followed view) {
    long[] missing =
        view.ends(plan.firstWindow(), plan)
            .filter(end -> seen.alerts().complete(view.name(), end).isEmpty())
            .toArray();
    seen.failures()
        .add(
            FailureKind.MISSING_FINALS,
            missing.length,
            () ->
                "the alerts of %s at %s s did not reach every subscriber"
                    .formatted(view.name(), (missing[0] - plan.startMicros()) / 1e6));
    return missing.length > 0 ? missing[0] : plan.endMicros() + 1;
  }

  /** Returns how many alerts were right. */
  private long compare(ReceivedAlerts.Followed view, ViewSample sample, long beforeMicros) {
    Predicate<ViewResult> isJudged =
        alert ->
            alert.endMicros() >= view.knownFromMicros()
                && alert.endMicros() < beforeMicros
                && sample.has(sample.keyOf(alert));
    Map<AlertPosition, ViewResult> expected = byPlace(sample.alerts().stream().filter(isJudged));
    Map<AlertPosition, ViewResult> came = byPlace(received(view).filter(isJudged));
    Set<AlertPosition> places = new TreeSet<>(expected.keySet());
    places.addAll(came.keySet());
    long right = 0;
    for (AlertPosition place : places) {
      if (Objects.equals(expected.get(place), came.get(place))) {
        right++;
      } else {
        seen.failures()
            .add(
                FailureKind.WRONG,
                1,
                () ->
                    "an alert of %s should be %s but came as %s"
                        .formatted(view.name(), expected.get(place), came.get(place)));
      }
    }
    return right;
  }

  private static Map<AlertPosition, ViewResult> byPlace(Stream<ViewResult> alerts) {
    return alerts.collect(Collectors.toMap(AlertPosition::behind, alert -> alert));
  }
}
