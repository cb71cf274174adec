package io.tidemark.membership;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The windows whose results may lack events, because an operator has accepted a loss. They are
 * computed from the events that are left, and have the status {@code incomplete} where others have
 * {@code final}. A window is named by its start.
 *
 * @param everywhere the windows that are incomplete in every partition
 * @param byPartition further windows, for some partitions
 */
public record IncompleteWindows(Windows everywhere, Map<Integer, Windows> byPartition) {
  public static final IncompleteWindows NONE = new IncompleteWindows(Windows.NONE, Map.of());

  /**
   * The windows with incomplete totals, and those with incomplete pairs. An event that the totals
   * lack is missing from the pairs too, so the constructor adds the first to the second.
   */
  public record Windows(Ranges totals, Ranges pairs) {
    public static final Windows NONE = new Windows(Ranges.NONE, Ranges.NONE);

    public Windows {
      pairs = pairs.with(totals);
    }

    /**
     * Those whose results depend on the events with an {@code earliest} in these times. Such an
     * event may pair with one in a neighbouring window, and makes a repeat of a copy up to two
     * horizons after it.
     */
    public static Windows affectedBy(Ranges times, Settings settings) {
      return reachedFrom(times, 2 * settings.horizonMicros(), settings);
    }

    /** Those whose lists of events or pairs may have an event with such an {@code earliest}. */
    public static Windows listing(Ranges times, Settings settings) {
      return reachedFrom(times, 0, settings);
    }

    private static Windows reachedFrom(Ranges times, long repeatsMicros, Settings settings) {
      long neighboursMicros = 2 * settings.maxUncertaintyMicros() + settings.withinMicros();
      long reachMicros = settings.withinMicros() + (settings.maxUncertaintyMicros() + 1) / 2;
      Ranges totals = Ranges.NONE;
      Ranges pairs = Ranges.NONE;
      for (Range range : times.within(Range.ALL).list()) {
        long lastMicros = range.until() - 1 + repeatsMicros + neighboursMicros;
        long until = settings.windowOf(lastMicros) + settings.windowMicros();
        totals = totals.with(settings.windowOf(range.from()), until);
        pairs = pairs.with(settings.windowOf(range.from() - reachMicros), until);
      }
      return new Windows(totals, pairs).within(Micros.BEGINNING, Micros.NEVER);
    }

    public Windows with(Windows more) {
      return new Windows(totals.with(more.totals), pairs.with(more.pairs));
    }

    public boolean isEmpty() {
      return pairs.isEmpty();
    }

    public Windows with(IncompleteSpan span) {
      Ranges more = Ranges.of(span.fromMicros(), span.untilMicros());
      return with(new Windows(span.totalsToo() ? more : Ranges.NONE, more));
    }

    public Windows within(long fromMicros, long untilMicros) {
      return new Windows(
          totals.within(fromMicros, untilMicros), pairs.within(fromMicros, untilMicros));
    }

    /** Oldest first. A span ends where the status of the totals changes. */
    public List<IncompleteSpan> spans() {
      return Stream.concat(totals.list().stream(), pairs.without(totals).list().stream())
          .sorted(Comparator.comparingLong(Range::from))
          .map(
              range ->
                  new IncompleteSpan(range.from(), range.until(), totals.contains(range.from())))
          .toList();
    }

    private static Windows read(WireReader in) {
      return new Windows(Ranges.read(in), Ranges.read(in));
    }

    private WireWriter writeTo(WireWriter out) {
      return pairs.writeTo(totals.writeTo(out));
    }
  }

  public IncompleteWindows {
    byPartition = Collections.unmodifiableMap(new TreeMap<>(byPartition));
  }

  public static IncompleteWindows inAllPartitions(Ranges totals, Ranges pairs) {
    return new IncompleteWindows(new Windows(totals, pairs), Map.of());
  }

  public static IncompleteWindows inPartition(int partition, Ranges totals, Ranges pairs) {
    return new IncompleteWindows(Windows.NONE, Map.of(partition, new Windows(totals, pairs)));
  }

  public Windows of(int partition) {
    Windows own = byPartition.get(partition);
    return own == null ? everywhere : everywhere.with(own);
  }

  /** The windows that are incomplete in at least one partition. */
  public Windows anywhere() {
    return byPartition.values().stream().reduce(everywhere, Windows::with);
  }

  public boolean isEmpty() {
    return anywhere().isEmpty();
  }

  public IncompleteWindows with(IncompleteWindows more) {
    Map<Integer, Windows> both = new TreeMap<>(byPartition);
    more.byPartition.forEach((partition, windows) -> both.merge(partition, windows, Windows::with));
    return new IncompleteWindows(everywhere.with(more.everywhere), both);
  }

  public static IncompleteWindows read(WireReader in) {
    Windows everywhere = Windows.read(in);
    Map<Integer, Windows> byPartition = new TreeMap<>();
    in.list(one -> Map.entry(one.natural(), Windows.read(one)))
        .forEach(entry -> byPartition.merge(entry.getKey(), entry.getValue(), Windows::with));
    return new IncompleteWindows(everywhere, byPartition);
  }

  public WireWriter writeTo(WireWriter out) {
    return everywhere
        .writeTo(out)
        .list(
            List.copyOf(byPartition.entrySet()),
            (to, entry) -> entry.getValue().writeTo(to.varint(entry.getKey())));
  }
}
