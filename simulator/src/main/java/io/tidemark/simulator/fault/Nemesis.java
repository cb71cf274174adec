package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.NetworkConditions;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Strikes the cluster with faults, and undoes each after a while. */
public final class Nemesis {
  private static final Logger LOG = LoggerFactory.getLogger(Nemesis.class);

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;
  private final PowerFaults power;
  private final DiskDamage damage;
  private final DiskTrouble trouble;
  private final ClockLies lies;
  private final List<Runnable> heals = new ArrayList<>();
  private final MemberOperators operators;
  private int strikes;
  private boolean healed;

  public Nemesis(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.draws = draws;
    power = new PowerFaults(world);
    damage = new DiskDamage(nodes, power, draws);
    trouble = new DiskTrouble(nodes, draws);
    lies = new ClockLies(nodes, draws);
    operators = new MemberOperators(nodes, power, draws);
  }

  public void strike(Fault fault, int node, long lastingMicros) {
    if (healed) {
      return;
    }
    LOG.info("{} strikes node {} for {} ms", fault, node, lastingMicros / Micros.MILLI);
    strikes++;
    Runnable undo = inflict(fault, world.machine(node));
    Runnable heal =
        () -> {
          LOG.info("{} of node {} is over", fault, node);
          undo.run();
          // By then a new process has synced whatever its start has changed.
          world
              .loop()
              .schedule(Micros.SECOND / 2, () -> nodes.replication().requireStillSynced(node));
        };
    healAfter(lastingMicros, heal);
  }

  /** No cure is left for after {@link #heal}, since some of them restart a node. */
  private void healAfter(long delayMicros, Runnable heal) {
    heals.add(heal);
    world
        .loop()
        .schedule(
            delayMicros,
            () -> {
              if (heals.remove(heal)) {
                heal.run();
              }
            });
  }

  /** Takes a copy of a disk that {@link Fault#OLD_DISK} may put back. */
  public void backUp(int node) {
    damage.backUp(node);
  }

  /** Runs the world until the sequence is over. */
  public void run(FaultSequence sequence) {
    LOG.info("{} begins", sequence);
    strikes++;
    switch (sequence) {
      case SUCCESSIVE_DISK_LOSSES -> new SuccessiveDiskLosses(nodes, power, damage, draws).run();
      case ONE_DISK_GONE -> new GoneDisks(nodes, power, damage, draws, this::heal).loseOne();
      case MOST_DISKS_GONE -> new GoneDisks(nodes, power, damage, draws, this::heal).loseMajority();
      case OWNERS_START_OVER -> new OwnersStartOver(nodes, power, damage, draws).run();
      case DISASTERS -> new Disasters(nodes, this, power, operators, draws).run();
      case NONE -> {}
    }
  }

  /**
   * Cuts the power of all nodes, and starts them again but for one, which stays away until healed.
   */
  public void restartAllBut(int missing) {
    strikes++;
    heals.add(new OneStaysAway(nodes, power, damage, draws).strike(missing));
  }

  /** Ends all faults, and calls off those that are still to come. */
  public void heal() {
    healed = true;
    while (!heals.isEmpty()) {
      heals.remove(0).run();
    }
  }

  public int strikes() {
    return strikes;
  }

