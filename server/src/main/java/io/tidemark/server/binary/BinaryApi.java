package io.tidemark.server.binary;

import io.netty.channel.ChannelPipeline;
import io.tidemark.binary.Frame;
import io.tidemark.server.runtime.NodeContext;

/** The binary protocol's front door. */
public final class BinaryApi {
  /** A connection's first four bytes, as {@code ByteBuf.getInt} reads them. */
  public static final int MAGIC = Frame.MAGIC;

  private BinaryApi() {}

  /** Serves a connection whose first bytes, still unread, are {@link #MAGIC}. */
  public static void install(ChannelPipeline pipeline, NodeContext node) {
    Peer client = new Peer(pipeline.channel());
    pipeline.addLast(new Session(node, client));
  }
}
