package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.views.LiveView;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that are raised in an ended view's last window, and the alerts that follow from them.
 * Views with the same key have the same owners, so all of this is local. Each method is a job that
 * makes one page of the keys {@code after} one, or nothing if a shard has been closed meanwhile.
 */
record RaisedKeys(ViewPlan plan, ViewShard shard, long pageBytes) {
  /** The alerts by which that view closes them. It is this one, or a later one without windows. */
  Optional<Answer.ViewResults> close(ViewPlan closer, @Nullable ViewKey after) throws IOException {
    long endMicros = requireNonNull(plan.heir).endMicros();
    LiveView closing = closer.hasWindows() ? plan.closingAs() : closer.live;
    return page(plan, shard.raised(), plan.lastEndMicros, after)
        .map(
            raised ->
                answer(
                    raised.results().stream()
                        .map(one -> closing.closingAlert(one.key(), endMicros))
                        .toList(),
                    endMicros,
                    raised.next().after()));
  }

  /**
   * The alerts of that view's first window. Its own log has each key that is raised there, so a key
   * that is only in this one has fallen to {@code none}.
   */
  Optional<Answer.ViewResults> handOver(
      ViewContext context, ViewPlan heir, ViewShard heirs, @Nullable ViewKey after)
      throws IOException {
    long endMicros = heir.outline.firstEndMicros();
    Optional<Answer.ViewResults> before = page(plan, shard.raised(), plan.lastEndMicros, after);
    Optional<Answer.ViewResults> now = page(heir, heirs.alerts(), endMicros, after);
    if (before.isEmpty() || now.isEmpty()) {
      return Optional.empty();
    }
    ViewKey last =
        Stream.of(before.get(), now.get())
            .flatMap(page -> Stream.ofNullable(page.next().after()))
            .min(Comparator.naturalOrder())
            .orElse(null);
    NavigableMap<ViewKey, ViewResult> alerts = upTo(last, now.get());
    NavigableMap<ViewKey, ViewResult> raised = upTo(last, before.get());
    List<ViewKey> fallen =
        raised.keySet().stream().filter(key -> !alerts.containsKey(key)).toList();
    raised.forEach(
        (key, old) ->
            alerts.computeIfPresent(key, (same, one) -> one.grade() == old.grade() ? null : one));
    Optional<List<ViewResult>> counted =
        KeyReader.results(context, heir, heirs.store(), fallen, endMicros, endMicros);
    counted.ifPresent(results -> results.forEach(one -> alerts.put(one.key(), one)));
    return counted.map(any -> heir.fromLog(answer(List.copyOf(alerts.values()), endMicros, last)));
  }

  private Optional<Answer.ViewResults> page(
      ViewPlan of, AlertLog alerts, long endMicros, @Nullable ViewKey after) throws IOException {
    return alerts.page(
        of.live,
        new AlertPosition(endMicros, after),
        AlertPosition.before(endMicros + 1),
        pageBytes);
  }

  private static NavigableMap<ViewKey, ViewResult> upTo(
      @Nullable ViewKey last, Answer.ViewResults page) {
    NavigableMap<ViewKey, ViewResult> byKey = new TreeMap<>();
    page.results().stream()
        .filter(one -> last == null || one.key().compareTo(last) <= 0)
        .forEach(one -> byKey.put(one.key(), one));
    return byKey;
  }

  private static Answer.ViewResults answer(
      List<ViewResult> alerts, long endMicros, @Nullable ViewKey last) {
    AlertPosition next =
        last == null ? AlertPosition.before(endMicros + 1) : new AlertPosition(endMicros, last);
    return new Answer.ViewResults(Status.FINAL, alerts, next, 0);
  }
}
