package io.tidemark.owner.state;

import io.tidemark.host.Worker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One queue for several workers. Unlike a single worker's, its jobs may end in any order. Use it on
 * the loop to which the workers reply.
 */
final class ParallelWorkers implements Worker {
  private final Supplier<Worker> making;
  private final Deque<Worker> idle = new ArrayDeque<>();
  private final Deque<Consumer<Worker>> waiting = new ArrayDeque<>();
  private int unmade;

  ParallelWorkers(int count, Supplier<Worker> making) {
    this.making = making;
    unmade = count;
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done) {
    waiting.add(
        worker ->
            worker.submit(
                job,
                result -> {
                  idle.push(worker);
                  beginNext();
                  done.accept(result);
                }));
    if (idle.isEmpty() && unmade > 0) {
      unmade--;
      idle.push(making.get());
    }
    beginNext();
  }

  private void beginNext() {
    if (!idle.isEmpty() && !waiting.isEmpty()) {
      waiting.remove().accept(idle.pop());
    }
  }
}
