package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.host.SimulatedClock;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.check.SimulatedGateway;
import io.tidemark.simulator.fault.GatewayFault;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.Hiccups;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedNetwork;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The one thing that goes wrong in an otherwise calm run, so that its cost can be measured. */
enum MeasuredFault {
  /** The process dies, and its machine refuses connections. */
  KILL,
  /** The node gets SIGTERM, and hands its work over before it exits. */
  SHUTDOWN,
  POWER_CUT,
  PAUSE,
  /** All that the node sends takes 200 ms longer. */
  SLOW,
  /** Each of the disk's jobs takes up to a second. */
  SLOW_DISK,
  /**
   * The same, also for the next holders of the node's lane, so that every quorum has such a disk.
   */
  SLOW_QUORUM,
  ALL_DISKS_SLOW,
  /** The process stands still for 200 of every 220 ms. */
  STARVED,
  ALL_STARVED,
  /** Nothing fails, but every process has its collector's pauses. */
  COLLECTIONS,
  /** The same, and one machine in each region is half as fast and loses half of its time. */
  SLUGGISH,
  ALL_SLUGGISH,
  /** Nothing fails, but all machines also lose time to other tenants, as in a busy cloud. */
  NOISY_NEIGHBOURS,
  /** Each node loses more time as it does more, some far more than others. Use {@code --load}. */
  CROWDED_HOSTS,
  /** The disk has 200 MB free. */
  NEARLY_FULL_DISK,
  /** The process dies, and starts again with an empty disk. */
  WIPE,
  /** The process dies, and starts again with its disk as it was 10 s earlier. */
  ROLLBACK,
  /** The node's clock is 3 s ahead. */
  CLOCK_JUMP,
  CLOCK_FREEZE,
  /** The node's clock runs a tenth too slowly. */
  CLOCK_DRIFT,
  /** The node's clock declares 200 ms either way. */
  CLOCK_WIDEN,
  REGION_CUT,
  /** A region is cut off node by node, within a second and a half, as test networks do it. */
  GRADUAL_CUT,
  /** No node fails, but 0.05% of all packets are lost, and TCP sends them again. */
  PACKET_LOSS,
  REGION_KILL,
  /** The node and the next holder of its lane die. This and the next four need five holders. */
  TWO_KILLED,
  TWO_PAUSED,
  /** All that those two send takes 500 ms longer. */
  TWO_SLOW,
  /** The node's region loses power, and so does the nearest holder of its lane elsewhere. */
  REGION_AND_NODE,
  /** The node's region is cut off, and so is that holder's. */
  TWO_REGIONS,
  /** A region is killed, and then one node in each of four other regions, 12 s apart. */
  ATTRITION,
  /** Eight nodes join at once. They stay when the strike is over. */
  ADD_NODES,
  /** Nothing fails, but the node gets no events. */
  NO_PRODUCERS,
  /** A third of the gateways die. This and the rest need {@code --gateways}. */
  GATEWAYS_KILLED,
  GATEWAYS_POWER_CUT,
  GATEWAYS_SHUTDOWN,
  GATEWAYS_PAUSED,
  /** Each of that third stands still for up to 80 ms, and then runs for 20. */
  GATEWAYS_STARVED,
  GATEWAYS_CUT,
  GATEWAYS_SLOW,
  /** A twelfth of the gateways have clocks that jump, freeze, drift, or are tight and wrong. */
  GATEWAY_CLOCKS;

  private static final long SLOWNESS_MICROS = 200 * Micros.MILLI;
  private static final long SLOWNESS_OF_TWO_MICROS = 500 * Micros.MILLI;
  private static final long SLOW_DISK_MICROS = Micros.SECOND;
  private static final long STOPPED_MICROS = 200 * Micros.MILLI;
  private static final long RUNNING_MICROS = 20 * Micros.MILLI;
  private static final long NEARLY_FULL_BYTES = 200 << 20;
  private static final long BACKUP_AGE_MICROS = 10 * Micros.SECOND;
  private static final long JUMP_MICROS = 3 * Micros.SECOND;
  private static final int DRIFT_PPM = -100_000;
  private static final long WIDE_BOUND_MICROS = 200 * Micros.MILLI;
  private static final double LOST_SHARE = 0.0005;
  private static final int FURTHER_LOSSES = 4;
  private static final long LOSS_GAP_MICROS = 12 * Micros.SECOND;
  private static final long GRADUAL_CUT_MICROS = 1_500 * Micros.MILLI;
  private static final int JOINERS = 8;

