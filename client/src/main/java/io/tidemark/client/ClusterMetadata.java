package io.tidemark.client;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Confirmation;
import io.tidemark.binary.Frame;
import io.tidemark.binary.Welcome;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one client sees it. Each node gets two links, so that a receipt never queues
 * behind a large answer, nor an ask behind a batch.
 *
 * <p>Nodes announce changes to the members on every open connection, and the client then fetches
 * the directory again. While no connection is open, it asks by itself now and then.
 *
 * <p>If its first seed is a gateway, it calls no address but the seeds', and has those pass its
 * connections to nodes on.
 */
final class ClusterMetadata implements SendTargets {
  private static final long REFRESH_PERIOD_MICROS = 5 * Micros.SECOND;

  /** What a seed has told us. */
  record Bootstrap(String address, Welcome welcome, ClusterDirectory directory) {}

  private final ClientLoop loop;
  private final ClientConfig config;
  private final Bootstrap seed;
  private final int region;
  private final List<NodeLink> forSending = new ArrayList<>();
  private final List<NodeLink> forReading = new ArrayList<>();
  private final @Nullable GatewayTargets gateways;

  /** By node, the seed through which it was last called. */
  private final Map<Integer, Integer> ways = new HashMap<>();

  private final List<Runnable> listeners = new ArrayList<>();
  private volatile Layout layout;

  /** Of every node that it has ever known. A restore may take some back, but not their links. */
  private volatile List<String> addresses;

  private long refreshedAtMicros;
  private long newestAnnounced;
  private int nextToIntroduce;

  /** What the application may mean by each position. Unlike the layout's, they only ever grow. */
  private List<Field> fields;

  ClusterMetadata(ClientLoop loop, ClientConfig config, Bootstrap seed) {
    this.loop = loop;
    this.config = config;
    this.seed = seed;
    this.layout = seed.directory().layout();
    this.fields = layout.schema().fields();
    this.addresses = seed.directory().addresses();
    Cluster cluster = layout.cluster();
    this.region =
        config.region == null
            ? cluster.region(seed.welcome().node())
            : cluster.regions().names().indexOf(config.region);
    if (region < 0) {
      throw new IllegalArgumentException(
          "There is no region '%s'; choose one of %s."
              .formatted(config.region, cluster.regions().names()));
    }
    gateways =
        seed.welcome().isGateway()
            ? new GatewayTargets(loop, config.seeds, this::openGateway)
            : null;
    addLinks();
    loop.execute(() -> loop.every(REFRESH_PERIOD_MICROS, this::refreshIfOutOfTouch));
  }

