package io.tidemark.server.launch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.tidemark.cluster.Layout;
import io.tidemark.host.ClockSource;
import io.tidemark.host.Counters;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.SimulatedClock;
import io.tidemark.host.Timing;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.node.Node;
import io.tidemark.node.NodeService;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.server.gateway.GatewayPort;
import io.tidemark.server.gateway.NodeDialer;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.CurrentLayout;
import io.tidemark.server.runtime.FaultControls;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.FolderPlaces;
import io.tidemark.server.runtime.HaltHandler;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.NetworkCutFile;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.PipelineEvent;
import io.tidemark.server.runtime.RetriableSetupException;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.server.runtime.ThreadShare;
import io.tidemark.server.security.AccessLog;
import io.tidemark.server.security.NodeCredentials;
import io.tidemark.server.security.Tls;
import io.tidemark.server.transport.AddressBook;
import io.tidemark.server.transport.PeerNetwork;
import io.tidemark.server.transport.PeerSetup;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: the engine, with a disk, a clock, peers and clients joined to it. */
final class RunningNode implements NodeContext {
  private static final Logger LOG = LoggerFactory.getLogger("Node");

  /** A process that was just killed holds its lock and ports for a moment. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

  private final ProcessContext shared;
  private final ClusterFile file;
  private final int self;
  private final String name;
  private final InetSocketAddress peerPort;
  private final InetSocketAddress clientPort;
  private final PeerSetup setup;
  private final PeerNetwork network;
  private final NodeCredentials credentials;
  private final AccessLog accessLog;
  private final @Nullable FaultControls faults;
  private volatile ServerHost host;
  private final NettyLoop loop;
  private final NodeEntry entry;
  private final CompletableFuture<Void> removed = new CompletableFuture<>();

  private final Closeable folderLock;

  private volatile @Nullable Node engine;

  /** Of the peer from which the layout came, since that outlasts an engine. */
  private Descent layoutDescent;

  private volatile IntPredicate mayRunElsewhere = node -> true;
  private volatile @Nullable Channel clientListener;
  private final ChannelGroup clients;
  private String followedCut = "";
  private Set<Integer> followedVictims = Set.of();

  RunningNode(ProcessContext shared, NodeIdentity identity, HaltHandler haltProcess) {
    this.shared = shared;
    self = identity.self();
    file = shared.file();
    name = identity.layout().cluster().name(self);
    entry = identity.entry();
    ServerHost.requireHeap(identity.layout(), Runtime.getRuntime().maxMemory(), shared.nodes());
    // What a removed node had under way may fail, since its folder may be deleted.
    HaltHandler halt =
        (reason, cause) -> {
          if (!removed.isDone()) {
            haltProcess.halt(reason, cause);
          }
        };
    peerPort = Machine.bindAddress(entry.peer(), entry.listen(), shared.insecure(), file);
    clientPort = Machine.bindAddress(entry.client(), entry.listen(), shared.insecure(), file);
    credentials = new NodeCredentials(shared.config(), file.security(), name, this::disconnect);
    Tls tls = credentials.tls();
    var counters = new Counters();
    accessLog = new AccessLog(name, counters);
    var disk =
        new FolderDisk(entry.data(), new DiskErrorLog(name, counters))
            .ofNode(file, shared.config(), name);
    folderLock = lock(disk, entry.data());
    borrowIdentity(disk, identity.cluster(), entry.data());
    SharedThreads threads = shared.threads();
    EventLoop thread = threads.nextNodeLoop();
    var layout = new CurrentLayout(identity.layout());
    loop = new NettyLoop(thread, halt);
    var addresses = new AddressBook(file, layout, self, threads.blocking());
    setup =
        new PeerSetup(
            file, layout, self, thread, loop, threads.blocking(), tls, addresses, counters, halt);
    network = new PeerNetwork(setup);
    network.shareSocketsWith(threads.socketLoops(), new ThreadShare());
    network.greetAs(identity::cluster, identity::losses);
    network.greetWarily(peer -> mayRunElsewhere.test(peer));
    layoutDescent = identity.descent();
    network.greetWithDescent(identity::descent);
    network.showLayoutsTo(
        this::adoptWithoutEngine, peer -> !identity.isFrozen() && identity.descent().admits(peer));
    clients = new DefaultChannelGroup(thread);
    ClockSource clock = Machine.clock(file, entry.simulatedClock(), threads);
    faults =
        clock instanceof SimulatedClock simulated
            ? new SimulatedFaults(name, simulated, network.impairments(), file.security())
            : null;
    host = newHost(disk, clock);
    layout.onChange(this::membersChanged);
  }

