package io.tidemark.simulator.clock;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.World;
import org.junit.jupiter.api.Test;

/** A stand-in's frontier follows an exact clock, and the home's own clock trails it by 200 ms. */
class LaneReturnTest {
  /** It is in London, so its stand-in is only 20 ms away. */
  private static final int HOME = 2;

  @Test
  void aNodeThatGetsItsLaneBackTakesEventsAtOnce() {
    World world = new World(1, Cluster.standard(24, Settings.DEFAULTS));
    world.machines().forEach(machine -> machine.setClock(0, 0, 0));
    world.machine(HOME).setClock(-100 * MILLI, 100 * MILLI, 0);
    Fleet fleet = new Fleet(world);
    fleet.boot(64 << 20, FencedLanes.LONG_ABSENCE);
    world.runFor(2 * SECOND);
    world.machine(HOME).kill();
    world.runFor(2 * SECOND);
    world.machine(HOME).start();

    int refusingMillis = 0;
    for (int millis = 0; millis < 3_000; millis++) {
      world.runFor(MILLI);
      refusingMillis += fleet.notReady(HOME).toString().contains("frontier") ? 1 : 0;
    }
    assertThat(fleet.notReady(HOME)).isEmpty();
    assertThat(refusingMillis).isZero();
  }
}
