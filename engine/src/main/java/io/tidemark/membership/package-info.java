/**
 * How all nodes come to accept the same changes to the cluster, without a vote or a coordinator.
 */
package io.tidemark.membership;
