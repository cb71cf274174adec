package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One key's result in one window, straight from the contract's definitions. */
final class ResultCalculator {
  /** What a stamp takes while its pairs are counted. */
  static final int STAMP_BYTES = 64;

  private final Settings settings;
  private final String key;
  private final long window;
  private final List<Stamp> authorizations = new ArrayList<>();
  private final List<Stamp> signals = new ArrayList<>();
  private final Path scratch;
  private final int stampsAtOnce;

  /** The authorizations that are not in the list, in slices. Each signal is held against all. */
  private @Nullable SpillFile spilled;

  private String device = "";
  private boolean touched;
  private long count;
  private BigInteger sum = BigInteger.ZERO;
  private BigInteger sumLow = BigInteger.ZERO;
  private BigInteger sumHigh = BigInteger.ZERO;
  private long signalsFiled;
  private long certain;
  private long likely;
  private long possible;

  ResultCalculator(Settings settings, String key, long window, Path scratch, int stampsAtOnce) {
    this.scratch = scratch;
    this.stampsAtOnce = stampsAtOnce;
    this.settings = settings;
    this.key = key;
    this.window = window;
  }

  boolean isFor(String otherKey, long otherWindow) {
    return window == otherWindow && key.equals(otherKey);
  }

  /**
   * Takes a counted event in or near the window. Those that may pair must come one after another,
   * the authorizations first.
   */
  void add(String pairingDevice, boolean signal, long amount, Stamp stamp) throws IOException {
    if (!pairingDevice.equals(device)) {
      endDevice();
      device = pairingDevice;
    }
    long end = window + settings.windowMicros();
    boolean touches = stamp.earliest() < end && stamp.latest() >= window;
    boolean filed = midpointMicros(stamp) >= window && midpointMicros(stamp) < end;
    touched |= touches;
    if (signal) {
      if (signals.size() == stampsAtOnce) {
        countPairs();
      }
      signals.add(stamp);
      signalsFiled += filed ? 1 : 0;
      return;
    }
    if (filed) {
      if (authorizations.size() == stampsAtOnce) {
        spill();
      }
      authorizations.add(stamp);
      count++;
      sum = sum.add(BigInteger.valueOf(amount));
    }
    if (touches) {
      boolean inside = stamp.earliest() >= window && stamp.latest() < end;
      sumLow = sumLow.add(BigInteger.valueOf(inside ? amount : Math.min(amount, 0)));
      sumHigh = sumHigh.add(BigInteger.valueOf(inside ? amount : Math.max(amount, 0)));
    }
  }

  /** Empty if no event touches the window. The digest is the owners' own, and is left at 0. */
  Optional<Result> finish() throws IOException {
    endDevice();
    return touched
        ? Optional.of(
            new Result(
                key,
                window,
                Stage.FINAL,
                Totals.of(count, sum, sumLow, sumHigh, signalsFiled),
                new PairCounts(certain, likely, possible, 0)))
        : Optional.empty();
  }

  private void spill() throws IOException {
    ByteBuffer slice = ByteBuffer.allocate(2 * Long.BYTES * authorizations.size());
    authorizations.forEach(stamp -> slice.putLong(stamp.earliest()).putLong(stamp.latest()));
    authorizations.clear();
    spilled = spilled == null ? new SpillFile(scratch) : spilled;
    spilled.write(slice.array(), 0, slice.position());
  }

  private void endDevice() throws IOException {
    countPairs();
    authorizations.clear();
    if (spilled != null) {
      spilled.close();
      spilled = null;
    }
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

  private void countPairs(List<Stamp> slice, long[] earliests, long[] latests, long[] midpoints) {
    long within = settings.withinMicros();
    for (Stamp a : slice) {
      // All that start early enough, less those that are over too early.
      possible += below(earliests, a.latest() + within + 1) - below(latests, a.earliest() - within);
      likely +=
          below(midpoints, midpointMicros(a) + within + 1)
              - below(midpoints, midpointMicros(a) - within);
    }
    countCertain(slice, earliests, within);
  }

  /**
   * A certain signal lies wholly inside {@code [a.latest - withinMicros, a.earliest +
   * withinMicros]}. Signals enter a Fenwick tree as the upper edge passes their end, each at the
   * rank of its start.
   */
  private void countCertain(List<Stamp> slice, long[] earliests, long withinMicros) {
    slice.sort(Comparator.comparingLong(Stamp::earliest));
    int[] tree = new int[earliests.length + 1];
    int entered = 0;
    for (Stamp a : slice) {
      for (;
          entered < signals.size() && signals.get(entered).latest() <= a.earliest() + withinMicros;
          entered++) {
        for (int i = below(earliests, signals.get(entered).earliest()) + 1;
            i < tree.length;
            i += i & -i) {
          tree[i]++;
        }
      }
      certain += entered;
      for (int i = below(earliests, a.latest() - withinMicros); i > 0; i -= i & -i) {
        certain -= tree[i];
      }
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

  private static long midpointMicros(Stamp stamp) {
    return Math.floorDiv(stamp.earliest() + stamp.latest(), 2);
  }
}