  /** Asks the node at {@code address} about its cluster. Call it on the loop. */
  static CompletableFuture<Bootstrap> introduce(
      ClientLoop loop, ClientConfig config, String address) {
    NodeConnection seed = new NodeConnection(loop, config, address, 0, welcome -> true);
    return seed.call(Frame.DESCRIBE, new WireWriter(), ClusterDirectory::read)
        .thenCombine(
            seed.welcome(), (directory, welcome) -> new Bootstrap(address, welcome, directory))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    seed.hasWrongSettings()
                        ? new WrongSettingsException(
                            String.valueOf(
                                Objects.requireNonNullElse(failure.getCause(), failure)
                                    .getMessage()))
                        : failure))
        .whenComplete((introduction, failure) -> seed.close("Done"));
  }

  /** The newest that this client knows. Any thread may call it. */
  Layout layout() {
    return layout;
  }

  /** Empty unless this client is behind gateways. */
  Optional<GatewayTargets> gateways() {
    return Optional.ofNullable(gateways);
  }

  @Override
  public int[][] groupsByDistance() {
    Layout now = layout;
    return Arrays.stream(now.cluster().regions().byDistanceFrom(region))
        .mapToObj(now::nodesIn)
        .filter(members -> members.length > 0)
        .toArray(int[][]::new);
  }

  @Override
  public boolean isActive(int node) {
    return layout.state(node) == MemberState.ACTIVE;
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Node numbers below this may have been given out. Any thread may call it. */
  int knownNodes() {
    return addresses.size();
  }

  int region() {
    return region;
  }

  Welcome rights() {
    return seed.welcome();
  }

  @Override
  public NodeLink forSending(int node) {
    return forSending.get(node);
  }

  NodeLink forReading(int node) {
    return forReading.get(node);
  }

  /** The active nodes, from the nearest region to the farthest. */
  IntStream byDistance() {
    return Arrays.stream(layout.cluster().regions().byDistanceFrom(region))
        .flatMap(each -> Arrays.stream(layout.nodesIn(each)));
  }

  void close(String why) {
    links().forEach(link -> link.close(why));
  }

  private Stream<NodeLink> links() {
    return Stream.of(
            forSending, forReading, gateways == null ? List.<NodeLink>of() : gateways.links())
        .flatMap(List::stream);
  }

  private void addLinks() {
    for (int next = forSending.size(); next < addresses.size(); next++) {
      int node = next;
      forSending.add(new NodeLink(loop, () -> open(node)));
      forReading.add(new NodeLink(loop, () -> open(node)));
    }
  }

  private NodeConnection open(int node) {
    Cluster cluster = layout.cluster();
    long delay =
        config.simulateDistance && node < cluster.size()
            ? cluster.regions().roundTripMicros(region, cluster.region(node)) / 2
            : 0;
    return follow(
        new NodeConnection(
            loop,
            config,
            gateways == null ? addressOf(node) : nextWayTo(node),
            gateways == null ? OptionalInt.empty() : OptionalInt.of(node),
            delay,
            welcome ->
                welcome.node() == node
                    && !welcome.isGateway()
                    && welcome.cluster() == seed.welcome().cluster()));
  }

  /**
   * Nodes are spread over the seeds, so that a read's second try does not share its first's way.
   */
  private String nextWayTo(int node) {
    int way =
        ways.merge(
            node,
            ThreadLocalRandom.current().nextInt(config.seeds.size()),
            (last, first) -> (last + 1) % config.seeds.size());
    return config.seeds.get(way);
  }

  private NodeConnection openGateway(String address) {
    long delay =
        config.simulateDistance
            ? layout.cluster().regions().roundTripMicros(region, region) / 2
            : 0;
    return follow(
        new NodeConnection(
            loop,
            config,
            address,
            delay,
            welcome -> welcome.cluster() == seed.welcome().cluster()));
  }

  /** Has a new connection declare this client's fields, and bring news of the layout. */
  private NodeConnection follow(NodeConnection connection) {
    connection.declare(fields);
    connection.onNewLayout(
        announced -> {
          if (announced > Math.max(newestAnnounced, recency())) {
            newestAnnounced = announced;
            describe(connection);
          } else if (announced < recency()) {
            confirm(connection);
          }
        });
    // A node that can't be reached may have been removed, or replaced at another address.
    connection
        .welcome()
        .exceptionally(
            failure -> {
              refresh();
              return null;
            });
    return connection;
  }

  /** The seed's address is known to work, even through a tunnel, until that node moves. */
  private String addressOf(int node) {
    boolean isSeed =
        node == seed.welcome().node()
            && addresses.get(node).equals(seed.directory().addresses().get(node));
    return isSeed ? seed.address() : addresses.get(node);
  }

  private void refreshIfOutOfTouch() {
    if (newestAnnounced > recency() || links().noneMatch(NodeLink::isOpen)) {
      refresh();
    }
  }

  private void refresh() {
    if (loop.nowMicros() < refreshedAtMicros + REFRESH_PERIOD_MICROS / 2) {
      return;
    }
    refreshedAtMicros = loop.nowMicros();
    List<NodeLink> open = links().filter(NodeLink::isOpen).toList();
    if (open.isEmpty()) {
      reintroduce();
    } else {
      describe(open.get(ThreadLocalRandom.current().nextInt(open.size())).connection());
    }
  }

  /** Learns what that node knows, and gives whether it is sure to have all statements. */
  CompletableFuture<Boolean> confirm(int node) {
    return confirm(forReading(node).connection());
  }

  /**
   * A node that knows less may only be behind. But if it sends its directory all the same, it has
   * passed this client's last change without it: an accepted loss has taken that back.
   */
  private CompletableFuture<Boolean> confirm(NodeConnection connection) {
    if (connection.isToGateway()) {
      return confirm(forReading(connection.welcome().join().node() % knownNodes()).connection());
    }
    ChangeHistory history = layout.history();
    long known = ClusterDirectory.recency(history);
    return connection
        .call(
            Frame.CONFIRM,
            history.whole().writeTo(new WireWriter().varint(known)),
            in -> Confirmation.read(in, ChangeLists.after(history)))
        .thenApply(
            reply -> {
              ClusterDirectory other = reply.newer();
              if (other != null && (known == recency() || isNoOlder(other))) {
                adopt(other);
              }
              return reply.isSure();
            });
  }

  private void describe(NodeConnection connection) {
    ChangeHistory history = layout.history();
    connection
        .call(
            Frame.DESCRIBE,
            history.whole().writeTo(new WireWriter()),
            in -> ClusterDirectory.read(in, ChangeLists.after(history)))
        .thenAccept(
            directory -> {
              if (isNoOlder(directory)) {
                adopt(directory);
              } else {
                confirm(connection);
              }
            });
  }

  private boolean isNoOlder(ClusterDirectory directory) {
    return ClusterDirectory.recency(directory.history()) >= recency();
  }

  /**
   * Every second try goes to a seed, however many nodes there were: one may be a name that leads to
   * whichever nodes there are now.
   */
  static String addressFor(int attempt, List<String> seeds, List<String> known) {
    List<String> choice = attempt % 2 == 0 || known.isEmpty() ? seeds : known;
    return choice.get(attempt / 2 % choice.size());
  }

  /** Any thread may call it. */
  List<String> knownAddresses() {
    return gateways != null ? config.seeds : byDistance().mapToObj(this::addressOf).toList();
  }

  private void reintroduce() {
    introduce(loop, config, addressFor(nextToIntroduce++, config.seeds, knownAddresses()))
        .thenAccept(
            other -> {
              if (other.welcome().cluster() == seed.welcome().cluster()
                  && isNoOlder(other.directory())) {
                adopt(other.directory());
              }
            });
  }

  private long recency() {
    return ClusterDirectory.recency(layout.history());
  }

  private void extendFields(List<Field> newer) {
    if (newer.size() > fields.size() && newer.subList(0, fields.size()).equals(fields)) {
      fields = newer;
      links().forEach(link -> link.declare(newer));
    }
  }

  /** After an accepted loss, the cluster may have gone on without changes that are known here. */
  private void adopt(ClusterDirectory directory) {
    addresses =
        Stream.concat(
                directory.addresses().stream(),
                addresses.stream().skip(directory.addresses().size()))
            .toList();
    if (ClusterDirectory.recency(directory.history()) != recency()) {
      boolean goesOn = isNoOlder(directory) && layout.fits(directory.history());
      Layout newer = goesOn ? layout.upTo(directory.history()) : directory.layout();
      newestAnnounced = goesOn ? newestAnnounced : 0;
      addLinks();
      extendFields(newer.schema().fields());
      layout = newer;
      for (int node : newer.nodes(MemberState.REMOVED)) {
        Stream.of(forSending(node), forReading(node))
            .forEach(link -> link.close("The node has been removed"));
      }
      listeners.forEach(Runnable::run);
    }
  }
}