  /** Returns what ends the fault. All nodes that are down then start at once. */
  Runnable begin(SimulatedCluster nodes, int victim) {
    World world = nodes.world();
    SimulatedMachine machine = world.machine(victim);
    SimulatedNetwork network = world.network();
    int[] region = world.layout().nodesIn(world.layout().cluster().region(victim));
    Layout layout = world.layout();
    IntStream hit = IntStream.of(layout.members()).filter(node -> hits(layout, victim, node));
    switch (this) {
      case TWO_KILLED -> hit.mapToObj(world::machine).forEach(SimulatedMachine::kill);
      case TWO_PAUSED -> hit.mapToObj(world::machine).forEach(SimulatedMachine::pause);
      case TWO_SLOW -> hit.forEach(node -> network.slowSending(node, SLOWNESS_OF_TWO_MICROS));
      case REGION_AND_NODE -> hit.mapToObj(world::machine).forEach(SimulatedMachine::crash);
      case TWO_REGIONS -> network.isolate(hit.toArray());
      case KILL -> machine.kill();
      case SHUTDOWN -> nodes.shutDown(machine);
      case POWER_CUT -> machine.crash();
      case PAUSE -> machine.pause();
      case SLOW -> network.slowSending(victim, SLOWNESS_MICROS);
      case SLOW_DISK, SLOW_QUORUM, ALL_DISKS_SLOW -> {
        List<SimulatedDisk> disks = troubled(world, victim).map(SimulatedMachine::disk).toList();
        disks.forEach(disk -> disk.setDelay(SLOW_DISK_MICROS));
        return () -> disks.forEach(disk -> disk.setDelay(SimulatedDisk.USUAL_DELAY_MICROS));
      }
      case STARVED, ALL_STARVED -> {
        List<Cancellable> cures =
            troubled(world, victim).map(one -> one.starve(STOPPED_MICROS, RUNNING_MICROS)).toList();
        return () -> cures.forEach(Cancellable::cancel);
      }
      case COLLECTIONS, SLUGGISH, ALL_SLUGGISH -> {
        return makeSluggish(world, troubled(world, victim).toList());
      }
      case NOISY_NEIGHBOURS -> {
        List<Hiccups> hiccups =
            Stream.concat(
                    world.machines().stream(),
                    nodes.gateways().stream().map(SimulatedGateway::machine))
                .flatMap(one -> Stream.of(Hiccups.collections(one), Hiccups.neighbours(one)))
                .toList();
        return () -> hiccups.forEach(Hiccups::cancel);
      }
      case CROWDED_HOSTS -> {
        List<Hiccups> hiccups = world.machines().stream().map(Hiccups::crowdedHost).toList();
        return () -> {
          hiccups.forEach(Hiccups::cancel);
          world.machines().forEach(one -> one.disk().setDelay(SimulatedDisk.USUAL_DELAY_MICROS));
        };
      }
      case NEARLY_FULL_DISK -> {
        machine.disk().fill(NEARLY_FULL_BYTES);
        return machine.disk()::repair;
      }
      case WIPE -> damage(nodes, machine, SimulatedDisk::wipe);
      case ROLLBACK -> {
        SimulatedDisk backup = machine.disk().snapshot();
        world.runFor(BACKUP_AGE_MICROS);
        damage(nodes, machine, disk -> disk.rollBackTo(backup));
      }
      case CLOCK_JUMP -> {
        return misset(nodes, machine, clock -> clock.jump(JUMP_MICROS));
      }
      case CLOCK_FREEZE -> {
        return misset(nodes, machine, SimulatedClock::freeze);
      }
      case CLOCK_DRIFT -> {
        return misset(nodes, machine, clock -> clock.drift(DRIFT_PPM));
      }
      case CLOCK_WIDEN -> {
        return misset(nodes, machine, clock -> clock.widen(WIDE_BOUND_MICROS));
      }
      case REGION_CUT -> network.isolate(region);
      case GRADUAL_CUT -> cutGradually(world, region);
      case PACKET_LOSS -> network.losePackets(LOST_SHARE);
      case REGION_KILL, ATTRITION ->
          IntStream.of(region).mapToObj(world::machine).forEach(SimulatedMachine::kill);
      case ADD_NODES -> addNodes(nodes, victim);
      case NO_PRODUCERS -> {}
      case GATEWAYS_KILLED,
          GATEWAYS_POWER_CUT,
          GATEWAYS_SHUTDOWN,
          GATEWAYS_PAUSED,
          GATEWAYS_STARVED,
          GATEWAYS_CUT,
          GATEWAYS_SLOW,
          GATEWAY_CLOCKS -> {
        return strikeGateways(nodes);
      }
    }
    return () -> {
      network.heal();
      world.machines().forEach(SimulatedMachine::resume);
      world.machines().forEach(SimulatedMachine::start);
    };
  }

