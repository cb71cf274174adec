package io.tidemark.owner.answers;

import io.tidemark.time.Cancellable;

/** A token's one long read in a partition, from when it claims its memory until its job is over. */
final class LongTurn {
  enum Stage {
    WAITING_FOR_MEMORY,
    /** The query is being looked at again, and may start one job. */
    BEGINNING,
    RUNNING,
    OVER
  }

  final JobQueue queue;

  /** What was claimed for its copies and its answer. */
  final long bytes;

  Stage stage = Stage.WAITING_FOR_MEMORY;
  Cancellable claim = Cancellable.NOTHING;
  Cancellable deadline = Cancellable.NOTHING;
  Cancellable nextCheck = Cancellable.NOTHING;

  LongTurn(JobQueue queue, long bytes) {
    this.queue = queue;
    this.bytes = bytes;
  }
}
