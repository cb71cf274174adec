/**
 * Computes a node's partitions. An event goes from a {@code ShardGroup} to its partition's {@code
 * Shard}, and into the {@code state}. There its window is finished, with its {@code pairs}, and put
 * in the {@code archive}. Queries get their {@code answers} from both.
 */
package io.tidemark.owner;
