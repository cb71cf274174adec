package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A view's revisions as one view that has all their aggregates, so that one state serves each. */
public final class MergedView {
  private final View view;

  /** Each grades the windows that end after its time. */
  private final NavigableMap<Long, AlertRule> rules = new TreeMap<>();

  /** By aggregate, the span of the windows in which some revision has it. */
  private final long[] usedFromMicros;

  private final long[] usedUntilMicros;

  /** The times of the revisions that have other aggregates than the one before. */
  private final List<Long> changeMicros = new ArrayList<>();

  private final int additions;

  /** Of a view that has always been as it is. */
  public MergedView(View only) {
    view = only;
    usedFromMicros = only.aggregates().stream().mapToLong(any -> Long.MIN_VALUE).toArray();
    usedUntilMicros = only.aggregates().stream().mapToLong(any -> Micros.NEVER).toArray();
    additions = 0;
    rules.put(Long.MIN_VALUE, only.having());
  }

  public MergedView(LiveView live) {
    List<Aggregate> all = new ArrayList<>(live.revisions().get(0).view().aggregates());
    rules.put(Long.MIN_VALUE, AlertRule.never());
    Map<Aggregate, Long> usedFrom = new HashMap<>();
    Map<Aggregate, Long> usedUntil = new HashMap<>();
    List<Aggregate> previous = List.copyOf(all);
    int added = 0;
    for (LiveView.Revision revision : live.revisions()) {
      List<Aggregate> own = revision.view().aggregates();
      own.stream().filter(aggregate -> !all.contains(aggregate)).forEach(all::add);
      int[] numbers = own.stream().mapToInt(all::indexOf).toArray();
      rules.put(revision.fromMicros(), revision.view().having().renumbered(numbers));

      previous.forEach(aggregate -> usedUntil.put(aggregate, revision.fromMicros()));
      for (Aggregate aggregate : own) {
        usedFrom.putIfAbsent(aggregate, revision.fromMicros() - revision.view().hop().sizeMicros());
        usedUntil.put(aggregate, Micros.NEVER);
      }
      boolean adds = !previous.containsAll(own);
      added += adds ? 1 : 0;
      if (adds || !own.containsAll(previous)) {
        changeMicros.add(revision.fromMicros());
      }
      previous = own;
    }
    additions = added;
    usedFromMicros = all.stream().mapToLong(one -> requireNonNull(usedFrom.get(one))).toArray();
    usedUntilMicros = all.stream().mapToLong(one -> requireNonNull(usedUntil.get(one))).toArray();
    View newest = live.newest();
    int[] numbers = newest.aggregates().stream().mapToInt(all::indexOf).toArray();
    view = newest.with(List.copyOf(all), numbers, rules.lastEntry().getValue());
  }

  public View view() {
    return view;
  }

  /**
   * Whether an event with that stamp may touch a window whose revision has that aggregate. It goes
   * by the stamp and not by the step, since what enters a window with one step leaves with another.
   */
  public boolean needs(int aggregate, long earliestMicros, long latestMicros) {
    return earliestMicros < usedUntilMicros[aggregate] && latestMicros >= usedFromMicros[aggregate];
  }

  /**
   * How many revisions have an aggregate that the one before lacks. Only those change what it
   * {@link #needs} of the events before their time.
   */
  public int additions() {
    return additions;
  }

  /** How many revisions have added or dropped an aggregate. */
  public int changes() {
    return changeMicros.size();
  }

  /** The time of its first such revision that the older one lacks, or {@link Micros#NEVER}. */
  public long firstChangeMicrosSince(MergedView older) {
    return older.changes() < changes() ? changeMicros.get(older.changes()) : Micros.NEVER;
  }

  /** What grades the window with that end. None before its first has a grade. */
  public AlertRule ruleAt(long endMicros) {
    return requireNonNull(rules.lowerEntry(endMicros)).getValue();
  }

  /** Makes {@link #nextRuleEnd} stop at that end too. */
  public void stopAt(long endMicros) {
    rules.put(endMicros - 1, ruleAt(endMicros));
  }

  /** The next window's end at which another rule applies, or {@code Long.MAX_VALUE}. */
  public long nextRuleEnd(long endMicros) {
    Long fromMicros = rules.ceilingKey(endMicros);
    return fromMicros == null
        ? Long.MAX_VALUE
        : view.hop().stepOf(fromMicros) + view.hop().stepMicros();
  }
}
