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
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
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

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** All searches share these threads, so that the last one to end has every core. */
  private static ExecutorService searchers;

  private static final AtomicInteger SEARCHES = new AtomicInteger();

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
  @MethodSource("forSeeds")
  @Tag("slow")
  void theSimulationFinds(Plant plant, @TempDir Path folder) throws Exception {
    try (URLClassLoader patched = plant.grow(folder)) {
      Long seed = search(plant, patched);

      assertThat(seed).as("a seed in which %s breaks one of %s", plant, plant.breaks()).isNotNull();
      assertThat(SeedRun.run(seed, 0).violation())
          .as("seed %d without the plant %s", seed, plant)
          .isNull();
      PlantSeeds.remember(plant, seed);
    }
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

  static Stream<Plant> forSeeds() throws IOException {
    return Plant.all().stream().filter(plant -> plant.story().isEmpty());
  }

  static Stream<Plant> forStories() throws IOException {
    return Plant.all().stream().filter(plant -> !plant.story().isEmpty());
  }

  /**
   * The first seed that finds the plant, or null. A search runs ahead only as far as its share of
   * the cores allows, since all work behind that seed is wasted.
   */
  private static Long search(Plant plant, ClassLoader patched) throws Exception {
    Method breaks =
        patched
            .loadClass(PlantsTest.class.getName())
            .getDeclaredMethod("breaks", long.class, List.class);
    breaks.setAccessible(true);
    Iterator<Long> seeds =
        Stream.concat(PlantSeeds.of(plant).stream(), LongStream.rangeClosed(1, MAX_SEEDS).boxed())
            .distinct()
            .filter(seed -> hasAnyFault(seed, plant.needs()))
            .iterator();
    Deque<Future<Long>> running = new ArrayDeque<>();
    SEARCHES.incrementAndGet();
    try {
      for (int tried = 1; seeds.hasNext() || !running.isEmpty(); tried++) {
        int ahead = Math.min(tried, Math.max(1, 2 * CORES / SEARCHES.get()));
        while (running.size() < ahead && seeds.hasNext()) {
          Long seed = seeds.next();
          running.add(
              searchers.submit(
                  () -> (boolean) breaks.invoke(null, seed, plant.breaks()) ? seed : null));
        }
        Long found = running.remove().get();
        if (found != null) {
          System.out.printf("Seed %d finds the plant %s, at try %d.%n", found, plant, tried);
          return found;
        }
      }
      return null;
    } finally {
      SEARCHES.decrementAndGet();
      running.forEach(seed -> seed.cancel(false));
    }
  }

  private static boolean hasAnyFault(long seed, List<String> needs) {
    Scenario scenario = Scenario.draw(seed, new RandomDraws(new SplittableRandom(seed)), 0);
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
