package io.tidemark.simulator;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.check.SimulatedGateway;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.fault.GatewayFault;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateways of one seed: their machines, their faults, and their return once all is healed. */
final class GatewayRun {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayRun.class);
  private static final int MOST_DRAWN = 8;
  private static final long RETURN_MICROS = 10 * Micros.SECOND;

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;
  private final Map<SimulatedGateway, Runnable> repairs = new LinkedHashMap<>();
  private final Set<SimulatedGateway> mayLie = new HashSet<>();
  private Cancellable strikes = Cancellable.NOTHING;

  /** With a {@code count} of 0 it draws one. Some may stand in a region that has no node. */
  GatewayRun(SimulatedCluster nodes, int count, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.draws = draws;
    int regions = world.layout().cluster().regions().names().size();
    int used = draws.pick(1, 2, 3, regions);
    for (long left = count > 0 ? count : draws.between(1, MOST_DRAWN); left > 0; left--) {
      SimulatedGateway gateway =
          nodes.addGateway(draws.below(Math.min(used, regions)), draws.random().split());
      long bound = draws.pick(0, 1, 20, 100) * Micros.MILLI;
      long offset = draws.oneIn(3) ? draws.pick(-1, 1) * bound : draws.between(-bound, bound);
      gateway.machine().setClock(offset, bound, (int) draws.between(-100, 100));
      gateway.machine().monotonic().setRate(draws.between(-100, 100));
    }
  }

  /**
   * Starts them, and their faults. Mostly one gateway of each region may lie, which is tolerated.
   *
   * @param tolerable whether the run must stay within what the cluster tolerates
   * @param nodesLie whether nodes' clocks may use up that allowance already
   */
  void start(boolean tolerable, boolean nodesLie) {
    Liars liars = Liars.TOLERATED;
    if (tolerable ? nodesLie : draws.oneIn(4)) {
      liars = tolerable ? Liars.NONE : Liars.ALL;
    }
    Set<Integer> regions = new HashSet<>();
    for (SimulatedGateway gateway : nodes.gateways()) {
      gateway.machine().start();
      if (liars == Liars.ALL || (liars == Liars.TOLERATED && regions.add(gateway.region()))) {
        mayLie.add(gateway);
      }
    }
    if (liars == Liars.ALL) {
      nodes.allowances().clocksLie(FaultAllowances.Liars.MINORITY);
    }
    LOG.info("{} gateways, whose liars are {}", nodes.gateways().size(), liars);
    List<GatewayFault> faults =
        Stream.generate(() -> draws.pick(List.of(GatewayFault.values())))
            .limit(draws.between(2, 6))
            .toList();
    long gapMicros = draws.roughly(200 * Micros.MILLI, 2 * Micros.SECOND);
    strikes = world.loop().every(gapMicros, () -> strike(draws.pick(faults)));
  }

  /** Which gateways' clocks may leave their bounds. */
  private enum Liars {
    NONE,
    TOLERATED,
    ALL
  }

  void heal() {
    strikes.cancel();
    List.copyOf(repairs.keySet()).forEach(this::repair);
  }

  /** Once the nodes serve again, every gateway must get an event saved. */
  void requireReturn(EventGenerator generator) {
    for (SimulatedGateway gateway : nodes.gateways()) {
      boolean[] saved = {false};
      Cancellable sending =
          world
              .loop()
              .every(
                  500 * Micros.MILLI,
                  () -> {
                    Event event = generator.plain();
                    gateway.submit(
                        List.of(event),
                        receipts -> saved[0] |= receipts.get(0) instanceof Receipt.Saved);
                  });
      Promise.RECOVERY.require(
          world.runUntil(() -> saved[0], RETURN_MICROS),
          "a gateway saves no events: %s",
          gateway.status());
      sending.cancel();
    }
  }

  private void strike(GatewayFault fault) {
    int number = draws.below(nodes.gateways().size());
    SimulatedGateway gateway = nodes.gateways().get(number);
    if (repairs.containsKey(gateway) || (fault.isLie() && !mayLie.contains(gateway))) {
      return;
    }
    LOG.info("Gateway {} suffers {}", number, fault);
    Runnable repair = fault.begin(world, gateway, draws);
    repairs.put(gateway, repair);
    world
        .loop()
        .schedule(draws.roughly(5 * Micros.MILLI, 12 * Micros.SECOND), () -> repair(gateway));
  }

  private void repair(SimulatedGateway gateway) {
    Runnable repair = repairs.remove(gateway);
    if (repair != null) {
      LOG.info("Gateway {} is repaired", nodes.gateways().indexOf(gateway));
      repair.run();
    }
  }
}
