package io.tidemark.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.time.Micros;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a node's outgoing connections. */
final class Dialer {
  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
  private static final long MIN_PAUSE_MICROS = 100 * Micros.MILLI;
  private static final long MAX_PAUSE_MICROS = Micros.SECOND;

  /** To all peers together. Each takes a file at both ends. */
  private static final int MAX_SPARES = 128;

  private static final int MAX_STRIPES = 256;

  /** How many more connections of one kind may be opened. */
  private static final class Allowance {
    int left;

    Allowance(int left) {
      this.left = left;
    }
  }

  private final PeerNetwork network;
  private final PeerSetup setup;
  private final Bootstrap bootstrap;
  private final ConnectTimeouts timeouts = new ConnectTimeouts();
  private final Allowance spares = new Allowance(MAX_SPARES);
  private final Allowance stripes = new Allowance(MAX_STRIPES);
  private int unreachable;

  Dialer(PeerNetwork network, PeerSetup setup) {
    this.network = network;
    this.setup = setup;
    bootstrap = Sockets.dialer(setup.thread()).disableResolver();
  }

  /** The link hears later that it is established, or that the dial has failed. */
  void dial(int peer, int failures) {
    resolve(
        setup.addresses().peerToDial(peer, failures), address -> connect(peer, address, failures));
  }

  private void resolve(HostPort address, Consumer<InetSocketAddress> then) {
    if (NetUtil.isValidIpV4Address(address.host())) {
      then.accept(address.resolve());
    } else {
      CompletableFuture.supplyAsync(address::resolve, setup.blocking())
          .thenAccept(resolved -> setup.loop().execute(() -> then.accept(resolved)));
    }
  }

  /** The user is offered the connection once it has been greeted. */
  void dialSpare(PeerConnection original, Predicate<PeerConnection> user) {
    dialBeside(original, spares, user);
  }

  void dialStripe(PeerConnection original, Predicate<PeerConnection> user) {
    dialBeside(original, stripes, user);
  }

  /** Nobody is told of a failure: the connection works alone too, and asks again. */
  private void dialBeside(
      PeerConnection original, Allowance allowance, Predicate<PeerConnection> user) {
    resolve(
        setup.addresses().peer(original.peer()),
        address -> {
          if (!address.isUnresolved() && allowance.left > 0 && original.channel().isActive()) {
            allowance.left--;
            open(original.peer(), address, 0, channel -> original.newSpare(channel, user))
                .addListener(
                    (ChannelFuture attempt) -> {
                      if (attempt.isSuccess()) {
                        attempt
                            .channel()
                            .closeFuture()
                            .addListener(closed -> setup.loop().execute(() -> allowance.left++));
                      } else {
                        setup.loop().execute(() -> allowance.left++);
                      }
                    });
          }
        });
  }

  /** How long to wait after a failure. It grows when many peers are away, as in a cold start. */
  long pauseMicros() {
    return Math.min(MAX_PAUSE_MICROS, MIN_PAUSE_MICROS * Math.max(1, unreachable / 4));
  }

  void reachabilityChanged(int peer, boolean reachable, boolean newsworthy) {
    unreachable += reachable ? -1 : 1;
    if (newsworthy) {
      LOG.info(
          "{}: {} {} at {}.",
          setup.name(),
          setup.cluster().name(peer),
          reachable ? "answers again" : "does not answer",
          setup.addresses().peer(peer));
    }
  }

  private void connect(int peer, InetSocketAddress address, int failures) {
    if (address.isUnresolved()) {
      network.warnRateLimited("Can't find the host " + address.getHostString() + ".");
      network.link(peer).dialFailed();
      return;
    }
    long beganAtMicros = setup.loop().nowMicros();
    open(peer, address, failures, channel -> new PeerConnection(network, channel, peer))
        .addListener(
            attempt -> {
              if (attempt.isSuccess()) {
                timeouts.noteConnected(peer, setup.loop().nowMicros() - beganAtMicros);
              } else {
                setup
                    .loop()
                    .execute(
                        () -> {
                          network.dialFailures().notConnected(peer, attempt.cause());
                          network.link(peer).dialFailed();
                        });
              }
            });
  }

  private ChannelFuture open(
      int peer, SocketAddress address, int failures, Function<Channel, PeerConnection> connection) {
    long declaredMicros = setup.cluster().roundTripMicros(setup.self(), peer);
    int timeout = (int) (timeouts.micros(peer, declaredMicros, failures) / Micros.MILLI);
    return bootstrap
        .clone()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeout)
        .handler(
            Sockets.initializer(
                channel -> {
                  setup.tls().dialPeer(channel);
                  channel.pipeline().addLast(connection.apply(channel));
                }))
        .connect(address);
  }
}
