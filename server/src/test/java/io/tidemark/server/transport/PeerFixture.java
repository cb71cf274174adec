package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counters;
import io.tidemark.host.SavedIdentity;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.CurrentLayout;
import io.tidemark.server.runtime.HaltHandler;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.security.Tls;
import io.tidemark.time.Loop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Transports without engines, on real sockets in this process. */
final class PeerFixture implements AutoCloseable {
  static final int FILES = 256;

  private static final long TIMEOUT_SECONDS = 60;

  /** One node's transport, on threads of its own so that it can be stopped alone. */
  final class Peer {
    final Counters counters = new Counters();
    final BlockingQueue<String> received = new LinkedBlockingQueue<>();
    final CompletableFuture<String> halted = new CompletableFuture<>();
    final ClientLimits limits = new ClientLimits(ClientCapacity.of(1L << 30, FILES));
    final AddressBook addresses;
    final CurrentLayout layout;
    final PeerNetwork network;
    final CompletableFuture<Void> started;
    private final SharedThreads threads = new SharedThreads(1);
    final Loop loop;

    private Peer(ClusterFile file, Layout known, int self, int identity, Tls tls)
        throws IOException {
      HaltHandler halt = (reason, cause) -> halted.complete(reason);
      EventLoop thread = threads.nextNodeLoop();
      loop = new NettyLoop(thread, halt);
      Files.createDirectories(file.dataFolderFor(known.cluster().name(self)));
      layout = new CurrentLayout(known);
      addresses = new AddressBook(file, layout, self, Runnable::run);
      network =
          new PeerNetwork(
              new PeerSetup(
                  file,
                  layout,
                  self,
                  thread,
                  loop,
                  threads.blocking(),
                  tls,
                  addresses,
                  counters,
                  halt));
      network.greetAs(() -> identity, () -> 0);
      network.deliverTo(
          (from, message) ->
              received.add(from + ":" + new String(message, StandardCharsets.UTF_8)));
      started = network.start(addresses.peer(self).resolve(), limits);
    }

    /** Returns once the loop has taken the message. */
    void send(int to, String text) {
      CompletableFuture.runAsync(
              () -> network.send(to, text.getBytes(StandardCharsets.UTF_8), 0), loop::execute)
          .join();
    }

    /** The next message, as {@code sender:text}, that is not left over from {@link #connect}. */
    String next() throws InterruptedException {
      String message;
      do {
        message = received.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      } while (message != null && message.endsWith(":ping"));
      return message;
    }

    void stop() {
      if (running.remove(this)) {
        threads.close();
      }
    }
  }

  private final Path folder;
  private final List<Peer> running = new ArrayList<>();

  /** Counts up, because a port that was given out looks free until its node starts. */
  private final Set<Integer> givenPorts = new HashSet<>();

  PeerFixture(Path folder) {
    this.folder = folder;
  }

  ClusterFile file(int nodes) throws IOException {
    List<NodeEntry> entries = new ArrayList<>();
    for (int node = 0; node < nodes; node++) {
      entries.add(entry("data-" + node));
    }
    return new ClusterFile(
        "test", Cluster.standard(nodes, Settings.DEFAULTS), entries, false, false, 1, null);
  }

  /** A node at a new address. Its port is below those that outgoing connections take. */
  NodeEntry entry(String data) {
    int port;
    do {
      port = Ports.findFree(2);
    } while (!givenPorts.add(port));
    return new NodeEntry(
        HostPort.loopback(port), HostPort.loopback(port + 1), null, folder.resolve(data), null);
  }

  Peer start(ClusterFile file, int self) throws IOException {
    return start(file, new Layout(file.cluster()), self);
  }

  Peer start(ClusterFile file, Layout known, int self) throws IOException {
    return start(file, known, self, SavedIdentity.NONE);
  }

  /** Returns when the node has been cleared to start, or has refused to. */
  Peer start(ClusterFile file, Layout known, int self, int identity) throws IOException {
    var peer =
        new Peer(file, known, self, identity, Tls.of(file.security(), known.cluster().name(self)));
    running.add(peer);
    peer.started.exceptionally(refusal -> null).join();
    return peer;
  }

  /** Pings until one arrives. */
  static void connect(Peer from, int to, Peer receiver) throws InterruptedException {
    receiver.received.clear();
    until(
        () -> {
          from.send(to, "ping");
          return !receiver.received.isEmpty();
        });
  }

  static void until(BooleanSupplier condition) throws InterruptedException {
    for (long waited = 0; !condition.getAsBoolean(); waited += 20) {
      assertThat(waited).as("milliseconds waited").isLessThan(TIMEOUT_SECONDS * 1_000);
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    List.copyOf(running).forEach(Peer::stop);
  }
}
