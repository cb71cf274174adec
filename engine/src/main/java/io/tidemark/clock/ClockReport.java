package io.tidemark.clock;

import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells a peer about the time. All of it is as of one moment.
 *
 * @param reading what its own clock claims, or null if it knows no bound
 * @param believed the last time that it saw most clocks agree on and believed, carried forward on
 *     its monotonic clock; null while the node is starting and has no idea of the time
 * @param steady the time by its {@link ClockJumpGuard}, which no jump moves, widened by the drift
 *     since it last believed the clocks; null exactly if {@code believed} is
 * @param jump whether it has seen most clocks jump
 */
public record ClockReport(
    @Nullable Stamp reading, @Nullable Stamp believed, @Nullable Stamp steady, Jump jump) {
  /** Who has seen most clocks jump. */
  public enum Jump {
    NONE,
    /** Only this node, so the fault may be in its own monotonic clock. */
    SEEN_ALONE,
    /** A peer too, which may have stopped since. */
    SEEN_BY_TWO,
    /** This node believes the clocks, but their jumps have used up over half of the limit. */
    BELIEVED_ALONE,
    /** A peer has said that too. */
    BELIEVED_BY_TWO
  }
}
