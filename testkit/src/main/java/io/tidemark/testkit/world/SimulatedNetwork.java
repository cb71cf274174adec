package io.tidemark.testkit.world;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.KeyHash;
import io.tidemark.host.Network;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages between machines. It starts out {@link NetworkConditions#CALM}, with nothing
 * cut.
 */
public final class SimulatedNetwork {
  /** Picks out messages, each with its topic's byte first. */
  public interface Filter {
    boolean matches(int from, int to, byte[] message);
  }

  /** What filters are shown of a reset: a message of no topic. */
  private static final byte[] RESET = {-1, -1, -1, -1, -1, -1, -1, -1};

  /** Linux waits this much longer than the round trip before it sends a packet again. */
  private static final long MIN_RETRANSMISSION_MICROS = 200 * Micros.MILLI;

  private final World world;
  private final SplittableRandom random;
  private int[] regions;
  private long[][] oneWay = {};
  private long[] slowness = {};
  private long[] sendingSlowness = {};
  private double packetLoss;
  private NetworkUsage[] traffic = {};

  /** For each sender: when its latest message reaches each peer that it has ever written to. */
  private Int2LongOpenHashMap[] lastArrivals = {};

  /** For each sender: when its connection to each peer was open, or will be. */
  private Int2LongOpenHashMap[] connectedAt = {};

  /** For each link, while packets are being lost: the messages on their way that have no copy. */
  private final Long2ObjectOpenHashMap<List<Delivery>> notCopied = new Long2ObjectOpenHashMap<>();

  private final Long2ObjectOpenHashMap<LinkLimit.Queue> farQueues = new Long2ObjectOpenHashMap<>();
  private @Nullable LinkLimit farLimit;

  private final List<Filter> cuts = new ArrayList<>();
  private long countedSinceMicros;
  private long asymmetry;
  private NetworkConditions conditions = NetworkConditions.CALM;

  SimulatedNetwork(World world, SplittableRandom random) {
    this.world = world;
    this.random = random;
    grow(world.layout().cluster());
    resetTraffic();
  }

  /**
   * Connects the nodes and regions that have joined. A distance stays as it was first given, so a
   * table that an operator has changed since is wrong, which may only cost time.
   */
  void grow(Cluster cluster) {
    long[][] before = oneWay;
    int count = cluster.regions().names().size();
    oneWay = new long[count][count];
    for (int from = 0; from < count; from++) {
      for (int to = 0; to < count; to++) {
        oneWay[from][to] =
            Math.max(from, to) < before.length
                ? before[from][to]
                : cluster.regions().roundTripMicros(from, to) / 2;
      }
    }
    int known = traffic.length;
    regions = IntStream.range(0, cluster.size()).map(cluster::region).toArray();
    slowness = Arrays.copyOf(slowness, cluster.size());
    sendingSlowness = Arrays.copyOf(sendingSlowness, cluster.size());
    traffic = Arrays.copyOf(traffic, cluster.size());
    lastArrivals = Arrays.copyOf(lastArrivals, cluster.size());
    connectedAt = Arrays.copyOf(connectedAt, cluster.size());
    for (int node = known; node < cluster.size(); node++) {
      traffic[node] = new NetworkUsage();
      lastArrivals[node] = new Int2LongOpenHashMap();
      connectedAt[node] = new Int2LongOpenHashMap();
    }
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  /**
   * From now on a round trip between two nodes is split unevenly between its two ways, and for half
   * of all pairs it is spent on one of them.
   */
  public void makePathsAsymmetric() {
    asymmetry = random.nextLong() | 1;
  }

  /** Drops the messages that match when they arrive, until cancelled or healed. */
  public Cancellable drop(Filter filter) {
    cuts.add(filter);
    return () -> cuts.remove(filter);
  }

  /** Cuts these nodes off from all others, both ways. They still reach each other. */
  public Cancellable isolate(int... nodes) {
    BitSet inside = new BitSet();
    Arrays.stream(nodes).forEach(inside::set);
    return drop((from, to, message) -> inside.get(from) != inside.get(to));
  }

  public Cancellable cutOneWay(int sender, int receiver) {
    return drop((from, to, message) -> from == sender && to == receiver);
  }

  /** Delays all that goes to or from the node by this much more. */
  public void slow(int node, long micros) {
    slowness[node] = micros;
  }

  /** Delays only what the node sends, as the fault of that name does on real processes. */
  public void slowSending(int node, long micros) {
    sendingSlowness[node] = micros;
  }

  /**
   * Loses this share of packets under TCP, with one packet to a message. Each loss costs a whole
   * retransmission timeout, and holds up the messages behind it. That is the worst case: on a busy
   * connection, TCP usually repairs a loss in little more than a round trip.
   */
  public void losePackets(double share) {
    packetLoss = share;
  }

  /** From now on each connection between two regions carries only so much. Healing leaves that. */
  public void limitFarLinks(LinkLimit limit) {
    farLimit = limit;
    farQueues.clear();
  }

  /** Ends all cuts, slowness and loss of packets. The conditions stay. */
  public void heal() {
    cuts.clear();
    Arrays.fill(slowness, 0);
    Arrays.fill(sendingSlowness, 0);
    packetLoss = 0;
  }

  /** Whether no cut and no added delay is between two nodes, either way. */
  public boolean isUndisturbed(int one, int other) {
    return slowness[one] + slowness[other] + sendingSlowness[one] + sendingSlowness[other] == 0
        && cuts.stream()
            .noneMatch(cut -> cut.matches(one, other, RESET) || cut.matches(other, one, RESET));
  }

  /** From a machine that is no member, in that region, to a node or back. */
  long outsiderDelayMicros(int region, int node, boolean fromNode) {
    return oneWay[region][regions[node]] + slowness[node] + (fromNode ? sendingSlowness[node] : 0);
  }

  long jitterMicros() {
    return conditions.jitterMicros();
  }

  /** Whether nothing at all gets from one node to the other. */
  boolean isCut(int from, int to) {
    return from != to && cuts.stream().anyMatch(cut -> cut.matches(from, to, RESET));
  }

  public NetworkUsage traffic(int node) {
    return traffic[node];
  }

  public void resetTraffic() {
    countedSinceMicros = world.nowMicros();
    Arrays.setAll(traffic, node -> new NetworkUsage());
  }

  /** How many other nodes this one has written to, since the traffic was last reset. */
  public int peers(int node) {
    return (int)
        lastArrivals[node].values().longStream().filter(at -> at >= countedSinceMicros).count();
  }

  void send(SimulatedProcess sender, int to, byte[] message, int payloadBytes, boolean isBulk) {
    int from = sender.self();
    if (message.length > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("A message of " + message.length + " bytes is too long.");
    }
    world.record(KeyHash.hash(message, 0, message.length) + ((long) from << 32) + to);
    if (from == to) {
      sender.loop().execute(() -> sender.receive(from, message));
      return;
    }
    traffic[from].add(message, payloadBytes);
    long realBytes =
        world.costs() == null ? 0 : world.costs().realBytes(message, 0, message.length);
    long readyAt = world.costs() == null ? world.nowMicros() : depart(sender, to, realBytes);
    long departure = passLink(from, to, readyAt, Math.max(realBytes, message.length), isBulk);
    if (world.machine(from).processFor(to) == sender && !happens(conditions.loss())) {
      do {
        new Delivery(from, to, message, realBytes, departure).start(isBulk);
      } while (happens(conditions.repeats()));
    }
  }

  /**
   * While packets are being lost, all that is on its way is sent again after this turn, as on a
   * spare connection. The copies may be lost too. Each message is delivered once.
   */
  void expedite(int from, int to) {
    if (packetLoss > 0) {
      world.loop().schedule(0, () -> copyUnderWay(from, to));
    }
  }

  private void copyUnderWay(int from, int to) {
    long arrival = world.nowMicros();
    for (Delivery original : underWay(from, to)) {
      long departure = Math.max(world.nowMicros(), original.departureMicros);
      arrival = Math.max(arrival, departure + drawTransitMicros(from, to));
      world.loop().schedule(arrival - world.nowMicros(), original::arrive);
    }
    underWay(from, to).clear();
  }

  private List<Delivery> underWay(int from, int to) {
    return notCopied.computeIfAbsent((long) from << 32 | to, link -> new ArrayList<>());
  }

  /** A message leaves after the sender's work on it, its turn on the card, and any handshake. */
  private long depart(SimulatedProcess sender, int to, long realBytes) {
    int from = sender.self();
    SimulatedCpu processor = sender.processor();
    processor.bill(CostModel.MESSAGE_NANOS + realBytes * CostModel.MESSAGE_BYTE_NANOS);
    world.machine(from).use(MachineUsage.BYTES_SENT, realBytes);
    if (!isConnected(from, to) && world.machine(to).isUp()) {
      processor.bill(CostModel.CONNECTION_NANOS);
      long handshake =
          CostModel.CONNECTION_ROUND_TRIPS * (delayMicros(from, to) + delayMicros(to, from));
      connectedAt[from].put(to, world.nowMicros() + handshake);
      connectedAt[to].put(from, world.nowMicros() + handshake);
    }
    long sentAt =
        world.machine(from).card.pass(world.nowMicros() + processor.elapsedMicros(), realBytes);
    return Math.max(sentAt, connectedAt[from].get(to));
  }

  private long passLink(int from, int to, long atMicros, long bytes, boolean isBulk) {
    LinkLimit limit = farLimit;
    if (limit == null || regions[from] == regions[to]) {
      return atMicros;
    }
    LinkLimit.Queue queue =
        farQueues.computeIfAbsent((long) from << 32 | to, link -> limit.new Queue());
    long roundTripMicros = delayMicros(from, to) + delayMicros(to, from);
    return isBulk
        ? queue.passBulk(atMicros, bytes, roundTripMicros)
        : queue.pass(atMicros, bytes, roundTripMicros);
  }

  private boolean isConnected(int one, int other) {
    long usedAt = Math.max(lastArrivals[one].get(other), lastArrivals[other].get(one));
    return connectedAt[one].containsKey(other)
        && world.nowMicros() - usedAt < CostModel.IDLE_CONNECTION_MICROS;
  }

  /** A new process has none of the connections of the one before it. */
  void closeConnections(int node) {
    connectedAt[node].keySet().forEach(peer -> connectedAt[peer].remove(node));
    connectedAt[node].clear();
    farQueues.keySet().removeIf(link -> link >> 32 == node || (int) link == node);
  }

  /** Tells the nodes that this one has written to lately that their connections are lost. */
  public void resetConnections(int from) {
    for (int to = 0; to < traffic.length; to++) {
      int peer = to;
      if (lastArrivals[from].get(to) > world.nowMicros() - Micros.SECOND) {
        world
            .loop()
            .schedule(
                drawArrival(from, to, world.nowMicros()) - world.nowMicros(),
                () -> reset(from, peer));
      }
    }
  }

  private void reset(int from, int to) {
    SimulatedProcess receiver = world.machine(to).processFor(from);
    if (receiver != null && cuts.stream().noneMatch(cut -> cut.matches(from, to, RESET))) {
      receiver.performOnLoop(() -> receiver.connectionLost(from));
    }
  }

  private long drawTransitMicros(int from, int to) {
    long micros = delayMicros(from, to) + slowness[from] + slowness[to];
    micros += sendingSlowness[from] + random.nextLong(conditions.jitterMicros() + 1);
    long timeout = delayMicros(from, to) + delayMicros(to, from) + MIN_RETRANSMISSION_MICROS;
    for (; happens(packetLoss); timeout *= 2) {
      micros += timeout;
    }
    if (happens(conditions.stragglers())) {
      micros += random.nextLong(conditions.straggleMicros() + 1);
    }
    return micros;
  }

  private long drawArrival(int from, int to, long departureMicros) {
    long arrival = departureMicros + drawTransitMicros(from, to);
    long before = lastArrivals[from].put(to, arrival);
    if (conditions.ordered() && before > arrival) {
      lastArrivals[from].put(to, before);
      return before;
    }
    return arrival;
  }

  private long delayMicros(int from, int to) {
    long half = oneWay[regions[from]][regions[to]];
    if (asymmetry == 0) {
      return half;
    }
    long pair = (long) Math.min(from, to) << 32 | Math.max(from, to);
    double lean =
        Math.max(-1, Math.min(1, new SplittableRandom(asymmetry + pair).nextDouble(-2, 2)));
    return half + (long) ((from < to ? lean : -lean) * half);
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  private final class Delivery extends EventQueue.Task {
    private final int from;
    private final int to;
    private final byte[] message;
    private final long realBytes;
    private final long departureMicros;
    private boolean listed;
    private boolean arrived;

    Delivery(int from, int to, byte[] message, long realBytes, long departureMicros) {
      this.departureMicros = departureMicros;
      this.realBytes = realBytes;
      this.from = from;
      this.to = to;
      this.message = message;
    }

    /** Bulk has connections of its own, so it neither waits for live messages nor holds them up. */
    void start(boolean isBulk) {
      if (isBulk) {
        world.eventQueue.at(departureMicros + drawTransitMicros(from, to), this);
        return;
      }
      world.eventQueue.at(drawArrival(from, to, departureMicros), this);
      listed = packetLoss > 0;
      if (listed) {
        underWay(from, to).add(this);
      }
    }

    @Override
    void happen() {
      if (listed) {
        underWay(from, to).remove(this);
      }
      arrive();
    }

    void arrive() {
      if (arrived) {
        return;
      }
      arrived = true;
      if (world.costs() == null) {
        deliver();
        return;
      }
      world.eventQueue.at(
          world.machine(to).card.pass(world.nowMicros(), realBytes),
          new EventQueue.Task() {
            @Override
            void happen() {
              deliver();
            }
          });
    }

    private void deliver() {
      for (Filter cut : cuts) {
        if (cut.matches(from, to, message)) {
          return;
        }
      }
      SimulatedProcess receiver = world.machine(to).processFor(from);
      if (receiver != null) {
        receiver.performOnLoop(
            () -> {
              receiver
                  .processor()
                  .bill(CostModel.MESSAGE_NANOS + realBytes * CostModel.MESSAGE_BYTE_NANOS);
              receiver.receive(from, message);
            });
      }
    }
  }
}
