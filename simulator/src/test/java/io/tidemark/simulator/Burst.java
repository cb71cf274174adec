package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.host.Counter;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.testkit.world.CostModel;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A cluster that pays for its work, and producers that offer it a chosen rate and never resend.
 * Rates are in real events a second, for the whole cluster.
 */
final class Burst {
  static final String HOT_KEY = "the hot merchant";
  private static final int EVENT_WEIGHT = 2_000;

  /** What some seconds came to. The lags are those of each window's totals, at the last region. */
  record Outcome(
      long savedPerSecond, long refused, long failovers, long takeovers, List<Long> lagsMillis) {}

  final World world;
  final SimulatedCluster nodes;
  private final List<String> keys;
  private final List<SimulatedSubscriber> subscribers = new ArrayList<>();
  private double rate;
  private double hotRate;
  private double hotOwed;
  private long hotSaved;
  private double owed;
  private long sent;
  private long saved;
  private long refused;
  private final Map<Integer, Long> refusers = new TreeMap<>();

  /** With {@code onePartition}, all events go to the same three owners. */
  Burst(long seed, int size, boolean onePartition) {
    this(seed, size, onePartition, "4s");
  }

  Burst(long seed, int size, boolean onePartition, String horizon) {
    this(seed, size, onePartition, horizon, Set.of());
  }

  /** The limits that are {@code toScale} stand for the real ones, even below their least values. */
  Burst(long seed, int size, boolean onePartition, String horizon, Set<SizeLimit> toScale) {
    world = new World(seed, Cluster.standard(size, Settings.of(Map.of("horizon", horizon))));
    CostModel costs = new CostModel(EVENT_WEIGHT);
    world.charge(costs);
    nodes = new SimulatedCluster(world);
    for (SimulatedMachine machine : world.machines()) {
      machine.setClock(0, 5 * MILLI, 0);
      machine.setTuning(
          limit ->
              limit == SizeLimit.MIN_INTAKE_BYTES_PER_SECOND || toScale.contains(limit)
                  ? costs.tuning().get(limit)
                  : Math.max(limit.least(), costs.tuning().get(limit)));
    }
    keys =
        IntStream.range(0, 20_000)
            .mapToObj(merchant -> "m" + merchant)
            .filter(key -> !onePartition || world.layout().partitionOf(key) == 0)
            .limit(500)
            .toList();
    world.setWarmingUp(true);
    nodes.boot(Scenario.AMPLE);
    new RecoveryCheck(nodes).awaitReady();
    world.runFor(3 * SECOND - world.nowMicros() % SECOND);
    int regions = Math.min(6, size);
    for (int region = 0; region < regions; region++) {
      var interest =
          new Interest(Stage.TOTALS_FINAL, new KeyFilter(region, regions, List.of()), false);
      subscribers.add(
          new SimulatedSubscriber(nodes, interest, world.nowMicros(), nodes.reads(region, true)));
    }
    world.loop().every(MILLI, this::send);
  }

  /** Moves the rate evenly to a new one within a second, and holds it for the other seconds. */
  Outcome offer(double newRate, int seconds) {
    long start = world.nowMicros();
    long failovers = count(Counter.FEED_FAILOVERS);
    long takeovers = count(Counter.LANE_TAKEOVERS);
    saved = refused = 0;
    double step = (newRate - rate) / 100;
    for (int i = 0; i < 100; i++) {
      rate += step;
      world.runFor(10 * MILLI);
    }
    world.runFor((seconds - 1) * SECOND);
    return new Outcome(
        saved * EVENT_WEIGHT / seconds,
        refused * EVENT_WEIGHT,
        count(Counter.FEED_FAILOVERS) - failovers,
        count(Counter.LANE_TAKEOVERS) - takeovers,
        LongStream.range(-1, seconds - 1).mapToObj(i -> lagMillis(start + i * SECOND)).toList());
  }

  /** From now on {@link #HOT_KEY} gets this rate as well. It counts in no {@link Outcome}. */
  void offerHotKey(double newRate) {
    hotRate = newRate;
  }

  /** How many of that key's events have been saved. */
  long hotSaved() {
    return hotSaved * EVENT_WEIGHT;
  }

  /** The nodes that have refused an event. */
  Set<Integer> refusers() {
    return refusers.keySet();
  }

  /** How many events those nodes have refused so far, for any reason. */
  long refusedBy(IntStream some) {
    return some.mapToLong(node -> refusers.getOrDefault(node, 0L)).sum();
  }

  void checkResults() {
    offer(0, 3);
    subscribers.forEach(SimulatedSubscriber::close);
    nodes.checkResults();
  }

  /** Runs until the frontier that is furthest behind the time is as wanted, or gives up. */
  boolean awaitLag(LongPredicate isWanted) {
    for (int second = 0; second < 90 && !isWanted.test(mostBehindMicros()); second++) {
      world.runFor(SECOND);
    }
    return isWanted.test(mostBehindMicros());
  }

  private long mostBehindMicros() {
    return IntStream.range(0, nodes.size())
        .mapToLong(node -> world.nowMicros() - nodes.status(node).frontier())
        .max()
        .orElseThrow();
  }

  long count(Counter counter) {
    return nodes.count(all -> all.get(counter));
  }

  long count(Refusal refusal) {
    return nodes.count(all -> all.get(refusal));
  }

  private long lagMillis(long endMicros) {
    return subscribers.stream().mapToLong(one -> one.lagMicros(endMicros)).max().orElseThrow()
        / MILLI;
  }

  private void send() {
    for (hotOwed += hotRate / EVENT_WEIGHT / 1_000; hotOwed >= 1; hotOwed--) {
      send(
          world.random().nextInt(nodes.size()),
          HOT_KEY,
          receipt -> hotSaved += receipt instanceof Receipt.Saved ? 1 : 0);
    }
    for (owed += rate / EVENT_WEIGHT / 1_000; owed >= 1; owed--) {
      int node = (int) ((sent + 1) % nodes.size());
      send(
          node,
          keys.get(world.random().nextInt(keys.size())),
          receipt -> {
            saved += receipt instanceof Receipt.Saved ? 1 : 0;
            if (receipt instanceof Receipt.Refused) {
              refused++;
              refusers.merge(node, (long) EVENT_WEIGHT, Long::sum);
            }
          });
    }
  }

  void send(int node, String key, Consumer<Receipt> done) {
    String id = Long.toString(sent++, Character.MAX_RADIX) + CostModel.FILLER;
    Event event = Event.authorization(id, key, 1).withSent(world.nowMicros());
    nodes.submit(node, List.of(event), receipts -> done.accept(receipts.get(0)));
  }
}
