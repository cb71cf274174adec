package io.tidemark.history;

import java.util.Map;
import java.util.OptionalLong;

/**
 * How far the scrubber has come in one kind of series.
 *
 * @param ageMicros how long ago the last complete pass began. Any damage that is older has been
 *     found. Empty if no pass has been completed since the node started
 * @param unreadBefore for each series that the present pass has not finished, the position down to
 *     which it has read
 */
public record ScrubProgress(OptionalLong ageMicros, Map<SeriesId, Long> unreadBefore) {}
