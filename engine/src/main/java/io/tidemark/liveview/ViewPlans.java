package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Schema;
import io.tidemark.host.Host;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import io.tidemark.views.LiveViews;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which views a node computes: the cluster's present ones, and each that was replaced for as long
 * as its last alerts are being read. Used on the node's loop.
 */
final class ViewPlans {
  /** A replaced view is given up after this long without a reader. The next one starts it again. */
  private static final long UNREAD_MICROS = 30 * Micros.SECOND;

  private final Host host;
  private final LiveViews decoder = new LiveViews();
  private final Map<Long, ViewPlan> computed = new LinkedHashMap<>();
  private final Map<Long, Long> replacedReadAtMicros = new HashMap<>();

  /** Of replaced views that are not computed here, but that peers want partials for. */
  private final Map<Long, ViewPlan> decoded = new HashMap<>();

  private int schemaVersion;

  ViewPlans(Host host) {
    this.host = host;
  }

  /** Returns whether the host's schema has changed. */
  boolean followSchema() {
    Schema schema = host.layout().schema();
    if (schema.version() == schemaVersion) {
      return false;
    }
    schemaVersion = schema.version();
    Map<Long, ViewPlan> before = new LinkedHashMap<>(computed);
    computed.clear();
    decoded.clear();
    Map<Long, Long> readBefore = Map.copyOf(replacedReadAtMicros);
    replacedReadAtMicros.clear();
    decoder
        .of(schema)
        .forEach(
            view ->
                computed.put(
                    view.id(), new ViewPlan(view, schema.fields(), host.layout().settings())));
    before.keySet().stream().map(this::find).filter(Objects::nonNull).forEach(this::noteReader);
    // A statement is no reader of the views that earlier ones have replaced.
    replacedReadAtMicros.replaceAll(readBefore::getOrDefault);
    return true;
  }

  /** By their ids. */
  Map<Long, ViewPlan> computed() {
    return computed;
  }

  /** Those that are computed, and the replaced ones that may have a window with so late an end. */
  Stream<ViewPlan> withWindowsFrom(long endMicros) {
    Schema schema = host.layout().schema();
    Stream<ViewPlan> replaced =
        schema.replaced().stream()
            .filter(
                old -> ViewOutline.of(schema, old.view()).endFrom(old.untilMicros()) >= endMicros)
            .map(old -> requireNonNull(find(old.view().id())));
    return Stream.concat(computed.values().stream(), replaced);
  }

  /** Null if the view is unknown, or has been dropped. */
  @Nullable ViewPlan find(long id) {
    Schema schema = host.layout().schema();
    ViewPlan plan = computed.get(id);
    return plan != null
        ? plan
        : schema
            .replaced(id)
            .map(
                old ->
                    decoded.computeIfAbsent(
                        id, unused -> ViewPlan.of(old, schema, host.layout().settings())))
            .orElse(null);
  }

  /** The same for a reader that is still waiting, which keeps a replaced view computed. */
  @Nullable ViewPlan forReader(long id) {
    ViewPlan plan = find(id);
    if (plan != null) {
      noteReader(plan);
    }
    return plan;
  }

  /** Returns whether the view was not computed until now. */
  boolean noteReader(ViewPlan plan) {
    if (plan.lastEndMicros != Micros.NEVER) {
      replacedReadAtMicros.put(plan.outline.id(), host.loop().nowMicros());
    }
    return computed.putIfAbsent(plan.outline.id(), plan) == null;
  }

  void forgetUnread() {
    long unreadBefore = host.loop().nowMicros() - UNREAD_MICROS;
    replacedReadAtMicros.values().removeIf(readAt -> readAt < unreadBefore);
    computed
        .values()
        .removeIf(
            plan ->
                plan.lastEndMicros != Micros.NEVER
                    && !replacedReadAtMicros.containsKey(plan.outline.id()));
  }
}
