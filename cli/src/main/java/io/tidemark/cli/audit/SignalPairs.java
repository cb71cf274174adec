package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.sort.SpillFile;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Counts the pairs among some events, by window, straight from the contract's definitions. */
final class SignalPairs {
  /** What a stamp takes while its pairs are counted. */
  static final int STAMP_BYTES = 64;

  /** The pairs of one window's authorizations. */
  static final class Counts {
    long certain;
    long likely;
    long possible;
  }

  private final Settings settings;
  private final Path scratch;
  private final int stampsAtOnce;
  private final List<Stamp> authorizations = new ArrayList<>();
  private final List<Stamp> signals = new ArrayList<>();
  private final Map<Long, Counts> byWindow = new TreeMap<>();

  /** The authorizations that are not in the list, in slices. Each signal is held against all. */
  private @Nullable SpillFile spilled;

  SignalPairs(Settings settings, Path scratch, int stampsAtOnce) {
    this.settings = settings;
    this.scratch = scratch;
    this.stampsAtOnce = stampsAtOnce;
  }

  /** The authorizations must come first. */
  void add(boolean signal, Stamp stamp) throws IOException {
    if (signal && signals.size() == stampsAtOnce) {
      countPairs();
    } else if (!signal && authorizations.size() == stampsAtOnce) {
      spill();
    }
    (signal ? signals : authorizations).add(stamp);
  }

  Map<Long, Counts> finish() throws IOException {
    countPairs();
    if (spilled != null) {
      spilled.close();
    }
    return byWindow;
  }

  private void spill() throws IOException {
    ByteBuffer slice = ByteBuffer.allocate(2 * Long.BYTES * authorizations.size());
    authorizations.forEach(stamp -> slice.putLong(stamp.earliest()).putLong(stamp.latest()));
    authorizations.clear();
    spilled = spilled == null ? new SpillFile(scratch) : spilled;
    spilled.write(slice.array(), 0, slice.position());
  }

  /** Counts the pairs of the signals in the list, and forgets those. */
  private void countPairs() throws IOException {
    if (!authorizations.isEmpty() && !signals.isEmpty()) {
      long[] earliests = sorted(Stamp::earliest);
      long[] latests = sorted(Stamp::latest);
      long[] midpoints = sorted(ResultCalculator::midpointMicros);
      signals.sort(Comparator.comparingLong(Stamp::latest));
      countPairs(authorizations, earliests, latests, midpoints);
      if (spilled != null) {
        // A spill file can be read only once.
        SpillFile again = new SpillFile(scratch);
        for (byte[] bytes = spilled.read(); bytes != null; bytes = spilled.read()) {
          again.write(bytes, 0, bytes.length);
          List<Stamp> slice = new ArrayList<>();
          for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            slice.add(new Stamp(in.getLong(), in.getLong()));
          }
          countPairs(slice, earliests, latests, midpoints);
        }
        spilled = again;
      }
    }
    signals.clear();
  }

  /**
   * A certain signal lies wholly inside {@code [a.latest - within, a.earliest + within]}. Signals
   * enter a Fenwick tree as the upper edge passes their end, each at the rank of its start.
   */
  private void countPairs(List<Stamp> slice, long[] earliests, long[] latests, long[] midpoints) {
    long within = settings.withinMicros();
    slice.sort(Comparator.comparingLong(Stamp::earliest));
    int[] tree = new int[earliests.length + 1];
    int entered = 0;
    for (Stamp a : slice) {
      long midpoint = ResultCalculator.midpointMicros(a);
      Counts counts = byWindow.computeIfAbsent(settings.windowOf(midpoint), window -> new Counts());
      for (; entered < latests.length && latests[entered] <= a.earliest() + within; entered++) {
        for (int i = below(earliests, signals.get(entered).earliest()) + 1;
            i < tree.length;
            i += i & -i) {
          tree[i]++;
        }
      }
      counts.certain += entered;
      for (int i = below(earliests, a.latest() - within); i > 0; i -= i & -i) {
        counts.certain -= tree[i];
      }
      counts.likely +=
          below(midpoints, midpoint + within + 1) - below(midpoints, midpoint - within);
      // All that start early enough, less those that are over too early.
      counts.possible +=
          below(earliests, a.latest() + within + 1) - below(latests, a.earliest() - within);
    }
  }

  private long[] sorted(ToLongFunction<Stamp> time) {
    long[] times = new long[signals.size()];
    Arrays.setAll(times, i -> time.applyAsLong(signals.get(i)));
    Arrays.sort(times);
    return times;
  }

  /** How many of the sorted times are below the limit. */
  private static int below(long[] times, long limitMicros) {
    int low = 0;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < limitMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