  /** Returns what undoes it. */
  private Runnable inflict(Fault fault, SimulatedMachine machine) {
    int node = machine.node();
    int[] region = world.layout().nodesIn(world.layout().cluster().region(node));
    SimulatedDisk disk = machine.disk();
    return switch (fault) {
      case KILL -> power.stop(SimulatedMachine::kill, node);
      case CRASH -> power.stop(SimulatedMachine::crash, node);
      case CRASH_WHILE_WRITING -> trouble.cutPower(disk);
      case REGION_CRASH -> power.stop(SimulatedMachine::crash, region);
      case CLUSTER_CRASH -> crashCluster(node);
      case PAUSE -> apply(machine::pause, machine::resume);
      case BUSY_MACHINE ->
          vary(machine::setLateness, 300 * Micros.MILLI, SimulatedMachine.USUAL_LATENESS_MICROS);
      case STARVED_NODE ->
          machine.starve(
                  draws.roughly(50 * Micros.MILLI, Micros.SECOND),
                  draws.roughly(10 * Micros.MILLI, 300 * Micros.MILLI))
              ::cancel;
      case NODE_CUT -> world.network().isolate(node)::cancel;
      case REGION_CUT -> world.network().isolate(region)::cancel;
      case SPLIT ->
          world
                  .network()
                  .isolate(
                      Arrays.stream(world.layout().members()).filter(n -> draws.oneIn(2)).toArray())
              ::cancel;
      case LINK_CUT -> cutLink(node);
      case ONE_WAY_CUT -> cutOneWay(node);
      case SLOW_NODE -> vary(delay -> world.network().slow(node, delay), 2 * Micros.SECOND, 0);
      case STORM -> storm();
      case CONNECTION_RESETS ->
          world
                  .loop()
                  .every(
                      draws.roughly(50 * Micros.MILLI, 2 * Micros.SECOND),
                      () -> world.network().resetConnections(node))
              ::cancel;
      case SLOW_DISK -> vary(disk::setDelay, 2 * Micros.SECOND, SimulatedDisk.USUAL_DELAY_MICROS);
      case FULL_DISK -> apply(() -> disk.fill(draws.roughly(1, 1 << 26)), disk::repair);
      case ALL_DISKS_FULL -> trouble.fillAll();
      case HUNG_DISK -> trouble.hang(machine);
      case STALLED_WORKER -> trouble.stallWorker(machine);
      case READ_ERRORS -> trouble.failReads(machine);
      case FAILED_SYNC -> trouble.failSync(machine);
      case WIPED_DISK -> damage.wipe(node);
      case OLD_DISK -> damage.rollBack(node);
      case CORRUPT_DISK -> damage.corrupt(node);
      case ROTTING_DISK -> apply(() -> damage.rot(node), () -> {});

      case HARMED_JOURNAL ->
          apply(() -> new JournalHarm(nodes, damage, draws).strike(node), () -> {});
      case ADD_NODES -> operators.add();
      case REMOVE_NODES -> operators.remove(node);
      case CONFIGURE -> operators.configure();
      case NODE_CLOCK -> lies.tell(node);
      case REGION_CLOCKS -> lies.tell(region);
      case ALL_CLOCKS -> lies.tell(world.layout().members());
      case MOST_CLOCKS_LEAP ->
          lies.leap(
              Arrays.stream(world.layout().members())
                  .filter(n -> n != node || draws.oneIn(2))
                  .toArray());
      case SUSPENDED_MACHINE -> lies.suspend(machine);
      case COLLUDING_WITNESSES -> lies.collude(node);
      case SLEWED_CLOCK -> lies.slew(machine);
      case DAYS_PASS -> apply(lies::letDaysPass, () -> {});
      case FAST_STAND_IN -> standInFast(machine);
      case CHANGING_PARTNERS -> new AlternatingQuorums(world, damage, draws).start(node);
      case PLANNED_RESTART -> power.terminate(nodes, node);
      case PLANNED_REGION_RESTART -> power.terminate(nodes, region);
      case REPLACED_MACHINE -> new ReplacedMachine(nodes, damage, draws).start(node);
      case LOST_OWNERS -> new LostOwners(nodes, power, damage, draws).start();
      case SHORT_KEEP ->
          new LostOwners(nodes, power, damage, draws).keepLess(node, this::healAfter);
      case LOST_ARCHIVES -> new LostOwners(nodes, power, damage, draws).deleteArchives(node);
      case HARMED_HISTORY -> new HistoryHarm(nodes, damage, draws).strike(node);
      case ATTRITION -> new RollingHolderFailures(nodes, power, damage, draws).start(node);
    };
  }

  /** Half the time, one disk is lost with it. */
  private Runnable crashCluster(int node) {
    Runnable restart = power.stop(SimulatedMachine::crash, world.layout().members());
    if (draws.oneIn(2)) {
      LOG.info("Its disk is wiped too");
      damage.wipe(node).run();
    }
    return restart;
  }

  /** The home comes back while a holder whose clock is a little fast leads its lane. */
  private Runnable standInFast(SimulatedMachine home) {
    int[] holders = world.layout().holders(home.node());
    Runnable repair = lies.runSlightlyFast(holders[Math.min(1, holders.length - 1)]);
    home.pause();
    return () -> {
      home.resume();
      world.loop().schedule(2 * Micros.SECOND, repair);
    };
  }

  private Runnable cutLink(int node) {
    int peer = draws.pick(world.layout().holders(node));
    boolean out = !draws.oneIn(4);
    boolean back = !out || !draws.oneIn(3);
    LOG.info("The other end is node {}. Cut on the way out: {}; back: {}", peer, out, back);
    return world
            .network()
            .drop(
                (from, to, message) ->
                    (out && from == node && to == peer) || (back && from == peer && to == node))
        ::cancel;
  }

  private Runnable cutOneWay(int node) {
    boolean deaf = draws.oneIn(2);
    int peer = draws.oneIn(2) ? -1 : draws.pick(world.layout().holders(node));
    LOG.info("It can't {} {}", deaf ? "hear" : "reach", peer < 0 ? "anyone" : peer);
    return world
            .network()
            .drop(
                (from, to, message) ->
                    (deaf ? to : from) == node && (peer < 0 || (deaf ? from : to) == peer))
        ::cancel;
  }

  private Runnable storm() {
    NetworkConditions conditions =
        new NetworkConditions(
            false,
            draws.roughly(Micros.MILLI, 200 * Micros.MILLI),
            draws.pick(0, 1, 5, 20, 50) / 100.0,
            draws.pick(0, 5, 30) / 100.0,
            draws.pick(0, 1, 10) / 100.0,
            draws.roughly(100 * Micros.MILLI, 8 * Micros.SECOND));
    LOG.info("{}", conditions);
    world.network().setConditions(conditions);
    return () -> world.network().setConditions(NetworkConditions.CALM);
  }

  private Runnable vary(LongConsumer setting, long worstMicros, long usualMicros) {
    long micros = draws.roughly(worstMicros / 100, worstMicros);
    LOG.info("It is up to {} ms late", micros / Micros.MILLI);
    setting.accept(micros);
    return () -> setting.accept(usualMicros);
  }

  private static Runnable apply(Runnable fault, Runnable undo) {
    fault.run();
    return undo;
  }
}
