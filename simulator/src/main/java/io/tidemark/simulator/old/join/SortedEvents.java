package io.tidemark.simulator.old.join;

import static java.util.Objects.requireNonNull;

import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One key's authorizations or signals, with their ids, to be walked in listing order. Events are
 * sorted by stamp at once, but by id only in those runs of equal stamps that a page reaches.
 */
public final class SortedEvents {
  private final WireWriter ids = new WireWriter();
  private final BitSet sortedRuns = new BitSet();
  private int size;
  private int[] idEnds = new int[8];
  private int[] groups = new int[8];
  private long[] earliest = new long[8];
  private long[] latest = new long[8];
  private long[] hashes = new long[8];
  private int @Nullable [] order;

  /** The group and the hash are as for {@link Join}. */
  public void add(
      int group, long fromMicros, long toMicros, long hash, byte[] id, int offset, int length) {
    if (size == groups.length) {
      idEnds = Arrays.copyOf(idEnds, 2 * size);
      groups = Arrays.copyOf(groups, 2 * size);
      earliest = Arrays.copyOf(earliest, 2 * size);
      latest = Arrays.copyOf(latest, 2 * size);
      hashes = Arrays.copyOf(hashes, 2 * size);
    }
    idEnds[size] = ids.raw(id, offset, length).size();
    groups[size] = group;
    earliest[size] = fromMicros;
    latest[size] = toMicros;
    hashes[size++] = hash;
  }

  void sort(boolean byGroupFirst) {
    if (order == null) {
      RadixSort sorted = new RadixSort().reset(size);
      sorted.sortBy(i -> latest[i] - earliest[i]).sortBy(i -> earliest[i]);
      order = (byGroupFirst ? sorted.sortBy(i -> groups[i]) : sorted).items;
    }
  }

  /** The event at a position of the sorted order. */
  int at(int position) {
    return requireNonNull(order, "Sort first.")[position];
  }

  /** The first position that is not before this group and time. Group -1 is for a mixed order. */
  int firstFrom(int group, long timeMicros) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int event = at(middle);
      boolean sameGroup = group < 0 || groups[event] == group;
      if (sameGroup ? earliest[event] < timeMicros : groups[event] < group) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Where the run of equal stamps that starts at {@code from} ends, at {@code limit} or before. */
  int runEnd(int from, int limit) {
    int first = at(from);
    int end = from + 1;
    while (end < limit
        && earliest[at(end)] == earliest[first]
        && latest[at(end)] == latest[first]) {
      end++;
    }
    return end;
  }

  void sortRunById(int from, int to) {
    if (!sortedRuns.get(from)) {
      sortedRuns.set(from);
      byte[] bytes = ids.array();
      IntArrays.quickSort(
          order,
          from,
          to,
          (a, b) -> Arrays.compare(bytes, idStart(a), idEnds[a], bytes, idStart(b), idEnds[b]));
    }
  }

  int compareStamp(int event, PairListPosition place) {
    int byEarliest = Long.compare(earliest[event], place.earliest());
    return byEarliest != 0 ? byEarliest : Long.compare(latest[event], place.latest());
  }

  int compare(int event, PairListPosition place) {
    int byStamp = compareStamp(event, place);
    return byStamp != 0 ? byStamp : id(event).compareTo(place.id());
  }

  PairListPosition place(int event) {
    return new PairListPosition(earliest[event], latest[event], id(event));
  }

  private String id(int event) {
    int start = idStart(event);
    return new String(ids.array(), start, idEnds[event] - start, StandardCharsets.US_ASCII);
  }

  private int idStart(int event) {
    return event == 0 ? 0 : idEnds[event - 1];
  }

  public int size() {
    return size;
  }

  int group(int event) {
    return groups[event];
  }

  long earliest(int event) {
    return earliest[event];
  }

  long latest(int event) {
    return latest[event];
  }

  long hash(int event) {
    return hashes[event];
  }
}
