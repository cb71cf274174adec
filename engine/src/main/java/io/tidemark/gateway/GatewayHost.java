package io.tidemark.gateway;

import io.tidemark.cluster.Layout;
import io.tidemark.host.ClockSource;
import io.tidemark.time.Loop;

/** All that a gateway gets from the world: a node's host, less its disk and its membership. */
public interface GatewayHost {
  /** It decides which node the gateway prefers. */
  String name();

  /** The name of the gateway's region. The cluster may have no node there, or not know it. */
  String region();

  /** The newest layout that a node has told of. */
  Layout layout();

  Loop loop();

  ClockSource clock();

  /** Begins to connect to a node, which hands its end to {@link ConnectedGateways#accept}. */
  GatewayLink connect(int node, GatewayLink.Listener listener);
}
