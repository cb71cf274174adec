package io.tidemark.server.binary;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when a node's pushes leave. A system call costs more than making a push, and a window
 * brings a subscriber one push for each partition. So while a crowd's pushes are being made, none
 * leaves, and each connection then takes one call. A few leave at once. Use it only on the node's
 * loop.
 */
final class PushFlushes {
  /** After more pushes than this in one round of the loop, further ones are likely. */
  static final int FEW_PUSHES = 32;

  static final long LONGEST_WAIT_MICROS = 10 * Micros.MILLI;

  /** The loop reads its sockets between slices. */
  private static final long SLICE_MICROS = Micros.MILLI;

  private record Waiting(long sinceMicros, Runnable flush) {}

  private final Loop loop;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private int newPushes;
  private boolean scheduled;

  PushFlushes(Loop loop) {
    this.loop = loop;
  }

  /** For a connection's first push since its last flush. */
  void add(Runnable flush) {
    countPush();
    waiting.add(new Waiting(loop.nowMicros(), flush));
    if (!scheduled) {
      scheduled = true;
      loop.execute(this::runSlice);
    }
  }

  /** For each further push. */
  void countPush() {
    newPushes++;
  }

  private void runSlice() {
    long now = loop.nowMicros();
    long dueSinceMicros = newPushes > FEW_PUSHES ? now - LONGEST_WAIT_MICROS : now;
    newPushes = 0;
    while (!waiting.isEmpty() && waiting.element().sinceMicros() <= dueSinceMicros) {
      waiting.remove().flush().run();
      if (loop.nowMicros() >= now + SLICE_MICROS) {
        break;
      }
    }
    scheduled = !waiting.isEmpty();
    if (scheduled) {
      loop.schedule(0, this::runSlice);
    }
  }
}
