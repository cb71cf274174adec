package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs clients' calls, and the sending of large answers, on a loop, in slices and taking turns
 * between tokens. One read can bring thousands of calls; served in one go, they would keep the node
 * from its peers until it lost its lane. A token's reads take turns with its other calls, and each
 * of the two keep their order. Any thread may call it.
 */
public final class CallScheduler {
  static final long SLICE_MICROS = Micros.MILLI / 2;

  private record Line(Caller caller, boolean ofReads) {}

  private final Loop loop;

  /** The token whose turn is next comes first. */
  private final Map<Line, Queue<Runnable>> waiting = new LinkedHashMap<>();

  private boolean scheduled;

  public CallScheduler(Loop loop) {
    this.loop = loop;
  }

  public void submit(Caller caller, Runnable call) {
    submit(new Line(caller, false), call);
  }

  public void submitRead(Caller caller, Runnable call) {
    submit(new Line(caller, true), call);
  }

  private void submit(Line line, Runnable call) {
    synchronized (this) {
      waiting.computeIfAbsent(line, key -> new ArrayDeque<>()).add(call);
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
    Line line = waiting.keySet().iterator().next();
    Queue<Runnable> calls = requireNonNull(waiting.remove(line));
    Runnable call = calls.remove();
    if (!calls.isEmpty()) {
      waiting.put(line, calls);
    }
    return call;
  }
}
