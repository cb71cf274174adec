package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.simulator.check.Violation;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.simulator.fault.Fault;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * The simulation is only worth its silence if it speaks up about bugs that are known to be there.
 */
@Execution(ExecutionMode.CONCURRENT)
class PlantsTest {
  private static final int MOST_SEEDS = 1_000;
  private static final int QUICK_SEARCH = 10;

  @ParameterizedTest
  @MethodSource("forSeeds")
  void theSimulationFinds(Plant plant, @TempDir Path folder) throws Exception {
    try (URLClassLoader patched = plant.grow(folder)) {
      Method search =
          patched
              .loadClass(PlantsTest.class.getName())
              .getDeclaredMethod("search", List.class, List.class, int.class);
      search.setAccessible(true);
      Long seed = (Long) search.invoke(null, plant.breaks(), plant.needs(), plant.firstSeed());

      assertThat(seed).as("a seed in which %s breaks one of %s", plant, plant.breaks()).isNotNull();
      assertThat(Trial.run(seed, 0).violation()).as("seed %d without the plant", seed).isNull();
      if (Math.floorMod(seed - plant.firstSeed(), MOST_SEEDS) > QUICK_SEARCH) {
        System.out.printf("The plant %s is found sooner with the line 'first: %d'.%n", plant, seed);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("forStories")
  void aStoryFinds(Plant plant, @TempDir Path folder) throws Exception {
    try (URLClassLoader patched = plant.grow(folder)) {
      Class<?> test = patched.loadClass(getClass().getPackageName() + "." + plant.story().get(0));
      Object started = ReflectionSupport.newInstance(test);
      Method story = test.getDeclaredMethod(plant.story().get(1));

      assertThatThrownBy(() -> ReflectionSupport.invokeMethod(story, started))
          .isInstanceOf(AssertionError.class);
    }
  }

  static Stream<Plant> forSeeds() throws IOException {
    return Plant.all().stream().filter(plant -> plant.story().isEmpty());
  }

  static Stream<Plant> forStories() throws IOException {
    return Plant.all().stream().filter(plant -> !plant.story().isEmpty());
  }

  /** Runs among the patched classes. */
  static Long search(List<String> promises, List<String> needs, int first) {
    for (long tried = 0; tried < MOST_SEEDS; tried++) {
      long seed = 1 + (first - 1 + tried) % MOST_SEEDS;
      List<Fault> faults = Scenario.draw(new Dice(new SplittableRandom(seed)), 0).faults();
      if (!needs.isEmpty() && faults.stream().map(Fault::name).noneMatch(needs::contains)) {
        continue;
      }
      Throwable violation = Trial.run(seed, 0).violation();
      if (violation instanceof Violation
          && promises.contains(violation.getMessage().split(":")[0])) {
        return seed;
      }
    }
    return null;
  }
}
