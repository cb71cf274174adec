package io.tidemark.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.MessageTopic;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.simulator.check.ChangeChecker;
import io.tidemark.simulator.check.Inventory;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.Resender;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 *   <li>The operator adopts the folders that were only moved, and accepts the loss of the rest. The
 *       command may die or run twice, and nodes fail meanwhile. The next disaster may come first.
 *   <li>Finals must flow, and every owner is asked for every window again.
 * </ol>
 *
 * A cluster that is large enough then has some nodes {@linkplain GivenUpInACut given up in a cut}.
 */
final class Disasters {
  /** What becomes of one disk. */
  private enum Harm {
    EMPTIED,
    /** A backup's files are copied into its folder. */
    RESTORED,
    /** It goes back to a block snapshot, while the device of its {@code mark_dir} does not. */
    REVERTED,
    /** Some bytes of its journal are flipped. */
    DAMAGED,
    /** Its files are copied while its node is stopped, so nothing is lost. */
    MOVED,
    /** Its machine stays down until it has been given up. It is then removed, or starts empty. */
    DEAD,
    /** The same, but it starts with all that it had. */
    MISLAID;

    boolean staysDown() {
      return this == DEAD || this == MISLAID;
    }
  }

  static final List<Fault> DURING_A_COMMAND =
      List.of(
          Fault.KILL,
          Fault.CRASH,
          Fault.CRASH_WHILE_WRITING,
          Fault.PAUSE,
          Fault.NODE_CUT,
          Fault.ONE_WAY_CUT,
          Fault.SLOW_NODE,
          Fault.STORM,
          Fault.SLOW_DISK,
          Fault.FULL_DISK,
          Fault.READ_ERRORS,
          Fault.PLANNED_RESTART);

  private static final Logger LOG = LoggerFactory.getLogger(Disasters.class);
  private static final long BACKUP_PERIOD_MICROS = 1_300 * Micros.MILLI;

  private final SimulatedCluster nodes;
  private final World world;
  private final Nemesis nemesis;
  private final PowerFaults power;
  private final MemberOperators operators;
  private final RandomDraws draws;
  private final Resender resender;
  private final Backups backups;

  /** The disks that were lost since finals last flowed, and the folders that were moved. */
  private final Set<Integer> lost = new TreeSet<>();

  private final Set<Integer> moved = new TreeSet<>();

  /** The disks that the last disaster has emptied. */
  private final Set<Integer> emptied = new TreeSet<>();

  /** What starts each node that is still down. */
  private final Map<Integer, Runnable> down = new TreeMap<>();

  private LaneFaults lane;
  private boolean hasGivenWord;

  Disasters(
      SimulatedCluster nodes,
      Nemesis nemesis,
      PowerFaults power,
      MemberOperators operators,
      RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.nemesis = nemesis;
    this.power = power;
    this.operators = operators;
    this.draws = draws;
    resender = new Resender(nodes, draws.split());
    backups = new Backups(world, draws.split());
    lane = new LaneFaults(nodes, power, draws);
  }

  void run() {
    backups.take();
    world.loop().every(Micros.SECOND, this::emptyFoldersThatAskForIt);
    Cancellable backingUp = world.loop().every(BACKUP_PERIOD_MICROS, backups::take);
    for (int left = draws.pick(1, 1, 2, 2, 3); left > 0; left--) {
      if (lost.isEmpty() && moved.isEmpty()) {
        passTime();
      }
      strike();
      Cancellable adopting = world.loop().every(Micros.SECOND / 2, this::adoptMoved);
      world.runFor(draws.roughly(300 * Micros.MILLI, 4 * Micros.SECOND));
      if (left > 1 && !lost.isEmpty() && draws.oneIn(3)) {
        GoneCommand command = acceptLoss();
        world.runFor(draws.roughly(100 * Micros.MILLI, 3 * Micros.SECOND));
        command.cancel();
        // It may have made a record, and the next disaster may stop any node that it relied on.
        nodes.losses().accepted(List.of(), List.of());
      } else {
        recover();
      }
      adopting.cancel();
    }
    backingUp.cancel();
    new GivenUpInACut(nodes, nemesis, power, draws).run();
    // Long enough for finals of new events and resends, unless the horizon makes that too dear.
    long tailMicros = world.layout().settings().recomputeMicros() + 3 * Micros.SECOND;
    world.runFor(tailMicros < 20 * Micros.SECOND ? tailMicros : 3 * Micros.SECOND);
    resender.stop();
    Inventory.takeAll(nodes, Micros.SECOND);
  }

