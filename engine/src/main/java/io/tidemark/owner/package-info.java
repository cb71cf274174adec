/**
 * Computes a node's partitions. A copy goes from {@code Crew} to {@code Shard}, through {@code
 * Once} into the {@code Ledger}; {@code Sealer} finishes and archives its window; {@code Desk}
 * answers queries.
 */
package io.tidemark.owner;
