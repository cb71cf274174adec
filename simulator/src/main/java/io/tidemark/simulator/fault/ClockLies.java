package io.tidemark.simulator.fault;

import io.tidemark.clock.ClockWitnesses;
import io.tidemark.cluster.Member;
import io.tidemark.host.SimulatedClock;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes clocks wrong, and keeps count of how many regions have a wrong one. */
final class ClockLies {
  private static final Logger LOG = LoggerFactory.getLogger(ClockLies.class);
  private static final long HOUR = 3_600 * Micros.SECOND;

  private static final long DAY = 24 * HOUR;

  /** A lie goes on misleading for as long as peers keep their samples of it. */
  private static final long REMEMBERED_MICROS = 7 * Micros.SECOND;

  private final SimulatedCluster simulatedCluster;
  private final World world;
  private final FaultAllowances allowances;
  private final RandomDraws draws;
  private final List<Integer> lyingRegions = new ArrayList<>();

  ClockLies(SimulatedCluster simulatedCluster, RandomDraws draws) {
    this.simulatedCluster = simulatedCluster;
    this.world = simulatedCluster.world();
    this.allowances = simulatedCluster.allowances();
    this.draws = draws;
  }

  /** The nodes all tell the same lie, or now and then each its own. */
  Runnable tell(int... nodes) {
    Runnable repair = enlist(nodes);
    // A majority that jumps an hour stops all events, which leaves little of the run to check.
    long furthest = areFew() || draws.oneIn(10) ? HOUR : 3 * Micros.SECOND;
    IntConsumer shared = draws.oneIn(4) ? null : invent(furthest);
    for (int node : nodes) {
      (shared == null ? invent(furthest) : shared).accept(node);
    }
    return repair;
  }

  /**
   * Its whole interval is ahead of true time, by about a lane's hand-over. The others stay honest,
   * but grow as wide as they may, so that they can't see it.
   */
  Runnable runSlightlyFast(int node) {
    long widest = world.layout().settings().maxUncertaintyMicros() / 2;
    List<SimulatedMachine> others =
        world.machines().stream().filter(one -> one.node() != node).toList();
    others.forEach(other -> other.clock().widen(widest));
    long lead = draws.between(widest / 2, widest + 150 * Micros.MILLI);
    jump(world.nowMicros() + lead - world.machine(node).clock().read().earliest()).accept(node);
    Runnable repair = enlist(node);
    return () -> {
      others.forEach(other -> other.clock().reset());
      repair.run();
    };
  }

  /** The clocks jump together by far more than a horizon, at once or in several steps. */
  Runnable leap(int... nodes) {
    Runnable repair = enlist(nodes);
    long horizon = world.layout().settings().horizonMicros();
    long step = draws.pick(List.of(365 * DAY, 365 * DAY, HOUR, -HOUR, horizon * 3 / 4));
    Runnable leap = () -> Arrays.stream(nodes).forEach(jump(step));
    leap.run();
    Cancellable again =
        step > 0 && step < horizon ? world.loop().every(Micros.SECOND, leap) : Cancellable.NOTHING;
    return () -> {
      again.cancel();
      repair.run();
    };
  }

  /**
   * Stops a virtual machine and its monotonic clock. Half the time its other clock wakes up stale
   * too, and is set a little later.
   */
  Runnable suspend(SimulatedMachine machine) {
    long since = world.nowMicros();
    boolean stale = draws.oneIn(2);
    allowances.suspended();
    Runnable repair = enlist(machine.node());
    if (!areFew()) {
      allowances.timeMayBeLost();
    }
    machine.suspend();
    return () -> {
      if (stale) {
        jump(since - world.nowMicros()).accept(machine.node());
      }
      machine.resume();
      world.loop().schedule(stale ? draws.between(0, 2 * Micros.SECOND) : 0, repair);
    };
  }

