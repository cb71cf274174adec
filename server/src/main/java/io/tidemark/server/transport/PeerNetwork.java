package io.tidemark.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.LinkHealth;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Network;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.Timing;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.SlicedQueue;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Network} over TCP. It lives on the node's loop, but for the calls that say otherwise.
 */
public final class PeerNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

  /**
   * Peers' messages usually have the loop for this long at a time. So a backlog of them delays no
   * promise, sync or feed that is due, and leaves clients' calls a share. See
   * journal/short-turns.md.
   */
  private static final long LEAST_SLICE_MICROS = Micros.MILLI;

  private static final long MOST_SLICE_MICROS = 5 * Micros.MILLI;

  private static final long WARNING_INTERVAL_MICROS = 5 * Micros.SECOND;

  /** Bulk of up to this size delays nothing, and is not worth a connection. */
  private static final int TRIFLE_BYTES = 1 << 10;

  private final PeerSetup setup;
  private final Loop loop;
  private final Counters counters;
  private final List<PeerLink> links = new ArrayList<>();
  private final List<PeerLink> unflushed = new ArrayList<>();
  private final Set<PeerConnection> connections = ConcurrentHashMap.newKeySet();
  private final LinkMemory memory = new LinkMemory();
  private final Impairments impairments;
  private final SlicedQueue<PeerSocket> inbound;
  private final DelayLine delayLine;
  private final Dialer dialer;
  private final DialFailures dialFailures;
  private final PeerHandshake handshake;
  private final BulkPacer bulkPacer;
  private SendBuffer sendBuffer = SendBuffer.ofThisMachine();
  private Receiver receiver = (from, message) -> {};
  private long nearLossAtMicros = Micros.BEGINNING;
  private IntConsumer onConnectionLost = peer -> {};
  private BiConsumer<Layout, Descent> learner;
  private Predicate<Descent> takesLayouts = any -> true;
  private Supplier<Descent> descent = () -> Descent.UNKNOWN;
  private IntSupplier losses = () -> 0;
  private long lastLoss = PeerHello.NO_LOSS;
  private IntSupplier identity = () -> SavedIdentity.NONE;
  private IntPredicate mayRunElsewhere = peer -> true;
  private ObjIntConsumer<String> onGreeting = (peer, theirs) -> {};
  private @Nullable Channel listener;
  private IntFunction<List<byte[]>> duplicateNotices = node -> List.of();
  private Function<Channel, TcpState> tcpStates = TcpState::of;
  private long nextWarningAtMicros = Long.MIN_VALUE;

  /** For a node whose cluster file does not change while it runs. */
  public PeerNetwork(PeerSetup setup) {
    this.setup = setup;
    loop = setup.loop();
    counters = setup.counters();
    learner = (layout, peer) -> setup.layout().adopt(layout);
    setup.layout().onChange(this::dropRemovedPeers);
    impairments = new Impairments(setup);
    // On a loop that is never stopped, since what has been read must be released.
    inbound =
        new SlicedQueue<>(
            new NettyLoop(setup.thread(), setup.halt()), LEAST_SLICE_MICROS, MOST_SLICE_MICROS);
    delayLine = new DelayLine(loop);
    dialFailures = new DialFailures(loop);
    dialer = new Dialer(this, setup);
    bulkPacer = new BulkPacer(this);
    handshake = new PeerHandshake(this, setup);
  }

  /**
   * Listens, and checks this node's settings against its peers'. Any thread may call it. The result
   * completes when the node may open its disk, or fails by {@link SetupException}.
   */
  public CompletableFuture<Void> start(InetSocketAddress address, ClientLimits limits) {
    return Sockets.listen(setup.thread(), address, channel -> accepted(channel, limits))
        .thenComposeAsync(
            listening -> {
              listener = listening;
              loop.every(Micros.SECOND, () -> connections.forEach(PeerConnection::age));
              loop.every(Timing.ROUND_TRIP_MICROS, memory::refresh);
              return handshake.begin();
            },
            loop::execute);
  }

  /**
   * Lets these threads take over busy connections, while {@code loopShare} says that the loop is
   * nearly full. Any thread may call it.
   */
  public void shareSocketsWith(List<EventLoop> threads, DoubleSupplier loopShare) {
    if (!threads.isEmpty()) {
      var helpers = new SocketThreads(threads, loopShare);
      loop.execute(() -> loop.every(Micros.SECOND, () -> helpers.review(greetedSockets())));
    }
  }

  List<PeerSocket> greetedSockets() {
    return connections.stream()
        .filter(PeerConnection::isGreeted)
        .map(PeerConnection::socket)
        .toList();
  }

  EventLoop thread() {
    return setup.thread();
  }

  /** Has the messages that wait on links count against that budget. */
  public void chargeTo(MemoryBudget budget) {
    memory.chargeTo(budget);
  }

  /** Until this is called, messages are dropped. */
  public void deliverTo(Receiver node) {
    receiver = node;
  }

  /**
   * Who is told when a connection that was in use ends, as it does when the peer's process dies.
   */
  public void reportLostConnectionsTo(IntConsumer listener) {
    onConnectionLost = listener;
  }

  /** Gives the cluster's identity for greetings, and how many losses it has accepted. */
  public void greetAs(IntSupplier identity, IntSupplier losses) {
    this.losses = losses;
    this.identity = identity;
  }

  /** Gives the id of the last record of a loss that is in force here. */
  public void greetWithLastLoss(long id) {
    lastLoss = id;
  }

  public void greetWithDescent(Supplier<Descent> own) {
    descent = own;
  }

  Descent descent() {
    return descent.get();
  }

  /** Names the peers that may run in the live cluster, while this node is in a rehearsal. */
  public void greetWarily(IntPredicate mayRunElsewhere) {
    this.mayRunElsewhere = mayRunElsewhere;
  }

  /** Who is told the name and the identity in each peer's greeting. */
  public void reportGreetingsTo(ObjIntConsumer<String> listener) {
    onGreeting = listener;
  }

  /** Who takes a newer layout that a peer shows. Until this is called, it is adopted directly. */
  public void showLayoutsTo(BiConsumer<Layout, Descent> engine, Predicate<Descent> onlyIf) {
    takesLayouts = onlyIf;
    learner = engine;
  }

  /**
   * Gives the messages for a process that is turned away because another runs under its name. Only
   * the engine knows which of the two is the newer.
   */
  public void tellDuplicates(IntFunction<List<byte[]>> notices) {
    duplicateNotices = notices;
  }

  /** Closes the port and every connection, for a node that stops while its process goes on. */
  public void close() {
    receiver = (from, message) -> {};
    onConnectionLost = peer -> {};
    if (listener != null) {
      listener.close();
    }
    connections.forEach(connection -> connection.socket().close());
  }

  public Impairments impairments() {
    return impairments;
  }

  /** For any thread. */
  public int connections() {
    return connections.size();
  }

  /** For any thread. */
  public void moved(int node, HostPort peer, HostPort client) {
    if (setup.addresses().move(node, peer, client)) {
      loop.execute(() -> link(node).disconnect());
    }
  }

  @Override
  public void sendBulk(int to, Slices message, int payloadBytes) {
    checkSize(message);
    if (to == setup.self() || message.sizeBytes() <= TRIFLE_BYTES) {
      send(to, message, payloadBytes);
    } else if (talksTo(to) && memory.hasRoomForBulk(link(to), bulkPacer.queuedBytes())) {
      link(to).sendBulk(message);
      count(to, PeerFrameCodec.HEADER_BYTES + message.sizeBytes(), payloadBytes);
    }
  }

  @Override
  public long bulkBacklogBytes(int to) {
    return to == setup.self() ? 0 : link(to).bulkBacklogBytes();
  }

  private static void checkSize(Slices message) {
    if (message.sizeBytes() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "A message has "
              + message.sizeBytes()
              + " bytes; the limit is "
              + MAX_MESSAGE_BYTES
              + ".");
    }
  }

  @Override
  public void send(int to, Slices message, int payloadBytes) {
    checkSize(message);
    if (to == setup.self()) {
      loop.execute(() -> deliver(to, message.toBytes()));
    } else if (talksTo(to) && memory.hasRoom(link(to), message.sizeBytes())) {
      link(to).send(message);
      count(to, PeerFrameCodec.HEADER_BYTES + message.sizeBytes(), payloadBytes);
    }
  }

  @Override
  public void expedite(int to) {
    if (to != setup.self() && talksTo(to)) {
      link(to).expedite();
    }
  }

  @Override
  public long backlogBytes(int to) {
    return to == setup.self() ? 0 : link(to).backlogBytes();
  }

  @Override
  public LinkHealth health() {
    long leftMicros =
        setup
            .tls()
            .expiry()
            .map(end -> (end.toEpochMilli() - System.currentTimeMillis()) * Micros.MILLI)
            .orElse(Micros.NEVER);
    List<Integer> full =
        links.stream()
            .filter(link -> link != null && link.isTheLimit())
            .map(PeerLink::peer)
            .toList();
    return new LinkHealth(leftMicros, dialFailures.recent(), full);
  }

  long nowMicros() {
    return loop.nowMicros();
  }

  void execute(Runnable task) {
    loop.execute(task);
  }

  void schedule(long delayMicros, Runnable task) {
    loop.schedule(delayMicros, task);
  }

  BulkPacer bulkPacer() {
    return bulkPacer;
  }

  SendBuffer sendBuffer() {
    return sendBuffer;
  }

  /** For tests, which can't change the machine's. */
  void assumeSendBuffer(SendBuffer assumed) {
    sendBuffer = assumed;
  }

  /** The most by which a round trip has risen, on any connection for live messages. */
  long longestLiveQueueMicros() {
    return connections.stream()
        .filter(PeerConnection::isMain)
        .mapToLong(connection -> connection.tcpState().queueMicros())
        .max()
        .orElse(0);
  }

  DialFailures dialFailures() {
    return dialFailures;
  }

  int self() {
    return setup.self();
  }

  int identity() {
    return identity.getAsInt();
  }

  long lastLoss() {
    return lastLoss;
  }

  int losses() {
    return losses.getAsInt();
  }

  boolean mayRunElsewhere(int peer) {
    return peer < 0 || mayRunElsewhere.test(peer);
  }

  void greeted(PeerHello hello) {
    int peer = setup.cluster().numberOf(hello.from());
    if (peer < 0 || talksTo(peer)) {
      onGreeting.accept(hello.from(), hello.identity());
    }
  }

  Counters counters() {
    return counters;
  }

  LinkMemory memory() {
    return memory;
  }

  TcpState tcpState(Channel channel) {
    return tcpStates.apply(channel);
  }

  /** For tests, since loopback has neither distance nor losses. */
  void readTcpStatesBy(Function<Channel, TcpState> reader) {
    tcpStates = reader;
  }

  /** How long a peer may leave a greeting or a message unanswered. */
  int patienceSeconds() {
    return ConnectionWatch.UNANSWERED_SECONDS * setup.cluster().settings().pace();
  }

  /** A spare is used once a window at most, and the last of several only for the largest bursts. */
  long spareIdleSeconds() {
    return 60 + 2 * windowMicros() / Micros.SECOND;
  }

  long windowMicros() {
    return setup.cluster().settings().windowMicros();
  }

  Optional<PeerConnection> connectionNumbered(int peer, long number) {
    return connections.stream().filter(each -> each.is(peer, number)).findAny();
  }

  SlicedQueue<PeerSocket> inbound() {
    return inbound;
  }

  Dialer dialer() {
    return dialer;
  }

  PeerHandshake handshake() {
    return handshake;
  }

  PeerLink link(int peer) {
    while (links.size() <= peer) {
      links.add(null);
    }
    if (links.get(peer) == null) {
      links.set(peer, new PeerLink(this, loop, peer));
    }
    return links.get(peer);
  }

  boolean isMember(int peer) {
    return setup.layout().get().isMember(peer);
  }

  List<byte[]> noticesForDuplicateOf(int peer) {
    return talksTo(peer) ? duplicateNotices.apply(peer) : List.of();
  }

  Layout layout() {
    return setup.layout().get();
  }

  /** A disk from before an accepted loss may have a change that was lost with it. */
  void learn(PeerHello sender, List<Proposal> named, byte[] history) {
    if (sender.losses() < losses() || !takesLayouts.test(sender.descent())) {
      return;
    }
    Layout newer = PeerHello.withHistory(layout(), named, history);
    try {
      learner.accept(newer, sender.descent());
    } catch (Throwable bug) {
      setup.halt().halt("A change to the members broke the node.", bug);
    }
  }

  private boolean talksTo(int peer) {
    return isMember(peer) && !impairments.blocks(peer);
  }

  /** One that still runs dials again, and learns from the greeting that it has been removed. */
  private void dropRemovedPeers() {
    links.stream().filter(link -> link != null && !isMember(link.peer())).forEach(PeerLink::retire);
  }

  void count(int peer, int frameBytes, int payloadBytes) {
    counters.add(Counter.MESSAGES_SENT, 1);
    counters.add(Counter.GOSSIP_BYTES_SENT, frameBytes - payloadBytes);
    counters.add(Counter.PAYLOAD_BYTES_SENT, payloadBytes);
    Cluster cluster = setup.layout().get().cluster();
    if (peer >= 0 && peer < cluster.size() && cluster.region(peer) != cluster.region(self())) {
      counters.add(Counter.CROSS_REGION_BYTES_SENT, frameBytes);
    }
  }

  /** Counts a sign of lost packets. The debug log has its time, to set beside late windows. */
  void note(Counter counter, int peer, long amount) {
    counters.add(counter, amount);
    LOG.debug("{}: {} +{} with {}", setup.name(), counter, amount, setup.cluster().name(peer));
  }

  void noteDeadConnection(int peer) {
    warnRateLimited(
        "Closed the connection with %s, since nothing came back on it for %d s."
            .formatted(setup.cluster().name(peer), patienceSeconds()));
  }

  void noteNearLoss() {
    nearLossAtMicros = loop.nowMicros();
  }

  /** When a packet to a near peer was last seen to be lost. */
  long nearLossAtMicros() {
    return nearLossAtMicros;
  }

  /** After all that the loop already has to do, so that one system call carries many messages. */
  void flushSoon(PeerLink link) {
    if (unflushed.isEmpty()) {
      loop.execute(this::flush);
    }
    unflushed.add(link);
  }

  void deliver(int from, byte[] message) {
    if (!talksTo(from)) {
      return;
    }
    try {
      receiver.receive(from, message);
    } catch (MalformedException e) {
      counters.add(Counter.MALFORMED_MESSAGES, 1);
      warnRateLimited(
          "Can't read a message from " + setup.cluster().name(from) + ". " + e.getMessage());
    } catch (Throwable bug) {
      setup.halt().halt("A message from " + setup.cluster().name(from) + " broke the node.", bug);
    }
  }

  /** A reset takes as long on the way as a message, and crosses no cut. */
  void lost(int peer) {
    if (talksTo(peer)) {
      loop.schedule(impairments.delayTo(peer), () -> onConnectionLost.accept(peer));
    }
  }

  void opened(PeerConnection connection) {
    connections.add(connection);
  }

  void closed(PeerConnection connection) {
    connections.remove(connection);
  }

  void failed(Channel channel, Throwable cause) {
    if (cause instanceof MalformedException || cause instanceof DecoderException) {
      counters.add(Counter.MALFORMED_MESSAGES, 1);
      warnRateLimited(
          "Closed the connection with "
              + channel.remoteAddress()
              + " on the peer port. "
              + cause.getMessage());
    } else if (!(cause instanceof IOException)) {
      LOG.error("{}: A connection to a peer failed.", setup.name(), cause);
    }
  }

  /** Whoever causes a complaint will try again and again, so most are not logged. */
  void warnRateLimited(String text) {
    if (loop.nowMicros() >= nextWarningAtMicros) {
      nextWarningAtMicros = loop.nowMicros() + WARNING_INTERVAL_MICROS;
      LOG.warn("{}: {}", setup.name(), text.substring(0, Math.min(text.length(), 300)));
    }
  }

  private void accepted(Channel channel, ClientLimits limits) {
    if (!limits.admitPeer(channel)) {
      return;
    }
    setup.tls().acceptPeer(channel);
    channel.pipeline().addLast(new PeerConnection(this, channel, PeerConnection.UNKNOWN));
  }

  private void flush() {
    long now = loop.nowMicros();
    for (int i = 0; i < unflushed.size(); i++) {
      PeerLink link = unflushed.get(i);
      long delay = impairments.delayTo(link.peer());
      long due = link.seal(delay == 0 ? now : DelayLine.round(now + delay));
      if (due <= now) {
        link.release(now);
      } else {
        delayLine.add(link, now, due);
      }
      memory.charge(link);
    }
    unflushed.clear();
  }
}
