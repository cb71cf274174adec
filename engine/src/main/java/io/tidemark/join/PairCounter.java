package io.tidemark.join;

import io.tidemark.result.Grade;
import java.util.Arrays;

/**
 * Counts each authorization's pairs without ever forming one, for all groups at once.
 *
 * <p>A grade is two inequalities between a signal's times and an authorization's. For {@code
 * possible} and {@code likely} no signal can break both, so the count is the signals that are not
 * too late, less those that are too early: two sweeps over time with a counter for each group. For
 * {@code certain} a signal can break both, which takes a Fenwick tree for each group.
 */
final class PairCounter {
  final JoinSide authorizations = new JoinSide();
  final JoinSide signals = new JoinSide();

  private final long withinMicros;
  private final int[][] counts = new int[Grade.values().length][0];
  private int groups;
  private int[] seen = new int[0];
  private int[] ranks = new int[0];
  private int[] trees = new int[0];
  private int[] treeStarts = new int[0];

  PairCounter(long withinMicros) {
    this.withinMicros = withinMicros;
  }

  /** For each authorization in the order added, its pairs of this grade or better. */
  int[] counts(Grade grade) {
    return counts[grade.ordinal()];
  }

  void count(int groups) {
    this.groups = groups;
    Arrays.setAll(counts, grade -> zeroed(counts[grade], authorizations.size));
    authorizations.sort();
    signals.sort();
    tally(Grade.POSSIBLE, authorizations.byLatest, signals.byEarliest, withinMicros, 1);
    tally(Grade.POSSIBLE, authorizations.byEarliest, signals.byLatest, -withinMicros - 1, -1);
    tally(Grade.LIKELY, authorizations.byMidpoint, signals.byMidpoint, withinMicros, 1);
    tally(Grade.LIKELY, authorizations.byMidpoint, signals.byMidpoint, -withinMicros - 1, -1);
    if (authorizations.narrowestMicros() + signals.narrowestMicros() <= 2 * withinMicros) {
      rankNarrowSignals();
      countCertain();
    }
  }

  private void tally(
      Grade grade, RadixSort ofAuthorizations, RadixSort ofSignals, long slackMicros, int sign) {
    int[] out = counts(grade);
    seen = zeroed(seen, groups);
    int[] passed = seen;
    int[] signalGroups = signals.groups;
    int[] weights = signals.weights;
    int[] authorizationGroups = authorizations.groups;
    for (int i = 0, next = 0; i < ofAuthorizations.size; i++) {
      for (; ofSignals.isAtMost(next, ofAuthorizations.keys[i] + slackMicros); next++) {
        int run = ofSignals.items[next];
        for (int s = signals.start(run), end = signals.end(run); s < end; s++) {
          passed[signalGroups[s]] += weights[s];
        }
      }
      int run = ofAuthorizations.items[i];
      for (int a = authorizations.start(run), end = authorizations.end(run); a < end; a++) {
        out[a] += sign * passed[authorizationGroups[a]];
      }
    }
  }

  /**
   * Ranks each group's signals by {@code earliest}, and leaves in place of each certain count how
   * many of them start too early for that authorization.
   */
  private void rankNarrowSignals() {
    int[] tooEarly = counts(Grade.CERTAIN);
    seen = zeroed(seen, groups);
    ranks = zeroed(ranks, signals.size);
    RadixSort byLatest = authorizations.byLatest;
    int next = 0;
    for (int i = 0; i < byLatest.size; i++) {
      next = rankUpTo(next, byLatest.keys[i] - withinMicros - 1);
      int run = byLatest.items[i];
      for (int a = authorizations.start(run), end = endIfNarrow(authorizations, run);
          a < end;
          a++) {
        tooEarly[a] = seen[authorizations.groups[a]];
      }
    }
    rankUpTo(next, Long.MAX_VALUE);
    treeStarts = zeroed(treeStarts, groups + 1);
    for (int group = 0; group < groups; group++) {
      treeStarts[group + 1] = treeStarts[group] + seen[group];
    }
  }

  /** Goes on from that place in the order, and returns where it has stopped. */
  private int rankUpTo(int next, long earliestMicros) {
    for (; signals.byEarliest.isAtMost(next, earliestMicros); next++) {
      int run = signals.byEarliest.items[next];
      for (int s = signals.start(run), end = endIfNarrow(signals, run); s < end; s++) {
        ranks[s] = ++seen[signals.groups[s]];
      }
    }
    return next;
  }

  /** Of the signals that end early enough, counts those that do not start too early. */
  private void countCertain() {
    int[] out = counts(Grade.CERTAIN);
    seen = zeroed(seen, groups);
    trees = zeroed(trees, treeStarts[groups] + 1);
    RadixSort byEarliest = authorizations.byEarliest;
    for (int i = 0, next = 0; i < byEarliest.size; i++) {
      for (; signals.byLatest.isAtMost(next, byEarliest.keys[i] + withinMicros); next++) {
        int run = signals.byLatest.items[next];
        for (int s = signals.start(run), end = endIfNarrow(signals, run); s < end; s++) {
          insert(signals.groups[s], ranks[s], signals.weights[s]);
        }
      }
      int run = byEarliest.items[i];
      for (int a = authorizations.start(run), end = endIfNarrow(authorizations, run);
          a < end;
          a++) {
        out[a] = insertedAbove(authorizations.groups[a], out[a]);
      }
    }
  }

  private void insert(int group, int rank, int weight) {
    seen[group] += weight;
    int base = treeStarts[group];
    for (int i = rank, size = treeStarts[group + 1] - base; i <= size; i += i & -i) {
      trees[base + i] += weight;
    }
  }

  private int insertedAbove(int group, int rank) {
    int above = seen[group];
    for (int i = rank, base = treeStarts[group]; i > 0; i -= i & -i) {
      above -= trees[base + i];
    }
    return above;
  }

  /** A run whose stamp is too wide for any certain pair ends where it starts. */
  private int endIfNarrow(JoinSide side, int run) {
    return side.uncertaintyMicros(run) <= 2 * withinMicros ? side.end(run) : side.start(run);
  }

  private static int[] zeroed(int[] array, int size) {
    if (array.length < size) {
      return new int[size + size / 4];
    }
    Arrays.fill(array, 0, size, 0);
    return array;
  }
}
