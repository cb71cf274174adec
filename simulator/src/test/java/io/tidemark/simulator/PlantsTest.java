package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.simulator.check.Violation;
import io.tidemark.simulator.fault.Fault;
import io.tidemark.simulator.fault.FaultSequence;
import io.tidemark.simulator.fault.RandomDraws;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * The simulation is only worth its silence if it speaks up about bugs that are known to be there.
 */
class PlantsTest {
  /**
   * Any change to the engine changes what each seed does. A bug that one seed in 700 finds escapes
   * a search of this length less than once in a million times.
   */
  private static final int MAX_SEEDS = 10_000;

  private static final int QUICK_SEARCH = 10;
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** All searches share these threads, so that the last one to end has every core. */
  private static ExecutorService searchers;

  @BeforeAll
  static void startSearchers() {
    searchers = Executors.newFixedThreadPool(CORES);
  }

  @AfterAll
  static void stopSearchers() {
    searchers.shutdown();
  }

  @ParameterizedTest
  @MethodSource("io.tidemark.simulator.Plant#all")
  void thePatchStillApplies(Plant plant) throws IOException {
    assertThat(plant.patchedSources()).isNotEmpty();
    assertThat(
            Stream.of(Fault.values(), FaultSequence.values())
                .flatMap(Arrays::stream)
                .map(Enum::name))
        .as("the faults that %s may need", plant)
        .containsAll(plant.needs());
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("common")
  @Tag("slow")
  void theSimulationFinds(Plant plant, @TempDir Path folder) throws Exception {
    try (URLClassLoader patched = plant.grow(folder)) {
      Long seed = search(plant, patched);

      assertThat(seed).as("a seed in which %s breaks one of %s", plant, plant.breaks()).isNotNull();
      assertThat(SeedRun.run(seed, 0).violation())
          .as("seed %d without the plant %s", seed, plant)
          .isNull();
      if (Math.floorMod(seed - plant.firstSeed(), MAX_SEEDS) > QUICK_SEARCH) {
        System.out.printf("The plant %s is found sooner with the line 'first: %d'.%n", plant, seed);
      }
    }
  }

  @Tag("slow")
  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("rare")
  void aLongSearchFinds(Plant plant, @TempDir Path folder) throws Exception {
    theSimulationFinds(plant, folder);
  }

  @Tag("slow")
  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("forStories")
  void aStoryFinds(Plant plant, @TempDir Path folder) throws Exception {
    try (URLClassLoader patched = plant.grow(folder)) {
      Class<?> test = patched.loadClass("io.tidemark." + plant.story().get(0));
      Object started = ReflectionSupport.newInstance(test);
      Method story = test.getDeclaredMethod(plant.story().get(1));

      assertThatThrownBy(
              () -> ReflectionSupport.invokeMethod(story, started), "the story of %s", plant)
          .isInstanceOf(AssertionError.class);
    }
  }

  static Stream<Plant> common() throws IOException {
    return Plant.all().stream().filter(plant -> plant.story().isEmpty() && !plant.isRare());
  }

  static Stream<Plant> rare() throws IOException {
    return Plant.all().stream().filter(plant -> plant.story().isEmpty() && plant.isRare());
  }

  static Stream<Plant> forStories() throws IOException {
    return Plant.all().stream().filter(plant -> !plant.story().isEmpty());
  }

  /**
   * The first seed that finds the plant, or null. Seeds are tried side by side in rounds, which
   * start small because the very first seed is the likeliest.
   */
  private static Long search(Plant plant, ClassLoader patched) throws Exception {
    Method breaks =
        patched
            .loadClass(PlantsTest.class.getName())
            .getDeclaredMethod("breaks", long.class, List.class);
    breaks.setAccessible(true);
    Iterator<Long> seeds =
        LongStream.range(0, MAX_SEEDS)
            .map(tried -> 1 + (plant.firstSeed() - 1 + tried) % MAX_SEEDS)
            .filter(seed -> hasAnyFault(seed, plant.needs()))
            .iterator();
    for (int size = 1; seeds.hasNext(); size = Math.min(size + 1, 4 * CORES)) {
      List<Callable<Long>> round = new ArrayList<>();
      while (round.size() < size && seeds.hasNext()) {
        Long seed = seeds.next();
        round.add(() -> (boolean) breaks.invoke(null, seed, plant.breaks()) ? seed : null);
      }
      for (Future<Long> found : searchers.invokeAll(round)) {
        if (found.get() != null) {
          return found.get();
        }
      }
    }
    return null;
  }

  private static boolean hasAnyFault(long seed, List<String> needs) {
    Scenario scenario = Scenario.draw(new RandomDraws(new SplittableRandom(seed)), 0);
    return needs.isEmpty()
        || needs.contains(scenario.sequence().name())
        || scenario.faults().stream().map(Fault::name).anyMatch(needs::contains);
  }

  /** Runs among the patched classes. */
  static boolean breaks(long seed, List<String> promises) {
    return SeedRun.run(seed, 0).violation() instanceof Violation violation
        && promises.contains(violation.getMessage().split(":")[0]);
  }
}
