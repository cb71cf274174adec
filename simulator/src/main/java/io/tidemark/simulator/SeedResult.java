package io.tidemark.simulator;

import io.tidemark.testkit.world.World;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What came of one seed.
 *
 * @param violation null if every promise was kept
 * @param figures what else was measured, by its name in the report
 */
record SeedResult(
    long seed, long trace, @Nullable Throwable violation, Map<String, Double> figures) {
  /** Plays a story in a world. Whatever it throws is the outcome, and not the caller's problem. */
  static SeedResult of(long seed, World world, Supplier<Map<String, Double>> story) {
    try {
      Map<String, Double> figures = story.get();
      return new SeedResult(seed, world.trace(), null, figures);
    } catch (AssertionError | RuntimeException | StackOverflowError e) {
      String when = "found at %d us".formatted(world.nowMicros() - World.EPOCH_MICROS);
      e.addSuppressed(new AssertionError(when));
      return new SeedResult(seed, world.trace(), e, Map.of());
    }
  }
}
