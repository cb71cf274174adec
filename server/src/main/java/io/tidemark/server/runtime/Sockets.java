package io.tidemark.server.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Linux's epoll where it can be had, and Java's own sockets elsewhere. */
public final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final boolean NATIVE = Epoll.isAvailable();

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  private static final IntegerUnixChannelOption SO_RCVLOWAT =
      new IntegerUnixChannelOption("so_rcvlowat", /* level= */ 1, /* optname= */ 18);

  private Sockets() {}

  static IoHandlerFactory ioHandlers() {
    return NATIVE ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Bootstrap dialer(EventLoop loop) {
    return new Bootstrap()
        .group(loop)
        .channelFactory(
            () -> NATIVE ? withoutBbr(new EpollSocketChannel()) : new NioSocketChannel())
        .option(ChannelOption.TCP_NODELAY, true);
  }

  /** Completes when the port is open, or fails by {@link SetupException}. */
  public static CompletableFuture<Channel> listen(
      EventLoop loop, InetSocketAddress address, Consumer<Channel> accepted) {
    var bound = new CompletableFuture<Channel>();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(
                () ->
                    NATIVE
                        ? withoutBbr(new EpollServerSocketChannel())
                        : new NioServerSocketChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(initializer(accepted))
            .bind(address);
    binding.addListener(
        done -> {
          if (done.isSuccess()) {
            bound.complete(binding.channel());
          } else {
            bound.completeExceptionally(
                new RetriableSetupException(
                    "Can't listen on %s:%d (%s). Stop what uses the port, or change the cluster file."
                        .formatted(
                            address.getHostString(),
                            address.getPort(),
                            done.cause().getMessage())));
          }
        });
    return bound;
  }

  public static ChannelHandler initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  /** Breaks the connection if what it sent is not acknowledged in time. Only Linux can. */
  public static void giveUpAfter(Channel channel, int millis) {
    if (NATIVE) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, millis);
    }
  }

  /**
   * Lets the peer send about that much in a round trip, without first proving the need. Linux grows
   * a receive buffer to hold its low-water mark, and leaves it so. {@code SO_RCVBUF} is often
   * capped at 208 KiB, and would stop all further growth.
   */
  public static void openReceiveWindow(Channel channel, int bytes) {
    if (NATIVE) {
      try {
        channel.config().setOption(SO_RCVLOWAT, bytes);
        channel.config().setOption(SO_RCVLOWAT, 1);
      } catch (ChannelException closed) {
        LOG.debug("Can't open the receive window: {}", closed.getMessage());
      }
    }
  }

  /**
   * BBR paces a burst, and every ten seconds holds a connection to four packets for a round trip.
   * Each window waits for thousands of connections, so one of them is always doing that. Accepted
   * connections inherit the choice. Reno is the one that every user may choose.
   */
  private static <C extends Channel> C withoutBbr(C channel) {
    for (String name : List.of("cubic", "reno")) {
      byte[] bytes = name.getBytes(StandardCharsets.US_ASCII);
      try {
        channel
            .config()
            .setOption(
                new RawUnixChannelOption(name, IPPROTO_TCP, TCP_CONGESTION, bytes.length),
                ByteBuffer.allocateDirect(bytes.length).put(bytes).flip());
        break;
      } catch (ChannelException notAllowed) {
        LOG.debug("Can't use {}: {}", name, notAllowed.getMessage());
      }
    }
    return channel;
  }
}
