package io.tidemark.bench.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.result.JudgedEvent;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Stamp;
import io.tidemark.views.Aggregate;
import io.tidemark.views.PerEvent;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Subquery;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All events of some of a view's keys. Keys that have alerted show a wrong alert, however rare
 * alerts are. Keys that are picked by their hash show one that never came. Any thread may add.
 */
final class ViewSample {
  private static final int ALERTED_KEYS = 200;

  /** Each of a key's events is tried against each other. */
  private static final int MOST_ROWS_IN_FRAMES = 1_000;

  private static final Expression EVENT_KEY = new Expression.Column(ViewCatalog.KEY);

  private final View view;
  private final View beforeSubqueries;
  private final List<Subquery> subqueries;
  private final int version;
  private final long sinceMicros;
  private final long mostRows;
  private final double share;
  private final Set<List<Object>> alerted;
  private final Map<List<Object>, List<KeyAlerts.Row>> byKey = new HashMap<>();
  private final Set<List<Object>> tooBusy = ConcurrentHashMap.newKeySet();
  private long rows;

  /** Of the run's {@code events} it keeps {@code mostRows}, by giving up its busiest keys. */
  ViewSample(
      View view,
      int version,
      long sinceMicros,
      Stream<ViewResult> alerts,
      double events,
      long mostRows) {
    if (view.isPerEvent()
        && !view.keys().stream()
            .allMatch(part -> part.equals(EVENT_KEY) || view.texts().contains(part))) {
      throw new IllegalArgumentException(
          "To have its alerts checked, %s must select the strings that it partitions by."
              .formatted(view.name()));
    }
    this.view = view;
    beforeSubqueries = view.withoutSubqueriesInWhere();
    subqueries = view.subqueries();
    this.version = version;
    this.sinceMicros = sinceMicros;
    this.mostRows = mostRows;
    share = mostRows / events / 2;
    alerted =
        alerts
            .map(this::keyOf)
            .distinct()
            .sorted(Comparator.comparingDouble(ViewSample::lot).reversed())
            .limit(ALERTED_KEYS)
            .collect(Collectors.toSet());
  }

  /** That of GROUP BY, or of PARTITION BY, whose columns the view must select. */
  List<Object> keyOf(ViewResult alert) {
    JudgedEvent event = alert.event();
    if (event == null) {
      return alert.key().values();
    }
    List<@Nullable String> texts = new ArrayList<>(event.texts().values());
    return view.keys().stream()
        .<Object>map(
            part ->
                part.equals(EVENT_KEY)
                    ? event.key()
                    : requireNonNull(texts.get(view.texts().indexOf(part))))
        .toList();
  }

  /** From 0 up to 1. */
  private static double lot(List<Object> key) {
    return Integer.toUnsignedLong(HashCommon.murmurHash3(key.hashCode())) / 0x1p32;
  }

  /**
   * @param columns in the order of {@link ViewCatalog#columns}
   * @param signals one for each of the view's subqueries
   */
  void offer(CountedEvent event, @Nullable Object[] columns, List<NearSignals> signals) {
    if (view.filedAt(event.earliest(), event.latest()) < sinceMicros
        || !beforeSubqueries.takes(columns)) {
      return;
    }
    List<Object> key = view.keyOf(columns);
    if (has(key)) {
      List<List<@Nullable Object>> cases = new ArrayList<>(1);
      if (addCases(event, columns, signals, new HashMap<>(), cases)) {
        add(
            key,
            new KeyAlerts.Row(event.earliest(), event.latest(), cases, judged(event, columns)));
      }
    }
  }

  private @Nullable JudgedEvent judged(CountedEvent event, @Nullable Object[] columns) {
    PerEvent perEvent = view.perEvent();
    if (perEvent == null) {
      return null;
    }
    Map<String, @Nullable String> texts = new LinkedHashMap<>();
    for (String name : perEvent.shape().textNames()) {
      texts.put(name, (String) perEvent.texts().get(texts.size()).of(columns));
    }
    return new JudgedEvent(
        (String) requireNonNull(columns[ViewCatalog.ID]),
        (String) requireNonNull(columns[ViewCatalog.KEY]),
        (String) requireNonNull(columns[ViewCatalog.KIND]),
        new Stamp(event.earliest(), event.latest()),
        texts);
  }

  /** Tries each answer to the subqueries that are left. Returns whether any case passes WHERE. */
  private boolean addCases(
      CountedEvent event,
      @Nullable Object[] columns,
      List<NearSignals> left,
      Map<Subquery, Boolean> chosen,
      List<List<@Nullable Object>> cases) {
    boolean passes = false;
    if (!left.isEmpty()) {
      for (boolean answer : left.get(0).answers(event, columns)) {
        chosen.put(left.get(0).subquery(), answer);
        passes |= addCases(event, columns, left.subList(1, left.size()), chosen, cases);
      }
      return passes;
    }
    columns[ViewCatalog.SUBQUERIES] = (Subquery.Answers) one -> requireNonNull(chosen.get(one));
    passes = view.where().accepts(columns);
    List<@Nullable Object> operands = new ArrayList<>(view.aggregates().size());
    for (Aggregate one : view.aggregates()) {
      operands.add(
          (passes || one.isOwn()) && one.filter().accepts(columns)
              ? one.operand().of(columns)
              : null);
    }
    cases.add(operands);
    return passes;
  }

  List<Subquery> subqueries() {
    return subqueries;
  }

  boolean has(List<Object> key) {
    return (lot(key) < share || alerted.contains(key)) && !tooBusy.contains(key);
  }

  private synchronized void add(List<Object> key, KeyAlerts.Row row) {
    if (!tooBusy.contains(key)) {
      List<KeyAlerts.Row> own = byKey.computeIfAbsent(key, first -> new ArrayList<>(1));
      own.add(row);
      if (++rows > mostRows) {
        giveUpBusiest();
      } else if (view.hasFrame() && own.size() > MOST_ROWS_IN_FRAMES) {
        giveUp(key);
      }
    }
  }

  private void giveUpBusiest() {
    Iterator<List<Object>> busiestFirst =
        byKey.entrySet().stream()
            .sorted(Comparator.comparingInt(one -> -one.getValue().size()))
            .map(Map.Entry::getKey)
            .toList()
            .iterator();
    while (rows > mostRows * 0.9) {
      giveUp(busiestFirst.next());
    }
  }

  private void giveUp(List<Object> key) {
    tooBusy.add(key);
    rows -= requireNonNull(byKey.remove(key)).size();
  }

  synchronized int keys() {
    return byKey.size();
  }

  /** What its keys should have, in any order. */
  synchronized List<ViewResult> alerts() {
    return byKey.entrySet().parallelStream()
        .flatMap(
            key ->
                KeyAlerts.of(view, version, sinceMicros, ViewKey.of(key.getKey()), key.getValue())
                    .stream())
        .toList();
  }
}
