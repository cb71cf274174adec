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
  }

  @Test
  void lateViewsKeepTheirShareThroughPausesThatAreNotTheirDoing() throws Exception {
    assertThat(meanPartOfTheShare(0, false)).isGreaterThan(0.99);

    double part = meanPartOfTheShare(25 * MILLI, false);

    assertThat(part).isGreaterThan(0.7);
  }

  @Test
  void theyGiveWayToALoopThatIsLateForLackOfACoreOrThroughTheCollector() throws Exception {
    double part = meanPartOfTheShare(80 * MILLI, true);

    assertThat(part).isLessThan(0.1 + 0.25 / ofLateViews("mostCores"));
  }

  /**
   * The process is stopped for that long in about every 100 ms, for a minute. Its loop is busy for
   * a quarter of the time besides.
   */
  private static double meanPartOfTheShare(long stoppedMicros, boolean isBusyMeanwhile)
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
      pacer.begin(false);
      world.runFor(world.random().nextInt(50, 100) * MILLI);
      machine.pause();
      world.runFor(stoppedMicros);
      heldUpMicros.addAndGet(isBusyMeanwhile ? stoppedMicros : 0);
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
