package io.tidemark.server.launch;

import io.tidemark.cluster.Layout;
import io.tidemark.host.ObjectStore;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SharedThreads;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What the nodes of one process share.
 *
 * @param config where the cluster file is
 * @param nodes how many they are
 * @param insecure whether they may listen beyond loopback without credentials
 */
record ProcessContext(
    ClusterFile file,
    Path config,
    Layout founding,
    SharedThreads threads,
    ClientLimits limits,
    int nodes,
    boolean insecure,
    Optional<ObjectStore> coldStore) {}
