package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.SimulatedNetwork;
import io.tidemark.time.Micros;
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
  PACKET_LOSS;

  private static final long SLOWNESS_MICROS = 200 * Micros.MILLI;
  private static final double LOST_SHARE = 0.0005;

  /** Returns what ends the fault. */
  Runnable begin(Fleet fleet, int victim) {
    Machine machine = fleet.world().machine(victim);
    SimulatedNetwork network = fleet.world().network();
    Cluster cluster = fleet.world().layout().cluster();
    switch (this) {
      case KILL -> machine.kill();
      case POWER_CUT -> machine.crash();
      case PAUSE -> machine.pause();
      case SLOW -> network.slowSending(victim, SLOWNESS_MICROS);
      case REGION_CUT ->
          network.isolate(
              IntStream.range(0, cluster.size())
                  .filter(node -> hits(cluster, victim, node))
                  .toArray());
      case PACKET_LOSS -> network.losePackets(LOST_SHARE);
    }
    return () -> {
      network.heal();
      machine.resume();
      machine.start();
    };
  }

  /** Whether a client that sits on that node suffers the fault itself. */
  boolean hits(Cluster cluster, int victim, int node) {
    return this == REGION_CUT
        ? cluster.region(node) == cluster.region(victim)
        : this != PACKET_LOSS && node == victim;
  }
}
