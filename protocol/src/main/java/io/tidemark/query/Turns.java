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

  private int owed;

  public Turns(Loop loop) {
    this.loop = loop;
    this.nextSlice = new Alarm(loop, this::runSlice);
  }

  public void add(String token, Runnable reply) {
    if (waiting.isEmpty()) {
      nextSlice.ringBy(loop.nowMicros());
    }
    owed++;
    waiting.computeIfAbsent(token, first -> new ArrayDeque<>()).add(reply);
  }

  /**
   * A crowd's replies wait for the loop's next round, so that finals for other regions leave first.
   */
  void runNowIfFew() {
    if (owed <= REPLIES_PER_TURN) {
      runSlice();
    }
  }

  private void runSlice() {
    long endMicros = loop.nowMicros() + SLICE_MICROS;
    while (!waiting.isEmpty()) {
      if (loop.nowMicros() >= endMicros) {
        nextSlice.ringBy(endMicros);
        return;
      }
      String token = waiting.keySet().iterator().next();
      Queue<Runnable> replies = requireNonNull(waiting.get(token));
      for (int given = 0; given < REPLIES_PER_TURN && !replies.isEmpty(); given++) {
        owed--;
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
