package io.tidemark.simulator.fault;

import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;

/** Lets reads' and views' jobs meet bugs, on all nodes at once, as one bad input would. */
public final class FailingJobs {
  private FailingJobs() {}

  /** For a few seconds within that time from now. */
  public static void schedule(World world, RandomDraws draws, long withinMicros) {
    long fromMicros = world.nowMicros() + draws.between(0, withinMicros);
    long untilMicros =
        Math.min(
            world.nowMicros() + withinMicros,
            fromMicros + draws.between(Micros.SECOND, 6 * Micros.SECOND));
    int stepsPerBug = draws.pick(1, 5, 50);
    world
        .machines()
        .forEach(
            machine ->
                machine.plantBugs(
                    () ->
                        world.nowMicros() >= fromMicros
                            && world.nowMicros() < untilMicros
                            && draws.oneIn(stepsPerBug)));
  }
}
