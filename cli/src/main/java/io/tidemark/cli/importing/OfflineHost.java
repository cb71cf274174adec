package io.tidemark.cli.importing;

import io.tidemark.cluster.Layout;
import io.tidemark.host.ClockSource;
import io.tidemark.host.Counters;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Network;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.RunResources;
import io.tidemark.host.Tuning;
import io.tidemark.host.Worker;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The world of shards that run without a node. All tasks and jobs run on the caller's thread, and
 * time passes only when the caller says so. It has no network and no clock.
 */
final class OfflineHost implements Host, Loop {
  private record Timer(long atMicros, long number, Runnable task) {}

  private final ClusterDescription cluster;
  private final Disk disk;
  private final Tuning tuning;
  private final RunResources resources;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final TreeSet<Timer> timers =
      new TreeSet<>(Comparator.comparingLong(Timer::atMicros).thenComparingLong(Timer::number));
  private long nowMicros;
  private long timersMade;

  OfflineHost(ClusterDescription cluster, Disk disk, long heapBytes) {
    this.cluster = cluster;
    this.disk = disk;
    tuning = Tuning.forHeap(heapBytes);
    resources =
        RunResources.withSecretSeeds(
            new Counters(), new MemoryBudget(heapBytes / 2, heapBytes / 3, tuning));
  }

  /** Runs tasks until only timers are left. */
  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** The same, and lets time pass for as long as the condition holds. */
  void runWhile(BooleanSupplier condition) {
    for (runTasks(); condition.getAsBoolean(); runTasks()) {
      Timer next = Objects.requireNonNull(timers.pollFirst(), "The shards wait for nothing.");
      nowMicros = next.atMicros;
      next.task.run();
    }
  }

  boolean hasTimerBefore(long micros) {
    return !timers.isEmpty() && timers.first().atMicros < micros;
  }

  @Override
  public long nowMicros() {
    return nowMicros;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    var timer = new Timer(nowMicros + Math.max(0, delayMicros), timersMade++, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public Worker worker(String name, Loop replyOn) {
    return new Worker() {
      @Override
      public <T> void submit(Job<T> job, Consumer<T> done) {
        execute(
            () -> {
              try {
                done.accept(job.run());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
      }
    };
  }

  @Override
  public Layout layout() {
    return cluster.layout();
  }

  @Override
  public int self() {
    return 0;
  }

  @Override
  public String clusterId() {
    return cluster.clusterId();
  }

  @Override
  public Loop loop() {
    return this;
  }

  @Override
  public Loop ownerLoop(int index) {
    return this;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Optional<ObjectStore> coldStore() {
    return Optional.empty();
  }

  @Override
  public RunResources resources() {
    return resources;
  }

  @Override
  public Tuning tuning() {
    return tuning;
  }

  @Override
  public void halt(String reason, Throwable cause) {
    throw new IllegalStateException(reason, cause);
  }

  @Override
  public void adopt(Layout newer) {
    throw needsNode();
  }

  @Override
  public Network network() {
    throw needsNode();
  }

  @Override
  public ClockSource clock() {
    throw needsNode();
  }

  @Override
  public void restart() {
    throw needsNode();
  }

  private static UnsupportedOperationException needsNode() {
    return new UnsupportedOperationException("An import runs no node.");
  }
}
