package io.tidemark.server.runtime;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.lang.reflect.Field;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The real pacer, on the loop of a simulated machine that has nothing else to do. */
@Tag("slow")
class ViewPacerTest {
  private static final int ROUNDS = 600;

  /** The share belongs to the process, and so to other tests too. */
  @BeforeEach
  @AfterEach
  void restoreTheShare() {
    IntStream.range(0, ROUNDS).forEach(look -> ReadShare.OF_LATE_VIEWS.adapt(false));
  }

  @Test
  void lateViewsKeepTheirShareThroughPausesThatAreNotTheirDoing() throws Exception {
    assertThat(meanPartOfTheShare(0)).isGreaterThan(0.99);

    double part = meanPartOfTheShare(25 * MILLI);

    KnownBug.expectFailure("pacer-starves-views", () -> assertThat(part).isGreaterThan(0.7));
  }

  /** The process is stopped for that long in about every 100 ms, for a minute. */
  private static double meanPartOfTheShare(long stoppedMicros) throws Exception {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(host -> (from, message) -> {});
    SimulatedMachine machine = world.machine(0);
    world.runFor(100 * MILLI);
    ViewPacer pacer = new ViewPacer(machine.host().loop());
    double sum = 0;
    for (int round = 0; round < ROUNDS; round++) {
      pacer.begin(false);
      world.runFor(world.random().nextInt(50, 100) * MILLI);
      machine.pause();
      world.runFor(stoppedMicros);
      machine.resume();
      sum += ofLateViews("cores") / ofLateViews("mostCores");
    }
    return sum / ROUNDS;
  }

  /** The share shows otherwise only in how long a thread sleeps, in real time. */
  private static double ofLateViews(String name) throws ReflectiveOperationException {
    Field field = ReadShare.class.getDeclaredField(name);
    field.setAccessible(true);
    return field.getDouble(ReadShare.OF_LATE_VIEWS);
  }
}
