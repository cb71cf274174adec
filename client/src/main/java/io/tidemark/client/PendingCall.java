package io.tidemark.client;

import io.tidemark.binary.Frame;

/** What waits for one request's reply. Exactly one of its methods is called, once. */
interface PendingCall<T> {
  void onReply(T reply);

  /** The node read the request, and did nothing. */
  void onRejected(Frame.ErrorCode problem, String detail);

  /** No reply will come. Unless it {@code mayHaveArrived}, the request never left. */
  void onLost(boolean mayHaveArrived, String why);
}
