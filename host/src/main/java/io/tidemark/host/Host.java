package io.tidemark.host;

import io.tidemark.cluster.Layout;
import io.tidemark.time.Loop;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** All that one node gets from the world. The server gives the real thing, the simulator a fake. */
public interface Host {
  /** The newest layout that this node knows. Any thread may call it. */
  Layout layout();

  /** Makes a newer layout the one that {@link #layout} gives. */
  void adopt(Layout newer);

  /** This node's number. */
  int self();

  /** The {@code id} in the cluster file, which tells this cluster from any other. */
  String clusterId();

  /** The options with which an operator's command reaches this node, for advice in messages. */
  default String commandOptions() {
    return "--url URL";
  }

  /** Call it on the loop. */
  default LinkHealth linkHealth() {
    return LinkHealth.UNKNOWN;
  }

  /** Where all but the owner's computing runs, and where messages arrive. */
  Loop loop();

  /** Where this node's {@code index}th partition is computed. May be {@link #loop} itself. */
  Loop ownerLoop(int index);

  /** For a partition that has more work than one thread should do. */
  default ForkJoin forkJoin() {
    return ForkJoin.NONE;
  }

  Network network();

  Disk disk();

  /** Empty unless the setting {@code cold} names one. */
  Optional<ObjectStore> coldStore();

  /** A new queue for blocking work, whose results come back on {@code replyOn}. */
  Worker worker(String name, Loop replyOn);

  /**
   * For a worker's job that answers a read. It runs the result between its steps and after the
   * last, which waits for as long as reads are over their share of the cores.
   */
  default Runnable beginRead() {
    return () -> {};
  }

  /** The same for a job of views, which have a share of their own. Those that keep up wait last. */
  default Runnable beginViewWork(boolean keepsUp) {
    return () -> {};
  }

  /** The same for a read of a view's keys. It gets what views leave of their share. */
  default Runnable beginViewRead() {
    return () -> {};
  }

  ClockSource clock();

  RunResources resources();

  /** For {@link #loop} only. It differs at each start, so it can make ids for this run. */
  default RandomGenerator random() {
    return resources().random();
  }

  /** Has a seed that differs at each start, and that cannot be guessed from {@link #random}. */
  default TableHash tableHash() {
    return resources().tableHash();
  }

  default Counters counters() {
    return resources().counters();
  }

  /** Notes the time. Any thread may call it. */
  default void reached(Milestone milestone, long windowEndMicros) {
    counters().milestones().reached(milestone, windowEndMicros, loop().nowMicros());
  }

  default MemoryBudget memory() {
    return resources().memory();
  }

  /**
   * While this much waits on a link, messages that can wait or be asked for again are not added.
   */
  default long busyLinkBytes() {
    return memory().ceilingBytes(MemoryBudget.Use.LINKS) / 8;
  }

  Tuning tuning();

  /** Stops the node at once: it can no longer keep its promises. Any thread may call it. */
  void halt(String reason, Throwable cause);

  /**
   * Is told of a bug that the node outlives. A host that only tests need not let it. Any thread may
   * call it.
   */
  default void contained(ContainedFailure failure) {
    halt(String.valueOf(failure.getMessage()), failure);
  }

  /**
   * Ends this run of the engine as if its process had been killed, and opens the disk again with a
   * new host. Call it on {@link #loop}. A few more tasks may run first.
   */
  void restart();
}
