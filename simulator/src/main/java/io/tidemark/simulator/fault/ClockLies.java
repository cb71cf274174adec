package io.tidemark.simulator.fault;

import io.tidemark.clock.SimulatedClock;
import io.tidemark.clock.Witnesses;
import io.tidemark.cluster.Member;
import io.tidemark.simulator.check.Excuses;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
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
  private static final long REMEMBERED = 7 * Micros.SECOND;

  private final Fleet fleet;
  private final World world;
  private final Excuses excuses;
  private final Dice dice;
  private final List<Integer> lyingRegions = new ArrayList<>();

  ClockLies(Fleet fleet, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.excuses = fleet.excuses();
    this.dice = dice;
  }

  /** The nodes all tell the same lie, or now and then each its own. */
  Runnable tell(int... nodes) {
    Runnable mend = enlist(nodes);
    // A majority that jumps an hour stops all events, which leaves little of the run to check.
    long furthest = areFew() || dice.oneIn(10) ? HOUR : 3 * Micros.SECOND;
    IntConsumer shared = dice.oneIn(4) ? null : invent(furthest);
    for (int node : nodes) {
      (shared == null ? invent(furthest) : shared).accept(node);
    }
    return mend;
  }

  /**
   * Its whole interval is ahead of true time, by about a lane's hand-over. The others stay honest,
   * but grow as wide as they may, so that they can't see it.
   */
  Runnable runSlightlyFast(int node) {
    long widest = world.layout().settings().maxUncertainty() / 2;
    List<Machine> others = world.machines().stream().filter(one -> one.node() != node).toList();
    others.forEach(other -> other.clock().widen(widest));
    long lead = dice.between(widest / 2, widest + 150 * Micros.MILLI);
    jump(world.now() + lead - world.machine(node).clock().read().earliest()).accept(node);
    Runnable mend = enlist(node);
    return () -> {
      others.forEach(other -> other.clock().reset());
      mend.run();
    };
  }

  /** The clocks jump together by far more than a horizon, at once or in several steps. */
  Runnable leap(int... nodes) {
    Runnable mend = enlist(nodes);
    long horizon = world.layout().settings().horizon();
    long step = dice.pick(List.of(365 * DAY, 365 * DAY, HOUR, -HOUR, horizon * 3 / 4));
    Runnable leap = () -> Arrays.stream(nodes).forEach(jump(step));
    leap.run();
    Cancellable again =
        step > 0 && step < horizon ? world.loop().every(Micros.SECOND, leap) : Cancellable.NOTHING;
    return () -> {
      again.cancel();
      mend.run();
    };
  }

  /**
   * Stops a virtual machine and its monotonic clock. Half the time its other clock wakes up stale
   * too, and is set a little later.
   */
  Runnable suspend(Machine machine) {
    long since = world.now();
    boolean stale = dice.oneIn(2);
    excuses.suspended();
    Runnable mend = enlist(machine.node());
    if (!areFew()) {
      excuses.timeMayBeLost();
    }
    machine.suspend();
    return () -> {
      if (stale) {
        jump(since - world.now()).accept(machine.node());
      }
      machine.resume();
      world.loop().schedule(stale ? dice.between(0, 2 * Micros.SECOND) : 0, mend);
    };
  }

  /**
   * As many of a node's witnesses as it allows for, or now and then one more, do the most harm that
   * they can: they are tight, agree with each other, and are too slightly wrong to be caught.
   */
  Runnable collude(int node) {
    Witnesses witnesses = Witnesses.of(world.layout(), node);
    int count = witnesses.faults() + (dice.oneIn(4) ? 1 : 0);
    int[] liars = witnesses.nodes().stream().limit(count).mapToInt(liar -> liar).toArray();
    long error = dice.pick(-1, 1) * dice.roughly(2 * Micros.MILLI, 150 * Micros.MILLI);
    Runnable mend = enlist(liars);
    for (int liar : liars) {
      SimulatedClock clock = world.machine(liar).clock();
      clock.widen(0);
      jump(world.now() + error - clock.read().earliest()).accept(liar);
    }
    return mend;
  }

  /**
   * A time daemon slews a monotonic clock: within the assumed drift, or as chronyd does by default.
   */
  Runnable slew(Machine machine) {
    boolean gently = !dice.oneIn(3);
    long rate = dice.pick(-1, 1) * (gently ? 399 : 83_333);
    LOG.info("Its monotonic clock is slewed by {} ppm", rate);
    if (!gently) {
      machine.monotonic().allowAnySlew();
      excuses.clocksLie(Excuses.Liars.MINORITY);
      excuses.slewedFast();
    }
    machine.monotonic().slew(rate, 200 * Micros.MILLI);
    return () -> machine.monotonic().slew(0, 0);
  }

  /** Every fault that is on now lasts for days, and so does the drift of every clock. */
  void letDaysPass() {
    long micros = dice.roughly(HOUR, 10 * DAY);
    LOG.info("{} hours pass", micros / HOUR);
    world.skip(micros);
    fleet.clocksChanged();
  }

  /** Counts these clocks as wrong, and returns what mends them. */
  private Runnable enlist(int... nodes) {
    List<Integer> regions =
        Arrays.stream(nodes).map(world.layout().cluster()::region).boxed().toList();
    lyingRegions.addAll(regions);
    excuses.clocksLie(areFew() ? Excuses.Liars.MINORITY : Excuses.Liars.MAJORITY);
    excuses.mostClocksLieNow(!areFew());
    fleet.clocksChanged();
    return () -> {
      for (int node : nodes) {
        world.machine(node).clock().reset();
        excuses.clockMended(node, world.now());
      }
      world
          .loop()
          .schedule(
              REMEMBERED,
              () -> {
                regions.forEach(lyingRegions::remove);
                excuses.mostClocksLieNow(!areFew());
              });
    };
  }

  private boolean areFew() {
    return 2 * lyingRegions.stream().distinct().count() < regionCount();
  }

  private IntConsumer invent(long furthest) {
    long small = dice.roughly(10 * Micros.MILLI, 3 * Micros.SECOND);
    long jump = dice.pick(List.of(furthest, -HOUR, small, -small));
    int drift = dice.pick(500_000, -500_000, 50_000, -50_000);
    long bound = dice.roughly(150 * Micros.MILLI, 10 * Micros.SECOND);
    return switch (dice.below(6)) {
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
    return change(what, how).andThen(excuses::lied);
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
