package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves one frame's totals among some events of a key, the <em>subjects</em>. Their times cut each
 * {@link FrameEdge} into cells. Any number of members can be added, in any order, and none is kept:
 * each is summed into the cell in which it passes each edge.
 */
final class FrameCells {
  private static final FrameEdge[] EDGES = FrameEdge.values();
  private static final FrameEdge.Time[] TIMES = FrameEdge.Time.values();

  /** What a distinct value takes in a cell or in the totals, beside its own bytes. */
  private static final int VALUE_BYTES = 64;

  private final long rangeMicros;
  private final ViewTotals totals;
  private final boolean startsEmpty;

  /** By {@link FrameEdge.Time}, the subjects' different ones in order. */
  private final long[][] times = new long[TIMES.length][];

  /** By edge. A cell has what passes it after the time before its own, and by its own. */
  private final @Nullable Partial[][] cells = new Partial[EDGES.length][];

  /** By {@link FrameEdge.Time}, the place among those at which the totals stand. */
  private final int[] at = new int[TIMES.length];

  private long valuesBytes;

  /** The totals are those of the frame of {@code start}, or are empty if that is null. */
  FrameCells(
      List<EventRecord> subjects,
      @Nullable EventRecord start,
      ViewTotals totals,
      long rangeMicros) {
    this.rangeMicros = rangeMicros;
    this.totals = totals;
    startsEmpty = start == null;
    EventRecord first = start == null ? subjects.get(0) : start;
    for (FrameEdge.Time time : TIMES) {
      times[time.ordinal()] = distinctTimes(time, subjects, first);
      at[time.ordinal()] = placeOf(time, time.of(first));
    }
    for (FrameEdge edge : EDGES) {
      cells[edge.ordinal()] = new Partial[times[edge.ofSubject.ordinal()].length];
    }
  }

  private static long[] distinctTimes(
      FrameEdge.Time time, List<EventRecord> subjects, EventRecord other) {
    long[] all = new long[subjects.size() + 1];
    Arrays.setAll(all, i -> time.of(i < subjects.size() ? subjects.get(i) : other));
    Arrays.sort(all);
    int count = 1;
    for (long next : all) {
      if (next != all[count - 1]) {
        all[count++] = next;
      }
    }
    return Arrays.copyOf(all, count);
  }

  /** That of the first time which is no earlier, or the one after the last. */
  private int placeOf(FrameEdge.Time time, long micros) {
    int found = Arrays.binarySearch(times[time.ordinal()], micros);
    return found < 0 ? -found - 1 : found;
  }

  /** The lowest or the highest of the subjects' and the start's. */
  long extreme(FrameEdge.Time time, boolean highest) {
    long[] own = times[time.ordinal()];
    return own[highest ? own.length - 1 : 0];
  }

  /** What the distinct values take, in the cells and in the totals. */
  long valuesBytes() {
    return valuesBytes + totals.heapBytes();
  }

  /** Comes before any move. It adds only the terms that {@code slice} lets through. */
  void add(EventRecord member, UnaryOperator<Partial.Terms> slice) {
    for (FrameEdge edge : EDGES) {
      int place = placeOf(edge.ofSubject, edge.passedAt(member, rangeMicros));
      @Nullable Partial[] own = cells[edge.ordinal()];
      if (place > 0 && place < own.length) {
        Partial cell = own[place] == null ? new Partial() : requireNonNull(own[place]);
        own[place] = cell;
        member.forEachTerm(slice.apply(into(cell, edge)));
      }
      if (startsEmpty && place <= at[edge.ofSubject.ordinal()]) {
        member.forEachTerm(slice.apply(totals.shifting(edge.enters ? 1 : -1, edge.roles)));
      }
    }
  }

  private Partial.Terms into(Partial cell, FrameEdge edge) {
    return (aggregate, roles, weight, value, offset, length) -> {
      int before = cell.pieces();
      cell.addTerm(aggregate, roles & edge.roles, weight, value, offset, length);
      valuesBytes += length > 0 && cell.pieces() > before ? VALUE_BYTES + length : 0;
    };
  }

  /**
   * The subjects' indexes along a Z-order curve through their two ends. Stamps of different widths
   * are in no one order, and this keeps the way from each to the next short.
   */
  Integer[] tour(List<EventRecord> subjects) {
    long[] codes = new long[subjects.size()];
    Arrays.setAll(
        codes,
        i ->
            spread(placeOf(FrameEdge.Time.LATEST, subjects.get(i).latest())) << 1
                | spread(placeOf(FrameEdge.Time.EARLIEST, subjects.get(i).earliest())));
    Integer[] order = new Integer[codes.length];
    Arrays.setAll(order, i -> i);
    Arrays.sort(order, Comparator.comparingLong(i -> codes[i]));
    return order;
  }

  /** The same bits, with a zero between each two. */
  private static long spread(int number) {
    long spread = 0;
    for (int bit = 0; number >> bit != 0; bit++) {
      spread |= (long) ((number >> bit) & 1) << (2 * bit);
    }
    return spread;
  }

  /** It adds before it subtracts, so that no distinct value's count falls below 0 on the way. */
  void moveTo(EventRecord subject) {
    int[] to = new int[TIMES.length];
    Arrays.setAll(to, i -> placeOf(TIMES[i], TIMES[i].of(subject)));
    shift(to, 1);
    shift(to, -1);
    System.arraycopy(to, 0, at, 0, at.length);
  }

  private void shift(int[] to, int sign) {
    for (FrameEdge edge : EDGES) {
      int from = at[edge.ofSubject.ordinal()];
      int until = to[edge.ofSubject.ordinal()];
      if (Integer.signum(until - from) == (edge.enters ? sign : -sign)) {
        Partial.Terms change = totals.shifting(sign, edge.roles);
        for (int place = Math.min(from, until) + 1; place <= Math.max(from, until); place++) {
          Partial cell = cells[edge.ordinal()][place];
          if (cell != null) {
            cell.forEachTerm(change);
          }
        }
      }
    }
  }
}
