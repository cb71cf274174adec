/** A run on one machine, with its own cluster and the workload's faults. */
package io.tidemark.bench.local;
