package io.tidemark.gateway;

import io.tidemark.binary.Frame;
import io.tidemark.event.Receipts;

/** Takes the answer to one producer's batch. Exactly one method is called, once. */
public interface BatchReply {
  void receipts(Receipts receipts);

  /** The batch as a whole was not taken, as when it can't be read or its token may not send. */
  void rejected(Frame.ErrorCode code, String detail);
}
