package io.tidemark.server.runtime;

import java.util.Map;

/** Where a node is reached. A node that joins has these among the details of its change. */
public record NodeAddresses(HostPort peer, HostPort client) {
  public Map<String, String> toDetails() {
    return Map.of("peer", peer.toString(), "client", client.toString());
  }

  /** Fails by {@link IllegalArgumentException} if they are not what {@link #toDetails} gives. */
  public static NodeAddresses of(Map<String, String> details) {
    return new NodeAddresses(
        HostPort.parse(details.getOrDefault("peer", "")),
        HostPort.parse(details.getOrDefault("client", "")));
  }
}
