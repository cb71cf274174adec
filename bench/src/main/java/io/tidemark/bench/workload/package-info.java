/** Workload files, read and scaled, and a run's plan in time. */
package io.tidemark.bench.workload;
