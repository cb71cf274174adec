package io.tidemark.host;

/** A host whose messages go through another network. */
public record HostWithNetwork(Host real, Network network) implements ForwardingHost {}
