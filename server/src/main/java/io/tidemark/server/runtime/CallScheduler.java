package io.tidemark.server.runtime;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * Runs clients' calls, and the sending of large answers, on a loop, in slices and taking turns
 * between tokens. One read can bring thousands of calls; served in one go, they would keep the node
 * from its peers until it lost its lane. A token's reads take turns with its other calls, and each
 * of the two keep their order. Any thread may call it.
 */
public final class CallScheduler {
  static final long SLICE_MICROS = Micros.MILLI / 2;

  private record Line(Caller caller, boolean ofReads) {}

  private final SlicedQueue<Line> calls;

  public CallScheduler(Loop loop) {
    calls = new SlicedQueue<>(loop, SLICE_MICROS, SLICE_MICROS);
  }

  public void submit(Caller caller, Runnable call) {
    calls.submit(new Line(caller, false), call);
  }

  public void submitRead(Caller caller, Runnable call) {
    calls.submit(new Line(caller, true), call);
  }
}
