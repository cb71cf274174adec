package io.tidemark.binary;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * The reply to a client's hello: who gives it, and what the client's token allows.
 *
 * @param node of a gateway, one that is as near to the client as any
 * @param cluster see {@link ClusterDirectory#fingerprint}
 */
public record Welcome(
    int node, long cluster, boolean maySend, boolean mayRead, boolean mayHold, boolean isGateway) {
  /** A node's. */
  public Welcome(int node, long cluster, boolean maySend, boolean mayRead, boolean mayHold) {
    this(node, cluster, maySend, mayRead, mayHold, false);
  }

  public WireWriter write(WireWriter out) {
    out.varint(node).int64(cluster).bool(maySend).bool(mayRead).bool(mayHold);
    return isGateway ? out.bool(true) : out;
  }

  public static Welcome read(WireReader in) {
    return new Welcome(
        in.natural(), in.int64(), in.bool(), in.bool(), in.bool(), in.remaining() > 0 && in.bool());
  }
}
