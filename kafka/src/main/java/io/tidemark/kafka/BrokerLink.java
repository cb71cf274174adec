package io.tidemark.kafka;

import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/**
 * An idle connection to a broker, which shows what its producers see when it goes. A broker has
 * <em>stopped</em> if it has closed its connections and refuses new ones, so that no producer waits
 * for it. Kafka's admin client reports that as a timeout, like a broker that is frozen.
 *
 * <p>No new connection is tried while one is open, since a load balancer may refuse them for a
 * frozen broker, and leave the old ones hanging. So a refusal alone proves nothing, and a worker's
 * tasks share their links, which outlive a task's restart.
 */
final class BrokerLink {
  private static final int CONNECT_MS = 1_000;
  private static final int CONNECT_AGAIN_MS = 500;

  /** Keeps a gateway from forgetting the connection. */
  private static final int KEEP_ALIVE_SECONDS = 60;

  private static final Executor AFTER_RESTARTS =
      CompletableFuture.delayedExecutor(10, TimeUnit.MINUTES);

  /** By address. It is also the lock of each one's {@link #users}. */
  private static final Map<String, BrokerLink> OPEN = new HashMap<>();

  private int users;
  private final String host;
  private final int port;
  private final Thread thread;
  private volatile boolean isStopped;
  private volatile long stoppedAtMicros = Long.MIN_VALUE;

  /** Whether there has been a connection, and the last one ended by the broker's closing it. */
  private boolean wasClosed;

  private BrokerLink(String host, int port) {
    this.host = host;
    this.port = port;
    thread = new Thread(this::run, "tidemark-broker-link-" + host + ":" + port);
  }

  static BrokerLink open(String host, int port) {
    synchronized (OPEN) {
      BrokerLink link = OPEN.computeIfAbsent(host + ":" + port, any -> new BrokerLink(host, port));
      if (link.users++ == 0) {
        link.thread.setDaemon(true);
        link.thread.start();
      }
      return link;
    }
  }

  boolean leadsTo(String otherHost, int otherPort) {
    return host.equals(otherHost) && port == otherPort;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Whether it was stopped at any moment of that last span of time. */
  boolean wasStoppedWithin(long spanMicros) {
    return stoppedAtMicros >= MovingHold.monotonicMicros() - spanMicros;
  }

  void close() {
    close(AFTER_RESTARTS);
  }

  void close(Executor later) {
    later.execute(
        () -> {
          synchronized (OPEN) {
            if (--users == 0) {
              OPEN.remove(host + ":" + port);
              thread.interrupt();
            }
          }
        });
  }

  private void run() {
    try {
      while (true) {
        isStopped = connectAndAwaitEnd() && wasClosed;
        if (isStopped) {
          stoppedAtMicros = MovingHold.monotonicMicros();
        }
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
    wasClosed = false;
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    if (channel.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
    }
    channel.socket().getInputStream().transferTo(OutputStream.nullOutputStream());
    wasClosed = true;
  }
}
