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
 */
public record ClockReport(
    @Nullable Stamp reading, @Nullable Stamp believed, @Nullable Stamp steady) {}
