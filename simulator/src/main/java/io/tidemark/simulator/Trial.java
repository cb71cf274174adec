package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Size;
import io.tidemark.host.Topic;
import io.tidemark.query.Interest;
import io.tidemark.query.Reads;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.client.Inquirer;
import io.tidemark.simulator.client.Merchants;
import io.tidemark.simulator.client.Producer;
import io.tidemark.simulator.client.Subscriber;
import io.tidemark.simulator.fault.BrokenLinks;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.simulator.fault.FaultSequence;
import io.tidemark.simulator.fault.Nemesis;
import io.tidemark.simulator.fault.Overload;
import io.tidemark.simulator.fault.Schedule;
import io.tidemark.simulator.fault.WrongDigests;
import io.tidemark.simulator.log.SimulatedLog;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.Traffic;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's story: load under faults, then healing, then a reckoning with the logs. */
final class Trial {
  private static final Logger LOG = LoggerFactory.getLogger(Trial.class);
  private static final long LONGEST_HOLD_UP = 2 * Micros.SECOND;

  private static final int SEEDS_PER_OVERLOAD = 5;

  /** The load controls, by their names in the report. Relief is counted by its messages. */
  private static final Map<String, Counter> LOAD_CONTROLS =
      Map.of(
          "strain", Counter.OWNER_STRAINS,
          "throttle", Counter.EVENTS_THROTTLED,
          "credit", Counter.FEED_CREDIT_WAITS,
          "copy_throttle", Counter.COPY_THROTTLE_WAITS);

  private final Scenario scenario;
  private final Settings settings;
  private final World world;
  private final Dice dice;
  private final Fleet fleet;
  private final Merchants merchants;
  private final Inquirer inquirer;
  private final Nemesis nemesis;
  private final Recovery recovery;
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final Optional<Overload> overload;

  private Trial(Scenario scenario, World world, Dice dice, Dice overloadDice) {
    this.scenario = scenario;
    this.settings = scenario.cluster().settings();
    this.world = world;
    this.dice = dice;
    fleet = new Fleet(world);
    merchants = new Merchants(world, scenario.merchants(), dice.split());
    inquirer = new Inquirer(fleet, merchants, dice.split());
    nemesis = new Nemesis(fleet, dice.split());
    recovery = new Recovery(fleet);
    overload =
        scenario.isChaos() && overloadDice.oneIn(SEEDS_PER_OVERLOAD)
            ? Optional.of(new Overload(fleet, merchants, overloadDice))
            : Optional.empty();
  }

  static Outcome run(long seed, int nodes) {
    Dice dice = new Dice(new SplittableRandom(seed));
    Scenario scenario = Scenario.draw(dice, nodes);
    World world = new World(dice.random().nextLong(), scenario.cluster());
    SimulatedLog.follow(world);
    Dice overloadDice = new Dice(new SplittableRandom(~seed));
    return Outcome.of(seed, world, new Trial(scenario, world, dice, overloadDice)::play);
  }

  private Map<String, Double> play() {
    LOG.info("{} nodes under {}, with {}", fleet.size(), scenario.faults(), settings.toMap());
    LOG.info("Tolerable: {}; memory: {} bytes", scenario.tolerable(), scenario.memoryBudget());
    boot();
    Producer producer = new Producer(fleet, merchants, dice.split());
    producer.start(scenario.batchGap(), scenario.tolerable() ? Micros.NEVER : 4 * Micros.SECOND);
    Cancellable asking = world.loop().every(2 * scenario.batchGap(), inquirer::askAnything);
    addRoamingSubscriber();
    if (scenario.tolerable()) {
      endureSingleFaults();
    } else if (scenario.sequence() != FaultSequence.NONE) {
      recovery.awaitReady();
      world.runFor(dice.between(0, 2 * Micros.SECOND));
      new Schedule(world, nemesis, dice.split())
          .occasionally(scenario.faults(), scenario.duration());
      nemesis.run(scenario.sequence());
    } else {
      addRoamingSubscriber();
      new Schedule(world, nemesis, dice.split()).chaos(scenario.faults(), scenario.duration());
      overload.ifPresent(flood -> flood.schedule(scenario.duration()));
      if (dice.oneIn(3)) {
        BrokenLinks.schedule(fleet, dice, scenario.duration());
      }
      if (dice.oneIn(8)) {
        WrongDigests.start(fleet, dice.split(), 8);
      }
      world.runFor(scenario.duration());
    }
    LOG.info("Healing");
    nemesis.heal();
    producer.stop();
    recovery.require(merchants, inquirer, subscribers);
    asking.cancel();
    return reckon();
  }

