package io.tidemark.bench.record;

/**
 * Copies that a node may or may not have saved, because no receipt says.
 *
 * @param together whether they are all the plain events of one batch, and so share one outcome
 */
public record UnknownCopies(int node, long[] serials, boolean together) {}
