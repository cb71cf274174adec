package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import java.math.BigInteger;

/** One key's result in one window, straight from the contract's definitions. */
final class ResultCalculator {
  /** It is exact however large. */
  private static final class Sum {
    private BigInteger carried = BigInteger.ZERO;
    private long cents;

    void add(long amount) {
      try {
        cents = Math.addExact(cents, amount);
      } catch (ArithmeticException tooLarge) {
        carried = exact();
        cents = amount;
      }
    }

    BigInteger exact() {
      return carried.add(BigInteger.valueOf(cents));
    }
  }

  private final long window;
  private final long endMicros;
  private final Sum sum = new Sum();
  private final Sum sumLow = new Sum();
  private final Sum sumHigh = new Sum();
  private long count;
  private long signalsFiled;
  private long certain;
  private long likely;
  private long possible;

  ResultCalculator(Settings settings, long window) {
    this.window = window;
    endMicros = window + settings.windowMicros();
  }

  long window() {
    return window;
  }

  void addPairs(long moreCertain, long moreLikely, long morePossible) {
    certain += moreCertain;
    likely += moreLikely;
    possible += morePossible;
  }

  /** Takes a counted event whose stamp touches the window. */
  void add(boolean signal, long amount, long earliest, long latest) {
    long midpoint = midpointMicros(earliest, latest);
    boolean filed = midpoint >= window && midpoint < endMicros;
    if (signal) {
      signalsFiled += filed ? 1 : 0;
      return;
    }
    if (filed) {
      count++;
      sum.add(amount);
    }
    boolean inside = earliest >= window && latest < endMicros;
    sumLow.add(inside ? amount : Math.min(amount, 0));
    sumHigh.add(inside ? amount : Math.max(amount, 0));
  }

  /** The digest is the owners' own, and is left at 0. */
  Result finish(String key) {
    return new Result(
        key,
        window,
        Stage.FINAL,
        Totals.of(count, sum.exact(), sumLow.exact(), sumHigh.exact(), signalsFiled),
        new PairCounts(certain, likely, possible, 0));
  }

  static long midpointMicros(long earliest, long latest) {
    return (earliest + latest) >> 1;
  }
}