  /** The machines that a slow disk or starvation strikes. */
  Stream<SimulatedMachine> troubled(World world, int victim) {
    int[] holders = world.layout().holders(victim);
    IntStream nodes =
        switch (this) {
          case ALL_DISKS_SLOW, ALL_STARVED, ALL_SLUGGISH -> IntStream.of(world.layout().members());
          case COLLECTIONS -> IntStream.empty();
          case SLUGGISH ->
              IntStream.range(0, world.layout().cluster().regions().names().size())
                  .mapToObj(world.layout()::nodesIn)
                  .filter(region -> region.length > 0)
                  .mapToInt(region -> region[(victim + region[0]) % region.length]);
          case SLOW_QUORUM -> IntStream.of(holders).limit(holders.length / 2 + 1);
          default -> IntStream.of(victim);
        };
    return nodes.mapToObj(world::machine);
  }

  /** Plays what follows once the strike's first blow has lasted its time, if anything does. */
  void goOn(World world, int victim) {
    Cluster cluster = world.layout().cluster();
    for (int loss = 1; this == ATTRITION && loss <= FURTHER_LOSSES; loss++) {
      int region = (cluster.region(victim) + loss) % cluster.regions().names().size();
      int[] nodes = world.layout().nodesIn(region);
      world.machine(nodes[world.random().nextInt(nodes.length)]).kill();
      world.runFor(LOSS_GAP_MICROS);
    }
  }

  /** Whether a client that sits on that node suffers the fault itself. */
  boolean hits(Layout layout, int victim, int node) {
    Cluster cluster = layout.cluster();
    boolean isNear = cluster.region(node) == cluster.region(victim);
    return switch (this) {
      case TWO_KILLED, TWO_PAUSED, TWO_SLOW -> node == victim || node == layout.holders(victim)[1];
      case REGION_AND_NODE -> isNear || node == holderElsewhere(layout, victim);
      case TWO_REGIONS ->
          isNear || cluster.region(node) == cluster.region(holderElsewhere(layout, victim));
      case KILL, SHUTDOWN, POWER_CUT, PAUSE, SLOW, STARVED, WIPE, ROLLBACK -> node == victim;
      case SLOW_DISK, SLOW_QUORUM, ALL_DISKS_SLOW, ALL_STARVED, NEARLY_FULL_DISK -> false;
      case CLOCK_JUMP, CLOCK_FREEZE, CLOCK_DRIFT, CLOCK_WIDEN -> false;
      case COLLECTIONS, SLUGGISH, ALL_SLUGGISH, NOISY_NEIGHBOURS, CROWDED_HOSTS -> false;
      case REGION_CUT, GRADUAL_CUT -> isNear;
      case PACKET_LOSS, REGION_KILL, ATTRITION, ADD_NODES, NO_PRODUCERS -> false;
      case GATEWAYS_KILLED, GATEWAYS_POWER_CUT, GATEWAYS_SHUTDOWN, GATEWAYS_PAUSED -> false;
      case GATEWAYS_STARVED, GATEWAYS_CUT, GATEWAYS_SLOW, GATEWAY_CLOCKS -> false;
    };
  }

  boolean needsGateways() {
    return compareTo(GATEWAYS_KILLED) >= 0;
  }

