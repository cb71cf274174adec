package io.tidemark.server.binary;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.tidemark.binary.Frame;
import io.tidemark.binary.Welcome;
import io.tidemark.server.runtime.CallScheduler;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.ClientContext;
import io.tidemark.server.runtime.GatewayContext;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.Permission;
import io.tidemark.time.Loop;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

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
    install(pipeline, node, (client, scheduler) -> new NodeSessions(node, client, scheduler));
  }

  /** The same at a gateway. */
  public static void installGateway(ChannelPipeline pipeline, GatewayContext gateway) {
    install(pipeline, gateway, (client, scheduler) -> new GatewaySessions(gateway, client));
  }

  private record NodeSessions(NodeContext node, ClientChannel client, CallScheduler scheduler)
      implements SessionServer {
    @Override
    public Welcome welcome(long cluster, Caller caller) {
      return BinaryApi.welcome(node.host().self(), cluster, caller, false);
    }

    @Override
    public SessionCalls open(Caller caller, @Nullable String token, long version) {
      return new BinaryCalls(node, client, caller, scheduler, version);
    }
  }

  static Welcome welcome(int node, long cluster, Caller caller, boolean isGateway) {
    return new Welcome(
        node,
        cluster,
        caller.may(Permission.SEND),
        caller.may(Permission.READ),
        caller.may(Permission.HOLD),
        isGateway);
  }

  private static void install(
      ChannelPipeline pipeline,
      ClientContext node,
      BiFunction<ClientChannel, CallScheduler, SessionServer> server) {
    Loop loop = node.loop();
    Channel channel = pipeline.channel();
    var client = new ClientChannel(channel, shared(channel, FLUSHES, new PushFlushes(loop)));
    CallScheduler scheduler = shared(channel, CALLS, new CallScheduler(loop));
    pipeline.addLast(new BinarySession(node, client, scheduler, server.apply(client, scheduler)));
  }

  /** What a node's connections share lives as long as its listening socket. */
  private static <T> T shared(Channel channel, AttributeKey<T> key, T ifFirst) {
    Attribute<T> shared = Objects.requireNonNullElse(channel.parent(), channel).attr(key);
    shared.setIfAbsent(ifFirst);
    return shared.get();
  }
}
