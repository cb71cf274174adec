package io.tidemark.owner;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Counters;
import io.tidemark.host.Disk;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Milestone;
import io.tidemark.host.RunResources;
import io.tidemark.host.Tuning;
import io.tidemark.host.Worker;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.PoolWorker;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * A node's real threads and disk, without a network. An owner's threads lose a share of their time
 * in stops of 5 to 50 ms, as on a virtual machine, whose kernel can't move a thread that is stopped.
 */
final class PeakHost implements ForwardingHost {
  private static final long MEAN_STOP_NANOS = 27_500_000;

  private final SharedThreads threads = new SharedThreads(1);
  private final Loop loop = new NettyLoop(threads.nextNodeLoop(), this::halt);
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final Tuning tuning = Tuning.forHeap(heapBytes);
  private final RunResources resources =
      RunResources.withSecretSeeds(
          new Counters(), new MemoryBudget(heapBytes / 3 * 2, heapBytes / 2, tuning));
  private final Layout layout;
  private final Disk disk;
  private final double stolenShare;

  PeakHost(Layout layout, Disk disk, double stolenShare) {
    this.layout = layout;
    this.disk = disk;
    this.stolenShare = stolenShare;
  }

  private void withStops(Runnable work) {
    long start = System.nanoTime();
    work.run();
    stopAfter(start);
  }

  private void stopAfter(long startNanos) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    double stops = (System.nanoTime() - startNanos) * stolenShare / (1 - stolenShare);
    for (stops /= MEAN_STOP_NANOS; (stops -= random.nextExponential()) > 0; ) {
      long end = System.nanoTime() + random.nextLong(5_000_000, 50_000_000);
      while (System.nanoTime() < end) {
        LockSupport.parkNanos(end - System.nanoTime());
      }
    }
  }

  @Override
  public Loop ownerLoop(int index) {
    Loop real = new NettyLoop(threads.nextOwnerLoop(), this::halt);
    return new Loop() {
      @Override
      public long nowMicros() {
        return real.nowMicros();
      }

      @Override
      public void execute(Runnable task) {
        real.execute(() -> withStops(task));
      }

      @Override
      public Cancellable schedule(long delayMicros, Runnable task) {
        return real.schedule(delayMicros, () -> withStops(task));
      }
    };
  }

  @Override
  public ForkJoin forkJoin() {
    return new ForkJoin() {
      @Override
      public int threads() {
        return threads.forkJoin().threads();
      }

      @Override
      public void run(int parts, IntConsumer part) {
        Thread caller = Thread.currentThread();
        threads
            .forkJoin()
            .run(
                parts,
                number -> {
                  if (Thread.currentThread() == caller) {
                    part.accept(number);
                  } else {
                    withStops(() -> part.accept(number));
                  }
                });
      }
    };
  }

  @Override
  public Worker worker(String name, Loop replyOn) {
    Worker real = new PoolWorker(name, threads.blocking(), replyOn, this::halt);
    return new Worker() {
      @Override
      public <T> void submit(Job<T> job, Consumer<T> done) {
        real.submit(
            () -> {
              long start = System.nanoTime();
              T result = job.run();
              stopAfter(start);
              return result;
            },
            done);
      }
    };
  }

  @Override
  public Host real() {
    throw new UnsupportedOperationException("An owner alone has no use for this.");
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public int self() {
    return 0;
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Tuning tuning() {
    return tuning;
  }

  @Override
  public RunResources resources() {
    return resources;
  }

  @Override
  public Runnable beginRead() {
    return () -> {};
  }

  @Override
  public void reached(Milestone milestone, long windowEndMicros) {}

  @Override
  public void halt(String reason, Throwable cause) {
    cause.printStackTrace();
    Runtime.getRuntime().halt(1);
  }
}
