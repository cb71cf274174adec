package io.tidemark.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.MessageTopic;
import io.tidemark.node.DiskLoss;
import io.tidemark.simulator.check.Inventory;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.Resender;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loses any set of disks at once, with no regard for last copies, and plays the operator who gets
 * finals going again. Up to three disasters follow each other, each in these steps:
 *
 * <ol>
 *   <li>Some survivors fall behind, so that holders and owners are left with unequal parts.
 *   <li>Readers fetch every final, the disks are harmed, and producers begin to resend.
 *   <li>The operator gives the word. The command may die, or run twice, and nodes fail meanwhile.
 *   <li>Finals must flow, and every owner is asked for every window again.
 * </ol>
 */
final class Disasters {
  /** What becomes of one disk. */
  private enum Harm {
    EMPTIED,
    /** A backup's files are copied into its folder. */
    RESTORED,
    /** It goes back to a block snapshot, while the device of its {@code mark_dir} does not. */
    REVERTED,
    /** Its machine stays down until it has been given up, and then starts with an empty disk. */
    DEAD,
    /** The same, but it then starts with all that it had. */
    MISLAID
  }

  private static final Logger LOG = LoggerFactory.getLogger(Disasters.class);
  private static final long BACKUP_PERIOD_MICROS = 1_300 * Micros.MILLI;

  private static final List<Fault> DURING_THE_COMMAND =
      List.of(
          Fault.KILL,
          Fault.CRASH,
          Fault.CRASH_WHILE_WRITING,
          Fault.PAUSE,
          Fault.NODE_CUT,
          Fault.ONE_WAY_CUT,
          Fault.SLOW_NODE,
          Fault.STORM,
          Fault.SLOW_DISK);

  private final SimulatedCluster nodes;
  private final World world;
  private final Nemesis nemesis;
  private final PowerFaults power;
  private final RandomDraws draws;
  private final Resender resender;

  /** Each has the disks of all nodes at one moment. */
  private final List<List<SimulatedDisk>> backups = new ArrayList<>();

  private LaneFaults lane;

  Disasters(SimulatedCluster nodes, Nemesis nemesis, PowerFaults power, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.nemesis = nemesis;
    this.power = power;
    this.draws = draws;
    resender = new Resender(nodes, draws.split());
    lane = new LaneFaults(nodes, power, draws);
  }

  void run() {
    backUp();
    Cancellable backingUp = world.loop().every(BACKUP_PERIOD_MICROS, this::backUp);
    for (int left = draws.pick(1, 1, 1, 2, 2, 3); left > 0; left--) {
      world.runFor(draws.roughly(200 * Micros.MILLI, 6 * Micros.SECOND));
      strikeAndRecover();
      lane = draws.oneIn(2) ? lane : new LaneFaults(nodes, power, draws);
    }
    backingUp.cancel();
    // Long enough for finals of new events and resends, unless the horizon makes that too dear.
    long tailMicros = world.layout().settings().recomputeMicros() + Micros.SECOND;
    world.runFor(tailMicros < 20 * Micros.SECOND ? tailMicros : 3 * Micros.SECOND);
    resender.stop();
  }

  private void backUp() {
    backups.add(world.machines().stream().map(machine -> machine.disk().snapshot()).toList());
  }

  private void strikeAndRecover() {
    Map<Integer, Harm> harms = drawHarms(drawVictims());
    List<Integer> survivors = members().stream().filter(node -> !harms.containsKey(node)).toList();
    List<Cancellable> lags = new ArrayList<>();
    for (int i = survivors.isEmpty() ? 0 : draws.below(4); i > 0; i--) {
      lags.add(holdBack(survivors));
      world.runFor(draws.roughly(100 * Micros.MILLI, 2 * Micros.SECOND));
    }
    Inventory.takeAll(nodes, 20 * Micros.MILLI);
    Map<Integer, Runnable> starts = strike(harms);
    lags.forEach(Cancellable::cancel);
    resender.resendNewest();

    List<Runnable> lateStarts = new ArrayList<>();
    for (var start : draws.shuffled(List.copyOf(starts.entrySet()))) {
      if (staysDown(requireNonNull(harms.get(start.getKey())))) {
        lateStarts.add(start.getValue());
      } else {
        world.runFor(draws.roughly(Micros.MILLI, 500 * Micros.MILLI));
        start.getValue().run();
      }
    }
    world.runFor(draws.roughly(300 * Micros.MILLI, 4 * Micros.SECOND));
    giveTheWord(harms.keySet(), DiskLoss.Declaration.ACCEPT_LOSS);
    lateStarts.forEach(Runnable::run);
    lane.awaitWhole();
    Inventory.takeAll(nodes, Micros.SECOND);
  }

  private static boolean staysDown(Harm harm) {
    return harm == Harm.DEAD || harm == Harm.MISLAID;
  }

