package io.tidemark.cli.audit;

import io.tidemark.event.Event;
import io.tidemark.result.Result;
import java.io.IOException;

/**
 * Takes one partition's windows of one round of a {@link HistoryReplay}, on one thread. They come
 * in order, and idle ones are left out. Each has its {@link #begin}, its events, and then its
 * results.
 */
public interface WindowSink {
  /** Whether {@link #counted} is to be called. That takes one more sort, of all events. */
  default boolean takesEvents() {
    return false;
  }

  default void begin(long window, LoggedCopies copies) throws IOException {}

  /**
   * The events that are filed in the window, by key, and then as the contract lists a key's events.
   */
  default void counted(Event event) throws IOException {}

  /** By key. Its digest is 0, and {@link ReplayRound} says how far it can be relied on. */
  void result(Result result) throws IOException;

  /**
   * Comes before all windows, once for each distinct copy that conflicts and is filed in the round.
   */
  default void conflict(Conflict conflict) throws IOException {}

  default void finish() throws IOException {}
}
