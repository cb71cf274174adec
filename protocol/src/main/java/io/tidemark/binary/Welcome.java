package io.tidemark.binary;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A node's reply to a client's hello: who it is, and what the client's token allows.
 *
 * @param cluster see {@link ClusterDirectory#fingerprint}
 */
public record Welcome(int node, long cluster, boolean maySend, boolean mayRead, boolean mayHold) {
  public WireWriter write(WireWriter out) {
    return out.varint(node).int64(cluster).bool(maySend).bool(mayRead).bool(mayHold);
  }

  public static Welcome read(WireReader in) {
    return new Welcome(in.natural(), in.int64(), in.bool(), in.bool(), in.bool());
  }
}
