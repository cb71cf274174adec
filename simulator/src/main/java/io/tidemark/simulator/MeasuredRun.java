package io.tidemark.simulator;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.Interest;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.check.SimulatedGateway;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.client.GatewayBalancer;
import io.tidemark.simulator.client.HeavyLoad;
import io.tidemark.simulator.client.ProvisionalWatcher;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.log.SimulatedLog;
import io.tidemark.testkit.world.CostModel;
import io.tidemark.testkit.world.LinkLimit;
import io.tidemark.testkit.world.NetworkUsage;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a busy cluster with nothing wrong: real distances, clocks within 100 ms, and a
 * subscriber to each region's share of the keys. Its answers are checked like any other run's. With
 * {@link MeasuredFault}s, it measures what each of those faults costs instead, {@link
 * MeasuredPhase} by phase.
 */
final class MeasuredRun {
  private static final Logger LOG = LoggerFactory.getLogger(MeasuredRun.class);
  private static final long BATCH_PERIOD_MICROS = 10 * Micros.MILLI;

  /** Long enough for the stand-ins that were asked during the start to be let go. */
  private static final long WARM_UP_MICROS = 2_500 * Micros.MILLI;

  /** In all. The checks keep every event, and each takes some kilobytes. */
  private static final int MAX_LIGHT_EVENTS_PER_SECOND = 20_000;

  private static final int WATCHED_KEYS_PER_REGION = 20;
  private static final int WINDOWS = 3;
  static final int WINDOWS_OF_FAULT = 4;
  private static final int CALM_WINDOWS_UNDER_LOAD = 5;

  /** A fault's first windows are told apart from those in which the cluster has got used to it. */
  private static final int ONSET_WINDOWS = 10;

  /** Real machines differ in speed by up to a factor of two. The prices are of a usual one. */
  private static final double FASTEST_MACHINE = 0.7;

  /** Half of the heap of a node on a machine with 8 GB. */
  private static final long REAL_MEMORY_BUDGET_BYTES = 2L << 30;

  /**
   * A fault costs most if it comes just before a window's last news has passed, so that is when it
   * comes: from a little before the window's end to about when its totals would have been final. A
   * shutdown takes seconds, and comes at any moment of a window.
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

  /**
   * @param gateways how many stand before the nodes, and get all events
   * @param cores of each node, where work is charged for
   * @param load real events a second for each gateway, or else for each node, or 0 for a light load
   *     in a world where work is free
   * @param faults one after another
   * @param windows how long each strike lasts, and how long the cluster is then watched
   * @param restart whether a node is restarted as planned, in a run without strikes
   * @param explainOverMicros a window that takes longer than this is explained
   */
  record Plan(
      Cluster cluster,
      int gateways,
      int cores,
      Clocks clocks,
      int load,
      List<MeasuredFault> faults,
      int windows,
      boolean restart,
      Absence absence,
      Optional<LinkLimit> farLinks,
      long explainOverMicros) {
    /** With no gateways, usual machines, and links that carry any amount. */
    Plan(
        Cluster cluster,
        Clocks clocks,
        int load,
        List<MeasuredFault> faults,
        int windows,
        boolean restart,
        Absence absence,
        long explainOverMicros) {
      this(
          cluster,
          0,
          CostModel.CORES,
          clocks,
          load,
          faults,
          windows,
          restart,
          absence,
          Optional.empty(),
          explainOverMicros);
    }
  }

  private final LongSummaryStatistics stampWidths = new LongSummaryStatistics();
  private final LongArrayList authorizationLags = new LongArrayList();
  private final LongArrayList receiptLags = new LongArrayList();
  private boolean measuring;
  private final World world;
  private final SimulatedCluster nodes;
  private final EventGenerator generator;
  private final int size;
  private final BitSet withoutProducers = new BitSet();

  /** Null if work is free. */
  private final @Nullable HeavyLoad heavyLoad;

  private List<SimulatedSubscriber> totals = List.of();
  private List<SimulatedSubscriber> pairs = List.of();

  private final StampQuality stamps;
  private final GatewayBalancer balancer;

