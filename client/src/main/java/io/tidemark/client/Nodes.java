package io.tidemark.client;

import io.tidemark.binary.Directory;
import io.tidemark.binary.Frame;
import io.tidemark.binary.Welcome;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The cluster as one client sees it. Each node gets two links, so that a receipt never queues
 * behind a large answer, nor an ask behind a batch.
 */
final class Nodes {
  private static final long REFRESH_PERIOD = 5 * Micros.SECOND;

  /** What a seed has told us. */
  record Introduction(String address, Welcome welcome, Directory directory) {}

  private final SelectorLoop loop;
  private final ClientConfig config;
  private final Introduction seed;
  private final Layout layout;
  private final int region;
  private final Link[] forSending;
  private final Link[] forReading;
  private List<String> addresses;
  private long refreshedAt;

  Nodes(SelectorLoop loop, ClientConfig config, Introduction seed) {
    Cluster cluster = seed.directory().cluster();
    this.loop = loop;
    this.config = config;
    this.seed = seed;
    this.layout = new Layout(cluster);
    this.addresses = seed.directory().addresses();
    this.region =
        config.region == null
            ? cluster.region(seed.welcome().node())
            : cluster.regions().names().indexOf(config.region);
    if (region < 0) {
      throw new IllegalArgumentException(
          "There is no region '%s'; choose one of %s."
              .formatted(config.region, cluster.regions().names()));
    }
    this.forSending = links();
    this.forReading = links();
  }

  /** Asks the node at {@code address} about its cluster. Call it on the loop. */
  static CompletableFuture<Introduction> introduce(
      SelectorLoop loop, ClientConfig config, String address) {
    Connection seed = new Connection(loop, config, address, 0, welcome -> true);
    return seed.call(Frame.DESCRIBE, new Writer(), Directory::read)
        .thenCombine(
            seed.welcome(), (directory, welcome) -> new Introduction(address, welcome, directory))
        .whenComplete((introduction, failure) -> seed.close("Done"));
  }

  Layout layout() {
    return layout;
  }

  int region() {
    return region;
  }

  Welcome rights() {
    return seed.welcome();
  }

  Link forSending(int node) {
    return forSending[node];
  }

  Link forReading(int node) {
    return forReading[node];
  }

  /** All nodes, from the nearest region to the farthest. */
  IntStream byDistance() {
    return Arrays.stream(layout.cluster().regions().byDistanceFrom(region))
        .flatMap(each -> Arrays.stream(layout.nodesIn(each)));
  }

  void close(String why) {
    Arrays.stream(forSending).forEach(link -> link.close(why));
    Arrays.stream(forReading).forEach(link -> link.close(why));
  }

  private Link[] links() {
    return IntStream.range(0, addresses.size())
        .mapToObj(node -> new Link(loop, () -> open(node)))
        .toArray(Link[]::new);
  }

  private Connection open(int node) {
    Cluster cluster = layout.cluster();
    long delay =
        config.simulateDistance ? cluster.regions().roundTrip(region, cluster.region(node)) / 2 : 0;
    Connection connection =
        new Connection(
            loop,
            config,
            addressOf(node),
            delay,
            welcome -> welcome.node() == node && welcome.cluster() == seed.welcome().cluster());
    connection
        .welcome()
        .exceptionally(
            failure -> {
              refreshAddresses();
              return null;
            });
    return connection;
  }

  /** The seed's address is known to work, even through a tunnel, until that node moves. */
  private String addressOf(int node) {
    boolean moved = !addresses.get(node).equals(seed.directory().addresses().get(node));
    return node == seed.welcome().node() && !moved ? seed.address() : addresses.get(node);
  }

  /** A node that can't be reached may have been replaced at another address. */
  private void refreshAddresses() {
    if (loop.now() < refreshedAt + REFRESH_PERIOD) {
      return;
    }
    refreshedAt = loop.now();
    byDistance()
        .mapToObj(node -> forSending[node].isOpen() ? forSending[node] : forReading[node])
        .filter(Link::isOpen)
        .findFirst()
        .ifPresent(
            link ->
                link.connection()
                    .call(Frame.DESCRIBE, new Writer(), Directory::read)
                    .thenAccept(directory -> addresses = directory.addresses()));
  }
}
