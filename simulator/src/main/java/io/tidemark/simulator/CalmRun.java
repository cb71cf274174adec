package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.query.Interest;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.client.Merchants;
import io.tidemark.simulator.client.Subscriber;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.simulator.log.SimulatedLog;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.Traffic;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a busy cluster with nothing wrong: real distances, clocks within 100 ms, and a
 * subscriber to each region's share of the keys. Its answers are checked like any other run's. With
 * a {@link Strike}, it measures what that one fault costs instead.
 */
final class CalmRun {
  private static final Logger LOG = LoggerFactory.getLogger(CalmRun.class);
  private static final long BATCH_PERIOD = 10 * Micros.MILLI;

  /** Long enough for the stand-ins that were asked during the start to be let go. */
  private static final long WARM_UP = 2_500 * Micros.MILLI;

  private static final int WINDOWS = 3;
  private static final int WINDOWS_OF_FAULT = 4;
  private static final int WINDOWS_AFTER_FAULT = 3;

  /**
   * A fault costs most if it comes just before a window's last news has passed, so that is when it
   * comes: from a little before the window's end to about when its totals would have been final.
   */
  private static final long EARLIEST_STRIKE_MICROS = -50 * Micros.MILLI;

  private static final long LATEST_STRIKE_MICROS = 150 * Micros.MILLI;

  /**
   * A restarted node is down for as long as in {@code maintenance.json}: long enough to be
   * replaced.
   */
  private static final long DOWN_MICROS = 6 * Micros.SECOND;

  private static final int WINDOWS_AFTER_RESTART = 14;

  /**
   * The clocks' intervals change for some seconds after a start, which is not the restart's doing.
   */
  private static final long SETTLING_MICROS = 8 * Micros.SECOND;

  /** Long enough for stand-ins to have taken over all of an absent node's work. */
  private static final long ABSENCE_MICROS = 10 * Micros.SECOND;

  /** How the clocks are drawn. The last two are those of the workloads of the same names. */
  enum Clocks {
    /** Each declares 100 ms either way, and is anywhere within that. */
    WIDE,
    EVERYDAY,
    VAGUE
  }

  private final LongSummaryStatistics stampWidths = new LongSummaryStatistics();
  private final LongArrayList authorizationLags = new LongArrayList();
  private boolean measuring;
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

  private static void fit(Machine machine, Clocks clocks, Dice dice) {
    long most = 100 * Micros.MILLI;
    int side = machine.node() == 0 ? 1 : machine.node() == 5 ? -1 : 0;
    long bound = clocks == Clocks.VAGUE || side != 0 ? most : dice.between(Micros.MILLI, most);
    long limit = clocks == Clocks.VAGUE ? most / 10 : bound;
    machine.setClock(side == 0 ? dice.between(-limit, limit) : side * limit, bound, 0);
  }

  static Outcome run(
      long seed,
      int nodes,
      Settings settings,
      Clocks clocks,
      Strike strike,
      boolean restart,
      Absence absence) {
    World world = new World(seed, Cluster.standard(nodes, settings));
    if (clocks != Clocks.WIDE) {
      world.machines().forEach(machine -> fit(machine, clocks, new Dice(world.random())));
    }
    SimulatedLog.follow(world);
    int victim = Math.floorMod(seed, nodes);
    return Outcome.of(
        seed,
        world,
        () ->
            strike == null
                ? new CalmRun(world).play(absence, victim, restart)
                : new CalmRun(world).play(strike, victim));
  }

  /** Returns the end of the first window that is worth measuring. */
  private long boot() {
    fleet.boot(Scenario.AMPLE);
    new Recovery(fleet).awaitReady();
    Settings settings = world.layout().settings();
    return settings.windowOf(world.now() + WARM_UP) + settings.window();
  }

