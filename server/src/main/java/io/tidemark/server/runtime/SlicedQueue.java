package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Works through a backlog on a loop, a slice of time at once. The loop's other tasks, its timers
 * and its sockets have a turn after each slice. The backlog is in lines, which take turns, and each
 * of which keeps its order. Any thread may call it.
 *
 * @param <L> names a line
 */
public final class SlicedQueue<L> {
  private final Loop loop;
  private final long leastSliceMicros;
  private final long mostSliceMicros;

  /** The line whose turn is next comes first. */
  private final Map<L, Queue<Runnable>> waiting = new LinkedHashMap<>();

  private boolean scheduled;

  /**
   * Between those bounds, a slice lasts as long as the loop has been away from the backlog. So that
   * keeps half of a loop whose other work takes long turns.
   */
  public SlicedQueue(Loop loop, long leastSliceMicros, long mostSliceMicros) {
    this.loop = loop;
    this.leastSliceMicros = leastSliceMicros;
    this.mostSliceMicros = mostSliceMicros;
  }

  public void submit(L line, Runnable task) {
    synchronized (this) {
      waiting.computeIfAbsent(line, key -> new ArrayDeque<>()).add(task);
      if (scheduled) {
        return;
      }
      scheduled = true;
    }
    loop.execute(() -> runSlice(0));
  }

  private void runSlice(long awayMicros) {
    long end = loop.nowMicros() + Math.max(leastSliceMicros, Math.min(mostSliceMicros, awayMicros));
    for (Runnable task; (task = next()) != null; ) {
      task.run();
      long now = loop.nowMicros();
      if (now >= end) {
        // Unlike a task, a timer lets the loop read its sockets first.
        loop.schedule(0, () -> runSlice(loop.nowMicros() - now));
        return;
      }
    }
  }

  private synchronized @Nullable Runnable next() {
    if (waiting.isEmpty()) {
      scheduled = false;
      return null;
    }
    L line = waiting.keySet().iterator().next();
    Queue<Runnable> tasks = requireNonNull(waiting.remove(line));
    Runnable task = tasks.remove();
    if (!tasks.isEmpty()) {
      waiting.put(line, tasks);
    }
    return task;
  }
}
