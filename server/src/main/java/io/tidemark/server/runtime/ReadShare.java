package io.tidemark.server.runtime;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Holds all the threads that work for reads to a third of the process's cores, by making them
 * sleep. There may be several for each partition, and the kernel would give each as much as the
 * loop that finals wait for. Any thread may call it.
 */
public final class ReadShare {
  /** However crowded the machine, a long read must end in time. */
  private static final double LEAST_CORES = 0.25;

  /** A loop is one thread, and gains little once a share has given up so many cores for it. */
  private static final double YIELDED_CORES = 2;

  /** So a large share keeps up to this many, with which views can catch up. */
  private static final double KEPT_CORES = 2;

  /** After a quiet time, so much work is done without any wait. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Urgent work may use so much of the share's future. */
  private static final long ADVANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** However much other work there is, that on leftovers gets this part of the share on top. */
  private static final double LEAST_LEFTOVER = 0.25;

  public static final ReadShare OF_PROCESS = ofCores(SharedThreads.cores() / 3);

  /** Views read events too. With a share of their own, a costly one holds up no other read. */
  public static final ReadShare OF_VIEWS = ofCores(SharedThreads.cores() / 2);

  /** What views that are behind get of that. It {@linkplain #adapt adapts} to the node's loop. */
  static final ReadShare OF_LATE_VIEWS = ofCores(SharedThreads.cores() / 2);

  /** After so many calls of {@link #adapt} without trouble, any share is whole again. */
  private static final int STEPS_TO_RECOVER = 100;

  private final double leastCores;
  private final double mostCores;
  private final LongSupplier nowNanos;
  private final LongSupplier threadCpuNanos;
  private final LongConsumer sleep;

  private double cores;

  /** When the share will have paid for all work so far, but for that on leftovers. */
  private long paidAtNanos = Long.MIN_VALUE;

  /** The same with the work on leftovers. Only that waits for it. */
  private long leftoversPaidAtNanos = Long.MIN_VALUE;

  ReadShare(double cores, LongSupplier nowNanos, LongSupplier threadCpuNanos, LongConsumer sleep) {
    this.cores = cores;
    this.mostCores = cores;
    leastCores = Math.max(LEAST_CORES, Math.min(KEPT_CORES, cores - YIELDED_CORES));
    this.nowNanos = nowNanos;
    this.threadCpuNanos = threadCpuNanos;
    this.sleep = sleep;
  }

  private static ReadShare ofCores(double cores) {
    return new ReadShare(
        Math.max(LEAST_CORES, cores),
        System::nanoTime,
        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
        LockSupport::parkNanos);
  }

  /** As {@link io.tidemark.host.Host#beginRead}, for the calling thread. */
  public Runnable begin() {
    return beginWith(0, this::charge);
  }

  /** The same for work that waits only once all other work has long been waiting. */
  public Runnable beginUrgent() {
    return beginWith(ADVANCE_NANOS, this::charge);
  }

  /** The same for urgent work that no other kind waits for, however much of it there is. */
  public Runnable beginOnLeftovers() {
    return beginWith(ADVANCE_NANOS, this::chargeLeftovers);
  }

  private Runnable beginWith(long advanceNanos, LongUnaryOperator charge) {
    return new Runnable() {
      private long chargedNanos = threadCpuNanos.getAsLong();

      @Override
      public void run() {
        long usedNanos = threadCpuNanos.getAsLong() - chargedNanos;
        chargedNanos += usedNanos;
        sleep.accept(Math.max(0, charge.applyAsLong(usedNanos) - advanceNanos));
      }
    };
  }

  /** Takes that part of the share away, up to 1. At 0 it gives a little back. */
  synchronized void adapt(double part) {
    double wanted = part > 0 ? cores * (1 - part) : cores + mostCores / STEPS_TO_RECOVER;
    cores = Math.min(mostCores, Math.max(leastCores, wanted));
  }

  /** Returns how long to wait. */
  private synchronized long charge(long usedNanos) {
    chargeLeftovers((long) (usedNanos * (1 - LEAST_LEFTOVER)));
    paidAtNanos = paidAt(paidAtNanos, usedNanos);
    return paidAtNanos - nowNanos.getAsLong();
  }

  private synchronized long chargeLeftovers(long usedNanos) {
    leftoversPaidAtNanos = paidAt(leftoversPaidAtNanos, usedNanos);
    return leftoversPaidAtNanos - nowNanos.getAsLong();
  }

  private long paidAt(long beforeNanos, long usedNanos) {
    long earliestNanos = nowNanos.getAsLong() - (long) (BURST_NANOS / cores);
    return Math.max(beforeNanos, earliestNanos) + (long) (usedNanos / cores);
  }
}
