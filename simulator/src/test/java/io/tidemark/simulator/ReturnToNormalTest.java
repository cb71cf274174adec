package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.NetworkConditions;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Refusals and impairments end within 30 s of any lasting change of delay, and of the end of any
 * fault, while the load goes on. Each seed draws one change and then one fault. {@code
 * -Dnormal.seeds=N} runs more of them.
 */
@Tag("slow")
class ReturnToNormalTest {
  private static final long RATE = 150_000;

  private enum Change {
    ALL_ROUTES,
    ONE_REGIONS_ROUTES,
    ROUTES_AND_JITTER,
    CLOCKS_STOOD_STILL
  }

  private enum Trouble {
    SURGE,
    BUSY_KEY,
    PAUSE,
    RESTART,
    STARVATION,
    CUT,
    SLOW_DISK
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("normal.seeds", 14));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void refusalsAndImpairmentsEndWithinHalfAMinute(long seed) {
    SplittableRandom draws = new SplittableRandom(seed);
    Burst burst = new Burst(seed, draws.nextBoolean() ? 3 : 6, false);
    burst.offer(RATE, 10);
    Change change = Change.values()[(int) (seed % Change.values().length)];
    Trouble trouble = Trouble.values()[(int) (seed % Trouble.values().length)];

    makeForGood(change, burst, draws);
    burst.offer(RATE, draws.nextInt(1, 6));
    endure(trouble, burst, draws);
    burst.offer(RATE, 30);

    for (int second = 30; second < 36; second++) {
      String story = "%d s after %s and %s".formatted(second, change, trouble);
      for (int node = 0; node < burst.nodes.size(); node++) {
        assertThat(burst.nodes.status(node).impaired()).as(story).isEmpty();
      }
      assertThat(burst.offer(RATE, 1).refused()).as(story).isZero();
    }
    burst.checkResults();
  }

  /** Round trips stay within what counts as healthy, or just beyond. */
  private static void makeForGood(Change change, Burst burst, SplittableRandom draws) {
    List<SimulatedMachine> machines = burst.world.machines();
    var network = burst.world.network();
    long micros = draws.nextLong(30, 160) * MILLI;
    switch (change) {
      case ALL_ROUTES -> machines.forEach(machine -> network.slowSending(machine.node(), micros));
      case ONE_REGIONS_ROUTES -> network.slow(draws.nextInt(machines.size()), micros);
      case ROUTES_AND_JITTER -> {
        machines.forEach(machine -> network.slowSending(machine.node(), micros * 2 / 3));
        network.setConditions(new NetworkConditions(true, micros / 3, 0, 0, 0, 0));
      }
      case CLOCKS_STOOD_STILL -> {
        for (SimulatedMachine machine : machines.subList(0, machines.size() / 3 + 1)) {
          machine.suspend();
          burst.world.runFor(10 * micros);
          machine.resume();
          burst.world.runFor(SECOND);
        }
      }
    }
  }

  private static void endure(Trouble trouble, Burst burst, SplittableRandom draws) {
    SimulatedMachine machine = burst.world.machine(draws.nextInt(burst.nodes.size()));
    Runnable cure =
        switch (trouble) {
          case SURGE -> () -> {};
          case BUSY_KEY -> {
            burst.offerHotKey(15 * RATE);
            yield () -> burst.offerHotKey(0);
          }
          case PAUSE -> {
            machine.pause();
            yield machine::resume;
          }
          case RESTART -> {
            machine.kill();
            yield machine::start;
          }
          case STARVATION -> machine.starve(200 * MILLI, 20 * MILLI)::cancel;
          case CUT -> burst.world.network().isolate(machine.node())::cancel;
          case SLOW_DISK -> {
            machine.disk().setDelay(500 * MILLI);
            yield () -> machine.disk().setDelay(SimulatedDisk.USUAL_DELAY_MICROS);
          }
        };
    burst.offer(trouble == Trouble.SURGE ? 15 * RATE : RATE, draws.nextInt(2, 7));
    cure.run();
  }
}
