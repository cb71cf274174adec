package io.tidemark.client;

import io.tidemark.event.Receipts;
import org.jspecify.annotations.Nullable;

/** Follows one batch. It is called on the client's thread, and must neither block nor throw. */
public interface BatchListener {
  /**
   * Once, when every event is saved, refused for good or out of time. {@code Refused} means that no
   * copy of the event was saved by this batch; if one may have been, it is {@code Unknown}.
   */
  void onSettled(Receipts outcome);

  /**
   * Once for each attempt that left the client, when it ends, even after the batch has settled.
   *
   * @param positions where in the batch the attempt's events are; null if it carried them all
   * @param receipts by position in the attempt; null if they will never come
   */
  default void onAttempt(int node, int @Nullable [] positions, @Nullable Receipts receipts) {}

  /** Last of all, when the batch has settled and every attempt has ended. */
  default void onDone() {}
}
