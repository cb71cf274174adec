package io.tidemark.join;

/** An event's place in a list of pairs: by {@code earliest}, then {@code latest}, then id. */
public record Place(long earliest, long latest, String id) {}
