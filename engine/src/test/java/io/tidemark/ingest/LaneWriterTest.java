package io.tidemark.ingest;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.clock.CheckedClock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lane that takes no events in a busy cluster, as when a stand-in leads it. */
class LaneWriterTest {
  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private long promisedMicros = Micros.BEGINNING;
  private long behindMicros;
  private long holdMicros = Micros.NEVER;
  private int entries;
  private long windowEnd;

  @BeforeEach
  void runUntilJustAfterAnEarlyStep() {
    Lane lane =
        (Lane)
            Proxy.newProxyInstance(
                Lane.class.getClassLoader(),
                new Class<?>[] {Lane.class},
                (self, method, arguments) ->
                    switch (method.getName()) {
                      case "leads" -> true;
                      case "promisedMicros" -> promisedMicros;
                      case "soundUntilMicros" -> Micros.NEVER;
                      case "reachMicros" -> Micros.BEGINNING;
                      case "append" -> append((LaneEntry) arguments[0]);
                      default -> null;
                    });
    world.boot(
        host -> {
          EventActivity activity = new EventActivity(host);
          host.loop().every(100 * MILLI, activity::sawEvents);
          new LaneWriter(
              host,
              new CheckedClock(host),
              activity,
              lane,
              new EntryBuilder(0),
              () -> Math.min(world.nowMicros() - behindMicros, holdMicros));
          return (from, message) -> {};
        });
    windowEnd = Settings.DEFAULTS.windowOf(world.nowMicros()) + 2 * Micros.SECOND;
    world.runFor(windowEnd + 42 * MILLI - world.nowMicros());
  }

  @Test
  void aClockThatStepsBackDelaysTheNextStepByNoMoreThanThat() {
    behindMicros = 20 * MILLI;

    world.runFor(35 * MILLI);

    assertThat(promisedMicros).isGreaterThanOrEqualTo(windowEnd + 55 * MILLI);
  }

  @Test
  void aLaneThatIsHeldJustBeforeAStepWritesOnlyHeartbeats() {
    holdMicros = windowEnd + 55 * MILLI - 1;
    entries = 0;

    world.runFor(Micros.SECOND);

    assertThat(promisedMicros).isEqualTo(holdMicros);
    assertThat(entries).isBetween(9, 13);
  }

  private int append(LaneEntry entry) {
    promisedMicros = entry.frontier();
    return ++entries;
  }
}
