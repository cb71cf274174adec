/** Clusters of real processes on one machine, for the command line, the benchmark and tests. */
package io.tidemark.server.local;
