package io.tidemark.liveview;

import io.tidemark.host.TableHash;
import io.tidemark.result.Grade;
import io.tidemark.views.PairedView;
import io.tidemark.views.expr.Subquery;
import io.tidemark.views.pairs.LastSignals;
import io.tidemark.views.pairs.Nearness;
import io.tidemark.views.pairs.PairSide;
import io.tidemark.window.KeyDictionary;
import java.util.Arrays;

/**
 * Answers one subquery for some authorizations, and forms no pair. Add the authorizations, {@link
 * #sort} them, add the signals in any order, {@link #finish}, and then ask.
 *
 * <p>For each grade, a group's authorizations are sorted by their {@linkplain Nearness last start},
 * and each has a cell. A signal goes into the first cell for which it starts soon enough, and is
 * then soon enough for all later ones. So no signal is kept, however many there are.
 */
final class SignalSearch {
  private static final Grade[] GRADES = Grade.values();

  /** Its cells, its arrays and its entries in the dictionaries, with their room to grow. */
  private static final int AUTHORIZATION_BYTES = 240;

  private static final int NO_GROUP = -1;

  private final Nearness nearness;
  private final PairSide authorizations;
  private final PairSide signals;
  private final int[] authorizationColumns;
  private final int[] signalColumns;
  private final TableHash hash;
  private final KeyDictionary groupNumbers = new KeyDictionary();
  private final KeyDictionary valueNumbers = new KeyDictionary();
  private final LastSignals cells = new LastSignals();

  // By authorization, in the order added.
  private int[] groups = new int[16];
  private int[] values = new int[16];
  private long[] earliest = new long[16];
  private long[] latest = new long[16];
  private int count;

  /** By group, how many authorizations the groups before it have. */
  private int[] groupStarts = {};

  /** By cell. A group's cells lie together, grade by grade. */
  private long[] lastStarts = {};

  SignalSearch(Subquery subquery, TableHash hash) {
    this.hash = hash;
    nearness = new Nearness(subquery.fromMicros(), subquery.toMicros());
    authorizations = PairSide.ofAuthorizations(subquery);
    signals = PairSide.ofSignals(subquery);
    authorizationColumns = authorizations.computedColumns();
    signalColumns = signals.computedColumns();
  }

  void clear() {
    count = 0;
    groupNumbers.clear();
    valueNumbers.clear();
  }

  long heapBytes() {
    return (long) AUTHORIZATION_BYTES * count
        + 2L * (groupNumbers.sizeBytes() + valueNumbers.sizeBytes());
  }

  /** They are numbered from 0. */
  void addAuthorization(EventRow row) {
    if (count == groups.length) {
      groups = Arrays.copyOf(groups, 2 * count);
      values = Arrays.copyOf(values, 2 * count);
      earliest = Arrays.copyOf(earliest, 2 * count);
      latest = Arrays.copyOf(latest, 2 * count);
    }
    groups[count] = NO_GROUP;
    if (authorizations.spell(row.decode(authorizationColumns), row)) {
      int split = authorizations.groupLength();
      int length = authorizations.valueLength();
      groups[count] = intern(groupNumbers, 0, split);
      values[count] = length == 0 ? 0 : intern(valueNumbers, split, length);
      earliest[count] = row.earliest();
      latest[count] = row.latest();
    }
    count++;
  }

  void sort() {
    int groupCount = groupNumbers.size();
    groupStarts = new int[groupCount + 1];
    for (int a = 0; a < count; a++) {
      groupStarts[groups[a] + 1] += groups[a] == NO_GROUP ? 0 : 1;
    }
    for (int group = 0; group < groupCount; group++) {
      groupStarts[group + 1] += groupStarts[group];
    }
    int cellCount = GRADES.length * groupStarts[groupCount];
    cells.reset(cellCount);
    lastStarts = lastStarts.length < cellCount ? new long[cellCount] : lastStarts;
    int[] placed = new int[groupCount];
    for (int a = 0; a < count; a++) {
      int group = groups[a];
      if (group != NO_GROUP) {
        for (Grade grade : GRADES) {
          lastStarts[firstCell(group, grade) + placed[group]] =
              nearness.lastStart(grade, earliest[a], latest[a]);
        }
        placed[group]++;
      }
    }
    for (int group = 0; group < groupCount; group++) {
      for (Grade grade : GRADES) {
        int first = firstCell(group, grade);
        if (sizeOf(group) > 1) {
          Arrays.sort(lastStarts, first, first + sizeOf(group));
        }
      }
    }
  }

  void addSignal(EventRow row) {
    if (!signals.spell(row.decode(signalColumns), row)) {
      return;
    }
    int group = find(groupNumbers, 0, signals.groupLength());
    if (group < 0) {
      return;
    }
    int length = signals.valueLength();
    int value = length == 0 ? -1 : find(valueNumbers, signals.groupLength(), length);
    for (Grade grade : GRADES) {
      int cell = cellFrom(group, grade, Nearness.start(grade, row.earliest(), row.latest()));
      if (cell < firstCell(group, grade) + sizeOf(group)) {
        cells.add(cell, Nearness.end(grade, row.earliest(), row.latest()), value);
      }
    }
  }

  void finish() {
    for (int group = 0; group < groupNumbers.size(); group++) {
      for (Grade grade : GRADES) {
        int first = firstCell(group, grade);
        for (int cell = first + 1; cell < first + sizeOf(group); cell++) {
          cells.addPrevious(cell);
        }
      }
    }
  }

  /** Tells the view of each grade that an authorization's pairs have. */
  void report(int authorization, int subquery, PairedView view) {
    int group = groups[authorization];
    if (group == NO_GROUP) {
      return;
    }
    long from = earliest[authorization];
    long to = latest[authorization];
    for (Grade grade : GRADES) {
      int cell = cellFrom(group, grade, nearness.lastStart(grade, from, to));
      if (cells.reaches(cell, nearness.firstEnd(grade, from, to), values[authorization])) {
        view.found(subquery, grade);
      }
    }
  }

  /** The first with at least that last start, or the one after the group's last. */
  private int cellFrom(int group, Grade grade, long startMicros) {
    int low = firstCell(group, grade);
    for (int high = low + sizeOf(group); low < high; ) {
      int middle = (low + high) >>> 1;
      if (lastStarts[middle] < startMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int firstCell(int group, Grade grade) {
    return GRADES.length * groupStarts[group] + grade.ordinal() * sizeOf(group);
  }

  private int sizeOf(int group) {
    return groupStarts[group + 1] - groupStarts[group];
  }

  private int intern(KeyDictionary numbers, int offset, int length) {
    byte[] bytes = authorizations.bytes();
    return numbers.intern((int) hash.of(bytes, offset, length), bytes, offset, length);
  }

  private int find(KeyDictionary numbers, int offset, int length) {
    byte[] bytes = signals.bytes();
    return numbers.find((int) hash.of(bytes, offset, length), bytes, offset, length);
  }
}
