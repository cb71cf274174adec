package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Topic;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.client.Merchants;
import io.tidemark.simulator.client.Subscriber;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.simulator.log.SimulatedLog;
import io.tidemark.simulator.world.Traffic;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Measures a busy cluster with nothing wrong: real distances, clocks within 100 ms, and a
 * subscriber to each region's share of the keys. Its answers are checked like any other run's.
 */
final class CalmRun {
  private static final long BATCH_PERIOD = 10 * Micros.MILLI;

  /** Long enough for the stand-ins that were asked during the start to be let go. */
  private static final long WARM_UP = 2_500 * Micros.MILLI;

  private static final int WINDOWS = 3;

  private final World world;
  private final Fleet fleet;
  private final Merchants merchants;
  private final int size;

  private CalmRun(World world) {
    this.world = world;
    fleet = new Fleet(world);
    size = fleet.size();
    merchants = new Merchants(world, 100 * size, new Dice(world.random()));
  }

  static Outcome run(long seed, int nodes) {
    World world = new World(seed, Cluster.standard(nodes, Settings.DEFAULTS));
    SimulatedLog.follow(world);
    return Outcome.of(seed, world, new CalmRun(world)::play);
  }

  private Map<String, Double> play() {
    fleet.boot(Scenario.AMPLE, FencedLanes.LONG_ABSENCE);
    new Recovery(fleet).awaitReady();
    long window = Settings.DEFAULTS.window();
    long start = Settings.DEFAULTS.windowOf(world.now() + WARM_UP) + window;
    List<Subscriber> subscribers = subscribe(start - window);
    for (int node = 0; node < size; node++) {
      offerLoad(node);
    }
    world.runFor(start - world.now());
    int peersAtStart = peers().getMax();
    world.network().resetTraffic();
    world.runFor(WINDOWS * window);
    Map<String, Double> figures = traffic();
    figures.put("peers_per_node_max_at_start", (double) peersAtStart);

    long[] lags = new long[WINDOWS];
    Arrays.setAll(
        lags,
        i -> subscribers.stream().mapToLong(s -> s.lag(start + i * window)).max().orElseThrow());
    figures.put("totals_final_ms_mean", Arrays.stream(lags).average().orElseThrow() / 1e3);
    figures.put("totals_final_ms_max", Arrays.stream(lags).max().orElseThrow() / 1e3);
    subscribers.forEach(Subscriber::close);
    fleet.reckon();
    return figures;
  }

  /** The first nodes of a standard cluster are one from each region. */
  private List<Subscriber> subscribe(long from) {
    int shares = Math.min(size, Regions.STANDARD.names().size());
    return IntStream.range(0, shares)
        .mapToObj(
            share -> {
              KeyFilter keys = new KeyFilter(share, shares, List.of());
              return new Subscriber(
                  fleet,
                  new Interest(Stage.TOTALS_FINAL, keys, false),
                  from,
                  fleet.reads(share, true));
            })
        .toList();
  }

  private void offerLoad(int node) {
    Runnable send = () -> fleet.submit(node, List.of(merchants.plain()), receipts -> {});
    Loop loop = world.loop();
    loop.schedule(world.random().nextLong(BATCH_PERIOD), () -> loop.every(BATCH_PERIOD, send));
  }

  private Map<String, Double> traffic() {
    Map<String, Double> figures = new HashMap<>();
    figures.put("messages_per_node_s", rate(Traffic::messages));
    figures.put("gossip_bytes_per_node_s", rate(Traffic::gossipBytes));
    for (Topic topic : Topic.values()) {
      String name = topic.name().toLowerCase(Locale.ROOT) + "_messages_per_node_s";
      figures.put(name, rate(traffic -> traffic.messages(topic)));
    }
    IntSummaryStatistics peers = peers();
    figures.put("peers_per_node_mean", peers.getAverage());
    figures.put("peers_per_node_max", (double) peers.getMax());
    return figures;
  }

  private IntSummaryStatistics peers() {
    return IntStream.range(0, size).map(world.network()::peers).summaryStatistics();
  }

  private double rate(ToLongFunction<Traffic> count) {
    long total = IntStream.range(0, size).mapToObj(world.network()::traffic).mapToLong(count).sum();
    return (double) total / size / WINDOWS;
  }
}