  private Map<String, Double> play(Strike strike, int victim) {
    long window = world.layout().settings().window();
    long start = boot() + 2 * window;
    Cluster cluster = world.layout().cluster();
    List<Subscriber> subscribers =
        subscribe(
            start - 3 * window, Stage.TOTALS_FINAL, node -> !strike.hits(cluster, victim, node));
    IntStream.range(0, size).forEach(this::offerLoad);
    long phase = world.random().nextLong(EARLIEST_STRIKE_MICROS, LATEST_STRIKE_MICROS);
    world.runFor(start + phase - world.now());
    List<Host> hosts = world.machines().stream().map(Machine::host).toList();
    long takeovers = total(hosts, Counter.LANE_TAKEOVERS);
    long detours = total(hosts, Counter.FEED_DETOURS);
    Runnable mend = strike.begin(fleet, victim);
    world.runFor(WINDOWS_OF_FAULT * window);
    Map<String, Double> figures = new HashMap<>();
    figures.put("takeovers", (double) total(hosts, Counter.LANE_TAKEOVERS) - takeovers);
    figures.put("feed_detours", (double) total(hosts, Counter.FEED_DETOURS) - detours);
    mend.run();
    world.runFor((WINDOWS_AFTER_FAULT + 1) * window);
    figures.put("before_ms", slowestMillis(subscribers, start - window, 1));
    figures.put("during_ms", slowestMillis(subscribers, start, WINDOWS_OF_FAULT));
    figures.put(
        "after_ms",
        slowestMillis(subscribers, start + WINDOWS_OF_FAULT * window, WINDOWS_AFTER_FAULT + 1));
    LOG.info("Node {} was struck {} ms after a window's end: {}", victim, phase / 1000, figures);
    for (String name : List.copyOf(figures.keySet())) {
      figures.put(name + "_worst", figures.get(name));
    }
    subscribers.forEach(Subscriber::close);
    return figures;
  }

  private static long total(List<Host> hosts, Counter counter) {
    return hosts.stream().mapToLong(host -> host.counters().get(counter)).sum();
  }

  private double slowestMillis(List<Subscriber> subscribers, long firstEnd, int windows) {
    return LongStream.of(lags(subscribers, firstEnd, windows)).max().orElseThrow() / 1e3;
  }

  /** With {@code restart}, the victim is restarted as planned once the rest is measured. */
  private Map<String, Double> play(Absence absence, int victim, boolean restart) {
    long window = world.layout().settings().window();
    long start = boot();
    Cluster cluster = world.layout().cluster();
    IntPredicate stopped = node -> absence.stops(cluster, victim, node);
    if (absence != Absence.NOTHING) {
      IntStream.range(0, size).filter(stopped).forEach(node -> world.machine(node).kill());
      start = world.layout().settings().windowOf(start + ABSENCE_MICROS);
      world.runFor(start - WARM_UP - world.now());
    }
    List<Subscriber> subscribers = subscribe(start - window, Stage.TOTALS_FINAL, stopped.negate());
    List<Subscriber> pairSubscribers = subscribe(start - window, Stage.FINAL, stopped.negate());
    IntStream.range(0, size)
        .filter(node -> absence.takesEvents(cluster, victim, node))
        .forEach(this::offerLoad);
    world.runFor(start - world.now());
    int peersAtStart = peers().getMax();
    world.network().resetTraffic();
    measuring = true;
    world.runFor(WINDOWS * window);
    measuring = false;
    Map<String, Double> figures = traffic();
    figures.put("peers_per_node_max_at_start", (double) peersAtStart);

    world.runFor(Micros.SECOND);
    if (restart) {
      long firstEnd = restart(world.machine(victim));
      putAdded(figures, "restart_totals_added_ms", subscribers, firstEnd);
      putAdded(figures, "restart_pairs_added_ms", pairSubscribers, firstEnd);
    }
    putLags(figures, "totals_final_ms", subscribers, start);
    putLags(figures, "pairs_final_ms", pairSubscribers, start);
    figures.put("stamp_width_ms_mean", stampWidths.getAverage() / 1e3);
    LongSummaryStatistics single = authorizationLags.longStream().summaryStatistics();
    figures.put("authorization_final_ms_mean", single.getAverage() / 1e3);
    figures.put("authorization_final_ms_max", single.getMax() / 1e3);
    fleet.reckon();
    return figures;
  }

