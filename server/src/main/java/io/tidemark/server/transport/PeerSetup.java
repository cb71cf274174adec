package io.tidemark.server.transport;

import io.netty.channel.EventLoop;
import io.tidemark.cluster.Cluster;
import io.tidemark.host.Counters;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.CurrentLayout;
import io.tidemark.server.runtime.HaltHandler;
import io.tidemark.server.security.Tls;
import io.tidemark.time.Loop;
import java.util.concurrent.Executor;

/**
 * What a node's transport is built from.
 *
 * @param thread the one that runs {@code loop}
 * @param blocking for name look-ups
 */
public record PeerSetup(
    ClusterFile file,
    CurrentLayout layout,
    int self,
    EventLoop thread,
    Loop loop,
    Executor blocking,
    Tls tls,
    AddressBook addresses,
    Counters counters,
    HaltHandler halt) {
  Cluster cluster() {
    return layout.get().cluster();
  }

  String name() {
    return cluster().name(self);
  }
}