  /** Completes when the node listens for clients. It is ready some time later. */
  CompletableFuture<?> start() {
    return network
        .start(peerPort, limits())
        .thenComposeAsync(cleared -> open(), host.loop()::execute)
        .thenAccept(listener -> clientListener = listener)
        .thenRun(
            () ->
                LOG.info(
                    "{}: Serving clients at {} and peers at {}. Its data is in {}. It listens for peers on {}.",
                    name,
                    clientAddress(self),
                    entry.peer(),
                    entry.data(),
                    Machine.describe(peerPort)));
  }

  /** Sends the clients away and passes the work on. Completes when the process may end. */
  CompletableFuture<Void> shutDown() {
    var done = new CompletableFuture<Void>();
    if (clientListener == null || removed.isDone()) {
      done.complete(null);
    } else {
      LOG.info("{}: Handing its work over, to shut down.", name);
      clientListener.close();
      tellClients(PipelineEvent.SHUTTING_DOWN);
      host.loop().execute(() -> requireNonNull(engine).shutDown(() -> done.complete(null)));
    }
    return done;
  }

  /** Completes when the node has learned that it was removed, and has stopped. */
  CompletableFuture<Void> removed() {
    return removed;
  }

  /** Applies a simulated cut if it is new, or names a node that has joined since. */
  synchronized void follow(NetworkCutFile.Cut cut) {
    Set<Integer> victims =
        cut.victims().stream()
            .map(host.layout().cluster()::numberOf)
            .filter(node -> node >= 0)
            .collect(Collectors.toSet());
    if (!cut.id().equals(followedCut) || !victims.equals(followedVictims)) {
      followedCut = cut.id();
      followedVictims = victims;
      requireNonNull(faults).cut(victims);
    }
  }

  private void membersChanged() {
    tellClients(PipelineEvent.MEMBERS_CHANGED);
    if (!host.layout().isMember(self)) {
      loop.execute(this::stop);
    }
  }

  /** Stops this node alone: a local cluster may have others in its process. */
  private void stop() {
    loop.stop();
    host.stop();
    network.close();
    Optional.ofNullable(clientListener).ifPresent(Channel::close);
    clients.close();
    removed.complete(null);
    try {
      folderLock.close();
    } catch (IOException e) {
      LOG.warn("{}: Can't unlock its folder: {}", name, e.toString());
    }
  }

  /** As {@link Host#restart}. The clients connect again, and the peers' connections stay. */
  private void restartEngine() {
    Channel listener = clientListener;
    if (listener == null) {
      host.loop().schedule(Timing.TICK_MICROS, this::restartEngine);
      return;
    }
    LOG.info("{}: Restarting its engine.", name);
    clientListener = null;
    // Connections close on other threads, and a stream of the group fails if its size changes.
    List<ClientConnection> dropped =
        List.copyOf(clients).stream().map(ClientConnection::of).toList();
    clients.add(listener);
    var closed = new CompletableFuture<Void>();
    clients.close().addListener(all -> closed.complete(null));
    closed
        // Any earlier, and a call would get an error where it must see its connection end.
        .thenRun(() -> dropped.forEach(ClientConnection::releaseAll))
        .thenRunAsync(this::stopEngine, loop::execute)
        .thenApplyAsync(stopped -> reopenDisk(), shared.threads().blocking())
        .thenComposeAsync(
            disk -> {
              host = newHost(disk, host.clock());
              return open();
            },
            loop::execute)
        .thenAccept(opened -> clientListener = opened)
        .exceptionally(
            failure -> {
              setup
                  .halt()
                  .halt("It could not restart.", requireNonNullElse(failure.getCause(), failure));
              return null;
            });
  }

  /** The transport and the clients' limits outlast the engine, and are charged to each in turn. */
  private ServerHost newHost(FolderDisk disk, ClockSource clock) {
    var fresh = new ServerHost(shared, setup, network, disk, clock, this::restartEngine);
    network.chargeTo(fresh.memory());
    shared.limits().chargeTo(setup.self(), fresh.memory());
    return fresh;
  }

  private void stopEngine() {
    if (engine != null) {
      layoutDescent = engine.layoutDescent();
      network.showLayoutsTo(this::adoptWithoutEngine, engine.descent()::admits);
    }
    host.stop();
    engine = null;
    network.deliverTo((from, message) -> {});
    network.reportLostConnectionsTo(peer -> {});
    network.tellDuplicates(peer -> List.of());
  }

  private FolderDisk reopenDisk() {
    try {
      return host.disk().reopen();
    } catch (IOException e) {
      throw NodeIdentity.failedStart(entry.data(), e);
    }
  }

  void refreshCredentials() {
    credentials.refresh();
  }

  private void disconnect(Predicate<String> tokens) {
    ClientConnection.closeByToken(clients, tokens);
  }

  private void tellClients(PipelineEvent notice) {
    clients.forEach(client -> client.pipeline().fireUserEventTriggered(notice));
  }

  @Override
  public Host host() {
    return host;
  }

  @Override
  public NodeService service() {
    return requireNonNull(engine, "The node has not started.");
  }

