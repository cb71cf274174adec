package io.tidemark.server.launch;

import io.tidemark.cluster.Layout;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SharedThreads;

/**
 * What the nodes of one process share.
 *
 * @param nodes how many they are
 * @param insecure whether they may listen beyond loopback without credentials
 */
record ProcessContext(
    ClusterFile file,
    Layout founding,
    SharedThreads threads,
    ClientLimits limits,
    int nodes,
    boolean insecure) {}
