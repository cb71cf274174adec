package io.tidemark.cluster;

/** A node's name and region. Its number is its position in {@link Cluster#members}. */
public record Member(String name, int region) {}
