package io.tidemark.query;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Asks a node for one owner's answer to a subscription's query. The node shares it among all who
 * follow that owner, and replies with a {@link Push}.
 *
 * @param standing whether the node is to go on along the chain by itself, and push each answer
 */
public record Follow(int owner, Query.Chained query, boolean standing) {
  public WireWriter writeTo(WireWriter out) {
    return QueryCodec.write(out.varint(owner).bool(standing), query);
  }

  public static Follow read(WireReader in) {
    int owner = in.natural();
    boolean standing = in.bool();
    if (QueryCodec.read(in) instanceof Query.Chained query) {
      return new Follow(owner, query, standing);
    }
    throw new MalformedException("Only finals and changes can be followed.");
  }
}
