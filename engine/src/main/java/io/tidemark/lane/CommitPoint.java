package io.tidemark.lane;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A committed entry, as a reader has seen it. Terms and frontiers never fall along a lane, so two
 * such points can prove that the lane has gone back and used its numbers again.
 *
 * @param generation the lane's {@linkplain Lane#generation generation} at that time
 */
public record CommitPoint(int generation, long number, long term, long frontierMicros) {
  public static CommitPoint read(WireReader in) {
    return new CommitPoint(in.natural(), Math.max(0, in.varint()), in.varint(), Micros.read(in));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(generation).varint(number).varint(term).int64(frontierMicros);
  }

  /** The later of the two. Of two that contradict each other, the one with the earlier frontier. */
  public CommitPoint merge(CommitPoint other) {
    if (contradicts(other)) {
      return other.frontierMicros < frontierMicros ? other : this;
    }
    return other.generation > generation
            || (other.generation == generation && other.number > number)
        ? other
        : this;
  }

  /** Whether no one log can have both. */
  public boolean contradicts(CommitPoint other) {
    return generation == other.generation
        && (isAheadOfItsPlace(other) || other.isAheadOfItsPlace(this));
  }

  private boolean isAheadOfItsPlace(CommitPoint other) {
    return number <= other.number && (term > other.term || frontierMicros > other.frontierMicros);
  }
}