  private void boot() {
    if (dice.oneIn(2)) {
      LOG.info("Paths are asymmetric");
      world.network().makePathsAsymmetric();
    }
    Map<Size, Integer> sizes = scenario.drawSizes(dice.split());
    overload.map(Overload::sizes).ifPresent(sizes::putAll);
    LOG.info("Sizes that differ from the usual: {}", sizes);
    for (Machine machine : world.machines()) {
      long bound = dice.pick(1, 20, 100, 100, 100) * Micros.MILLI;
      // A clock with the truth on its very edge leaves no room to hide a mistake.
      long offset = dice.oneIn(3) ? dice.pick(-1, 1) * bound : dice.between(-bound, bound);
      machine.setClock(offset, bound, (int) dice.between(-100, 100));
      machine.monotonic().setRate(dice.between(-100, 100));
      machine.setMemoryBudget(scenario.memoryBudget());
      machine.setTuning(size -> sizes.getOrDefault(size, size.usual()));
    }
    fleet.boot(scenario.segmentBytes());
  }

  private void addRoamingSubscriber() {
    Subscriber subscriber =
        new Subscriber(fleet, inquirer.interest(), world.now() - Micros.SECOND, anyReads());
    subscribers.add(subscriber);
    long stay = dice.between(Micros.SECOND, 5 * Micros.SECOND);
    world.loop().every(stay, () -> subscriber.moveTo(anyReads()));
  }

  /** A subscriber outside the stricken region must get every window, neither early nor late. */
  private void endureSingleFaults() {
    recovery.awaitReady();
    world.runFor(Micros.SECOND);
    Cluster cluster = scenario.cluster();
    int region = cluster.region(anyNode());
    int[] spared =
        IntStream.range(0, fleet.size()).filter(n -> cluster.region(n) != region).toArray();
    long start = settings.windowOf(world.now());
    Interest totals = new Interest(Stage.TOTALS_FINAL, KeyFilter.ALL, false);
    Subscriber witness =
        new Subscriber(fleet, totals, start, fleet.reads(dice.pick(spared), false));
    subscribers.add(witness);
    new Schedule(world, nemesis, dice.split())
        .singly(scenario.faults(), region, scenario.duration());
    world.runFor(scenario.duration());
    for (long end = start + settings.window(); end <= world.now(); end += settings.window()) {
      long lag = witness.lag(end);
      long at = end - World.EPOCH;
      Promise.NOT_EARLY.require(lag >= 0, "the window ending at %d us was final too soon", at);
      Promise.FINALS_GO_ON.require(
          lag <= settings.grace() + LONGEST_HOLD_UP,
          "the window ending at %d us took %d us",
          at,
          lag);
    }
  }

  private Map<String, Double> reckon() {
    subscribers.forEach(Subscriber::close);
    fleet.reckon();
    double seconds = (double) (world.now() - World.EPOCH - world.skippedMicros()) / Micros.SECOND;
    Map<String, Double> figures =
        new HashMap<>(
            Map.of(
                "messages_per_node_s", sent(Traffic::messages) / seconds / fleet.size(),
                "simulated_s_per_seed", seconds,
                "faults_per_seed", (double) nemesis.strikes(),
                "saved_per_seed", (double) fleet.receipts().savedCopies(),
                "answers_per_seed", (double) fleet.answers().size()));
    figures.put(
        "snapshots_per_seed", (double) fleet.count(all -> all.get(Counter.SNAPSHOTS_INSTALLED)));
    figures.put("overload_pct", percent(overload.isPresent()));
    figures.put("relief_pct", percent(sent(traffic -> traffic.messages(Topic.RELIEF)) > 0));
    LOAD_CONTROLS.forEach(
        (name, counter) ->
            figures.put(name + "_pct", percent(fleet.count(all -> all.get(counter)) > 0)));
    return figures;
  }

  private long sent(ToLongFunction<Traffic> count) {
    return IntStream.range(0, fleet.size())
        .mapToObj(world.network()::traffic)
        .mapToLong(count)
        .sum();
  }

  /** Its mean over the seeds is the share of them in which something happened. */
  private static double percent(boolean happened) {
    return happened ? 100 : 0;
  }

  private Reads anyReads() {
    return fleet.reads(anyNode(), dice.oneIn(4));
  }

  private int anyNode() {
    return dice.pick(world.layout().members());
  }
}
