package io.tidemark.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import io.tidemark.server.runtime.Address;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.time.Micros;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a node's outgoing connections. */
final class Dialer {
  interface Ending {
    void ended(boolean greeted);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
  private static final long LEAST_PAUSE = 100 * Micros.MILLI;
  private static final long LONGEST_PAUSE = Micros.SECOND;

  private final PeerNetwork network;
  private final PeerSetup setup;
  private final Bootstrap bootstrap;
  private int unreachable;

  Dialer(PeerNetwork network, PeerSetup setup) {
    this.network = network;
    this.setup = setup;
    bootstrap = Sockets.dialer(setup.thread()).disableResolver();
  }

  /**
   * Tells {@code ending}, on the loop, when the attempt has failed or its connection has closed.
   */
  void dial(int peer, Ending ending) {
    Address address = setup.addresses().peer(peer);
    if (NetUtil.isValidIpV4Address(address.host())) {
      connect(peer, address.resolve(), ending);
    } else {
      CompletableFuture.supplyAsync(address::resolve, setup.blocking())
          .thenAccept(resolved -> setup.loop().execute(() -> connect(peer, resolved, ending)));
    }
  }

  /** How long to wait after a failure. It grows when many peers are away, as in a cold start. */
  long pause() {
    return Math.min(LONGEST_PAUSE, LEAST_PAUSE * Math.max(1, unreachable / 4));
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

  private void connect(int peer, InetSocketAddress address, Ending ending) {
    if (address.isUnresolved()) {
      network.complain("Can't find the host " + address.getHostString() + ".");
      ending.ended(false);
      return;
    }
    // Shorter than TCP's first retry, so that the end of a partition is noticed quickly.
    int patience = (int) (250 + 2 * setup.cluster().roundTrip(setup.self(), peer) / Micros.MILLI);
    var greeted = new BooleanSupplier[] {() -> false};
    ChannelFuture attempt =
        bootstrap
            .clone()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, patience)
            .handler(
                Sockets.initializer(
                    channel -> {
                      var connection = new Connection(network, channel, peer);
                      greeted[0] = connection::greeted;
                      setup.tls().dialPeer(channel);
                      channel.pipeline().addLast(connection);
                    }))
            .connect(address);
    attempt.addListener(
        done -> {
          if (done.isSuccess()) {
            attempt
                .channel()
                .closeFuture()
                .addListener(closed -> ending.ended(greeted[0].getAsBoolean()));
          } else {
            setup.loop().execute(() -> ending.ended(false));
          }
        });
  }
}
