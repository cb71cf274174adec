package io.tidemark.history.cold;

/**
 * An earlier identity of a cluster, under which the cold store has the start of one series.
 *
 * @param heir the identity that followed it
 * @param leftAtMicros all that the heir has of it is earlier than this
 * @param until none of its positions count from here on, whatever the epochs say. It may be {@code
 *     NEVER}
 */
public record Ancestor(int identity, int heir, long leftAtMicros, long until) {}
