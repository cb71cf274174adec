package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.SimulatedDisk;
import io.tidemark.simulator.world.Weather;
import io.tidemark.simulator.world.World;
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

  private final Fleet fleet;
  private final World world;
  private final Dice dice;
  private final Power power;
  private final DiskDamage damage;
  private final DiskTrouble trouble;
  private final ClockLies lies;
  private final List<Runnable> cures = new ArrayList<>();
  private final Operators operators;
  private int strikes;
  private boolean healed;

  public Nemesis(Fleet fleet, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.dice = dice;
    power = new Power(world);
    damage = new DiskDamage(fleet, power, dice);
    trouble = new DiskTrouble(fleet, dice);
    lies = new ClockLies(fleet, dice);
    operators = new Operators(fleet, power, dice);
  }

  public void strike(Fault fault, int node, long lasting) {
    if (healed) {
      return;
    }
    LOG.info("{} strikes node {} for {} ms", fault, node, lasting / Micros.MILLI);
    strikes++;
    Runnable undo = inflict(fault, world.machine(node));
    Runnable cure =
        () -> {
          LOG.info("{} of node {} is over", fault, node);
          undo.run();
        };
    cureAfter(lasting, cure);
  }

  /** No cure is left for after {@link #heal}, since some of them restart a node. */
  private void cureAfter(long delayMicros, Runnable cure) {
    cures.add(cure);
    world
        .loop()
        .schedule(
            delayMicros,
            () -> {
              if (cures.remove(cure)) {
                cure.run();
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
      case SUCCESSIVE_DISK_LOSSES -> new SuccessiveDiskLosses(fleet, power, damage, dice).run();
      case ONE_DISK_GONE -> new GoneDisks(fleet, power, damage, dice, this::heal).loseOne();
      case MOST_DISKS_GONE -> new GoneDisks(fleet, power, damage, dice, this::heal).loseMajority();
      case NONE -> {}
    }
  }

  /** Ends all faults, and calls off those that are still to come. */
  public void heal() {
    healed = true;
    while (!cures.isEmpty()) {
      cures.remove(0).run();
    }
  }

  public int strikes() {
    return strikes;
  }

  /** Returns what undoes it. */
  private Runnable inflict(Fault fault, Machine machine) {
    int node = machine.node();
    int[] region = world.layout().nodesIn(world.layout().cluster().region(node));
    SimulatedDisk disk = machine.disk();
    return switch (fault) {
      case KILL -> power.stop(Machine::kill, node);
      case CRASH -> power.stop(Machine::crash, node);
      case CRASH_WHILE_WRITING -> apply(() -> disk.cutPowerAtChange(1 + dice.below(6)), disk::mend);
      case REGION_CRASH -> power.stop(Machine::crash, region);
      case CLUSTER_CRASH -> crashCluster(node);
      case PAUSE -> apply(machine::pause, machine::resume);
      case BUSY_MACHINE -> vary(machine::setLateness, 300 * Micros.MILLI, Machine.USUAL_LATENESS);
      case NODE_CUT -> world.network().isolate(node)::cancel;
      case REGION_CUT -> world.network().isolate(region)::cancel;
      case SPLIT ->
          world
                  .network()
                  .isolate(
                      Arrays.stream(world.layout().members()).filter(n -> dice.oneIn(2)).toArray())
              ::cancel;
      case LINK_CUT -> cutLink(node);
      case ONE_WAY_CUT -> cutOneWay(node);
      case SLOW_NODE -> vary(delay -> world.network().slow(node, delay), 2 * Micros.SECOND, 0);
      case STORM -> storm();
      case CONNECTION_RESETS ->
          world
                  .loop()
                  .every(
                      dice.roughly(50 * Micros.MILLI, 2 * Micros.SECOND),
                      () -> world.network().resetConnections(node))
              ::cancel;
      case SLOW_DISK -> vary(disk::setDelay, 2 * Micros.SECOND, SimulatedDisk.USUAL_DELAY);
      case FULL_DISK -> apply(() -> disk.fill(dice.roughly(1, 1 << 26)), disk::mend);
      case ALL_DISKS_FULL -> trouble.fillAll();
      case HUNG_DISK -> trouble.hang(machine);
      case READ_ERRORS -> trouble.failReads(machine);
      case FAILED_SYNC -> trouble.failSync(machine);
      case WIPED_DISK -> damage.wipe(node);
      case OLD_DISK -> damage.rollBack(node);
      case CORRUPT_DISK -> damage.corrupt(node);
      case ROTTING_DISK -> apply(() -> damage.rot(node), () -> {});

      case ADD_NODES -> operators.add();
      case REMOVE_NODES -> operators.remove(node);
      case NODE_CLOCK -> lies.tell(node);
      case REGION_CLOCKS -> lies.tell(region);
      case ALL_CLOCKS -> lies.tell(world.layout().members());
      case MOST_CLOCKS_LEAP ->
          lies.leap(
              Arrays.stream(world.layout().members())
                  .filter(n -> n != node || dice.oneIn(2))
                  .toArray());
      case SUSPENDED_MACHINE -> lies.suspend(machine);
      case COLLUDING_WITNESSES -> lies.collude(node);
      case SLEWED_CLOCK -> lies.slew(machine);
      case DAYS_PASS -> apply(lies::letDaysPass, () -> {});
      case FAST_STAND_IN -> standInFast(machine);
      case CHANGING_PARTNERS -> new ChangingPartners(world, damage, dice).start(node);
      case PLANNED_RESTART -> power.terminate(fleet, node);
      case PLANNED_REGION_RESTART -> power.terminate(fleet, region);
      case REPLACED_MACHINE -> new ReplacedMachine(fleet, damage, dice).start(node);
      case LOST_OWNERS -> new LostOwners(fleet, power, damage, dice).start();
      case SHORT_KEEP -> new LostOwners(fleet, power, damage, dice).keepLess(node, this::cureAfter);
      case LOST_ARCHIVES -> new LostOwners(fleet, power, damage, dice).deleteArchives(node);
      case ATTRITION -> new Attrition(fleet, power, damage, dice).start(node);
    };
  }

  /** Half the time, one disk is lost with it. */
  private Runnable crashCluster(int node) {
    Runnable restart = power.stop(Machine::crash, world.layout().members());
    if (dice.oneIn(2)) {
      LOG.info("Its disk is wiped too");
      damage.wipe(node).run();
    }
    return restart;
  }

  /** The home comes back while a holder whose clock is a little fast leads its lane. */
  private Runnable standInFast(Machine home) {
    int[] holders = world.layout().holders(home.node());
    Runnable mend = lies.runSlightlyFast(holders[Math.min(1, holders.length - 1)]);
    home.pause();
    return () -> {
      home.resume();
      world.loop().schedule(2 * Micros.SECOND, mend);
    };
  }

  private Runnable cutLink(int node) {
    int peer = dice.pick(world.layout().holders(node));
    boolean out = !dice.oneIn(4);
    boolean back = !out || !dice.oneIn(3);
    LOG.info("The other end is node {}. Cut on the way out: {}; back: {}", peer, out, back);
    return world
            .network()
            .drop(
                (from, to, message) ->
                    out && from == node && to == peer || back && from == peer && to == node)
        ::cancel;
  }

  private Runnable cutOneWay(int node) {
    boolean deaf = dice.oneIn(2);
    int peer = dice.oneIn(2) ? -1 : dice.pick(world.layout().holders(node));
    LOG.info("It can't {} {}", deaf ? "hear" : "reach", peer < 0 ? "anyone" : peer);
    return world
            .network()
            .drop(
                (from, to, message) ->
                    (deaf ? to : from) == node && (peer < 0 || (deaf ? from : to) == peer))
        ::cancel;
  }

  private Runnable storm() {
    Weather weather =
        new Weather(
            false,
            dice.roughly(Micros.MILLI, 200 * Micros.MILLI),
            dice.pick(0, 1, 5, 20, 50) / 100.0,
            dice.pick(0, 5, 30) / 100.0,
            dice.pick(0, 1, 10) / 100.0,
            dice.roughly(100 * Micros.MILLI, 8 * Micros.SECOND));
    LOG.info("{}", weather);
    world.network().setWeather(weather);
    return () -> world.network().setWeather(Weather.CALM);
  }

  private Runnable vary(LongConsumer setting, long worst, long usual) {
    long micros = dice.roughly(worst / 100, worst);
    LOG.info("It is up to {} ms late", micros / Micros.MILLI);
    setting.accept(micros);
    return () -> setting.accept(usual);
  }

  private static Runnable apply(Runnable fault, Runnable undo) {
    fault.run();
    return undo;
  }
}
