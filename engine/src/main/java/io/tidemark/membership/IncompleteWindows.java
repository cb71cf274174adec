package io.tidemark.membership;

import io.tidemark.history.Ranges;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

    public Windows with(Windows more) {
      return new Windows(totals.with(more.totals), pairs.with(more.pairs));
    }

    public boolean isEmpty() {
      return pairs.isEmpty();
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
