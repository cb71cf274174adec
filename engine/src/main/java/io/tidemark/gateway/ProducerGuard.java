package io.tidemark.gateway;

import io.tidemark.binary.Frame;
import io.tidemark.event.EventBatch;

/** Judges, on a node, the rights and limits of the producers behind one gateway. */
public interface ProducerGuard {
  /** For a cluster without tokens or limits. */
  ProducerGuard OPEN = (credential, events) -> new Admitted(() -> {});

  sealed interface Verdict {}

  /**
   * The batch may go on.
   *
   * @param release is run once the batch has its answer
   */
  record Admitted(Runnable release) implements Verdict {}

  record Rejected(Frame.ErrorCode code, String detail) implements Verdict {}

  /**
   * It may throw a {@code MalformedException}, which rejects that batch.
   *
   * @param credential as it was given to {@link Gateway#submit}. A run of batches with equal ones
   *     gets the same array
   */
  Verdict admit(byte[] credential, EventBatch events);
}
