package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.client.QueryClient;
import io.tidemark.simulator.client.RecoveryReader;
import io.tidemark.simulator.client.SimulatedProducer;
import io.tidemark.simulator.client.SimulatedScorer;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.client.ViewUsers;
import io.tidemark.simulator.fault.BrokenLinks;
import io.tidemark.simulator.fault.FailingJobs;
import io.tidemark.simulator.fault.FaultSchedule;
import io.tidemark.simulator.fault.FaultSequence;
import io.tidemark.simulator.fault.Founder;
import io.tidemark.simulator.fault.Nemesis;
import io.tidemark.simulator.fault.OverloadFault;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.simulator.fault.SchemaOperator;
import io.tidemark.simulator.fault.WrongDigests;
import io.tidemark.testkit.log.SimulatedLog;
import io.tidemark.testkit.world.NetworkUsage;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's story: load under faults, then healing, then a reckoning with the logs. */
final class SeedRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);
  private static final long MAX_HOLD_UP_MICROS = 2 * Micros.SECOND;

  /** A lane asks all members for evidence then, and waits until the missing one counts as away. */
  private static final long MAX_RESTART_MICROS = 20 * Micros.SECOND;

  private static final int SEEDS_PER_OVERLOAD = 5;
  private static final int SEEDS_PER_ADDED_FIELDS = 3;
  private static final int SEEDS_PER_FAILING_JOBS = 7;
  private static final int SEEDS_PER_VIEWS = 3;
  private static final int SEEDS_PER_REHEARSAL = 4;
  private static final int SEEDS_PER_RECOVERY_READER = 8;
  private static final int SEEDS_PER_GATEWAY_ROUND = 17;
  private static final List<Long> SEEDS_WITH_GATEWAYS = List.of(8L, 13L);

  /** The load controls, by their names in the report. Back-pressure is counted by its messages. */
  private static final Map<String, Counter> LOAD_CONTROLS =
      Map.of(
          "owner_overload", Counter.OWNER_OVERLOADS,
          "throttle", Counter.EVENTS_THROTTLED,
          "credit", Counter.FEED_CREDIT_WAITS,
          "copy_throttle", Counter.COPY_THROTTLE_WAITS);

  private final Scenario scenario;
  private final Settings settings;
  private final World world;
  private final RandomDraws draws;
  private final SimulatedCluster nodes;
  private final EventGenerator generator;
  private final QueryClient queryClient;
  private final SimulatedScorer scorer;
  private final Nemesis nemesis;
  private final RecoveryCheck recovery;
  private final List<SimulatedSubscriber> subscribers = new ArrayList<>();
  private final Optional<OverloadFault> overload;
  private final Optional<RecoveryReader> recoveryReader;
  private final Optional<ColdStoreRun> cold;
  private final Optional<SchemaOperator> fields;
  private Optional<ViewUsers> viewUsers = Optional.empty();
  private Optional<RandomDraws> bugDraws = Optional.empty();
  private Optional<GatewayRun> gateways = Optional.empty();
  private Optional<RandomDraws> rehearsalDraws = Optional.empty();

  private SeedRun(
      Scenario scenario,
      World world,
      RandomDraws draws,
      RandomDraws overloadDraws,
      RandomDraws fieldDraws) {
    this.scenario = scenario;
    this.settings = scenario.cluster().settings();
    this.world = world;
    this.draws = draws;
    nodes = new SimulatedCluster(world);
    generator = new EventGenerator(world, scenario.merchants(), draws.split());
    queryClient = new QueryClient(nodes, generator, draws.split());
    nemesis = new Nemesis(nodes, draws.split());
    recovery = new RecoveryCheck(nodes);
    cold = settings.cold().url().map(url -> new ColdStoreRun(nodes, draws.split()));
    overload =
        scenario.isChaos() && overloadDraws.oneIn(SEEDS_PER_OVERLOAD)
            ? Optional.of(new OverloadFault(nodes, generator, overloadDraws))
            : Optional.empty();
    // Under an overload, each of the reader's events would stand for thousands.
    boolean readsRecoveries =
        scenario.sequence() == FaultSequence.OWNERS_START_OVER
            || (scenario.isChaos()
                && overload.isEmpty()
                && overloadDraws.oneIn(SEEDS_PER_RECOVERY_READER));
    recoveryReader =
        readsRecoveries
            ? Optional.of(new RecoveryReader(nodes, generator, overloadDraws.split()))
            : Optional.empty();
    fields =
        fieldDraws.oneIn(SEEDS_PER_ADDED_FIELDS)
            ? Optional.of(new SchemaOperator(nodes, fieldDraws))
            : Optional.empty();
    scorer = new SimulatedScorer(nodes, generator, overloadDraws.split());
  }

  static SeedResult run(long seed, int nodes) {
    return run(seed, draws -> Scenario.draw(seed, draws, nodes).withPlacement(seed));
  }

  /** Every seed has so many gateways. */
  static SeedResult runWithGateways(long seed, int nodes, int gateways) {
    return run(seed, gateways, draws -> Scenario.draw(seed, draws, nodes).withPlacement(seed));
  }

  static SeedResult runDisasters(long seed, int nodes) {
    return run(seed, draws -> Scenario.withDisasters(draws, nodes).withPlacement(seed));
  }

  static SeedResult runWithColdStore(long seed, int nodes, boolean hasDisasters) {
    return run(
        seed,
        draws ->
            (hasDisasters
                    ? Scenario.withDisasters(draws, nodes)
                    : Scenario.draw(seed, draws, nodes))
                .withPlacement(seed)
                .withColdStore(draws));
  }

  private static SeedResult run(long seed, Function<RandomDraws, Scenario> drawScenario) {
    return run(seed, 0, drawScenario);
  }

  private static SeedResult run(
      long seed, int gateways, Function<RandomDraws, Scenario> drawScenario) {
    RandomDraws draws = new RandomDraws(new SplittableRandom(seed));
    Scenario scenario = drawScenario.apply(draws);
    World world = new World(draws.random().nextLong(), scenario.cluster());
    SimulatedLog.follow(world);
    RandomDraws overloadDraws = new RandomDraws(new SplittableRandom(~seed));
    RandomDraws fieldDraws = new RandomDraws(new SplittableRandom(Long.reverse(seed)));
    // The other seeds have the harder case, in which a snapshot takes the whole machine back.
    if (seed % 4 == 1) {
      world.machines().forEach(machine -> machine.disk().addNoteDevice());
    }
    SeedRun run = new SeedRun(scenario, world, draws, overloadDraws, fieldDraws);
    if (seed % SEEDS_PER_VIEWS == SEEDS_PER_VIEWS - 1) {
      RandomDraws freshDraws = new RandomDraws(new SplittableRandom(-seed));
      run.viewUsers =
          Optional.of(new ViewUsers(run.nodes, run.generator, overloadDraws.split(), freshDraws));
    }
    if (seed % 2 == 0 && scenario.sequence() != FaultSequence.DISASTERS) {
      boolean keepsAll = scenario.tolerable() && run.settings.keepMicros() == 0;
      RandomDraws harmDraws = new RandomDraws(new SplittableRandom(Long.reverseBytes(seed)));
      run.cold.ifPresent(store -> store.harm(harmDraws, keepsAll));
    }
    if (seed % SEEDS_PER_FAILING_JOBS == 0) {
      run.bugDraws = Optional.of(new RandomDraws(new SplittableRandom(Long.rotateLeft(seed, 16))));
    }
    // Only odd ones, whose stores lose nothing.
    if (seed % SEEDS_PER_REHEARSAL == 3 && run.cold.isPresent()) {
      run.rehearsalDraws = Optional.of(new RandomDraws(new SplittableRandom(-seed)));
    }
    if (gateways > 0 || SEEDS_WITH_GATEWAYS.contains(seed % SEEDS_PER_GATEWAY_ROUND)) {
      RandomDraws gatewayDraws = new RandomDraws(new SplittableRandom(Long.rotateLeft(seed, 32)));
      run.gateways = Optional.of(new GatewayRun(run.nodes, gateways, gatewayDraws));
    }
    return SeedResult.of(seed, world, run::play);
  }

  private Map<String, Double> play() {
    LOG.info("{} nodes under {}, with {}", nodes.size(), scenario.faults(), settings.toMap());
    LOG.info("Tolerable: {}; memory: {} bytes", scenario.tolerable(), scenario.memoryBudget());
    boot();
    gateways.ifPresent(run -> run.start(scenario.tolerable(), scenario.hasWrongClocks()));
    SimulatedProducer producer = new SimulatedProducer(nodes, generator, draws.split());
    producer.start(
        scenario.batchGapMicros(), scenario.tolerable() ? Micros.NEVER : 4 * Micros.SECOND);
    Cancellable asking =
        world.loop().every(2 * scenario.batchGapMicros(), queryClient::askAnything);
    Cancellable scoring = scorer.start();
    Optional<Cancellable> probing = recoveryReader.map(RecoveryReader::start);
    addRoamingSubscriber();
    cold.ifPresent(ColdStoreRun::age);
    Optional<Rehearsal> rehearsal = rehearsalDraws.flatMap(own -> Rehearsal.begin(nodes, own));
    boolean hasSequence = !scenario.tolerable() && scenario.sequence() != FaultSequence.NONE;
    Optional<Cancellable> altering =
        hasSequence ? Optional.empty() : fields.map(SchemaOperator::start);
    viewUsers.ifPresent(ViewUsers::start);
    if (scenario.tolerable()) {
      endureFaults();
    } else if (hasSequence) {
      recovery.awaitReady();
      fields.ifPresent(SchemaOperator::addAll);

      world.runFor(draws.between(0, 2 * Micros.SECOND));
      new FaultSchedule(world, nemesis, draws.split())
          .occasionally(scenario.faults(), scenario.durationMicros());
      if (scenario.sequence() == FaultSequence.DISASTERS) {
        addRoamingSubscriber();
      }
      nemesis.run(scenario.sequence());
    } else {
      addRoamingSubscriber();
      new FaultSchedule(world, nemesis, draws.split())
          .chaos(scenario.faults(), scenario.durationMicros());
      overload.ifPresent(flood -> flood.schedule(scenario.durationMicros()));
      bugDraws.ifPresent(own -> FailingJobs.schedule(world, own, scenario.durationMicros()));
      if (draws.oneIn(3)) {
        BrokenLinks.schedule(nodes, draws, scenario.durationMicros());
      }
      if (draws.oneIn(8)) {
        WrongDigests.start(nodes, draws.split(), 8);
      }
      world.runFor(scenario.durationMicros());
    }
    LOG.info("Healing");
    altering.ifPresent(Cancellable::cancel);
    nemesis.heal();
    gateways.ifPresent(GatewayRun::heal);
    cold.ifPresent(ColdStoreRun::heal);
    producer.stop();
    viewUsers.ifPresent(ViewUsers::stopChanging);
    recoveryReader.ifPresent(RecoveryReader::stopSending);
    recovery.require(generator, queryClient, subscribers);
    gateways.ifPresent(run -> recovery.requireGateways(run, generator));
    cold.ifPresent(store -> recovery.requireFromColdStore(store, queryClient));
    viewUsers.ifPresent(recovery::requireViews);
    asking.cancel();
    scoring.cancel();
    probing.ifPresent(Cancellable::cancel);
    Map<String, Double> figures = checkResults();
    rehearsal.ifPresent(Rehearsal::end);
    cold.ifPresent(store -> figures.put("rehearsal_pct", percent(rehearsal.isPresent())));
    return figures;
  }

  private void boot() {
    if (draws.oneIn(2)) {
      LOG.info("Paths are asymmetric");
      world.network().makePathsAsymmetric();
    }
    Map<SizeLimit, Integer> sizes = scenario.drawSizes(draws.split());
    recoveryReader.ifPresent(
        reader ->
            sizes.put(SizeLimit.SNAPSHOT_CHUNK_BYTES, SizeLimit.SNAPSHOT_CHUNK_BYTES.least()));
    if (!sizes.isEmpty()) {
      // Small sizes stand for a heavy load, under which stand-ins only listen.
      sizes.put(SizeLimit.STAND_IN_COPY_BYTES, 1);
    }
    cold.map(ColdStoreRun::sizes).ifPresent(sizes::putAll);
    overload.map(OverloadFault::sizes).ifPresent(sizes::putAll);
    viewUsers.map(ViewUsers::sizes).ifPresent(sizes::putAll);
    LOG.info("Sizes that differ from the usual: {}", sizes);
    for (SimulatedMachine machine : world.machines()) {
      long bound = draws.pick(1, 20, 100, 100, 100) * Micros.MILLI;
      // A clock with the truth on its very edge leaves no room to hide a mistake.
      long offset = draws.oneIn(3) ? draws.pick(-1, 1) * bound : draws.between(-bound, bound);
      machine.setClock(offset, bound, (int) draws.between(-100, 100));
      machine.monotonic().setRate(draws.between(-100, 100));
      machine.setMemoryBudget(scenario.memoryBudget());
      machine.setTuning(size -> sizes.getOrDefault(size, size.usual()));
    }
    boolean hasDisasters = scenario.sequence() == FaultSequence.DISASTERS;
    if (draws.oneIn(hasDisasters ? 2 : 10)) {
      LOG.info("Every node has a mark_dir");
      world.machines().forEach(machine -> machine.disk().addMarkDevice());
    }
    if (hasDisasters) {
      nodes.bootEmpty(scenario.segmentBytes());
      new Founder(nodes, draws.split()).found(nemesis);
    } else {
      nodes.boot(scenario.segmentBytes());
    }
  }

  private void addRoamingSubscriber() {
    Interest drawn = queryClient.interest();
    // Every other one ends at incomplete windows, and goes on after them.
    Interest interest = subscribers.size() % 2 == 0 ? drawn.withIncomplete() : drawn;
    SimulatedSubscriber subscriber =
        new SimulatedSubscriber(nodes, interest, world.nowMicros() - Micros.SECOND, anyReads());
    subscriber.addSlowCompanion(new KeyFilter(subscribers.size(), 9, List.of()));
    subscribers.add(subscriber);
    long stay = draws.between(Micros.SECOND, 5 * Micros.SECOND);
    world.loop().every(stay, () -> subscriber.moveTo(anyReads()));
  }

  /** A subscriber that is spared must get every window, neither early nor late. */
  private void endureFaults() {
    recovery.awaitReady();
    world.runFor(Micros.SECOND);
    int victim = anyNode();
    List<Integer> holders = IntStream.of(world.layout().holders(victim)).boxed().toList();
    boolean hasFive = holders.size() == 5;
    FaultSchedule schedule = new FaultSchedule(world, nemesis, draws.split());
    if (hasFive && !scenario.outagesOfOneNode().isEmpty() && !draws.oneIn(4)) {
      List<Integer> struck =
          draws.oneIn(2) ? holders.subList(0, 2) : draws.shuffled(holders).subList(0, 3);
      schedule.inPairs(scenario.outagesOfOneNode(), struck, scenario.durationMicros());
      requireFinalsOnTime(node -> !struck.contains(node));
    } else if (hasFive && draws.oneIn(2)) {
      nemesis.restartAllBut(victim);
      requireFinalsSoon(node -> node != victim);
    } else {
      Cluster cluster = scenario.cluster();
      schedule.singly(scenario.faults(), cluster.region(victim), scenario.durationMicros());
      requireFinalsOnTime(node -> cluster.region(node) != cluster.region(victim));
    }
  }

  private SimulatedSubscriber addWitness(long startMicros, IntPredicate spared) {
    int node = draws.pick(IntStream.range(0, nodes.size()).filter(spared).toArray());
    Interest totals = new Interest(Stage.TOTALS_FINAL, KeyFilter.ALL, false);
    SimulatedSubscriber witness =
        new SimulatedSubscriber(nodes, totals, startMicros, nodes.reads(node, false));
    subscribers.add(witness);
    return witness;
  }

  private void requireFinalsSoon(IntPredicate spared) {
    long start = settings.windowOf(world.nowMicros()) + settings.windowMicros();
    SimulatedSubscriber witness = addWitness(start, spared);
    world.runFor(MAX_RESTART_MICROS);
    Promise.FINALS_GO_ON.require(
        witness.lagMicros(start + settings.windowMicros())
            < MAX_RESTART_MICROS - 2 * settings.windowMicros(),
        "finals wait for the node that has not started");
  }

  private void requireFinalsOnTime(IntPredicate spared) {
    long start = settings.windowOf(world.nowMicros());
    SimulatedSubscriber witness = addWitness(start, spared);
    world.runFor(scenario.durationMicros());
    for (long end = start + settings.windowMicros();
        end <= world.nowMicros();
        end += settings.windowMicros()) {
      long lag = witness.lagMicros(end);
      long at = end - World.EPOCH_MICROS;
      Promise.NOT_EARLY.require(lag >= 0, "the window ending at %d us was final too soon", at);
      Promise.FINALS_GO_ON.require(
          lag <= settings.graceMicros() + MAX_HOLD_UP_MICROS,
          "the window ending at %d us took %d us",
          at,
          lag);
    }
  }

  private Map<String, Double> checkResults() {
    subscribers.forEach(SimulatedSubscriber::close);
    viewUsers.ifPresent(ViewUsers::close);
    nodes.checkResults();
    double seconds =
        (double) (world.nowMicros() - World.EPOCH_MICROS - world.skippedMicros()) / Micros.SECOND;
    Map<String, Double> figures =
        new HashMap<>(
            Map.of(
                "messages_per_node_s", sent(NetworkUsage::messages) / seconds / nodes.size(),
                "simulated_s_per_seed", seconds,
                "faults_per_seed", (double) nemesis.strikes(),
                "saved_per_seed", (double) nodes.receipts().savedCopies(),
                "answers_per_seed", (double) nodes.answers().size()));
    figures.put(
        "snapshots_per_seed", (double) nodes.count(all -> all.get(Counter.SNAPSHOTS_INSTALLED)));
    if (cold.isPresent()) {
      figures.put("cold_requests_per_seed", (double) world.store().requests());
      figures.put("cold_only_pct", percent(ColdStoreRun.hasOnlyCopies(world)));
    }
    viewUsers.ifPresent(
        users -> figures.put("view_results_per_seed", (double) nodes.views().resultsChecked()));
    viewUsers.ifPresent(
        users ->
            figures.put("fresh_results_per_seed", (double) nodes.views().fresh().exactResults()));
    figures.put("gateways_pct", percent(gateways.isPresent()));
    figures.put("lost_statements_pct", percent(nodes.changes().hasLostAny()));
    figures.put("overload_pct", percent(overload.isPresent()));
    figures.put(
        "backpressure_pct",
        percent(sent(traffic -> traffic.messages(MessageTopic.BACKPRESSURE)) > 0));
    LOAD_CONTROLS.forEach(
        (name, counter) ->
            figures.put(name + "_pct", percent(nodes.count(all -> all.get(counter)) > 0)));
    return figures;
  }

  private long sent(ToLongFunction<NetworkUsage> count) {
    return IntStream.range(0, nodes.size())
        .mapToObj(world.network()::traffic)
        .mapToLong(count)
        .sum();
  }

  /** Its mean over the seeds is the share of them in which something happened. */
  private static double percent(boolean happened) {
    return happened ? 100 : 0;
  }

  private HedgedReads anyReads() {
    return nodes.reads(anyNode(), draws.oneIn(4));
  }

  private int anyNode() {
    return draws.pick(world.layout().members());
  }
}
