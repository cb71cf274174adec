package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.event.EventBatch;
import io.tidemark.event.Field;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.gateway.BatchReply;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayHost;
import io.tidemark.gateway.GatewayLink;
import io.tidemark.host.ClockSource;
import io.tidemark.host.Counters;
import io.tidemark.server.binary.ClientFields;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayContext;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.security.AccessLog;
import io.tidemark.server.security.NodeCredentials;
import io.tidemark.server.security.Tokens;
import io.tidemark.time.Loop;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One gateway as its servers see it: the engine's {@link Gateway}, which starts once a node has
 * told of the layout, and the links beneath it.
 */
public final class GatewayService implements GatewayContext, NodeLinks.Observer {
  private final ClusterFile file;
  private final GatewayEntry entry;
  private final Loop loop;
  private final ClockSource clock;
  private final NodeCredentials credentials;
  private final NodeDialer dialer;
  private final NodeLinks links;
  private final long maxUnconfirmedBytes;
  private final Consumer<Predicate<String>> disconnect;
  private final Runnable onNewLayout;
  private final Counters counters = new Counters();
  private final AccessLog accessLog;
  private @Nullable Gateway gateway;
  private @Nullable RealHost host;
  private boolean stopping;

  /** What a gateway gets from its process. */
  public record Setup(
      ClusterFile file,
      GatewayEntry entry,
      EventLoop thread,
      Loop loop,
      Executor lookUps,
      ClockSource clock,
      NodeCredentials credentials,
      long maxUnconfirmedBytes) {}

  /** {@code disconnect} closes the connections whose tokens its argument picks. */
  public GatewayService(Setup setup, Consumer<Predicate<String>> disconnect, Runnable onNewLayout) {
    file = setup.file();
    entry = setup.entry();
    loop = setup.loop();
    clock = setup.clock();
    credentials = setup.credentials();
    maxUnconfirmedBytes = setup.maxUnconfirmedBytes();
    this.disconnect = disconnect;
    this.onNewLayout = onNewLayout;
    accessLog = new AccessLog(entry.name(), counters);
    dialer = new NodeDialer(credentials.tls(), setup.lookUps());
    links = new NodeLinks(file, entry, dialer, setup.thread(), loop, this);
  }

  public void start() {
    loop.execute(links::start);
  }

  /** Refuses new batches, and completes once the others have their receipts. */
  public CompletableFuture<Void> shutDown() {
    var done = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          stopping = true;
          if (gateway == null) {
            done.complete(null);
          } else {
            gateway.shutDown(() -> done.complete(null));
          }
        });
    return done;
  }

  @Override
  public void onFreshLayout() {
    if (host != null && gateway != null) {
      host.isRetired = true;
      gateway.shutDown(() -> {});
    }
    if (!stopping) {
      host = new RealHost();
      gateway = new Gateway(host, maxUnconfirmedBytes);
    }
  }

  @Override
  public void onNews(@Nullable ClusterNews before, ClusterNews after) {
    Tokens old = before == null ? credentials.tokens() : before.tokens();
    disconnect.accept(token -> !old.caller(token).equals(after.tokens().caller(token)));
    if (before == null || before.recency() != after.recency()) {
      onNewLayout.run();
    }
  }

  @Override
  public void submit(
      EventBatch events, @Nullable String token, List<Field> meant, BatchReply reply) {
    if (gateway == null) {
      reply.receipts(new Receipts(requireNonNull(blocker()), Map.of()));
    } else {
      var producer = new Producer(file.security() == null ? null : token, new ClientFields(meant));
      gateway.submit(producer.encode(), events, reply);
    }
  }

  /** Why it takes no events now; null if it does. On the loop. */
  Receipt.@Nullable Refused blocker() {
    return gateway != null
        ? gateway.blocker()
        : new Receipt.Refused(
            Refusal.UNAVAILABLE,
            ("This gateway has reached no node yet. " + links.lastFailure()).strip());
  }

  /** On the loop. Empty until it has reached a node. */
  Optional<Gateway.Status> status() {
    return Optional.ofNullable(gateway).map(Gateway::status);
  }

  /** The one that takes its events. On the loop. */
  OptionalInt node() {
    return gateway == null ? OptionalInt.empty() : gateway.node();
  }

  @Override
  public int nearestNode() {
    Layout layout = layout();
    int region = Math.max(0, layout.cluster().regions().names().indexOf(entry.region()));
    return node()
        .orElseGet(
            () ->
                IntStream.of(layout.cluster().regions().byDistanceFrom(region))
                    .flatMap(each -> IntStream.of(layout.nodesIn(each)))
                    .findFirst()
                    .orElse(0));
  }

  /** Runs the task on the loop. If it throws, only its own call fails. */
  <T> CompletableFuture<T> call(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::execute);
  }

  HttpRelay newRelay(EventLoop thread) {
    return new HttpRelay(dialer, thread, () -> call(() -> links.answering(node())));
  }

  CompletableFuture<Boolean> confirmNewest(Schema schema) {
    return call(() -> links.confirmNewest(schema, node())).thenCompose(sure -> sure);
  }

  GatewayEntry entry() {
    return entry;
  }

  Counters counters() {
    return counters;
  }

  Optional<Instant> certificateExpiry() {
    return credentials.tls().expiry();
  }

  @Override
  public Optional<ClusterDirectory> directory() {
    return links.news().map(ClusterNews::directory);
  }

  @Override
  public ChannelHandler tunnelTo(int node, byte[] firstBytes) {
    return new Tunnel(dialer, links.target(node), firstBytes);
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Layout layout() {
    return links.layout();
  }

  @Override
  public String clusterId() {
    return file.id();
  }

  @Override
  public String ownAddress() {
    return entry.client().url(file.security() != null);
  }

  /** By its nodes' tokens, and by those of its own file only until it has reached one. */
  @Override
  public Caller caller(@Nullable String token) {
    Optional<Tokens> ofNodes = links.news().map(ClusterNews::tokens);
    Caller caller = ofNodes.orElseGet(credentials::tokens).caller(token);
    return ofNodes.isEmpty() && token != null && caller.isAnonymous() ? Caller.UNJUDGED : caller;
  }

  @Override
  public AccessLog accessLog() {
    return accessLog;
  }

  private final class RealHost implements GatewayHost {
    private Layout known = links.layout();

    /** An accepted loss has taken its layout back. Its gateway finishes with the old one. */
    private boolean isRetired;

    @Override
    public String name() {
      return entry.name();
    }

    @Override
    public String region() {
      return entry.region();
    }

    @Override
    public Layout layout() {
      known = isRetired ? known : links.layout();
      return known;
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public ClockSource clock() {
      return clock;
    }

    @Override
    public GatewayLink connect(int node, GatewayLink.Listener listener) {
      return links.connect(layout().cluster(), node, listener);
    }
  }
}
