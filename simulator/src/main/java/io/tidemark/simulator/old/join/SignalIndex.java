package io.tidemark.simulator.old.join;

import io.tidemark.result.Grade;
import io.tidemark.time.Stamp;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Finds the sorted signals that earn one grade with an authorization, without a look at those in
 * between. Stamps differ in width, so there may be any number of those.
 */
final class SignalIndex {
  private final SortedEvents signals;
  private final Grade grade;
  private final long withinMicros;

  /** For likely pairs: the positions, by group and then by midpoint. */
  private int[] byMidpoint = new int[0];

  /**
   * For the others: a binary tree over the positions, with the most that lies under each node. A
   * leaf has {@code latest}, which for certain pairs is negated.
   */
  private long[] most = new long[0];

  SignalIndex(SortedEvents signals, Grade grade, long withinMicros) {
    this.signals = signals;
    this.grade = grade;
    this.withinMicros = withinMicros;
    if (grade == Grade.LIKELY) {
      byMidpoint =
          new RadixSort()
              .reset(signals.size())
              .sortBy(this::midpointAt)
              .sortBy(this::groupAt)
              .items;
      return;
    }
    int leaves = 2 * Integer.highestOneBit(Math.max(1, signals.size()));
    most = new long[2 * leaves];
    Arrays.fill(most, Long.MIN_VALUE);
    for (int position = 0; position < signals.size(); position++) {
      long latest = signals.latest(signals.at(position));
      most[leaves + position] = grade == Grade.CERTAIN ? -latest : latest;
    }
    for (int node = leaves - 1; node > 0; node--) {
      most[node] = Math.max(most[2 * node], most[2 * node + 1]);
    }
  }

  /**
   * Gives, for a position in the group, the next one from there on whose signal earns the grade.
   * After the last, it gives one that is beyond the group or starts too late for any pair.
   */
  IntUnaryOperator partnersOf(PairListPosition authorization, int group) {
    return switch (grade) {
      case CERTAIN -> {
        int first = signals.firstFrom(group, authorization.latest() - withinMicros);
        yield from -> nextWith(Math.max(from, first), -(authorization.earliest() + withinMicros));
      }
      case LIKELY -> {
        long midpoint = Stamp.midpoint(authorization.earliest(), authorization.latest());
        int[] partners =
            Arrays.copyOfRange(
                byMidpoint,
                firstByMidpoint(group, midpoint - withinMicros),
                firstByMidpoint(group, midpoint + withinMicros + 1));
        Arrays.sort(partners);
        yield from -> {
          int found = Arrays.binarySearch(partners, from);
          int next = found >= 0 ? found : -found - 1;
          return next < partners.length ? partners[next] : signals.size();
        };
      }
      case POSSIBLE -> from -> nextWith(from, authorization.earliest() - withinMicros);
    };
  }

  /** The first position from there on whose leaf has at least that. */
  private int nextWith(int from, long least) {
    int leaves = most.length / 2;
    int node = leaves + from;
    while (most[node] < least) {
      // On to the largest subtree that begins right after this one.
      node++;
      node >>= Integer.numberOfTrailingZeros(node);
      if (node == 1) {
        return signals.size();
      }
    }
    while (node < leaves) {
      node = most[2 * node] >= least ? 2 * node : 2 * node + 1;
    }
    return node - leaves;
  }

  private int firstByMidpoint(int group, long timeMicros) {
    int low = 0;
    int high = signals.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int position = byMidpoint[middle];
      boolean isBefore =
          groupAt(position) == group
              ? midpointAt(position) < timeMicros
              : groupAt(position) < group;
      if (isBefore) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long midpointAt(int position) {
    int signal = signals.at(position);
    return Stamp.midpoint(signals.earliest(signal), signals.latest(signal));
  }

  private int groupAt(int position) {
    return signals.group(signals.at(position));
  }
}
