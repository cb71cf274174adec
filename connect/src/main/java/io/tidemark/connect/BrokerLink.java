package io.tidemark.connect;

import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/**
 * An idle connection to a broker, which shows what its producers see when it goes. A broker has
 * <em>stopped</em> if it has closed its connections and refuses new ones, so that no producer waits
 * for it. Kafka's admin client reports that as a timeout, like a broker that is frozen.
 *
 * <p>No new connection is tried while one is open, since a load balancer may refuse them for a
 * frozen broker, and leave the old ones hanging.
 */
final class BrokerLink {
  private static final int CONNECT_MS = 1_000;
  private static final int CONNECT_AGAIN_MS = 500;

  /** Keeps a gateway from forgetting the connection. */
  private static final int KEEP_ALIVE_SECONDS = 60;

  private final String host;
  private final int port;
  private final Thread thread;
  private final CompletableFuture<Void> firstTry = new CompletableFuture<>();
  private volatile boolean isStopped;
  private volatile long stoppedAtMicros = Long.MIN_VALUE;

  /** Whether the last connection ended in another way than by the broker's closing it. */
  private boolean isBroken;

  private BrokerLink(String host, int port) {
    this.host = host;
    this.port = port;
    thread = new Thread(this::run, "tidemark-broker-link-" + host + ":" + port);
  }

  static BrokerLink open(String host, int port) {
    var link = new BrokerLink(host, port);
    link.thread.setDaemon(true);
    link.thread.start();
    // A name's look-up has no timeout.
    link.firstTry.completeOnTimeout(null, CONNECT_MS, TimeUnit.MILLISECONDS);
    return link;
  }

  boolean leadsTo(String otherHost, int otherPort) {
    return host.equals(otherHost) && port == otherPort;
  }

  /** Done once {@link #isStopped} means something. */
  CompletableFuture<Void> firstTry() {
    return firstTry;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Whether it was stopped at any moment of that last span of time. */
  boolean wasStoppedWithin(long spanMicros) {
    return stoppedAtMicros >= MovingHold.monotonicMicros() - spanMicros;
  }

  void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        isStopped = connectAndAwaitEnd() && !isBroken;
        if (isStopped) {
          stoppedAtMicros = MovingHold.monotonicMicros();
        }
        firstTry.complete(null);
        Thread.sleep(CONNECT_AGAIN_MS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether all of the host's addresses refused. */
  private boolean connectAndAwaitEnd() {
    InetAddress[] addresses;
    try {
      addresses = InetAddress.getAllByName(host);
    } catch (IOException unknown) {
      return false;
    }
    boolean allRefused = true;
    for (InetAddress address : addresses) {
      try (SocketChannel channel = SocketChannel.open()) {
        channel.socket().connect(new InetSocketAddress(address, port), CONNECT_MS);
        awaitEnd(channel);
        return false;
      } catch (IOException e) {
        allRefused &= e instanceof ConnectException;
      }
    }
    return allRefused;
  }

  private void awaitEnd(SocketChannel channel) throws IOException {
    isStopped = false;
    isBroken = true;
    firstTry.complete(null);
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    if (channel.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
    }
    channel.socket().getInputStream().transferTo(OutputStream.nullOutputStream());
    isBroken = false;
  }
}
