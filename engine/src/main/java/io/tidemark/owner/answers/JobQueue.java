package io.tidemark.owner.answers;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One token's use of one worker, or of the shard's own loop. Its questions wait here for their
 * turn, not yet begun, and only a few of its jobs are with the worker at a time. So another token's
 * question waits behind those few alone, and only those few hold snapshots.
 */
final class JobQueue {
  final Set<PendingQuery> waiting = new LinkedHashSet<>();
  int running;

  /** In a queue of long reads, nothing begins until this one is over. */
  @Nullable LongTurn turn;

  /** Until a job ends, nothing begins: the look-ups that come during one search share the next. */
  boolean gathering;

  /** Of answers that the node's loop has not taken yet. */
  long untakenBytes;

  /** How long it takes to recheck all of its idle polls once, at the pace that a token may have. */
  long recheckRoundMicros;
}
