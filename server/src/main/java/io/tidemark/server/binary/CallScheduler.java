package io.tidemark.server.binary;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.runtime.Caller;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs clients' calls, and the sending of large answers, on the node's loop, in slices and taking
 * turns between tokens. One read can bring thousands of calls; served in one go, they would keep
 * the node from its peers until it lost its lane. A token's calls keep their order. Any thread may
 * call it.
 */
final class CallScheduler {
  static final long SLICE_MICROS = 2 * Micros.MILLI;

  private final Loop loop;

  /** The token whose turn is next comes first. */
  private final Map<Caller, Queue<Runnable>> waiting = new LinkedHashMap<>();

  private boolean scheduled;

  CallScheduler(Loop loop) {
    this.loop = loop;
  }

  void submit(Caller caller, Runnable call) {
    synchronized (this) {
      waiting.computeIfAbsent(caller, key -> new ArrayDeque<>()).add(call);
      if (scheduled) {
        return;
      }
      scheduled = true;
    }
    loop.execute(this::runSlice);
  }

  private void runSlice() {
    long end = loop.nowMicros() + SLICE_MICROS;
    for (Runnable call; (call = next()) != null; ) {
      call.run();
      if (loop.nowMicros() >= end) {
        // Unlike a task, a timer lets the loop read its sockets first.
        loop.schedule(0, this::runSlice);
        return;
      }
    }
  }

  private synchronized @Nullable Runnable next() {
    if (waiting.isEmpty()) {
      scheduled = false;
      return null;
    }
    Caller caller = waiting.keySet().iterator().next();
    Queue<Runnable> calls = requireNonNull(waiting.remove(caller));
    Runnable call = calls.remove();
    if (!calls.isEmpty()) {
      waiting.put(caller, calls);
    }
    return call;
  }
}
