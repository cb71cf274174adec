package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Schema;
import io.tidemark.gateway.GatewayLink;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's connections to nodes, and what it has learned of the cluster through them. While it
 * has none, it calls on the nodes of its file and of its last directory in turn. Use it on the
 * gateway's loop, except where a method says otherwise.
 */
final class NodeLinks {
  private static final Logger LOG = LoggerFactory.getLogger("Gateway");
  private static final long SEARCH_MICROS = 500 * Micros.MILLI;
  private static final long SEARCH_LINK_MICROS = 5 * Micros.SECOND;
  private static final long BETWEEN_WARNINGS_MICROS = 30 * Micros.SECOND;

  /** Nodes that are slow to greet hundreds of gateways must not be called ever more. */
  private static final int MAX_SEARCHING = 3;

  /** A node that has said nothing for this long gets no reads. */
  private static final long SILENCE_MICROS = 2 * Micros.SECOND;

  /** If no node has had the known layout for this long, an accepted loss has taken it back. */
  private static final long TAKEN_BACK_MICROS = 10 * Micros.SECOND;

  private static final GatewayLink.Listener DEAF =
      new GatewayLink.Listener() {
        @Override
        public void receive(byte[] bytes, int offset, int length) {}

        @Override
        public void closed(String why) {}
      };

  private final ClusterFile file;
  private final GatewayEntry self;
  private final NodeDialer dialer;
  private final EventLoop thread;
  private final Loop loop;
  private final Observer observer;
  private final Set<DialedLink> links = new LinkedHashSet<>();
  private final Set<DialedLink> searching = new HashSet<>();
  private final Map<String, HostPort> addresses = new ConcurrentHashMap<>();
  private volatile Layout layout;
  private volatile @Nullable ClusterNews news;
  private long confirmedAtMicros;
  private long warnedAtMicros = Micros.BEGINNING;
  private int searches;
  private String lastFailure = "";

  /** Hears what the nodes have told. */
  interface Observer {
    /** The first layout is known, or the one before has been taken back, or had other settings. */
    void onFreshLayout();

    /** After any news, which may be of the layout or of the tokens. */
    void onNews(@Nullable ClusterNews before, ClusterNews after);
  }

  NodeLinks(
      ClusterFile file,
      GatewayEntry self,
      NodeDialer dialer,
      EventLoop thread,
      Loop loop,
      Observer observer) {
    this.file = file;
    this.self = self;
    this.dialer = dialer;
    this.thread = thread;
    this.loop = loop;
    this.observer = observer;
    layout = new Layout(file.cluster());
    Cluster listed = file.listed();
    file.present().forEach(node -> addresses.put(listed.name(node), file.node(node).client()));
  }

  void start() {
    search();
    loop.every(
        SEARCH_MICROS,
        () -> {
          review();
          search();
        });
  }

  /** The founding one until there is news. Any thread may call it. */
  Layout layout() {
    return layout;
  }

  /** Any thread may call it. */
  Optional<ClusterNews> news() {
    return Optional.ofNullable(news);
  }

  /** Why the last connection failed or ended, with its node. Empty before any has. */
  String lastFailure() {
    return lastFailure;
  }

  /** Any thread may call it. Empty if there is no such node. */
  Optional<NodeDialer.Target> target(int node) {
    Cluster cluster = layout.cluster();
    return node < cluster.size() ? Optional.of(target(cluster.name(node))) : Optional.empty();
  }

  private NodeDialer.Target target(String name) {
    return new NodeDialer.Target(
        name, addresses.getOrDefault(name, HostPort.loopback(HostPort.NOBODYS_PORT)));
  }

  GatewayLink connect(Cluster cluster, int node, GatewayLink.Listener listener) {
    Regions regions = cluster.regions();
    int own = regions.names().indexOf(self.region());
    long delayMicros =
        file.wan() && own >= 0 ? regions.roundTripMicros(own, cluster.region(node)) / 2 : 0;
    return open(target(cluster.name(node)), listener, delayMicros);
  }

  /** The nodes that answer, with {@code preferred} first if it is one of them. */
  List<NodeDialer.Target> answering(OptionalInt preferred) {
    long sinceMicros = loop.nowMicros() - SILENCE_MICROS;
    return admitted()
        .filter(link -> link.heardAtMicros() > sinceMicros)
        .sorted(Comparator.comparing(link -> !isTo(link, preferred)))
        .map(DialedLink::target)
        .distinct()
        .toList();
  }

