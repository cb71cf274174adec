package io.tidemark.server.runtime;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster file says of one node, besides its name and region.
 *
 * @param peer where other nodes reach it
 * @param client where clients reach it
 * @param listen the host that it binds both ports to; null for the hosts of those addresses
 * @param simulatedClock null for the real clock
 */
public record NodeEntry(
    HostPort peer,
    HostPort client,
    @Nullable String listen,
    Path data,
    @Nullable ClockSpec simulatedClock) {
  public NodeAddresses addresses() {
    return new NodeAddresses(peer, client);
  }
}