  private MeasuredRun(World world, Plan plan) {
    this.world = world;
    nodes = new SimulatedCluster(world);
    size = nodes.size();
    RandomDraws draws = new RandomDraws(world.random());
    for (int gateway = 0; gateway < plan.gateways; gateway++) {
      int region = gateway % world.layout().cluster().regions().names().size();
      SimulatedMachine machine = nodes.addGateway(region, world.random().split()).machine();
      if (plan.clocks != Clocks.WIDE) {
        fit(machine, plan.clocks, draws);
      }
    }
    balancer = new GatewayBalancer(nodes, draws);
    stamps = new StampQuality(world.layout().settings().withinMicros());
    nodes.receipts().watchStamps(stamps);
    generator = new EventGenerator(world, 100 * Math.max(size, plan.gateways), draws);
    heavyLoad =
        world.costs() == null ? null : new HeavyLoad(nodes, new RandomDraws(world.random()));
  }

  private static void fit(SimulatedMachine machine, Clocks clocks, RandomDraws draws) {
    long most = 100 * Micros.MILLI;
    int side = machine.node() == 0 ? 1 : machine.node() == 5 ? -1 : 0;
    long bound = clocks == Clocks.VAGUE || side != 0 ? most : draws.between(Micros.MILLI, most);
    long limit = clocks == Clocks.VAGUE ? most / 10 : bound;
    machine.setClock(side == 0 ? draws.between(-limit, limit) : side * limit, bound, 0);
  }

  static SeedResult run(
      long seed,
      int nodes,
      Settings settings,
      Clocks clocks,
      MeasuredFault fault,
      boolean restart,
      Absence absence) {
    List<MeasuredFault> faults = fault == null ? List.of() : List.of(fault);
    return run(
        seed,
        new Plan(
            Cluster.standard(nodes, settings),
            clocks,
            0,
            faults,
            WINDOWS_OF_FAULT,
            restart,
            absence,
            Micros.NEVER),
        line -> {});
  }

  /** {@code report} is given a table of the phases, with the slow windows below it. */
  static SeedResult run(long seed, Plan plan, Consumer<String> report) {
    CostModel costs =
        plan.load == 0 ? null : new CostModel(plan.load / HeavyLoad.EVENTS_PER_SECOND);
    World world = new World(seed, plan.cluster);
    world.charge(costs);
    world.machines().forEach(machine -> machine.setCores(plan.cores));
    plan.farLinks.ifPresent(world.network()::limitFarLinks);
    if (plan.clocks != Clocks.WIDE) {
      world
          .machines()
          .forEach(machine -> fit(machine, plan.clocks, new RandomDraws(world.random())));
    }
    SimulatedLog.follow(world);
    int victim = Math.floorMod(seed, plan.cluster.size());
    return SeedResult.of(
        seed,
        world,
        () ->
            plan.faults.isEmpty()
                ? new MeasuredRun(world, plan).play(plan.absence, victim, plan.restart)
                : new MeasuredRun(world, plan).play(plan, victim, report));
  }

  /** Returns the end of the first window that is worth measuring. */
  private long boot() {
    CostModel costs = world.costs();
    if (costs == null) {
      nodes.bootEmpty(Scenario.AMPLE);
    } else {
      for (SimulatedMachine machine : world.machines()) {
        machine.setSlowdown(world.random().nextDouble(FASTEST_MACHINE, 2 * FASTEST_MACHINE));
        machine.setTuning(costs.tuning());
        machine.setMemoryBudget(costs.scaled(REAL_MEMORY_BUDGET_BYTES));
      }
      world.setWarmingUp(true);
      nodes.bootEmpty(costs.scaled(Scenario.AMPLE));
    }
    nodes.call(0, first -> first.found(requireNonNull(first.status().foundCode()), outcome -> {}));
    new RecoveryCheck(nodes).awaitReady();
    if (!nodes.gateways().isEmpty()) {
      nodes.gateways().forEach(gateway -> gateway.machine().startWarm());
      world.runFor(SETTLING_MICROS);
    }
    Settings settings = world.layout().settings();
    return settings.windowOf(world.nowMicros() + WARM_UP_MICROS) + settings.windowMicros();
  }

