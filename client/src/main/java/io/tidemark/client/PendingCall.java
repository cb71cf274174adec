package io.tidemark.client;

import io.tidemark.binary.Frame;

/** What waits for one request's reply. It ends with the last reply, a rejection or a loss. */
interface PendingCall<T> {
  void onReply(T reply);

  /** Only a follow has more than one reply. */
  default boolean isLast(T reply) {
    return true;
  }

  /** The node read the request, and did nothing. */
  void onRejected(Frame.ErrorCode problem, String detail);

  /** No reply will come. Unless it {@code mayHaveArrived}, the request never left. */
  void onLost(boolean mayHaveArrived, String why);
}
