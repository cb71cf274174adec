package io.tidemark.event;

import org.jspecify.annotations.Nullable;

/**
 * The events that a cluster gets too many of, while it takes all others. Every node refuses them
 * alike, so send them more slowly, and not elsewhere.
 *
 * @param key null if it is all keys of the partition
 */
public record BusyKeys(int partition, @Nullable String key) {}
