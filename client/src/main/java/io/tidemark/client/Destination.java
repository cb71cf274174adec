package io.tidemark.client;

/**
 * The node that a batch tries first.
 *
 * @param isChosen whether the caller named it, and so may have a hold there
 */
record Destination(int node, boolean isChosen) {}