  private Map<String, Double> play(Plan plan, int victim, Consumer<String> report) {
    Settings settings = world.layout().settings();
    long window = settings.windowMicros();
    // What a catch-up costs depends on two horizons of history being there.
    long history = world.costs() == null ? 0 : settings.windowOf(2 * settings.horizonMicros());
    int calmWindows = world.costs() == null ? 1 : CALM_WINDOWS_UNDER_LOAD;
    long start = boot() + Math.max(history, (calmWindows + 1) * window);
    long from = start - (calmWindows + 2) * window;
    if (heavyLoad != null) {
      heavyLoad.batchUntil(from);
    }
    offerLoad(node -> true);
    world.runFor(from - world.nowMicros());
    world.setWarmingUp(false);
    totals = subscribe(from, Stage.TOTALS_FINAL, node -> true);
    pairs = subscribe(from, Stage.FINAL, node -> true);
    SlowWindows slowWindows = new SlowWindows(nodes);
    long latest =
        plan.faults.contains(MeasuredFault.SHUTDOWN)
            ? EARLIEST_STRIKE_MICROS + window
            : LATEST_STRIKE_MICROS;
    long offset = world.random().nextLong(EARLIEST_STRIKE_MICROS, latest);
    LOG.info("Node {} is struck {} ms after a window's end", victim, offset / Micros.MILLI);
    world.runFor(start - calmWindows * window + offset - world.nowMicros());

    List<MeasuredPhase> phases = new ArrayList<>(List.of(phase("calm", node -> true, calmWindows)));
    List<MeasuredPhase> during = new ArrayList<>();
    List<MeasuredPhase> after = new ArrayList<>();
    for (MeasuredFault fault : plan.faults) {
      List<MeasuredPhase> played = strike(fault, victim, plan.windows);
      phases.addAll(played);
      during.addAll(played.subList(0, played.size() - 1));
      after.add(played.get(played.size() - 1));
    }
    world.runFor(window);

    Map<String, Double> figures = new HashMap<>();
    MeasuredPhase calm = phases.get(0);
    figures.put("before_ms", calm.figures(calm).get("totals_ms_max"));
    figures.put("during_ms", each(during, calm, "totals_ms_max").max().orElseThrow());
    figures.put("after_ms", each(after, calm, "totals_ms_max").max().orElseThrow());
    figures.put("takeovers", each(during, calm, "takeovers").sum());
    figures.put("feed_failovers", each(during, calm, "detours").sum());
    for (String name : List.copyOf(figures.keySet())) {
      figures.put(name + "_worst", figures.get(name));
    }
    List<String> lines = new ArrayList<>();
    lines.add(row("phase", calm.figures(calm).keySet(), calm));
    for (MeasuredPhase phase : phases) {
      Map<String, Double> own = phase.figures(calm);
      own.forEach((name, value) -> figures.put(phase.name() + "." + name, value));
      lines.add(row(phase.name(), own.values().stream().map(Math::round).toList(), calm));
    }
    phases.forEach(phase -> slowWindows.explain(phase, plan.explainOverMicros).forEach(lines::add));
    report.accept(String.join("\n", lines));
    totals.forEach(SimulatedSubscriber::close);
    pairs.forEach(SimulatedSubscriber::close);
    nodes.checkResults();
    return figures;
  }

  /** The last of the phases is the one after the strike has ended. */
  private List<MeasuredPhase> strike(MeasuredFault fault, int victim, int windows) {
    String name = fault.name().toLowerCase(Locale.ROOT);
    Layout layout = world.layout();
    IntPredicate spared = node -> !fault.hits(layout, victim, node);
    List<MeasuredPhase> phases = new ArrayList<>();
    withoutProducers.set(victim, fault == MeasuredFault.NO_PRODUCERS);
    Runnable repair = fault.begin(nodes, victim);
    int onset = Math.min(windows, ONSET_WINDOWS);
    phases.add(phase(name, spared, onset));
    if (windows > onset) {
      phases.add(phase(name + "_lasts", spared, windows - onset));
    }
    if (fault == MeasuredFault.ATTRITION) {
      phases.add(phase(name + "_more", spared, () -> fault.goOn(world, victim)));
    }
    withoutProducers.clear();
    repair.run();
    phases.add(phase(name + "_ends", spared, windows));
    return phases;
  }

  private MeasuredPhase phase(String name, IntPredicate spared, int windows) {
    return phase(
        name, spared, () -> world.runFor(windows * world.layout().settings().windowMicros()));
  }

  private MeasuredPhase phase(String name, IntPredicate spared, Runnable story) {
    long firstEnd = world.layout().settings().windowOf(world.nowMicros() - EARLIEST_STRIKE_MICROS);
    LOG.info("Phase {} begins", name);
    return new MeasuredPhase(
        name, nodes, only(totals, spared), only(pairs, spared), stamps, firstEnd, story);
  }

  private static List<SimulatedSubscriber> only(
      List<SimulatedSubscriber> subscribers, IntPredicate nodes) {
    return IntStream.range(0, subscribers.size()).filter(nodes).mapToObj(subscribers::get).toList();
  }

