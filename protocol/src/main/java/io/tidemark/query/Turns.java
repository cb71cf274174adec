package io.tidemark.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Alarm;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Replies that are owed. One answer can bring thousands, so they are given in slices, between which
 * the loop does its other work, and tokens take turns.
 */
public final class Turns {
  private static final long SLICE_MICROS = Micros.MILLI;
  private static final int REPLIES_PER_TURN = 16;

  private final Loop loop;
  private final Alarm nextSlice;

  /** The token whose turn is next comes first. */
  private final Map<String, Queue<Runnable>> waiting = new LinkedHashMap<>();

  public Turns(Loop loop) {
    this.loop = loop;
    this.nextSlice = new Alarm(loop, this::runSlice);
  }

  public void add(String token, Runnable reply) {
    if (waiting.isEmpty()) {
      nextSlice.ringBy(loop.nowMicros());
    }
    waiting.computeIfAbsent(token, first -> new ArrayDeque<>()).add(reply);
  }

  void runSlice() {
    long endMicros = loop.nowMicros() + SLICE_MICROS;
    while (!waiting.isEmpty()) {
      if (loop.nowMicros() >= endMicros) {
        nextSlice.ringBy(endMicros);
        return;
      }
      String token = waiting.keySet().iterator().next();
      Queue<Runnable> replies = requireNonNull(waiting.get(token));
      for (int given = 0; given < REPLIES_PER_TURN && !replies.isEmpty(); given++) {
        replies.remove().run();
      }
      waiting.remove(token);
      if (!replies.isEmpty()) {
        waiting.put(token, replies);
      }
    }
    nextSlice.cancel();
  }
}
