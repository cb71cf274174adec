package io.tidemark.binary;

import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * A node's reply to a client's hello: who it is, and what the client's token allows.
 *
 * @param cluster see {@link Directory#fingerprint}
 */
public record Welcome(int node, long cluster, boolean maySend, boolean mayRead, boolean mayHold) {
  public Writer write(Writer out) {
    return out.varint(node).int64(cluster).bool(maySend).bool(mayRead).bool(mayHold);
  }

  public static Welcome read(Reader in) {
    return new Welcome(in.natural(), in.int64(), in.bool(), in.bool(), in.bool());
  }
}