  /** Stops the node at a random moment of a window, and returns the end of the window before. */
  private long restart(Machine machine) {
    Settings settings = world.layout().settings();
    world.runFor(SETTLING_MICROS + world.random().nextLong(settings.window()));
    long firstEnd = settings.windowOf(world.now());
    fleet.shutDown(machine);
    world.loop().schedule(DOWN_MICROS, machine::start);
    world.runFor((WINDOWS_AFTER_RESTART + 2) * settings.window());
    return firstEnd;
  }

  /** By how much the slowest window around the restart was slower than the slowest just before. */
  private void putAdded(
      Map<String, Double> figures, String name, List<Subscriber> subscribers, long firstEnd) {
    long[] lags = lags(subscribers, firstEnd, WINDOWS_AFTER_RESTART);
    long calmEnd = firstEnd - WINDOWS * world.layout().settings().window();
    long calm = LongStream.of(lags(subscribers, calmEnd, WINDOWS)).max().orElseThrow();
    LOG.info(
        "{}, for each window: {}",
        name,
        LongStream.of(lags).map(lag -> (lag - calm) / Micros.MILLI).boxed().toList());
    figures.put(name, (LongStream.of(lags).max().orElseThrow() - calm) / 1e3);
  }

  /** For each of some windows, how long after its end the last subscriber had all its finals. */
  private long[] lags(List<Subscriber> subscribers, long firstEnd, int windows) {
    long window = world.layout().settings().window();
    return LongStream.range(0, windows)
        .map(
            i ->
                subscribers.stream()
                    .mapToLong(s -> s.lag(firstEnd + i * window))
                    .max()
                    .orElseThrow())
        .toArray();
  }

  private void putLags(
      Map<String, Double> figures, String name, List<Subscriber> subscribers, long start) {
    long[] lags = lags(subscribers, start, WINDOWS);
    figures.put(name + "_mean", Arrays.stream(lags).average().orElseThrow() / 1e3);
    figures.put(name + "_max", Arrays.stream(lags).max().orElseThrow() / 1e3);
    figures.put(name + "_worst", figures.get(name + "_max"));
    subscribers.forEach(Subscriber::close);
  }

  /** The first nodes of a standard cluster are one from each region. */
  private List<Subscriber> subscribe(long from, Stage stage, IntPredicate where) {
    int shares = Math.min(size, Regions.STANDARD.names().size());
    return IntStream.range(0, shares)
        .filter(where)
        .mapToObj(
            share -> {
              KeyFilter keys = new KeyFilter(share, shares, List.of());
              return new Subscriber(
                  fleet, new Interest(stage, keys, false), from, fleet.reads(share, true));
            })
        .toList();
  }

  private void offerLoad(int node) {
    Runnable send = () -> send(node, merchants.plain());
    Loop loop = world.loop();
    loop.schedule(world.random().nextLong(BATCH_PERIOD), () -> loop.every(BATCH_PERIOD, send));
  }

  private void send(int node, Event event) {
    long sentAt = world.now();
    fleet.submit(
        node,
        List.of(event),
        receipts -> {
          if (measuring && receipts.get(0) instanceof Receipt.Saved saved) {
            stampWidths.accept(saved.stamp().uncertainty());
            if (event.kind() == Kind.AUTHORIZATION && world.random().nextInt(size) == 0) {
              awaitPairs(node, event, sentAt);
            }
          }
        });
  }

  private void awaitPairs(int node, Event event, long sentAt) {
    Query query =
        new Query.FindEvent(
            world.layout().partitionOf(event.key()), event.key(), event.kind(), event.id(), null);
    fleet
        .reads(node, true)
        .ask(query, 2 * Micros.SECOND, answer -> authorizationLags.add(world.now() - sentAt));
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
