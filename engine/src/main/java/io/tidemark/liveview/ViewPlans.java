package io.tidemark.liveview;

import io.tidemark.cluster.Schema;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.views.LiveView;
import io.tidemark.views.LiveViews;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which views a node computes: the cluster's present ones, and each that has ended for as long as
 * its last alerts are still to come or are being read. Used on the node's loop.
 */
final class ViewPlans {
  /** An ended view is given up after this long without a reader. The next one starts it again. */
  static final long UNREAD_MICROS = 30 * Micros.SECOND;

  private final Host host;
  private final LiveViews decoder = new LiveViews();
  private final Map<Long, ViewPlan> computed = new LinkedHashMap<>();
  private final Map<Long, Long> endedReadAtMicros = new HashMap<>();

  /** Of ended views, also those that are not computed here, but that peers want partials for. */
  private final Map<Long, ViewPlan> decoded = new HashMap<>();

  private Schema schema = Schema.EMPTY;

  ViewPlans(Host host) {
    this.host = host;
  }

  /** Returns whether the host's schema has changed. */
  boolean followSchema() {
    if (host.layout().schema().version() == schema.version()) {
      return false;
    }
    schema = host.layout().schema();
    List<Long> before = List.copyOf(computed.keySet());
    computed.clear();
    decoded.clear();
    List<LiveView> present = decoder.of(schema);
    for (int i = 0; i < present.size(); i++) {
      computed.put(present.get(i).id(), plan(schema.views().get(i), present.get(i)));
    }
    before.stream()
        .flatMap(id -> Stream.ofNullable(find(id)))
        .filter(ViewPlan::hasWindows)
        .forEach(plan -> computed.putIfAbsent(plan.outline.id(), plan));
    return true;
  }

  private ViewPlan plan(Schema.SavedView saved, LiveView live) {
    return new ViewPlan(saved, live, schema, host.layout().settings());
  }

  /** By their ids. */
  Map<Long, ViewPlan> computed() {
    return computed;
  }

  /**
   * The present and ended ones that alerts with so late an end may need, and that began by {@code
   * sinceMicros}. No others are decoded, since there may be a great many.
   */
  Stream<ViewPlan> neededFrom(long endMicros, long sinceMicros) {
    List<Schema.SavedView> candidates = new ArrayList<>(schema.views());
    for (Schema.EndedView old : schema.ended()) {
      if (old.closingMicros() >= endMicros) {
        candidates.add(old.view());
      }
    }
    // Of a name's earlier views, only the last with windows can have left keys to one of those.
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    candidates.forEach(view -> names.add(view.name()));
    for (String name : names) {
      schema.endedOf(name).stream()
          .filter(old -> old.hasWindows() && old.closingMicros() < endMicros)
          .reduce((earlier, later) -> later)
          .ifPresent(old -> candidates.add(old.view()));
    }
    return candidates.stream()
        .filter(view -> view.sinceMicros() <= sinceMicros)
        .flatMap(view -> Stream.ofNullable(find(view.id())))
        .filter(plan -> plan.hasWindows() && plan.neededUntilMicros >= endMicros);
  }

  /** Null if the view is unknown, or has been forgotten. */
  @Nullable ViewPlan find(long id) {
    ViewPlan plan = computed.get(id);
    return plan != null
        ? plan
        : schema
            .ended(id)
            .map(
                old ->
                    decoded.computeIfAbsent(
                        id, unused -> plan(old.view(), decoder.decode(old.view()))))
            .orElse(null);
  }

  /** Keeps an ended view computed. Returns whether it was not until now. */
  boolean noteReader(ViewPlan plan) {
    if (plan.ended != null) {
      endedReadAtMicros.put(plan.outline.id(), host.loop().nowMicros());
    }
    return plan.hasWindows() && computed.putIfAbsent(plan.outline.id(), plan) == null;
  }

  void forgetUnread(long frontierMicros) {
    long unreadBefore = host.loop().nowMicros() - UNREAD_MICROS;
    endedReadAtMicros.values().removeIf(readAt -> readAt < unreadBefore);
    computed
        .values()
        .removeIf(
            plan ->
                plan.neededUntilMicros < frontierMicros - UNREAD_MICROS
                    && !endedReadAtMicros.containsKey(plan.outline.id()));
  }
}
