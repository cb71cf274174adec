package io.tidemark.history;

import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import java.util.function.Supplier;

/**
 * What all of a node's series share.
 *
 * @param writer runs the jobs that change files
 * @param throttle limits the copying of old history to {@code copy_mb_per_s}
 */
record Context(
    Host host, Supplier<NodeConditions> node, Timing timing, Worker writer, Throttle throttle) {
  NodeConditions conditions() {
    return node.get();
  }

  long nowMicros() {
    return host.loop().nowMicros();
  }
}
