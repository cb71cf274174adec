package io.tidemark.server.runtime;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.node.NodeService;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.time.Loop;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A running node, as its HTTP and binary endpoints see it. */
public interface NodeContext extends ClientContext {
  Host host();

  @Override
  default Loop loop() {
    return host().loop();
  }

  @Override
  default Layout layout() {
    return host().layout();
  }

  @Override
  default String clusterId() {
    return host().clusterId();
  }

  @Override
  default String ownAddress() {
    return clientAddress(host().self());
  }

  /** With the views, which only a client that may read is shown. */
  default ClusterDirectory directory() {
    Layout layout = layout();
    return new ClusterDirectory(
        layout.founding(),
        layout.history(),
        IntStream.range(0, layout.cluster().size()).mapToObj(this::clientAddress).toList());
  }

  /** Only on {@code host().loop()}. */
  NodeService service();

  /** Where clients reach a node, such as {@code http://127.0.0.1:7400}. Both protocols use it. */
  String clientAddress(int node);

  /** Where the other nodes reach a node. */
  HostPort peerAddress(int node);

  /** Empty without TLS. */
  Optional<Instant> certificateExpiry();

  /** Shared by the nodes of a process. */
  ClientLimits limits();

  /** Null unless this is a simulated cluster. */
  @Nullable FaultControls faults();

  /** The body of another node's answer to a GET. It fails unless a 200 comes soon. */
  CompletableFuture<byte[]> readFrom(int node, String target, @Nullable String token);

  /** Open connections to other nodes. */
  int peerConnections();

  /** A peer at a new address takes its place under the same name. Any thread may call it. */
  void moved(int node, String peerAddress, String clientAddress);
}