  /** Always a majority of one lane's voters, so that no disaster is harmless. */
  private Set<Integer> drawVictims() {
    List<Integer> voters = draws.shuffled(lane.voters());
    Set<Integer> victims = new TreeSet<>(voters.subList(0, voters.size() / 2 + 1));
    switch (draws.below(8)) {
      case 0, 1 -> victims.addAll(voters);
      case 2 ->
          IntStream.of(world.layout().owners(draws.below(world.layout().partitions())))
              .forEach(victims::add);
      case 3 -> members().stream().filter(node -> draws.oneIn(2)).forEach(victims::add);
      case 4 -> victims.addAll(members());
      default -> {}
    }
    return victims;
  }

  private Map<Integer, Harm> drawHarms(Set<Integer> victims) {
    List<Harm> possible = draws.shuffled(List.of(Harm.values()));
    if (world.machine(0).disk().markFolder().isEmpty()) {
      possible.remove(Harm.REVERTED);
    }
    List<Harm> kinds = possible.subList(0, draws.pick(1, 1, 2, possible.size()));
    Map<Integer, Harm> harms = new TreeMap<>();
    victims.forEach(node -> harms.put(node, draws.pick(kinds)));
    // Running nodes need most regions to check their clocks, and every lane needs its voters.
    long down = harms.values().stream().filter(Disasters::staysDown).count();
    long running = members().size() - down;
    if (running < world.layout().settings().replicas() || running <= down) {
      harms.replaceAll((node, harm) -> staysDown(harm) ? Harm.EMPTIED : harm);
    }
    return harms;
  }

  /** A survivor misses the lanes' entries, or its feeds, or everything. */
  private Cancellable holdBack(List<Integer> survivors) {
    List<Integer> voters = survivors.stream().filter(lane.voters()::contains).toList();
    int node = draws.pick(voters.isEmpty() || draws.oneIn(3) ? survivors : voters);
    if (draws.oneIn(3)) {
      LOG.info("Node {} is cut off", node);
      return world.network().isolate(node);
    }
    MessageTopic topic = draws.pick(List.of(MessageTopic.LANE, MessageTopic.ROUTE));
    LOG.info("Node {} gets no more messages of {}", node, topic);
    return world.network().drop((from, to, message) -> to == node && message[0] == topic.code());
  }

  /** Returns what starts each node again. */
  private Map<Integer, Runnable> strike(Map<Integer, Harm> harms) {
    LOG.info("Disaster: {}. The voters are {}", harms, lane.voters());
    nodes.losses().strike();
    Map<Integer, Runnable> starts = new TreeMap<>();
    List<SimulatedDisk> common = anyBackup();
    boolean ofOneMoment = !draws.oneIn(3);
    harms.forEach(
        (node, harm) -> {
          starts.put(node, power.stop(SimulatedMachine::crash, node));
          nodes.allowances().damaged(node);
          SimulatedDisk disk = world.machine(node).disk();
          SimulatedDisk backup = (ofOneMoment ? common : anyBackup()).get(node);
          switch (harm) {
            case EMPTIED, DEAD -> disk.wipe();
            case RESTORED -> disk.restoreFiles(backup);
            case REVERTED -> disk.rollBackTo(backup);
            case MISLAID -> {}
          }
        });
    return starts;
  }

  /** Most often a recent one. */
  private List<SimulatedDisk> anyBackup() {
    return backups.get(backups.size() - (int) draws.roughly(1, backups.size() + 1));
  }

  private void giveTheWord(Set<Integer> named, DiskLoss.Declaration word) {
    List<Inventory> survivors = new ArrayList<>(Inventory.takeAll(nodes, 300 * Micros.MILLI));
    GoneCommand first = new GoneCommand(nodes, named, word);
    long calmAtMicros = world.nowMicros();
    for (int i = draws.pick(0, 0, 1, 2, 4); i > 0; i--) {
      world.runFor(draws.roughly(30 * Micros.MILLI, 2 * Micros.SECOND));
      long lastingMicros = draws.roughly(10 * Micros.MILLI, 3 * Micros.SECOND);
      int node = draws.pick(members());
      nemesis.strike(draws.pick(DURING_THE_COMMAND), node, lastingMicros);
      survivors.removeIf(one -> one.node() == node);
      calmAtMicros = Math.max(calmAtMicros, world.nowMicros() + lastingMicros);
    }
    GoneCommand last = first;
    if (draws.oneIn(3)) {
      world.runFor(draws.roughly(10 * Micros.MILLI, 2 * Micros.SECOND));
      if (draws.oneIn(2)) {
        first.cancel();
        world.runFor(draws.roughly(10 * Micros.MILLI, 2 * Micros.SECOND));
      }
      last = new GoneCommand(nodes, named, word);
    }
    world.runFor(Math.max(0, calmAtMicros - world.nowMicros()));
    last.awaitFinals();
    first.cancel();
    nodes.losses().accepted(survivors, List.of());
  }

  private List<Integer> members() {
    return IntStream.of(world.layout().members()).boxed().toList();
  }
}