  private static DoubleStream each(List<MeasuredPhase> phases, MeasuredPhase calm, String figure) {
    return phases.stream().mapToDouble(phase -> requireNonNull(phase.figures(calm).get(figure)));
  }

  /** Each cell is as wide as the name of its figure. */
  private static String row(String name, Collection<?> cells, MeasuredPhase calm) {
    StringBuilder row = new StringBuilder("%-18s".formatted(name));
    Iterator<String> heads = calm.figures(calm).keySet().iterator();
    cells.forEach(cell -> row.append((" %" + heads.next().length() + "s").formatted(cell)));
    return row.toString();
  }

  /** With {@code restart}, the victim is restarted as planned once the rest is measured. */
  private Map<String, Double> play(Absence absence, int victim, boolean restart) {
    long window = world.layout().settings().windowMicros();
    long start = boot();
    Cluster cluster = world.layout().cluster();
    IntPredicate stopped = node -> absence.stops(cluster, victim, node);
    if (absence != Absence.NOTHING) {
      IntStream.range(0, size).filter(stopped).forEach(node -> world.machine(node).kill());
      start = world.layout().settings().windowOf(start + ABSENCE_MICROS);
      world.runFor(start - WARM_UP_MICROS - world.nowMicros());
    }
    List<SimulatedSubscriber> subscribers =
        subscribe(start - window, Stage.TOTALS_FINAL, stopped.negate());
    List<SimulatedSubscriber> pairSubscribers =
        subscribe(start - window, Stage.FINAL, stopped.negate());
    offerLoad(node -> absence.takesEvents(cluster, victim, node));
    world.runFor(start - world.nowMicros());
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
    LongSummaryStatistics receipts = receiptLags.longStream().summaryStatistics();
    figures.put("receipt_ms_mean", receipts.getAverage() / 1e3);
    figures.put("receipt_ms_max", receipts.getMax() / 1e3);
    LongSummaryStatistics single = authorizationLags.longStream().summaryStatistics();
    figures.put("authorization_final_ms_mean", single.getAverage() / 1e3);
    figures.put("authorization_final_ms_max", single.getMax() / 1e3);
    if (absence == Absence.NOTHING && !restart) {
      putProvisionalLags(figures);
    }
    nodes.checkResults();
    return figures;
  }

  private void putProvisionalLags(Map<String, Double> figures) {
    int[] readers = IntStream.range(0, Math.min(size, Regions.STANDARD.names().size())).toArray();
    long[] lags =
        ProvisionalWatcher.measure(
            nodes, readers, WATCHED_KEYS_PER_REGION, () -> world.random().nextInt(size));
    figures.put("provisional_ms_p50", lags[lags.length / 2] / 1e3);
    figures.put("provisional_ms_p99", lags[lags.length * 99 / 100] / 1e3);
  }

  /** Stops the node at a random moment of a window, and returns the end of the window before. */
  private long restart(SimulatedMachine machine) {
    Settings settings = world.layout().settings();
    world.runFor(SETTLING_MICROS + world.random().nextLong(settings.windowMicros()));
    long firstEnd = settings.windowOf(world.nowMicros());
    nodes.shutDown(machine);
    world.loop().schedule(DOWN_MICROS, machine::start);
    world.runFor((WINDOWS_AFTER_RESTART + 2) * settings.windowMicros());
    return firstEnd;
  }

  /** By how much the slowest window around the restart was slower than the slowest just before. */
  private void putAdded(
      Map<String, Double> figures,
      String name,
      List<SimulatedSubscriber> subscribers,
      long firstEndMicros) {
    long[] lags = lags(subscribers, firstEndMicros, WINDOWS_AFTER_RESTART);
    long calmEnd = firstEndMicros - WINDOWS * world.layout().settings().windowMicros();
    long calm = LongStream.of(lags(subscribers, calmEnd, WINDOWS)).max().orElseThrow();
    LOG.info(
        "{}, for each window: {}",
        name,
        LongStream.of(lags).map(lag -> (lag - calm) / Micros.MILLI).boxed().toList());
    figures.put(name, (LongStream.of(lags).max().orElseThrow() - calm) / 1e3);
  }

  /** For each of some windows, how long after its end the last subscriber had all its finals. */
  private long[] lags(List<SimulatedSubscriber> subscribers, long firstEndMicros, int windows) {
    long window = world.layout().settings().windowMicros();
    return LongStream.range(0, windows)
        .map(
            i ->
                subscribers.stream()
                    .mapToLong(s -> s.lagMicros(firstEndMicros + i * window))
                    .max()
                    .orElseThrow())
        .toArray();
  }

