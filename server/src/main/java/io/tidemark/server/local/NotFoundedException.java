package io.tidemark.server.local;

import io.tidemark.server.runtime.SetupException;
import java.nio.file.Path;

/** Every node of a local cluster runs with an empty data folder, though the cluster is not new. */
public final class NotFoundedException extends SetupException {
  NotFoundedException(Path dir) {
    super(
        "%1$s has had a cluster, but no node has its data, so they all wait. Stop them, and put the data back. Or give it up, and make a new cluster: ./tidemark found --dir %1$s"
            .formatted(dir));
  }
}
