package io.tidemark.bench.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.views.Aggregate;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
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

  private final View view;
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
    this.view = view;
    this.version = version;
    this.sinceMicros = sinceMicros;
    this.mostRows = mostRows;
    share = mostRows / events / 2;
    alerted =
        alerts
            .map(alert -> alert.key().values())
            .distinct()
            .sorted(Comparator.comparingDouble(ViewSample::lot).reversed())
            .limit(ALERTED_KEYS)
            .collect(Collectors.toSet());
  }

  /** From 0 up to 1. */
  private static double lot(List<Object> key) {
    return Integer.toUnsignedLong(HashCommon.murmurHash3(key.hashCode())) / 0x1p32;
  }

  /** {@code columns} are in the order of {@link ViewCatalog#columns}. */
  void offer(CountedEvent event, @Nullable Object[] columns) {
    if (event.midpointMicros() < sinceMicros || !view.takes(columns)) {
      return;
    }
    List<Object> key = view.keyOf(columns);
    if (has(key)) {
      List<@Nullable Object> operands = new ArrayList<>(view.aggregates().size());
      for (Aggregate one : view.aggregates()) {
        operands.add(one.filter().accepts(columns) ? one.operand().of(columns) : null);
      }
      add(key, new KeyAlerts.Row(event.earliest(), event.latest(), operands));
    }
  }

  boolean has(List<Object> key) {
    return (lot(key) < share || alerted.contains(key)) && !tooBusy.contains(key);
  }

  private synchronized void add(List<Object> key, KeyAlerts.Row row) {
    if (!tooBusy.contains(key)) {
      byKey.computeIfAbsent(key, first -> new ArrayList<>(1)).add(row);
      if (++rows > mostRows) {
        giveUpBusiest();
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
      List<Object> key = busiestFirst.next();
      tooBusy.add(key);
      rows -= requireNonNull(byKey.remove(key)).size();
    }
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
