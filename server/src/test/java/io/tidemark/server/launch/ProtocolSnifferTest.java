package io.tidemark.server.launch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Loop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A connection is closed while it moves to an HTTP loop. */
class ProtocolSnifferTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Queue<Runnable> nodeTasks = new ArrayDeque<>();

  /** The second reference stands for the next user of a pooled buffer. */
  private final ByteBuf firstBytes = Unpooled.copiedBuffer("GET /", US_ASCII).retain();

  @Test
  void bytesAreReleasedOnceIfItIsClosedOnArrival() {
    beginMove(
        () -> {
          // The node's thread is held up before it adds its listener.
          ChannelFuture arrived = channel.eventLoop().register(channel);
          channel.close();
          return arrived;
        });

    nodeTasks.remove().run();
    channel.releaseInbound();

    assertThat(firstBytes.refCnt()).isEqualTo(1);
  }

  @Test
  void bytesAreReleasedOnceIfItIsClosedBetweenTheLoops() {
    beginMove(() -> channel.eventLoop().register(channel));
    channel.close();

    nodeTasks.remove().run();
    channel.releaseInbound();

    assertThat(firstBytes.refCnt()).isEqualTo(1);
  }

  private void beginMove(Supplier<ChannelFuture> register) {
    EventLoop http = fake(EventLoop.class, Map.of("register", args -> register.get()));
    channel.pipeline().addLast(new ProtocolSniffer(node(), () -> http));
    channel.writeInbound(firstBytes);
    assertThat(channel.isRegistered()).isFalse();
  }

  private NodeContext node() {
    Loop loop = fake(Loop.class, Map.of("execute", args -> nodeTasks.add((Runnable) args[0])));
    var layout = new Layout(Cluster.standard(3, Settings.DEFAULTS));
    Host host =
        fake(
            Host.class,
            Map.of(
                "loop", args -> loop,
                "layout", args -> layout,
                "self", args -> 0,
                "counters", args -> new Counters()));
    return fake(NodeContext.class, Map.of("host", args -> host));
  }

  /** What is not listed gives null. */
  private static <T> T fake(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, args) ->
                method.isDefault() && type == NodeContext.class
                    ? InvocationHandler.invokeDefault(self, method, args)
                    : methods.getOrDefault(method.getName(), any -> null).apply(args)));
  }
}