  private void passTime() {
    if (draws.oneIn(10) && members().size() < 7) {
      changeMembers(operators.add());
    }
    // Now and then for so long that the oldest events are left only in archives.
    world.runFor(
        draws.roughly(200 * Micros.MILLI, 4 * Micros.SECOND)
            + (draws.oneIn(5) ? 15 * Micros.SECOND : 0));
    if (draws.oneIn(8)) {
      beginChangeOfMembers();
    }
    lane = draws.oneIn(2) ? lane : new LaneFaults(nodes, power, draws);
  }

  /** The disaster comes before it has ended. */
  private void beginChangeOfMembers() {
    boolean adds = members().size() <= world.layout().holdersPerLane() || draws.oneIn(2);
    if (draws.oneIn(3)) {
      awaitVerdict(operators.insist(ConfigurationDraw.of(world.layout(), draws)));
    } else {
      awaitVerdict(adds ? operators.add() : operators.remove(draws.pick(members())));
    }
    world.runFor(draws.roughly(10 * Micros.MILLI, 3 * Micros.SECOND));
  }

  private boolean areMembersChanging() {
    return world.layout().nodes(MemberState.ACTIVE).length < members().size();
  }

  /**
   * The world has one list of members, so no change may be lost with the only nodes that know it.
   */
  private void awaitOneListOfMembers() {
    for (int version = -1; version != world.layout().version(); ) {
      version = world.layout().version();
      lane.await(
          () ->
              members().stream()
                  .map(world::machine)
                  .filter(SimulatedMachine::isUp)
                  .allMatch(
                      machine -> machine.host().layout().version() == world.layout().version()),
          5 * Micros.SECOND);
      world.runFor(20 * Micros.MILLI);
    }
  }

  private void strike() {
    if (areMembersChanging()) {
      awaitOneListOfMembers();
    }
    Set<Integer> victims = drawVictims();
    List<Integer> survivors = members().stream().filter(node -> !victims.contains(node)).toList();
    List<Cancellable> lags = new ArrayList<>();
    for (int i =
            survivors.isEmpty() || !lost.isEmpty() || areMembersChanging() ? 0 : draws.below(4);
        i > 0;
        i--) {
      lags.add(holdBack(survivors));
      world.runFor(draws.roughly(100 * Micros.MILLI, 2 * Micros.SECOND));
    }
    if (!areMembersChanging()) {
      Inventory.takeAll(nodes, 20 * Micros.MILLI);
    }
    Map<Integer, Harm> harms = drawHarms(victims);
    harm(harms);
    // A removed node that still runs may yet hand on the identity, but has nothing else to give.
    boolean needsBackups = !backups.hasAnyToTake();
    lags.forEach(Cancellable::cancel);
    resender.resendNewest();
    startAgain(harms);
    if (needsBackups) {
      world.runFor(draws.roughly(Micros.SECOND, 6 * Micros.SECOND));
      Promise.FOUNDED_ONLY_ON_REQUEST.require(
          members().stream().noneMatch(node -> nodes.notReady(node).isEmpty()),
          "emptied nodes are ready");
      backups.discardThoseOfOtherMembers();
      members().forEach(node -> harms.put(node, Harm.RESTORED));
      harm(harms);
      startAgain(harms);
    }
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
    victims.addAll(down.keySet());
    victims.retainAll(members());
    if (victims.size() < 2) {
      throw new IllegalStateException("The disaster finds nothing to harm among " + voters);
    }
    return victims;
  }

  private Map<Integer, Harm> drawHarms(Set<Integer> victims) {
    List<Harm> kinds =
        draws
            .shuffled(List.of(Harm.values()))
            .subList(0, draws.pick(1, 1, 2, Harm.values().length));
    Map<Integer, Harm> harms = new TreeMap<>();
    victims.forEach(
        node -> harms.put(node, down.containsKey(node) ? Harm.DEAD : draws.pick(kinds)));
    // Running nodes need most regions to check their clocks, and every lane needs its voters.
    long absent = harms.values().stream().filter(Harm::staysDown).count();
    long running = members().size() - absent;
    boolean needsAll = running < world.layout().holdersPerLane() || running <= absent;
    boolean noneIsSpared =
        members().stream()
            .allMatch(
                node ->
                    victims.contains(node)
                        || lost.contains(node)
                        || nodes.changes().isUnheardJoiner(node));
    if (noneIsSpared) {
      backups.discardThoseOfOtherMembers();
    }
    harms.replaceAll(
        (node, harm) -> {
          if (harm == Harm.REVERTED && world.machine(node).disk().markFolder().isEmpty()) {
            return Harm.RESTORED;
          } else if (harm == Harm.DAMAGED && journalOf(node).isEmpty()) {
            return Harm.EMPTIED;
          }
          return harm.staysDown() && (needsAll || noneIsSpared) ? Harm.EMPTIED : harm;
        });
    return harms;
  }

