/**
 * A partition's recent past, and all that changes it: {@code Deduplicator} lets copies in, {@code
 * WindowFinalizer} finishes and archives windows, {@code MemoryEvictor} frees memory, and {@code
 * ShardRecovery} starts anew.
 */
package io.tidemark.simulator.old.owner.state;