  private void putLags(
      Map<String, Double> figures,
      String name,
      List<SimulatedSubscriber> subscribers,
      long startMicros) {
    long[] lags = lags(subscribers, startMicros, WINDOWS);
    figures.put(name + "_mean", Arrays.stream(lags).average().orElseThrow() / 1e3);
    figures.put(name + "_max", Arrays.stream(lags).max().orElseThrow() / 1e3);
    figures.put(name + "_worst", figures.get(name + "_max"));
    subscribers.forEach(SimulatedSubscriber::close);
  }

  /** The first nodes of a standard cluster are one from each region. */
  private List<SimulatedSubscriber> subscribe(long fromMicros, Stage stage, IntPredicate where) {
    int shares = Math.min(size, Regions.STANDARD.names().size());
    return IntStream.range(0, shares)
        .filter(where)
        .mapToObj(
            share -> {
              KeyFilter keys = new KeyFilter(share, shares, List.of());
              return new SimulatedSubscriber(
                  nodes, new Interest(stage, keys, false), fromMicros, nodes.reads(share, true));
            })
        .toList();
  }

  /** Each gateway gets a producer, or if there are none, each of those nodes. */
  private void offerLoad(IntPredicate where) {
    int producers = nodes.gateways().isEmpty() ? size : nodes.gateways().size();
    long light =
        Math.max(BATCH_PERIOD_MICROS, producers * Micros.SECOND / MAX_LIGHT_EVENTS_PER_SECOND);
    long period = heavyLoad == null ? light : HeavyLoad.PERIOD_MICROS;
    Loop loop = world.loop();
    for (int producer = 0; producer < producers; producer++) {
      int number = producer;
      Runnable send =
          nodes.gateways().isEmpty() ? () -> sendToNode(number) : () -> sendToGateway(number);
      if (!nodes.gateways().isEmpty() || where.test(producer)) {
        loop.schedule(world.random().nextLong(period), () -> loop.every(period, send));
      }
    }
  }

  private void sendToNode(int node) {
    if (withoutProducers.get(node)) {
      return;
    } else if (heavyLoad == null) {
      Event event = generator.plain();
      nodes.submit(node, List.of(event), timed(node, event));
    } else {
      heavyLoad.sendNext(node);
    }
  }

  private void sendToGateway(int number) {
    SimulatedGateway gateway = nodes.gateways().get(number);
    List<Event> batch =
        heavyLoad == null
            ? List.of(generator.plain())
            : heavyLoad.nextBatch(number, gateway.region());
    if (!batch.isEmpty()) {
      balancer.send(gateway, batch, timed(number % size, batch.get(0)));
    }
  }

  /** Takes the receipts of an event that is sent now. Its pairs are asked for beside that node. */
  private Consumer<Receipts> timed(int node, Event event) {
    long sentAt = world.nowMicros();
    return receipts -> {
      if (measuring && receipts.get(0) instanceof Receipt.Saved saved) {
        receiptLags.add(world.nowMicros() - sentAt);
        stampWidths.accept(saved.stamp().uncertainty());
        int oneIn = Math.max(size, nodes.gateways().size());
        if (event.kind() == Kind.AUTHORIZATION && world.random().nextInt(oneIn) == 0) {
          awaitPairs(node, event, sentAt);
        }
      }
    };
  }

  private void awaitPairs(int node, Event event, long sentAtMicros) {
    Query query =
        new Query.FindEvent(
            world.layout().partitionOf(event.key()), event.key(), event.kind(), event.id(), null);
    nodes
        .reads(node, true)
        .ask(
            query,
            2 * Micros.SECOND,
            answer -> authorizationLags.add(world.nowMicros() - sentAtMicros));
  }

  private Map<String, Double> traffic() {
    Map<String, Double> figures = new HashMap<>();
    figures.put("messages_per_node_s", rate(NetworkUsage::messages));
    figures.put("gossip_bytes_per_node_s", rate(NetworkUsage::gossipBytes));
    for (MessageTopic topic : MessageTopic.values()) {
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

  private double rate(ToLongFunction<NetworkUsage> count) {
    long total = IntStream.range(0, size).mapToObj(world.network()::traffic).mapToLong(count).sum();
    return (double) total / size / WINDOWS;
  }
}