  /** Strikes the same share in each region. Returns what ends that for all at once. */
  private Runnable strikeGateways(SimulatedCluster nodes) {
    World world = nodes.world();
    RandomDraws draws = new RandomDraws(world.random());
    int regions = world.layout().cluster().regions().names().size();
    int oneIn = this == GATEWAY_CLOCKS ? 12 : 3;
    List<Runnable> repairs =
        IntStream.range(0, nodes.gateways().size())
            .filter(number -> number / regions % oneIn == oneIn - 1)
            .mapToObj(
                number -> gatewayFault(draws).begin(world, nodes.gateways().get(number), draws))
            .toList();
    return () -> repairs.forEach(Runnable::run);
  }

  private GatewayFault gatewayFault(RandomDraws draws) {
    return switch (this) {
      case GATEWAYS_KILLED -> GatewayFault.KILL;
      case GATEWAYS_POWER_CUT -> GatewayFault.POWER_CUT;
      case GATEWAYS_SHUTDOWN -> GatewayFault.SHUTDOWN;
      case GATEWAYS_PAUSED -> GatewayFault.PAUSE;
      case GATEWAYS_STARVED -> GatewayFault.STARVE;
      case GATEWAYS_CUT -> GatewayFault.CUT;
      case GATEWAYS_SLOW -> GatewayFault.SLOW;
      default -> draws.pick(Stream.of(GatewayFault.values()).filter(GatewayFault::isLie).toList());
    };
  }

  /** Returns the cure. */
  private static Runnable makeSluggish(World world, List<SimulatedMachine> sluggish) {
    List<Hiccups> hiccups =
        world.machines().stream()
            .map(one -> sluggish.contains(one) ? Hiccups.steal(one) : Hiccups.collections(one))
            .toList();
    sluggish.forEach(one -> one.setSlowdown(2 * one.slowdown()));
    return () -> {
      hiccups.forEach(Hiccups::cancel);
      sluggish.forEach(one -> one.setSlowdown(one.slowdown() / 2));
    };
  }

  private static int holderElsewhere(Layout layout, int lane) {
    Cluster cluster = layout.cluster();
    return IntStream.of(layout.holders(lane))
        .filter(node -> cluster.region(node) != cluster.region(lane))
        .findFirst()
        .orElseThrow();
  }

  /** From a moment of its own, no message to or from a node crosses the region's border. */
  private static void cutGradually(World world, int[] region) {
    Cluster cluster = world.layout().cluster();
    int cutOff = cluster.region(region[0]);
    long[] cutAt =
        world
            .random()
            .longs(cluster.size(), world.nowMicros(), world.nowMicros() + GRADUAL_CUT_MICROS)
            .toArray();
    world
        .network()
        .drop(
            (from, to, message) ->
                (cluster.region(from) == cutOff) != (cluster.region(to) == cutOff)
                    && world.nowMicros() >= Math.min(cutAt[from], cutAt[to]));
  }

  private static void damage(
      SimulatedCluster nodes, SimulatedMachine machine, Consumer<SimulatedDisk> how) {
    machine.kill();
    nodes.allowances().damaged(machine.node());
    how.accept(machine.disk());
  }

  /** Returns what puts the clock right again. */
  private static Runnable misset(
      SimulatedCluster nodes, SimulatedMachine machine, Consumer<SimulatedClock> how) {
    nodes.allowances().clocksLie(FaultAllowances.Liars.MINORITY);
    nodes.allowances().lied(machine.node());
    nodes.clocksChanged();
    how.accept(machine.clock());
    return () -> {
      machine.clock().reset();
      nodes.allowances().clockRepaired(machine.node(), nodes.world().nowMicros());
    };
  }

  private static void addNodes(SimulatedCluster nodes, int asked) {
    World world = nodes.world();
    int regions = world.layout().cluster().regions().names().size();
    List<MemberChange.Joiner> joiners =
        IntStream.range(nodes.size(), nodes.size() + JOINERS)
            .mapToObj(node -> new MemberChange.Joiner("new-" + node, node % regions, Map.of()))
            .toList();
    Runnable startAll = () -> world.machines().forEach(SimulatedMachine::start);
    nodes.allowances().changeAskedFor();
    nodes.call(
        asked,
        service ->
            service.propose(
                new MemberChange.Join(joiners), outcome -> world.loop().execute(startAll)));
  }
}
