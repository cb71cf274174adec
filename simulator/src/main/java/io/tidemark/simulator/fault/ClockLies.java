package io.tidemark.simulator.fault;

import io.tidemark.clock.SimulatedClock;
import io.tidemark.cluster.Member;
import io.tidemark.simulator.check.Excuses;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes clocks wrong, and keeps count of how many regions have a wrong one. */
final class ClockLies {
  private static final Logger LOG = LoggerFactory.getLogger(ClockLies.class);
  private static final long HOUR = 3_600 * Micros.SECOND;

  /** A lie goes on misleading for as long as peers keep their samples of it. */
  private static final long REMEMBERED = 7 * Micros.SECOND;

  private final World world;
  private final Excuses excuses;
  private final Dice dice;
  private final List<Integer> lyingRegions = new ArrayList<>();

  ClockLies(World world, Excuses excuses, Dice dice) {
    this.world = world;
    this.excuses = excuses;
    this.dice = dice;
  }

  /** The nodes all tell the same lie, or now and then each its own. */
  Runnable tell(int... nodes) {
    List<Integer> regions =
        Arrays.stream(nodes).map(world.layout().cluster()::region).boxed().toList();
    lyingRegions.addAll(regions);
    boolean minority = 2 * lyingRegions.stream().distinct().count() < regionCount();
    excuses.clocksLie(minority ? Excuses.Liars.MINORITY : Excuses.Liars.MAJORITY);

    // A majority that jumps an hour ahead is believed, which leaves little of the run to check.
    long furthest = minority || dice.oneIn(10) ? HOUR : 3 * Micros.SECOND;
    Consumer<SimulatedClock> shared = dice.oneIn(4) ? null : invent(furthest);
    for (int node : nodes) {
      (shared == null ? invent(furthest) : shared).accept(world.machine(node).clock());
    }
    return () -> {
      Arrays.stream(nodes).forEach(node -> world.machine(node).clock().reset());
      world.loop().schedule(REMEMBERED, () -> regions.forEach(lyingRegions::remove));
    };
  }

  private Consumer<SimulatedClock> invent(long furthest) {
    long small = dice.roughly(10 * Micros.MILLI, 3 * Micros.SECOND);
    long jump = dice.pick(List.of(furthest, -HOUR, small, -small));
    int drift = dice.pick(500_000, -500_000, 50_000, -50_000);
    long bound = dice.roughly(150 * Micros.MILLI, 10 * Micros.SECOND);
    return switch (dice.below(6)) {
      case 0 -> logged("freezes", SimulatedClock::freeze);
      case 1 -> logged("drifts by " + drift + " ppm", clock -> clock.drift(drift));
      case 2 -> logged("widens to +-" + bound + " us", clock -> clock.widen(bound));
      default -> logged("jumps by " + jump + " us", clock -> clock.jump(jump));
    };
  }

  private static Consumer<SimulatedClock> logged(String what, Consumer<SimulatedClock> lie) {
    return lie.andThen(clock -> LOG.info("A clock {}", what));
  }

  private long regionCount() {
    return world.layout().cluster().members().stream().map(Member::region).distinct().count();
  }
}
