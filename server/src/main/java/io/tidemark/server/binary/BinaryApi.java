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

  private static final AttributeKey<CallScheduler> CALLS =
      AttributeKey.valueOf(BinaryApi.class, "calls");
  private static final AttributeKey<CallScheduler> FLUSHES =
      AttributeKey.valueOf(BinaryApi.class, "flushes");

  private BinaryApi() {}

  /** Serves a connection whose first bytes, still unread, are {@link #MAGIC}. */
  public static void install(ChannelPipeline pipeline, NodeContext node) {
    ClientChannel client = new ClientChannel(pipeline.channel(), shared(FLUSHES, pipeline, node));
    pipeline.addLast(new BinarySession(node, client, shared(CALLS, pipeline, node)));
  }

  /** A node's connections share their schedulers, which live as long as its listening socket. */
  private static CallScheduler shared(
      AttributeKey<CallScheduler> key, ChannelPipeline pipeline, NodeContext node) {
    Attribute<CallScheduler> shared =
        Objects.requireNonNullElse(pipeline.channel().parent(), pipeline.channel()).attr(key);
    shared.setIfAbsent(new CallScheduler(node.host().loop()));
    return shared.get();
  }
}
