package io.tidemark.owner.answers;

import io.tidemark.event.Field;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.state.ShardContext;

/** How large a shard's reads and answers may be. */
final class QueryLimits {
  private final ShardContext context;

  QueryLimits(ShardContext context) {
    this.context = context;
  }

  int size(SizeLimit size) {
    return context.host.tuning().get(size);
  }

  /** For all of the node's long reads. */
  long longReadBytes() {
    return context.memory.longReadBytes();
  }

  /** About the most that an event's added fields take while it is being listed. */
  long fieldsBytes() {
    return context.host.layout().schema().fields().stream()
        .mapToLong(field -> field.type() == Field.Type.STRING ? 64 + Field.MAX_TEXT_BYTES : 32)
        .sum();
  }

  long longJoinBytes() {
    return context.memory.workBytes() / 32;
  }

  long longEvictedBytes() {
    return context.memory.workBytes() / 64;
  }

  /** For the copies and answers of all short jobs, and as much again for the one that runs. */
  long shortJobsRoomBytes() {
    return context.memory.evenShareOf(context.memory.workBytes() / 16);
  }

  /** What an answer may take without a claim. */
  long unclaimedBytes() {
    return shortJobsRoomBytes() / size(SizeLimit.QUERY_JOBS_BY_TOKEN);
  }

  /** For one queue's answers that the node's loop has yet to take. */
  long untakenBytes() {
    return Math.min(2L * size(SizeLimit.ANSWER_BYTES) - 1, shortJobsRoomBytes());
  }

  /** For the events that {@link EventLists} has read ahead. */
  long readAheadBytes() {
    return context.memory.evenShareOf(context.memory.workBytes() / 32);
  }
}
