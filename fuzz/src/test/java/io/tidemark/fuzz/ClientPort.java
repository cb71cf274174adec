package io.tidemark.fuzz;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.node.Node;
import io.tidemark.node.NodeService;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.FaultControls;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.server.security.AccessLog;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One of the client protocols in front of a live node, on connections within this thread. Nothing
 * that a client sends may halt the node. For speed, a node serves many inputs.
 */
final class ClientPort {
  private static final int INPUTS_PER_NODE = 300;
  private static final int TURNS = 4;

  private final ManualIoEventLoop netty =
      new ManualIoEventLoop(Thread.currentThread(), LocalIoHandler.newFactory());
  private final BiConsumer<ChannelPipeline, NodeContext> protocol;
  private final ClientLimits limits = new ClientLimits(ClientCapacity.ofThisProcess());
  private LiveCluster cluster;
  private Channel listener;
  private int inputsLeft;

  ClientPort(BiConsumer<ChannelPipeline, NodeContext> protocol) {
    this.protocol = protocol;
  }

  /** Sends the bytes on a new connection, and returns whether the node left that open. */
  boolean exchange(byte[] request, Consumer<ByteBuf> onReply) {
    int left = inputsLeft > 0 ? inputsLeft : renew();
    // If this input breaks the node, the next gets a new one.
    inputsLeft = 0;
    Channel channel =
        new Bootstrap()
            .group(netty)
            .channel(LocalChannel.class)
            .handler(
                new SimpleChannelInboundHandler<ByteBuf>() {
                  @Override
                  protected void channelRead0(ChannelHandlerContext context, ByteBuf reply) {
                    onReply.accept(reply);
                  }
                })
            .connect(listener.localAddress())
            .channel();
    runNetty();
    channel.writeAndFlush(Unpooled.wrappedBuffer(request));
    for (int turn = 0; turn < TURNS; turn++) {
      runNetty();
      cluster.world().runFor(4 * Micros.MILLI);
    }
    runNetty();
    boolean open = channel.isOpen();
    channel.close();
    runNetty();
    inputsLeft = left - 1;
    return open;
  }

  private int renew() {
    if (listener != null) {
      listener.close();
    }
    cluster = new LiveCluster(1).boot(message -> message);
    cluster.world().runFor(2_500 * Micros.MILLI);
    NodeContext node = new Context(cluster);
    listener =
        new ServerBootstrap()
            .group(netty)
            .channel(LocalServerChannel.class)
            .childHandler(
                Sockets.initializer(
                    channel -> {
                      limits.admitClient(channel);
                      protocol.accept(channel.pipeline(), node);
                    }))
            .bind(LocalAddress.ANY)
            .channel();
    runNetty();
    return INPUTS_PER_NODE;
  }

  private void runNetty() {
    int done;
    do {
      JsonWorkers.awaitIdle();
      done = netty.runNow();
    } while (done > 0);
  }

  private static <T> T proxy(Class<T> type, InvocationHandler calls) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }

  private final class Context implements NodeContext, Loop {
    private final AccessLog accessLog = new AccessLog("node", new Counters());
    private final Node node;
    private final Loop loop;
    private final Host host;

    Context(LiveCluster cluster) {
      Host real = cluster.world().machine(0).host();
      node = cluster.node(0);
      loop = real.loop();
      host =
          proxy(
              Host.class,
              (self, method, args) ->
                  method.getName().equals("loop") ? this : method.invoke(real, args));
    }

    /** By way of Netty, because the JSON workers call it and the world is not thread-safe. */
    @Override
    public void execute(Runnable task) {
      netty.execute(() -> loop.execute(task));
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      return loop.schedule(delayMicros, task);
    }

    @Override
    public long nowMicros() {
      return loop.nowMicros();
    }

    @Override
    public AccessLog accessLog() {
      return accessLog;
    }

    @Override
    public Optional<Instant> certificateExpiry() {
      return Optional.empty();
    }

    @Override
    public CompletableFuture<byte[]> readFrom(int node, String target, @Nullable String token) {
      return CompletableFuture.failedFuture(new IOException("No other node has a port."));
    }

    @Override
    public Host host() {
      return host;
    }

    @Override
    public NodeService service() {
      return node;
    }

    @Override
    public String clientAddress(int number) {
      return "http://127.0.0.1:1";
    }

    @Override
    public HostPort peerAddress(int number) {
      return HostPort.loopback(2);
    }

    @Override
    public Caller caller(String token) {
      return token == null ? Caller.ANYONE : new Caller("read", Set.of(Permission.READ));
    }

    @Override
    public ClientLimits limits() {
      return limits;
    }

    @Override
    public FaultControls faults() {
      return proxy(FaultControls.class, (self, method, args) -> null);
    }

    @Override
    public int peerConnections() {
      return 0;
    }

    @Override
    public void moved(int number, String peerAddress, String clientAddress) {
      HostPort.parse(peerAddress);
    }
  }
}
