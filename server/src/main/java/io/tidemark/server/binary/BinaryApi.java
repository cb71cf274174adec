package io.tidemark.server.binary;

import io.netty.channel.ChannelPipeline;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.tidemark.binary.Frame;
import io.tidemark.server.runtime.CallScheduler;
import io.tidemark.server.runtime.NodeContext;
import java.util.Objects;

/** The binary protocol's entry point. */
public final class BinaryApi {
  /** A connection's first four bytes, as {@code ByteBuf.getInt} reads them. */
  public static final int MAGIC = Frame.MAGIC;

  private static final AttributeKey<CallScheduler> SCHEDULER =
      AttributeKey.valueOf(BinaryApi.class, "scheduler");

  private BinaryApi() {}

  /** Serves a connection whose first bytes, still unread, are {@link #MAGIC}. */
  public static void install(ChannelPipeline pipeline, NodeContext node) {
    ClientChannel client = new ClientChannel(pipeline.channel());
    // A node's connections share one scheduler, which lives as long as its listening socket.
    Attribute<CallScheduler> shared =
        Objects.requireNonNullElse(pipeline.channel().parent(), pipeline.channel()).attr(SCHEDULER);
    shared.setIfAbsent(new CallScheduler(node.host().loop()));
    pipeline.addLast(new BinarySession(node, client, shared.get()));
  }
}
