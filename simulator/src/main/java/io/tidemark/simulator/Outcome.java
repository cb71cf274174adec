package io.tidemark.simulator;

import io.tidemark.simulator.world.World;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What came of one seed.
 *
 * @param violation null if every promise was kept
 * @param figures what else was measured, by its name in the report
 */
record Outcome(long seed, long trace, Throwable violation, Map<String, Double> figures) {
  /** Plays a story in a world. Whatever it throws is the outcome, and not the caller's problem. */
  static Outcome of(long seed, World world, Supplier<Map<String, Double>> story) {
    try {
      Map<String, Double> figures = story.get();
      return new Outcome(seed, world.trace(), null, figures);
    } catch (AssertionError | RuntimeException | StackOverflowError e) {
      String when = "found at %d us".formatted(world.now() - World.EPOCH);
      e.addSuppressed(new AssertionError(when));
      return new Outcome(seed, world.trace(), e, Map.of());
    }
  }
}
