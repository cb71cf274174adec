package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A view's revisions as one view that has all their aggregates, so that one state serves each. */
public final class MergedView {
  private final View view;

  /** Each grades the windows that end after its time. */
  private final NavigableMap<Long, AlertRule> rules = new TreeMap<>();

  /** Of a view that has always been as it is. */
  public MergedView(View only) {
    view = only;
    rules.put(Long.MIN_VALUE, only.having());
  }

  public MergedView(LiveView live) {
    List<Aggregate> all = new ArrayList<>(live.revisions().get(0).view().aggregates());
    rules.put(Long.MIN_VALUE, AlertRule.never());
    for (LiveView.Revision revision : live.revisions()) {
      List<Aggregate> own = revision.view().aggregates();
      own.stream().filter(aggregate -> !all.contains(aggregate)).forEach(all::add);
      int[] numbers = own.stream().mapToInt(all::indexOf).toArray();
      rules.put(revision.fromMicros(), revision.view().having().renumbered(numbers));
    }
    View newest = live.newest();
    view =
        new View(
            newest.name(),
            newest.sql(),
            newest.hop(),
            newest.where(),
            newest.keyColumns(),
            List.copyOf(all),
            newest.valueNames(),
            rules.lastEntry().getValue(),
            newest.usedColumns());
  }

  public View view() {
    return view;
  }

  /** What grades the window with that end. No window that ends by {@code since} has a grade. */
  public AlertRule ruleAt(long endMicros) {
    return requireNonNull(rules.lowerEntry(endMicros)).getValue();
  }

  /** The next window's end at which another rule applies, or {@code Long.MAX_VALUE}. */
  public long nextRuleEnd(long endMicros) {
    Long fromMicros = rules.ceilingKey(endMicros);
    return fromMicros == null
        ? Long.MAX_VALUE
        : view.hop().stepOf(fromMicros) + view.hop().stepMicros();
  }
}
