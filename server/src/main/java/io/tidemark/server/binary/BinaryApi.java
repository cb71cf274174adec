package io.tidemark.server.binary;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.tidemark.binary.Frame;
import io.tidemark.server.runtime.CallScheduler;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Loop;
import java.util.Objects;

/** The binary protocol's entry point. */
public final class BinaryApi {
  /** A connection's first four bytes, as {@code ByteBuf.getInt} reads them. */
  public static final int MAGIC = Frame.MAGIC;

  private static final AttributeKey<CallScheduler> CALLS =
      AttributeKey.valueOf(BinaryApi.class, "calls");
  private static final AttributeKey<PushFlushes> FLUSHES =
      AttributeKey.valueOf(BinaryApi.class, "flushes");

  private BinaryApi() {}

  /** Serves a connection whose first bytes, still unread, are {@link #MAGIC}. */
  public static void install(ChannelPipeline pipeline, NodeContext node) {
    Loop loop = node.host().loop();
    Channel channel = pipeline.channel();
    var client = new ClientChannel(channel, shared(channel, FLUSHES, new PushFlushes(loop)));
    pipeline.addLast(
        new BinarySession(node, client, shared(channel, CALLS, new CallScheduler(loop))));
  }

  /** What a node's connections share lives as long as its listening socket. */
  private static <T> T shared(Channel channel, AttributeKey<T> key, T ifFirst) {
    Attribute<T> shared = Objects.requireNonNullElse(channel.parent(), channel).attr(key);
    shared.setIfAbsent(ifFirst);
    return shared.get();
  }
}
