package io.tidemark.server.runtime;

import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;

/** How much of a core the calling thread has taken since its last call. The first gives 0. */
public final class ThreadShare implements DoubleSupplier {
  private long ranNanos = -1;
  private long askedAtNanos;

  @Override
  public double getAsDouble() {
    long ran = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long now = System.nanoTime();
    double share = ranNanos < 0 ? 0 : (double) (ran - ranNanos) / (now - askedAtNanos);
    ranNanos = ran;
    askedAtNanos = now;
    return share;
  }
}
