package io.tidemark.lane.store;

import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the entries with which to try to fill a gap, among those that members have set aside. A
 * number may have entries of several terms there, and all holders may have forgotten which one was
 * committed. A <i>choice</i> says where each term ends, and the hash at the gap's end judges it.
 *
 * <p>There are few choices. If an entry is committed, so are all earlier ones of its term. So the
 * term of the gap's last entry settles where the term before it ends, and so on backwards.
 */
final class TermSearch {
  private final Range gap;

  /** By term, the positions at which some member has a sound entry. */
  private final NavigableMap<Long, Ranges> offered = new TreeMap<>();

  private final Set<List<TermEnd>> wrong = new HashSet<>();
  private final Set<List<TermEnd>> undelivered = new HashSet<>();

  TermSearch(Range gap) {
    this.gap = gap;
  }

  void offer(long term, Ranges positions) {
    offered.merge(term, positions.within(gap), Ranges::with);
  }

  /** Its entries did not lead to the hash. It is never chosen again. */
  void reject(List<TermEnd> choice) {
    wrong.add(choice);
  }

  /** Its entries did not all come. It is chosen again only after the others. */
  void postpone(List<TermEnd> choice) {
    undelivered.add(choice);
  }

  /**
   * Later terms come first, since they replace earlier ones.
   *
   * @param known some of the ends of the lane's committed terms, in ascending order
   */
  Optional<List<TermEnd>> next(List<TermEnd> known) {
    List<List<TermEnd>> found = new ArrayList<>();
    extend(List.of(), gap.until(), known, new HashSet<>(), found);
    if (found.isEmpty()) {
      undelivered.clear();
    }
    return found.stream().findFirst();
  }

  /**
   * Chooses terms for the entries up to {@code last}, until it has found a choice that is untried.
   *
   * @return whether the offers cover those entries at all
   */
  private boolean extend(
      List<TermEnd> later,
      long last,
      List<TermEnd> known,
      Set<TermEnd> deadEnds,
      List<List<TermEnd>> found) {
    if (last == gap.from()) {
      if (!wrong.contains(later) && !undelivered.contains(later)) {
        found.add(later);
      }
      return true;
    }
    long highest = later.isEmpty() ? Long.MAX_VALUE : later.get(0).term() - 1;
    for (TermEnd end : known) {
      highest = end.number() >= last ? Math.min(highest, end.term()) : highest;
    }
    boolean covered = false;
    for (Map.Entry<Long, Ranges> term : offered.headMap(highest, true).descendingMap().entrySet()) {
      TermEnd end = new TermEnd(last, term.getKey());
      Optional<Range> run = term.getValue().within(gap.from(), last).newest();
      if (found.isEmpty()
          && run.isPresent()
          && run.get().until() == last
          && !deadEnds.contains(end)) {
        List<TermEnd> longer = new ArrayList<>(later);
        longer.add(0, end);
        if (extend(longer, run.get().from(), known, deadEnds, found)) {
          covered = true;
        } else {
          deadEnds.add(end);
        }
      }
    }
    return covered;
  }
}