  /**
   * As many of a node's witnesses as it allows for, or now and then one more, do the most harm that
   * they can: they are tight, agree with each other, and are too slightly wrong to be caught.
   */
  Runnable collude(int node) {
    ClockWitnesses witnesses = ClockWitnesses.of(world.layout(), node);
    int count = witnesses.faults() + (draws.oneIn(4) ? 1 : 0);
    int[] liars = witnesses.nodes().stream().limit(count).mapToInt(liar -> liar).toArray();
    long error = draws.pick(-1, 1) * draws.roughly(2 * Micros.MILLI, 150 * Micros.MILLI);
    Runnable repair = enlist(liars);
    for (int liar : liars) {
      SimulatedClock clock = world.machine(liar).clock();
      clock.widen(0);
      jump(world.nowMicros() + error - clock.read().earliest()).accept(liar);
    }
    return repair;
  }

  /**
   * A time daemon slews a monotonic clock: within the assumed drift, or as chronyd does by default.
   */
  Runnable slew(SimulatedMachine machine) {
    boolean gently = !draws.oneIn(3);
    long rate = draws.pick(-1, 1) * (gently ? 399L : 83_333L);
    LOG.info("Its monotonic clock is slewed by {} ppm", rate);
    if (!gently) {
      machine.monotonic().allowAnySlew();
      allowances.clocksLie(FaultAllowances.Liars.MINORITY);
      allowances.slewedFast();
    }
    machine.monotonic().slew(rate, 200 * Micros.MILLI);
    return () -> machine.monotonic().slew(0, 0);
  }

  /** Every fault that is on now lasts for days, and so does the drift of every clock. */
  void letDaysPass() {
    long micros = draws.roughly(HOUR, 10 * DAY);
    LOG.info("{} hours pass", micros / HOUR);
    world.skip(micros);
    simulatedCluster.clocksChanged();
  }

  /** Counts these clocks as wrong, and returns what repairs them. */
  private Runnable enlist(int... nodes) {
    List<Integer> regions =
        Arrays.stream(nodes).map(world.layout().cluster()::region).boxed().toList();
    lyingRegions.addAll(regions);
    allowances.clocksLie(
        areFew() ? FaultAllowances.Liars.MINORITY : FaultAllowances.Liars.MAJORITY);
    allowances.mostClocksLieNow(!areFew());
    simulatedCluster.clocksChanged();
    return () -> {
      for (int node : nodes) {
        world.machine(node).clock().reset();
        allowances.clockRepaired(node, world.nowMicros());
      }
      world
          .loop()
          .schedule(
              REMEMBERED_MICROS,
              () -> {
                regions.forEach(lyingRegions::remove);
                allowances.mostClocksLieNow(!areFew());
              });
    };
  }

  private boolean areFew() {
    return 2 * lyingRegions.stream().distinct().count() < regionCount();
  }

  private IntConsumer invent(long furthestMicros) {
    long small = draws.roughly(10 * Micros.MILLI, 3 * Micros.SECOND);
    long jump = draws.pick(List.of(furthestMicros, -HOUR, small, -small));
    int drift = draws.pick(500_000, -500_000, 50_000, -50_000);
    long bound = draws.roughly(150 * Micros.MILLI, 10 * Micros.SECOND);
    return switch (draws.below(6)) {
      case 0 -> lie("freezes", SimulatedClock::freeze);
      case 1 -> lie("drifts by " + drift + " ppm", clock -> clock.drift(drift));
      // A wider interval still holds the true time, so it excuses no stamp.
      case 2 -> change("widens to +-" + bound + " us", clock -> clock.widen(bound));
      default -> jump(jump);
    };
  }

  private IntConsumer jump(long micros) {
    return lie("jumps by " + micros + " us", clock -> clock.jump(micros));
  }

  private IntConsumer lie(String what, Consumer<SimulatedClock> how) {
    return change(what, how).andThen(allowances::lied);
  }

  private IntConsumer change(String what, Consumer<SimulatedClock> how) {
    return node -> {
      LOG.info("The clock of node {} {}", node, what);
      how.accept(world.machine(node).clock());
    };
  }

  private long regionCount() {
    return world.layout().cluster().members().stream().map(Member::region).distinct().count();
  }
}
