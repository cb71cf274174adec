package io.tidemark.simulator;

import io.tidemark.cluster.Change;
import io.tidemark.cluster.Cluster;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.SimulatedNetwork;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The one thing that goes wrong in an otherwise calm run, so that its cost can be measured. */
enum Strike {
  /** The process dies, and its machine refuses connections. */
  KILL,
  POWER_CUT,
  PAUSE,
  /** All that the node sends takes 200 ms longer. */
  SLOW,
  REGION_CUT,
  /** No node fails, but 0.05% of all packets are lost, and TCP sends them again. */
  PACKET_LOSS,
  REGION_KILL,
  /** A region is killed, and then one node in each of four other regions, 12 s apart. */
  ATTRITION,
  /** Eight nodes join at once. They stay when the strike is over. */
  ADD_NODES,
  /** Nothing fails, but the node gets no events. */
  NO_PRODUCERS;

  private static final long SLOWNESS_MICROS = 200 * Micros.MILLI;
  private static final double LOST_SHARE = 0.0005;
  private static final int FURTHER_LOSSES = 4;
  private static final long LOSS_GAP_MICROS = 12 * Micros.SECOND;
  private static final int JOINERS = 8;

  /** Returns what ends the fault. All nodes that are down then start at once. */
  Runnable begin(Fleet fleet, int victim) {
    World world = fleet.world();
    Machine machine = world.machine(victim);
    SimulatedNetwork network = world.network();
    int[] region = world.layout().nodesIn(world.layout().cluster().region(victim));
    switch (this) {
      case KILL -> machine.kill();
      case POWER_CUT -> machine.crash();
      case PAUSE -> machine.pause();
      case SLOW -> network.slowSending(victim, SLOWNESS_MICROS);
      case REGION_CUT -> network.isolate(region);
      case PACKET_LOSS -> network.losePackets(LOST_SHARE);
      case REGION_KILL, ATTRITION ->
          IntStream.of(region).mapToObj(world::machine).forEach(Machine::kill);
      case ADD_NODES -> addNodes(fleet, victim);
      case NO_PRODUCERS -> {}
    }
    return () -> {
      network.heal();
      machine.resume();
      world.machines().forEach(Machine::start);
    };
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
  boolean hits(Cluster cluster, int victim, int node) {
    return switch (this) {
      case KILL, POWER_CUT, PAUSE, SLOW -> node == victim;
      case REGION_CUT -> cluster.region(node) == cluster.region(victim);
      case PACKET_LOSS, REGION_KILL, ATTRITION, ADD_NODES, NO_PRODUCERS -> false;
    };
  }

  private static void addNodes(Fleet fleet, int asked) {
    World world = fleet.world();
    int regions = world.layout().cluster().regions().names().size();
    List<Change.Joiner> joiners =
        IntStream.range(fleet.size(), fleet.size() + JOINERS)
            .mapToObj(node -> new Change.Joiner("new-" + node, node % regions, Map.of()))
            .toList();
    Runnable startAll = () -> world.machines().forEach(Machine::start);
    fleet.excuses().changeAskedFor();
    fleet.call(
        asked,
        service ->
            service.propose(new Change.Join(joiners), outcome -> world.loop().execute(startAll)));
  }
}
