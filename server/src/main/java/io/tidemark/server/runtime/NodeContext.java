package io.tidemark.server.runtime;

import io.tidemark.host.Host;
import io.tidemark.node.NodeService;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.security.AccessLog;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A running node, as its HTTP and binary endpoints see it. */
public interface NodeContext {
  Host host();

  /** Only on {@code host().loop()}. */
  NodeService service();

  /** Where clients reach a node, such as {@code http://127.0.0.1:7400}. Both protocols use it. */
  String clientAddress(int node);

  /** Where the other nodes reach a node. */
  HostPort peerAddress(int node);

  /** Whom the token, which may be null, stands for. */
  Caller caller(@Nullable String token);

  AccessLog accessLog();

  /** Empty without TLS. */
  Optional<Instant> certificateExpiry();

  /** Shared by the nodes of a process. */
  ClientLimits limits();

  /** Null unless this is a simulated cluster. */
  @Nullable FaultControls faults();

  /** Open connections to other nodes. */
  int peerConnections();

  /** A peer at a new address takes its place under the same name. Any thread may call it. */
  void moved(int node, String peerAddress, String clientAddress);
}
