package io.tidemark.bench.record;

/** Copies that a node may or may not have saved, because no receipt says. */
public record UnknownCopies(int node, long[] serials) {}