  /** A survivor misses the lanes' entries, or its feeds, or all. The first two come much later. */
  private Cancellable holdBack(List<Integer> survivors) {
    List<Integer> voters = survivors.stream().filter(lane.voters()::contains).toList();
    int node = draws.pick(voters.isEmpty() || draws.oneIn(3) ? survivors : voters);
    if (draws.oneIn(4)) {
      LOG.info("Node {} is cut off", node);
      return world.network().isolate(node);
    }
    MessageTopic topic = draws.pick(List.of(MessageTopic.LANE, MessageTopic.ROUTE));
    LOG.info("Node {} gets no more messages of {}", node, topic);
    HeldMessages held = new HeldMessages(nodes, node, topic);
    return () -> {
      held.stopHolding();
      world.loop().schedule(draws.between(Micros.SECOND, 10 * Micros.SECOND), held::deliver);
    };
  }

  private void harm(Map<Integer, Harm> harms) {
    LOG.info("Disaster: {}. The voters are {}", harms, lane.voters());
    backups.discardThoseWith(nodes.changes()::isGivenUp);
    emptied.clear();
    harms.keySet().stream().filter(node -> harms.get(node) == Harm.EMPTIED).forEach(emptied::add);
    Backups.Backup common = backups.any();
    boolean ofOneMoment = !draws.oneIn(3);
    harms.forEach(
        (node, harm) -> {
          down.computeIfAbsent(node, running -> power.stop(SimulatedMachine::crash, node));
          nodes.allowances().damaged(node);
          moved.remove(node);
          (harm == Harm.MOVED && !lost.contains(node) ? moved : lost).add(node);
          SimulatedDisk disk = world.machine(node).disk();
          Backups.Backup backup = ofOneMoment ? common : backups.any();
          if (harm == Harm.RESTORED || harm == Harm.REVERTED) {
            LOG.info("Node {} gets {}", node, backup);
            nodes.losses().restore(node);
          }
          switch (harm) {
            case EMPTIED, DEAD -> disk.wipe();
            case RESTORED -> disk.restoreFiles(backup.of(node));
            case REVERTED -> {
              disk.rollBackTo(backup.of(node));
              nodes.losses().revert(backup.of(node));
            }
            case MOVED -> disk.restoreFiles(disk.snapshot());
            case DAMAGED -> damageJournal(node, disk);
            case MISLAID -> nodes.allowances().mislaid(node);
          }
        });
    if (!lost.isEmpty()) {
      nodes.losses().strike();
    }
    harms.forEach(
        (node, harm) -> {
          if (nodes.allowances().mayHaveLostEntries()
              && (harm == Harm.RESTORED || harm == Harm.REVERTED || harm == Harm.MOVED)) {
            nodes.allowances().copied(node);
          }
        });
  }

  /** Empty on a node that has never run. */
  private List<String> journalOf(int node) {
    SimulatedDisk disk = world.machine(node).disk();
    return disk.paths().stream()
        .filter(path -> path.endsWith(".log") && disk.size(path) > 0)
        .toList();
  }

  private void damageJournal(int node, SimulatedDisk disk) {
    List<String> logs = journalOf(node);
    nodes.allowances().corrupted(node);
    for (int i = draws.pick(1, 2, 10); i > 0; i--) {
      String path = draws.pick(logs);
      disk.corrupt(path, disk.size(path) - draws.roughly(1, disk.size(path)));
    }
  }

  private void startAgain(Map<Integer, Harm> harms) {
    for (Map.Entry<Integer, Harm> victim : draws.shuffled(List.copyOf(harms.entrySet()))) {
      if (!victim.getValue().staysDown()) {
        world.runFor(draws.roughly(Micros.MILLI, 500 * Micros.MILLI));
        requireNonNull(down.remove(victim.getKey())).run();
      }
    }
  }

  /** A node that shows no code is catching up by itself, or has not yet heard enough. */
  private void adoptMoved() {
    for (int node : moved) {
      nodes.call(
          node,
          service ->
              Optional.ofNullable(service.status().adoptCode())
                  .ifPresent(
                      code ->
                          service.adopt(
                              code, refusal -> LOG.info("Adopted, unless: {}", refusal))));
    }
  }

  /** A disk may come back with a statement that the cluster has gone on without. */
  private void emptyFoldersThatAskForIt() {
    for (int node : nodes.changes().hasLostAny() ? members() : List.<Integer>of()) {
      SimulatedMachine machine = world.machine(node);
      if (machine.isUp()
          && nodes.changes().isGivenUp(machine.host().layout())
          && nodes.notReady(node).stream().anyMatch(why -> why.endsWith("start it empty."))) {
        LOG.info("An operator empties the folder of node {}", node);
        Runnable start = power.stop(SimulatedMachine::kill, node);
        nodes.allowances().damaged(node);
        machine.disk().wipe();
        start.run();
      }
    }
  }

