package io.tidemark.server.launch;

import io.tidemark.cluster.Layout;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.Threads;
import java.nio.file.Path;

/**
 * What the nodes of one process share.
 *
 * @param config where {@code file} was read from
 * @param nodes how many they are
 * @param insecure whether they may listen beyond loopback without credentials
 */
record Neighbourhood(
    Path config,
    ClusterFile file,
    Layout founding,
    Threads threads,
    ClientLimits limits,
    int nodes,
    boolean insecure) {

  /** Whether the cluster file lists a node now, which a restart would find. It reads the file. */
  boolean fileNowLists(String name) {
    try {
      return ClusterFile.read(config).entry(name).isPresent();
    } catch (SetupException unreadable) {
      return false;
    }
  }
}
