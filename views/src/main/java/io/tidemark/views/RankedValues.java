package io.tidemark.views;

import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.ExpressionCodec;
import io.tidemark.views.expr.Interval;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For each distinct number of one MIN or MAX and key, how many events give it to each {@link
 * Measure}: filed in the window, wholly in it, and touching it. An extreme can't be subtracted, but
 * a count can, and the next number is then at hand.
 */
final class RankedValues {
  private static final int OWN_BYTES = 128;
  private static final int VALUE_BYTES = 104;
  private static final int FRACTION_BYTES = 200;

  /** The best of each measure, and then the worst that touches the window. */
  private static final int EXTREMES = Measure.COUNT + 1;

  private static final int TOUCHING = Measure.HIGH.ordinal();

  private final boolean isMax;

  /** The best first. */
  private final NavigableMap<Object, long[]> counts;

  private @Nullable Object[] baseline = new Object[EXTREMES];
  private long heapBytes = OWN_BYTES;

  RankedValues(boolean isMax) {
    this.isMax = isMax;
    counts = new TreeMap<>(isMax ? (a, b) -> Exact.compare(b, a) : Exact::compare);
  }

  long count(Object number, int measure) {
    long[] own = counts.get(number);
    return own == null ? 0 : own[measure];
  }

  /** Changes its counts, in the order of the measures. */
  void add(Object number, long... events) {
    int sizeBefore = counts.size();
    long[] own = counts.computeIfAbsent(number, unused -> new long[Measure.COUNT]);
    long any = 0;
    for (int measure = 0; measure < own.length; measure++) {
      own[measure] += events[measure];
      any |= own[measure];
    }
    if (any < 0) {
      throw new IllegalStateException("A value left a window that it had not entered.");
    } else if (any == 0) {
      counts.remove(number);
    }
    long bytes = (long) VALUE_BYTES + (number instanceof Long ? 0 : FRACTION_BYTES);
    heapBytes += bytes * (counts.size() - sizeBefore);
  }

  @Nullable Object value() {
    return first(counts, Measure.VALUE.ordinal());
  }

  /** If no event is surely in the window, any one of the others may be alone there. */
  Interval interval() {
    Object best = first(counts, TOUCHING);
    Object sure = first(counts, Measure.LOW.ordinal());
    Object worst = sure != null ? sure : first(counts.descendingMap(), TOUCHING);
    if (best == null || worst == null) {
      return Interval.NULL;
    }
    return Interval.between(isMax ? worst : best, isMax ? best : worst).orNull(sure == null);
  }

  /** It passes over only the numbers of events that straddle an edge. */
  private static @Nullable Object first(Map<Object, long[]> ranked, int measure) {
    for (Map.Entry<Object, long[]> one : ranked.entrySet()) {
      if (one.getValue()[measure] > 0) {
        return one.getKey();
      }
    }
    return null;
  }

  private @Nullable Object[] extremes() {
    @Nullable Object[] all = new Object[EXTREMES];
    for (int measure = 0; measure < Measure.COUNT; measure++) {
      all[measure] = first(counts, measure);
    }
    all[Measure.COUNT] = first(counts.descendingMap(), TOUCHING);
    return all;
  }

  /** Writes which extremes it had at the last {@link #markBaseline}, and which it has now. */
  void writeChange(WireWriter out) {
    @Nullable Object[] now = extremes();
    boolean hasChanged = !Arrays.equals(now, baseline);
    out.bool(hasChanged);
    if (hasChanged) {
      for (int i = 0; i < EXTREMES; i++) {
        ExpressionCodec.writeValue(out, baseline[i]);
        ExpressionCodec.writeValue(out, now[i]);
      }
    }
  }

  /** The extremes of a whole are among those of its parts, so it keeps only those. */
  void addChange(WireReader in) {
    if (in.bool()) {
      for (int i = 0; i < 2 * EXTREMES; i++) {
        Object number = ExpressionCodec.readValue(in);
        if (number != null) {
          long[] events = new long[Measure.COUNT];
          events[Math.min(i / 2, TOUCHING)] = i % 2 == 0 ? -1 : 1;
          add(number, events);
        }
      }
    }
  }

  void markBaseline() {
    baseline = extremes();
  }

  Map<Object, long[]> counts() {
    return counts;
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  long heapBytes() {
    return heapBytes;
  }
}
