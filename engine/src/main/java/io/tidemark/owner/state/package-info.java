/**
 * A partition's recent past, and all that changes it: {@code Intake} lets copies in, {@code
 * Deduplicator} judges those of known ids, {@code WindowFinalizer} finishes and archives windows,
 * {@code MemoryEvictor} frees memory, and {@code ShardRecovery} starts anew.
 */
package io.tidemark.owner.state;
