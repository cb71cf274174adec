package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.time.Stamp;
import java.math.BigInteger;
import java.util.Optional;

/** One key's result in one window, straight from the contract's definitions. */
final class ResultCalculator {
  private final Settings settings;
  private final String key;
  private final long window;
  private boolean touched;
  private long count;
  private BigInteger sum = BigInteger.ZERO;
  private BigInteger sumLow = BigInteger.ZERO;
  private BigInteger sumHigh = BigInteger.ZERO;
  private long signalsFiled;
  private long certain;
  private long likely;
  private long possible;

  ResultCalculator(Settings settings, String key, long window) {
    this.settings = settings;
    this.key = key;
    this.window = window;
  }

  boolean isFor(String otherKey, long otherWindow) {
    return window == otherWindow && key.equals(otherKey);
  }

  void addPairs(long moreCertain, long moreLikely, long morePossible) {
    certain += moreCertain;
    likely += moreLikely;
    possible += morePossible;
  }

  /** Takes a counted event in or near the window. */
  void add(boolean signal, long amount, Stamp stamp) {
    long end = window + settings.windowMicros();
    boolean touches = stamp.earliest() < end && stamp.latest() >= window;
    boolean filed = midpointMicros(stamp) >= window && midpointMicros(stamp) < end;
    touched |= touches;
    if (signal) {
      signalsFiled += filed ? 1 : 0;
      return;
    }
    if (filed) {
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
  Optional<Result> finish() {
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

  static long midpointMicros(Stamp stamp) {
    return Math.floorDiv(stamp.earliest() + stamp.latest(), 2);
  }
}