  private GoneCommand acceptLoss() {
    hasGivenWord = true;
    if (draws.oneIn(2)) {
      world.loop().schedule(draws.roughly(100 * Micros.MILLI, 3 * Micros.SECOND), backups::take);
    }
    lost.retainAll(members());
    return new GoneCommand(nodes, lost, DiskLoss.Declaration.ACCEPT_LOSS);
  }

  private void recover() {
    if (lost.isEmpty()) {
      Promise.RECOVERY.require(lane.awaitWhole(), "the moved nodes %s are not whole", moved);
    } else {
      acceptLossAmidFaults();
    }
    if (lost.containsAll(members())) {
      backups.startOver();
    }
    if (!down.isEmpty() && !areMembersChanging() && draws.oneIn(3)) {
      changeMembers(operators.insist(new MemberChange.Leave(List.copyOf(down.keySet()))));
    }
    down.values().forEach(Runnable::run);
    down.clear();
    lost.clear();
    moved.clear();
    if (!draws.oneIn(3)) {
      lane.awaitWhole();
    }
    Inventory.takeAll(nodes, Micros.SECOND);
  }

  private void acceptLossAmidFaults() {
    Optional<Integer> unmounted = loseAMount();
    List<Inventory> survivors = new ArrayList<>(Inventory.takeAll(nodes, 300 * Micros.MILLI));
    // A backup may have what an earlier word has given up.
    survivors.removeIf(one -> hasGivenWord && lost.contains(one.node()));
    GoneCommand first = acceptLoss();
    unmounted.ifPresent(this::mendMount);
    survivors.removeIf(one -> unmounted.equals(Optional.of(one.node())));
    long calmAtMicros = world.nowMicros();
    for (int i = draws.pick(0, 0, 1, 2, 4); i > 0; i--) {
      world.runFor(draws.roughly(30 * Micros.MILLI, 2 * Micros.SECOND));
      long lastingMicros = draws.roughly(10 * Micros.MILLI, 3 * Micros.SECOND);
      int node = draws.pick(members().stream().filter(one -> !down.containsKey(one)).toList());
      nemesis.strike(draws.pick(DURING_A_COMMAND), node, lastingMicros);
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
      last = acceptLoss();
    }
    world.runFor(Math.max(0, calmAtMicros - world.nowMicros()));
    last.awaitFinals();
    first.cancel();
    nodes.losses().accepted(survivors, List.of());
  }

  /** Before the first word, an emptied node may come up without the cold store's mount. */
  private Optional<Integer> loseAMount() {
    boolean isInUse =
        world.store().objects().keySet().stream().anyMatch(name -> name.contains("/manifests/"));
    Optional<Integer> node =
        emptied.stream()
            .filter(one -> isInUse && !hasGivenWord && members().contains(one))
            .filter(one -> world.machine(one).isUp())
            .findFirst()
            .filter(one -> draws.oneIn(2));
    node.ifPresent(one -> restartOn(one, new SimulatedStore(one)));
    return node;
  }

  private void mendMount(int node) {
    world.runFor(draws.roughly(Micros.SECOND, 12 * Micros.SECOND));
    nodes.call(
        node,
        one ->
            Promise.STORE_AGREED.require(
                one.lossRecords().agreed().isEmpty(),
                "a loss was recorded while node %d had no mount",
                node));
    restartOn(node, world.store());
  }

  private void restartOn(int node, SimulatedStore store) {
    LOG.info(
        "Node {} restarts with {}", node, store.equals(world.store()) ? "its mount" : "no mount");
    Runnable start = power.stop(SimulatedMachine::kill, node);
    world.machine(node).setStore(store);
    start.run();
  }

  /** Waits until a change that was asked for has been carried out, or has been refused. */
  private void changeMembers(Runnable stopAsking) {
    awaitVerdict(stopAsking);
    Promise.RECOVERY.require(
        lane.await(() -> !areMembersChanging(), 30 * Micros.SECOND),
        "waited 30 s for a change of members");
    world.runFor(Micros.SECOND);
  }

  private void awaitVerdict(Runnable stopAsking) {
    int before = ChangeChecker.changesOfMembers(world.layout());
    lane.await(() -> ChangeChecker.changesOfMembers(world.layout()) > before, 6 * Micros.SECOND);
    stopAsking.run();
  }

  private List<Integer> members() {
    return IntStream.of(world.layout().members()).boxed().toList();
  }
}
