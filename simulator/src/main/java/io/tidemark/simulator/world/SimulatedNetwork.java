package io.tidemark.simulator.world;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Keys;
import io.tidemark.host.Network;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Carries messages between machines. It starts out {@link Weather#CALM}, with nothing cut. */
public final class SimulatedNetwork {
  /** Picks out messages, each with its topic's byte first. */
  public interface Filter {
    boolean matches(int from, int to, byte[] message);
  }

  /** What filters are shown of a reset: a message of no topic. */
  private static final byte[] RESET = {-1, -1, -1, -1, -1, -1, -1, -1};

  /** Linux waits this much longer than the round trip before it sends a packet again. */
  private static final long LEAST_RETRANSMISSION_MICROS = 200 * Micros.MILLI;

  private final World world;
  private final SplittableRandom random;
  private int[] regions;
  private final long[][] oneWay;
  private long[] slowness = {};
  private long[] sendingSlowness = {};
  private double packetLoss;
  private Traffic[] traffic = {};

  /** For each sender: when its latest message reaches each peer that it has ever written to. */
  private Int2LongOpenHashMap[] lastArrivals = {};

  /** For each sender: when its connection to each peer was open, or will be. */
  private Int2LongOpenHashMap[] connectedAt = {};

  private final List<Filter> cuts = new ArrayList<>();
  private long countedSince;
  private long asymmetry;
  private Weather weather = Weather.CALM;

  SimulatedNetwork(World world, SplittableRandom random) {
    this.world = world;
    this.random = random;
    Cluster cluster = world.layout().cluster();

    int count = cluster.regions().names().size();
    oneWay = new long[count][count];
    for (int from = 0; from < count; from++) {
      for (int to = 0; to < count; to++) {
        oneWay[from][to] = cluster.regions().roundTrip(from, to) / 2;
      }
    }
    grow(cluster);
    resetTraffic();
  }

  /** Connects the nodes that have joined. */
  void grow(Cluster cluster) {
    int known = traffic.length;
    regions = IntStream.range(0, cluster.size()).map(cluster::region).toArray();
    slowness = Arrays.copyOf(slowness, cluster.size());
    sendingSlowness = Arrays.copyOf(sendingSlowness, cluster.size());
    traffic = Arrays.copyOf(traffic, cluster.size());
    lastArrivals = Arrays.copyOf(lastArrivals, cluster.size());
    connectedAt = Arrays.copyOf(connectedAt, cluster.size());
    for (int node = known; node < cluster.size(); node++) {
      traffic[node] = new Traffic();
      lastArrivals[node] = new Int2LongOpenHashMap();
      connectedAt[node] = new Int2LongOpenHashMap();
    }
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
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
   * connection, TCP usually mends a loss in little more than a round trip.
   */
  public void losePackets(double share) {
    packetLoss = share;
  }

  /** Ends all cuts, slowness and loss of packets. The weather stays. */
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

  public Traffic traffic(int node) {
    return traffic[node];
  }

  public void resetTraffic() {
    countedSince = world.now();
    Arrays.setAll(traffic, node -> new Traffic());
  }

  /** How many other nodes this one has written to, since the traffic was last reset. */
  public int peers(int node) {
    return (int) lastArrivals[node].values().longStream().filter(at -> at >= countedSince).count();
  }

  void send(Incarnation sender, int to, byte[] message, int payloadBytes) {
    int from = sender.self();
    if (message.length > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("A message of " + message.length + " bytes is too long.");
    }
    world.record(Keys.hash(message, 0, message.length) + ((long) from << 32) + to);
    if (from == to) {
      sender.loop().execute(() -> sender.receive(from, message));
      return;
    }
    traffic[from].add(message, payloadBytes);
    long realBytes =
        world.costs() == null ? 0 : world.costs().realBytes(message, 0, message.length);
    long departure = world.costs() == null ? world.now() : depart(sender, to, realBytes);
    if (world.machine(from).processFor(to) == sender && !happens(weather.loss())) {
      do {
        world.timeline.at(
            drawArrival(from, to, departure), new Delivery(from, to, message, realBytes));
      } while (happens(weather.repeats()));
    }
  }

  /** A message leaves after the sender's work on it, its turn on the card, and any handshake. */
  private long depart(Incarnation sender, int to, long realBytes) {
    int from = sender.self();
    Processor processor = sender.processor();
    processor.bill(Costs.MESSAGE_NANOS + realBytes * Costs.MESSAGE_BYTE_NANOS);
    world.machine(from).use(Usage.BYTES_SENT, realBytes);
    if (!isConnected(from, to) && world.machine(to).isUp()) {
      processor.bill(Costs.CONNECTION_NANOS);
      long handshake = Costs.CONNECTION_ROUND_TRIPS * (delay(from, to) + delay(to, from));
      connectedAt[from].put(to, world.now() + handshake);
      connectedAt[to].put(from, world.now() + handshake);
    }
    long sentAt = world.machine(from).card.pass(world.now() + processor.elapsedMicros(), realBytes);
    return Math.max(sentAt, connectedAt[from].get(to));
  }

  private boolean isConnected(int one, int other) {
    long usedAt = Math.max(lastArrivals[one].get(other), lastArrivals[other].get(one));
    return connectedAt[one].containsKey(other)
        && world.now() - usedAt < Costs.IDLE_CONNECTION_MICROS;
  }

  /** A new process has none of the connections of the one before it. */
  void closeConnections(int node) {
    connectedAt[node].keySet().forEach(peer -> connectedAt[peer].remove(node));
    connectedAt[node].clear();
  }

  /** Tells the nodes that this one has written to lately that their connections are lost. */
  public void resetConnections(int from) {
    for (int to = 0; to < traffic.length; to++) {
      int peer = to;
      if (lastArrivals[from].get(to) > world.now() - Micros.SECOND) {
        world
            .loop()
            .schedule(drawArrival(from, to, world.now()) - world.now(), () -> reset(from, peer));
      }
    }
  }

  private void reset(int from, int to) {
    Incarnation receiver = world.machine(to).processFor(from);
    if (receiver != null && cuts.stream().noneMatch(cut -> cut.matches(from, to, RESET))) {
      receiver.performOnLoop(() -> receiver.connectionLost(from));
    }
  }

  private long drawArrival(int from, int to, long departure) {
    long arrival = departure + delay(from, to) + slowness[from] + slowness[to];
    arrival += sendingSlowness[from] + random.nextLong(weather.jitter() + 1);
    long timeout = delay(from, to) + delay(to, from) + LEAST_RETRANSMISSION_MICROS;
    for (; happens(packetLoss); timeout *= 2) {
      arrival += timeout;
    }
    if (happens(weather.stragglers())) {
      arrival += random.nextLong(weather.straggle() + 1);
    }
    long before = lastArrivals[from].put(to, arrival);
    if (weather.ordered() && before > arrival) {
      lastArrivals[from].put(to, before);
      return before;
    }
    return arrival;
  }

  private long delay(int from, int to) {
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

  private final class Delivery extends Timeline.Task {
    private final int from;
    private final int to;
    private final byte[] message;
    private final long realBytes;
    private boolean throughCard = world.costs() == null;

    Delivery(int from, int to, byte[] message, long realBytes) {
      this.realBytes = realBytes;
      this.from = from;
      this.to = to;
      this.message = message;
    }

    @Override
    void happen() {
      if (!throughCard) {
        throughCard = true;
        world.timeline.at(world.machine(to).card.pass(world.now(), realBytes), this);
        return;
      }
      for (Filter cut : cuts) {
        if (cut.matches(from, to, message)) {
          return;
        }
      }
      Incarnation receiver = world.machine(to).processFor(from);
      if (receiver != null) {
        receiver.performOnLoop(
            () -> {
              receiver.processor().bill(Costs.MESSAGE_NANOS + realBytes * Costs.MESSAGE_BYTE_NANOS);
              receiver.receive(from, message);
            });
      }
    }
  }
}
