package io.tidemark.server.runtime;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import io.tidemark.host.ForkJoin;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The threads that all nodes of a process share. A thread starts when it is first needed. */
public final class SharedThreads implements AutoCloseable {
  private static final int CORES_PER_SOCKET_THREAD = 4;

  private final EventLoopGroup protocol;
  private final EventExecutorGroup owners;
  private final EventLoopGroup http;
  private final ExecutorService forks;
  private final ForkJoin forkJoin;
  private final EventLoopGroup sockets;
  private final List<EventLoop> socketLoops = new ArrayList<>();
  private final ExecutorService blocking = Executors.newCachedThreadPool(named("worker"));
  private final ScheduledExecutorService background =
      Executors.newSingleThreadScheduledExecutor(named("background"));
  private final ScheduledExecutorService clock =
      Executors.newSingleThreadScheduledExecutor(named("clock"));

  public SharedThreads(int nodes) {
    int cores = Math.max(1, (int) cores());
    // A busy thread batches better than two idle ones, so there are few more than cores.
    int loops = cores + 1;
    protocol =
        new MultiThreadIoEventLoopGroup(
            Math.min(nodes, loops), named("node"), Sockets.ioHandlers());
    // Rounded down, 1.8 cores would give one thread, which a stall fills while cores are idle.
    owners = new DefaultEventExecutorGroup((int) Math.ceil(cores()), named("owner"));
    forks = new ForkJoinPool(Math.max(1, cores - 1), SharedThreads::newForkThread, null, true);
    forkJoin = new PoolForkJoin(cores, forks);
    http =
        new MultiThreadIoEventLoopGroup(
            Math.min(8, (cores + 1) / 2), named("http"), Sockets.ioHandlers());
    int socketThreads =
        cores < CORES_PER_SOCKET_THREAD * nodes
            ? 0
            : Math.min(4 * nodes, cores / CORES_PER_SOCKET_THREAD);
    sockets =
        new MultiThreadIoEventLoopGroup(
            Math.max(1, socketThreads), named("socket"), Sockets.ioHandlers());
    while (socketLoops.size() < socketThreads) {
      socketLoops.add(sockets.next());
    }
  }

  /** This process's part of the machine. */
  public static double cores() {
    return (double) Runtime.getRuntime().availableProcessors()
        / Integer.getInteger("tidemark.processes", 1);
  }

  public EventLoop nextNodeLoop() {
    return protocol.next();
  }

  public EventExecutor nextOwnerLoop() {
    return owners.next();
  }

  public ForkJoin forkJoin() {
    return forkJoin;
  }

  /** For the connections that a full loop gives away. There are none without cores to spare. */
  public List<EventLoop> socketLoops() {
    return List.copyOf(socketLoops);
  }

  public EventLoop nextHttpLoop() {
    return http.next();
  }

  /** For disks and name look-ups. It has at most one thread for each worker or look-up. */
  public Executor blocking() {
    return blocking;
  }

  /** For asking the time daemon, which may not answer for seconds. */
  public ScheduledExecutorService clock() {
    return clock;
  }

  /** For periodic tasks that wait for no other program. */
  public ScheduledExecutorService background() {
    return background;
  }

  @Override
  public void close() {
    background.shutdownNow();
    clock.shutdownNow();
    for (EventExecutorGroup group : List.of(http, sockets, protocol, owners)) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
    blocking.shutdown();
    forks.shutdown();
  }

  private static ForkJoinWorkerThread newForkThread(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setName("fork-" + thread.getId());
    return thread;
  }

  private static ThreadFactory named(String name) {
    return new DefaultThreadFactory(name, true);
  }
}