  /** Whether that schema surely has every statement that has been answered. */
  CompletableFuture<Boolean> confirmNewest(Schema schema, OptionalInt node) {
    return admitted()
        .filter(link -> isTo(link, node))
        .findFirst()
        .map(
            link ->
                link.confirm()
                    .thenApply(
                        sure ->
                            sure.isPresent()
                                && sure.getAsLong() <= ClusterDirectory.recency(layout.history())
                                && schema.equals(layout.schema())))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private static boolean isTo(DialedLink link, OptionalInt node) {
    return requireNonNull(link.news()).node() == node.orElse(-1);
  }

  private Stream<DialedLink> admitted() {
    return links.stream().filter(link -> link.news() != null);
  }

  private DialedLink open(
      NodeDialer.Target target, GatewayLink.Listener listener, long delayMicros) {
    var link = new DialedLink(this, loop, target, listener, delayMicros);
    links.add(link);
    ChangeHistory history = layout.history();
    WireWriter hello =
        new WireWriter()
            .varint(Frame.VERSION)
            .string(file.id())
            .string(self.name())
            .string(target.name());
    link.open(dialer.dial(target, thread, true), history.whole().writeTo(hello).toBytes(), history);
    return link;
  }

  private void search() {
    searching.retainAll(links);
    if (!answering(OptionalInt.empty()).isEmpty()) {
      searches = 0;
    } else if (searching.size() < MAX_SEARCHING
        && searching.stream().noneMatch(this::isGettingNews)) {
      List<NodeDialer.Target> known = searchOrder();
      DialedLink link = open(known.get(searches++ % known.size()), DEAF, 0);
      searching.add(link);
      loop.schedule(SEARCH_LINK_MICROS, () -> endSearch(link));
    }
  }

  /** News with a long history may take any time, as long as they keep coming and are needed. */
  private void endSearch(DialedLink link) {
    if (isGettingNews(link) && answering(OptionalInt.empty()).isEmpty()) {
      loop.schedule(SEARCH_MICROS, () -> endSearch(link));
    } else {
      link.close();
    }
  }

  private boolean isGettingNews(DialedLink link) {
    return link.isGettingNews(loop.nowMicros() - SILENCE_MICROS);
  }

  /** Nodes of its own region and others take turns, and gateways begin at different ones. */
  private List<NodeDialer.Target> searchOrder() {
    Set<NodeDialer.Target> near = new LinkedHashSet<>();
    Set<NodeDialer.Target> far = new LinkedHashSet<>();
    Cluster listed = file.listed();
    for (int node : file.present()) {
      (isNear(listed, node) ? near : far)
          .add(new NodeDialer.Target(listed.name(node), file.node(node).client()));
    }
    for (int node : layout.members()) {
      (isNear(layout.cluster(), node) ? near : far).add(target(node).orElseThrow());
    }
    List<NodeDialer.Target> order = new ArrayList<>();
    List<List<NodeDialer.Target>> groups = List.of(List.copyOf(near), List.copyOf(far));
    for (int turn = 0; turn < Math.max(near.size(), far.size()); turn++) {
      for (List<NodeDialer.Target> group : groups) {
        if (!group.isEmpty()) {
          order.add(group.get(Math.floorMod(self.name().hashCode() + turn, group.size())));
        }
      }
    }
    return order;
  }

  private boolean isNear(Cluster cluster, int node) {
    return cluster.regions().names().get(cluster.region(node)).equals(self.region());
  }

  /** Takes the news of the node that knows most. Among equals it is the oldest link's. */
  void review() {
    ClusterNews best =
        admitted()
            .map(link -> requireNonNull(link.news()))
            .reduce((one, other) -> other.recency() > one.recency() ? other : one)
            .orElse(null);
    ClusterNews before = news;
    boolean isBehind =
        best != null
            && before != null
            && isOfSameFounding(best)
            && best.recency() < before.recency();
    if (!isBehind) {
      confirmedAtMicros = loop.nowMicros();
    }
    if (best == null
        || best.equals(before)
        || (isBehind && loop.nowMicros() < confirmedAtMicros + TAKEN_BACK_MICROS)) {
      return;
    }
    boolean goesOn =
        before != null
            && !isBehind
            && best.directory().founding().equals(layout.founding())
            && layout.fits(best.directory().history());
    layout = goesOn ? layout.upTo(best.directory().history()) : best.directory().layout();
    for (int node = 0; node < best.directory().addresses().size(); node++) {
      noteAddress(best, node);
    }
    news = best;
    observer.onNews(before, best);
    if (!goesOn) {
      observer.onFreshLayout();
    }
  }

  /** A cluster may have been founded anew, in the place of the one that this gateway knew. */
  private boolean isOfSameFounding(ClusterNews told) {
    return ClusterDirectory.fingerprint(file.id(), told.directory().founding())
        == ClusterDirectory.fingerprint(file.id(), layout.founding());
  }

  private void noteAddress(ClusterNews told, int node) {
    try {
      HostPort address = HostPort.parse(told.directory().addresses().get(node));
      if (address.port() != HostPort.NOBODYS_PORT) {
        addresses.put(layout.cluster().name(node), address);
      }
    } catch (IllegalArgumentException e) {
      LOG.warn("{}: A node has told of a bad address. {}", self.name(), e.getMessage());
    }
  }

  void closed(DialedLink link) {
    links.remove(link);
  }

  void failed(NodeDialer.Target node, String why) {
    lastFailure = "%s at %s: %s".formatted(node.name(), node.address(), why);
    if (loop.nowMicros() > warnedAtMicros + BETWEEN_WARNINGS_MICROS) {
      warnedAtMicros = loop.nowMicros();
      LOG.warn("{}: It has no connection to {}", self.name(), lastFailure);
    }
  }
}
