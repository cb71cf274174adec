package io.tidemark.join;

import static java.util.Objects.requireNonNull;

import io.tidemark.result.Grade;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One key's pairs: counted at once, and formed only a page at a time. For one thread at a time. */
public final class PairList {
  /**
   * A pair, and where in the list it is. Without a signal, it has {@link PairListPosition#LAST} for
   * one.
   */
  public record Entry(PairListPosition authorization, PairListPosition signal, Grade grade) {
    public Pair toPair() {
      return new Pair(
          authorization.id(), signal.equals(PairListPosition.LAST) ? null : signal.id(), grade);
    }
  }

  private final long withinMicros;
  private final SortedEvents authorizations;
  private final SortedEvents signals;
  private final Join join;

  public PairList(
      long withinMicros, SortedEvents authorizations, SortedEvents signals, int groups) {
    this.withinMicros = withinMicros;
    this.authorizations = authorizations;
    this.signals = signals;
    join = new Join(withinMicros);
    join.reset(1);
    for (int a = 0; a < authorizations.size(); a++) {
      join.addAuthorization(
          0,
          authorizations.group(a),
          authorizations.earliest(a),
          authorizations.latest(a),
          authorizations.hash(a));
    }
    for (int s = 0; s < signals.size(); s++) {
      join.addSignal(0, signals.group(s), signals.earliest(s), signals.latest(s), signals.hash(s));
    }
    join.count(groups);
  }

  public PairCounts counts() {
    return join.of(0);
  }

  /**
   * Up to {@code limit} pairs of this grade or better that follow {@code after}, or null's: the
   * first.
   */
  public List<Entry> page(Grade grade, @Nullable Entry after, int limit) {
    authorizations.sort(false);
    signals.sort(true);
    int[] counts = join.counts(grade);
    SignalIndex index = new SignalIndex(signals, grade, withinMicros);
    List<Entry> page = new ArrayList<>();
    int from = after == null ? 0 : authorizations.firstFrom(-1, after.authorization().earliest());
    for (int to; from < authorizations.size() && page.size() < limit; from = to) {
      to = authorizations.runEnd(from, authorizations.size());
      if (!anyPaired(counts, from, to)) {
        continue;
      }
      authorizations.sortRunById(from, to);
      for (int position = from; position < to && page.size() < limit; position++) {
        int a = authorizations.at(position);
        int side = after == null ? 1 : authorizations.compare(a, after.authorization());
        if (side >= 0 && counts[a] > 0) {
          list(
              a,
              index,
              after != null && side == 0 ? after.signal() : null,
              page,
              Math.min(limit, page.size() + counts[a]));
        }
      }
    }
    return page;
  }

  private boolean anyPaired(int[] counts, int from, int to) {
    for (int position = from; position < to; position++) {
      if (counts[authorizations.at(position)] > 0) {
        return true;
      }
    }
    return false;
  }

  private void list(
      int a, SignalIndex index, @Nullable PairListPosition after, List<Entry> page, int limit) {
    PairListPosition authorization = authorizations.place(a);
    int group = authorizations.group(a);
    IntUnaryOperator partners = index.partnersOf(authorization, group);
    int start = signals.firstFrom(group, after == null ? Long.MIN_VALUE : after.earliest());
    int end = signals.firstFrom(group, authorization.latest() + withinMicros + 1);
    for (int from = partners.applyAsInt(start), to;
        from < end && page.size() < limit;
        from = partners.applyAsInt(to)) {
      to = signals.runEnd(from, end);
      int first = signals.at(from);
      Grade grade =
          requireNonNull(
              PairRule.grade(
                  authorization, signals.earliest(first), signals.latest(first), withinMicros));
      signals.sortRunById(from, to);
      for (int position = from; position < to && page.size() < limit; position++) {
        int s = signals.at(position);
        if (after == null || signals.compare(s, after) > 0) {
          page.add(new Entry(authorization, signals.place(s), grade));
        }
      }
    }
  }
}