  @Override
  public String clientAddress(int node) {
    AddressBook addresses = setup.addresses();
    HostPort address =
        addresses.isUnconfirmed(node) && mayRunElsewhere.test(node)
            ? new HostPort(entry.client().host(), HostPort.NOBODYS_PORT)
            : addresses.client(node);
    return address.url(file.security() != null);
  }

  @Override
  public HostPort peerAddress(int node) {
    return setup.addresses().peer(node);
  }

  @Override
  public Caller caller(@Nullable String token) {
    return credentials.caller(token);
  }

  @Override
  public AccessLog accessLog() {
    return accessLog;
  }

  @Override
  public Optional<Instant> certificateExpiry() {
    return credentials.tls().expiry();
  }

  @Override
  public ClientLimits limits() {
    return shared.limits();
  }

  @Override
  public @Nullable FaultControls faults() {
    return faults;
  }

  @Override
  public CompletableFuture<byte[]> readFrom(int node, String target, @Nullable String token) {
    var peer =
        new NodeDialer.Target(layout().cluster().name(node), HostPort.parse(clientAddress(node)));
    return new NodeDialer(credentials.tls(), shared.threads().blocking())
        .get(peer, shared.threads().nextHttpLoop(), target, token);
  }

  @Override
  public int peerConnections() {
    return network.connections();
  }

  @Override
  public void moved(int node, String peerAddress, String clientAddress) {
    network.moved(node, HostPort.parse(peerAddress), HostPort.parseClient(clientAddress));
  }

  private void adoptWithoutEngine(Layout newer, Descent peer) {
    setup.layout().adopt(newer);
  }

  private CompletableFuture<Channel> open() {
    try {
      Node node = Node.open(host);
      node.hasLayoutOf(layoutDescent);
      network.deliverTo((from, message) -> host.network().receive(from, message, node::receive));
      network.reportLostConnectionsTo(node::connectionLost);
      network.greetAs(node::foundingIdentity, node::lossCount);
      network.greetWithDescent(node::descent);
      node.lossRecords().agreed().forEach(record -> network.greetWithLastLoss(record.id()));
      network.reportGreetingsTo(node::greetedBy);
      network.showLayoutsTo(node::learn, node::takesChangesFrom);
      network.tellDuplicates(node::incarnationNotices);
      engine = node;
      FolderPlaces.add(entry.data());
    } catch (IOException | DiskUnavailableException | UnusableFolderException e) {
      throw NodeIdentity.failedStart(entry.data(), e);
    }
    long horizon = file.cluster().settings().horizonMicros();
    var guard = new PauseGuard(host.loop()::nowMicros, horizon);
    host.loop().every(guard.beatMicros(), guard::beat);
    noteWhoMayRunElsewhere();
    host.loop().every(Timing.RETRY_MICROS, this::noteWhoMayRunElsewhere);
    var gateways = new GatewayPort(this, setup.tls(), credentials::tokens);
    return Sockets.listen(
        setup.thread(),
        clientPort,
        channel -> {
          if (!limits().admitClient(channel)) {
            return;
          }
          clients.add(channel);
          channel.pipeline().addLast(guard.watch());
          channel.pipeline().addLast(gateways.sniffer(this::serveClient));
        });
  }

  private void serveClient(Channel channel) {
    setup.tls().acceptClient(channel);
    channel.pipeline().addLast(new ProtocolSniffer(this, shared.threads()::nextHttpLoop));
  }

  /**
   * This node may be part of a rehearsal. A member that takes no part in it then runs in the live
   * cluster, before the restore and after it, and must get none of the rehearsal's clients.
   */
  private void noteWhoMayRunElsewhere() {
    Node node = requireNonNull(engine);
    mayRunElsewhere =
        node.lanes().hasCurrentCopy() ? node.failureDetector().gone()::contains : any -> true;
  }

  /** An empty node that starts from a peer's layout belongs to that peer's cluster from then on. */
  private static void borrowIdentity(FolderDisk disk, int cluster, Path folder) {
    try {
      if (cluster != SavedIdentity.NONE
          && SavedIdentity.read(disk).number() == SavedIdentity.NONE) {
        new SavedIdentity(cluster, true, false).write(disk);
      }
    } catch (IOException | DiskUnavailableException e) {
      throw NodeIdentity.failedStart(folder, e);
    }
  }

  private static Closeable lock(FolderDisk disk, Path folder) {
    try {
      for (long deadline = System.nanoTime() + LOCK_TIMEOUT.toNanos();
          System.nanoTime() < deadline;
          LockSupport.parkNanos(20_000_000)) {
        Closeable lock = disk.lock();
        if (lock != null) {
          return lock;
        }
      }
      throw new RetriableSetupException(
          "Another process uses " + folder + ". Is this node running already?");
    } catch (IOException e) {
      throw new RetriableSetupException("Can't use " + folder + " for data: " + e, e);
    }
  }
}
