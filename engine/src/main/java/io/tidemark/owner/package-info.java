/**
 * Computes a node's partitions. A copy goes from {@code ShardGroup} to {@code Shard}, and into the
 * {@code state}. There its window is finished, with its {@code pairs}, and put in the {@code
 * archive}. Queries get their {@code answers} from both.
 */
package io.tidemark.owner;
