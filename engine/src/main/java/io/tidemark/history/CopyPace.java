package io.tidemark.history;

import io.tidemark.cluster.CopyRate;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Sets the rate at which a node copies old history, within the bounds of its {@link CopyRate}. It
 * rises while live work waits neither here nor at a source, and halves when it does. The network
 * needs no care here, since the copies travel as bulk. See journal/copying-history-faster.md.
 */
final class CopyPace {
  private final Host host;
  private final Throttle throttle;
  private final Throttle steadyThrottle;
  private final long leastBytesPerSecond;
  private final long mostBytesPerSecond;

  /** Those that have sent something since the last review. */
  private final BitSet sources = new BitSet();

  private IntPredicate isStrained = node -> false;
  private long bytesPerSecond;
  private long copiedBytes;
  private long reviewedAtMicros;

  CopyPace(Host host) {
    this.host = host;
    CopyRate rate = host.layout().settings().copyRate();
    long megabyte = host.tuning().get(SizeLimit.COPY_MEGABYTE_BYTES);
    leastBytesPerSecond = rate.leastMegabytes() * megabyte;
    mostBytesPerSecond = rate.mostMegabytes() * megabyte;
    bytesPerSecond = leastBytesPerSecond;
    reviewedAtMicros = host.loop().nowMicros();
    throttle = newThrottle();
    steadyThrottle = leastBytesPerSecond == mostBytesPerSecond ? throttle : newThrottle();
  }

  private Throttle newThrottle() {
    return new Throttle(
        host.loop(),
        leastBytesPerSecond,
        () -> host.counters().add(Counter.COPY_THROTTLE_WAITS, 1));
  }

  void yieldTo(IntPredicate isStrained) {
    this.isStrained = isStrained;
  }

  Throttle throttle() {
    return throttle;
  }

  /** For work that costs far more than a copy, such as computing old finals again. */
  Throttle steadyThrottle() {
    return steadyThrottle;
  }

  /** Whether answers of the usual size, one for each round trip, would hold the copy back. */
  boolean isRaised() {
    return bytesPerSecond > leastBytesPerSecond;
  }

  void noteCopied(int source, long bytes) {
    sources.set(source);
    copiedBytes += bytes;
    long elapsedMicros = host.loop().nowMicros() - reviewedAtMicros;
    if (elapsedMicros < Timing.REFRESH_MICROS) {
      return;
    }
    sources.set(host.self());
    if (elapsedMicros > Timing.GIVE_UP_MICROS) {
      bytesPerSecond = leastBytesPerSecond;
    } else if (sources.stream().anyMatch(isStrained)) {
      bytesPerSecond = Math.max(leastBytesPerSecond, bytesPerSecond / 2);
    } else if (copiedBytes > bytesPerSecond / 8) {
      bytesPerSecond = Math.min(mostBytesPerSecond, bytesPerSecond + bytesPerSecond / 4);
    }
    throttle.setRate(bytesPerSecond);
    reviewedAtMicros += elapsedMicros;
    copiedBytes = 0;
    sources.clear();
  }
}
