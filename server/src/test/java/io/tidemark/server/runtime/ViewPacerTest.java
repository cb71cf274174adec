package io.tidemark.server.runtime;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Loop;
import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicLong;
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
    IntStream.range(0, ROUNDS).forEach(look -> ReadShare.OF_LATE_VIEWS.adapt(0));
    IntStream.range(0, ROUNDS).forEach(look -> ReadShare.OF_VIEWS.adapt(0));
  }

  @Test
  void lateViewsKeepTheirShareThroughPausesThatAreNotTheirDoing() throws Exception {
    assertThat(meanPartOf(ReadShare.OF_LATE_VIEWS, 0, false)).isGreaterThan(0.99);

    double part = meanPartOf(ReadShare.OF_LATE_VIEWS, 25 * MILLI, false);

    assertThat(part).isGreaterThan(0.7);
  }

  /** Any view keeps up when it is new, however costly it is. */
  @Test
  void viewsThatKeepUpGiveWayOnlyWhileTheLoopIsCrowdedAndVeryLate() throws Exception {
    assertThat(meanPartOf(ReadShare.OF_VIEWS, 40 * MILLI, true)).isGreaterThan(0.99);
    assertThat(meanPartOf(ReadShare.OF_VIEWS, 200 * MILLI, false)).isGreaterThan(0.99);

    assertThat(meanPartOf(ReadShare.OF_VIEWS, 200 * MILLI, true))
        .isLessThan(nearItsLeast(ReadShare.OF_VIEWS));
  }

  @Test
  void lateViewsGiveWayToALoopThatIsLateForLackOfACoreOrThroughTheCollector() throws Exception {
    double part = meanPartOf(ReadShare.OF_LATE_VIEWS, 80 * MILLI, true);

    assertThat(part).isLessThan(nearItsLeast(ReadShare.OF_LATE_VIEWS));
  }

  /**
   * The process is stopped for that long in about every 100 ms, for a minute. Its loop is busy for
   * a quarter of the time besides.
   */
  private static double meanPartOf(ReadShare share, long stoppedMicros, boolean isBusyMeanwhile)
      throws Exception {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(host -> (from, message) -> {});
    SimulatedMachine machine = world.machine(0);
    world.runFor(100 * MILLI);
    Loop loop = machine.host().loop();
    AtomicLong heldUpMicros = new AtomicLong();
    ViewPacer pacer = new ViewPacer(loop, () -> loop.nowMicros() / 4 + heldUpMicros.get());
    double sum = 0;
    for (int round = 0; round < ROUNDS; round++) {
      pacer.begin(share == ReadShare.OF_VIEWS);
      world.runFor(world.random().nextInt(50, 100) * MILLI);
      machine.pause();
      world.runFor(stoppedMicros);
      heldUpMicros.addAndGet(isBusyMeanwhile ? stoppedMicros : 0);
      machine.resume();
      sum += field(share, "cores") / field(share, "mostCores");
    }
    return sum / ROUNDS;
  }

  private static double nearItsLeast(ReadShare share) throws ReflectiveOperationException {
    return 0.1 + field(share, "leastCores") / field(share, "mostCores");
  }

  /** The share shows otherwise only in how long a thread sleeps, in real time. */
  private static double field(ReadShare share, String name) throws ReflectiveOperationException {
    Field field = ReadShare.class.getDeclaredField(name);
    field.setAccessible(true);
    return field.getDouble(share);
  }
}
