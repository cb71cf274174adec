package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulator.check.Violation;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.simulator.fault.Fault;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The simulation is only worth its silence if it speaks up about bugs that are known to be there.
 */
class PlantsTest {
  private static final int MOST_SEEDS = 2_000;

  @ParameterizedTest
  @MethodSource("io.tidemark.simulator.Plant#all")
  void theSimulationFinds(Plant plant, @TempDir Path folder) throws Exception {
    try (URLClassLoader patched = plant.grow(folder)) {
      Method search =
          patched
              .loadClass(PlantsTest.class.getName())
              .getDeclaredMethod("search", List.class, List.class);
      search.setAccessible(true);
      String found = (String) search.invoke(null, plant.breaks(), plant.needs());

      assertThat(found).as("a broken promise among %s", plant.breaks()).isNotNull();
      System.out.printf("%s: %.200s%n", plant, found);
    }
  }

  /** Runs among the patched classes. */
  static String search(List<String> promises, List<String> needs) {
    for (int seed = 1; seed <= MOST_SEEDS; seed++) {
      List<Fault> faults = Scenario.draw(new Dice(new SplittableRandom(seed)), 0).faults();
      if (!needs.isEmpty() && faults.stream().map(Fault::name).noneMatch(needs::contains)) {
        continue;
      }
      Throwable violation = Trial.run(seed, 0).violation();
      if (violation instanceof Violation
          && promises.contains(violation.getMessage().split(":")[0])) {
        return "seed " + seed + ", " + violation.getMessage();
      }
    }
    return null;
  }
}
