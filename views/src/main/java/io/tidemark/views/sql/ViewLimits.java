package io.tidemark.views.sql;

/**
 * What depends on where views run.
 *
 * @param windowMicros every step is a multiple of this
 */
public record ViewLimits(long windowMicros, long maxSizeMicros) {}
