package io.tidemark.server.gateway;

/**
 * The frames between a gateway and a node. Each is its length, its type and a body. The order is
 * part of the format.
 */
enum LinkFrame {
  /**
   * The gateway's first: the version, the cluster's id, its own name and the node's. Since version
   * 5, the changes that it has follow.
   */
  HELLO,
  /** The node's last: why it will not serve this gateway. */
  REFUSED,
  /** {@link ClusterNews}: the node's first, and again whenever that has changed. */
  NEWS,
  /** One message of a {@link GatewayLink}, in either direction. */
  MESSAGE,
  /** A number for the call. It asks whether the node has every statement that was answered. */
  CONFIRM,
  /** That number, whether the node is sure, and the recency of its layout. */
  CONFIRMED;

  /** What a gateway sends first, before any TLS. No client starts with its high byte. */
  static final int MAGIC = 0xB8544447;
}
