package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.World;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder sleeps through an election, and then votes for a node whose log is behind by now. */
@Tag("slow")
class OutvotedOwnerTest {
  /** An election across regions fits in this, but not after 400 ms of waiting for a leader. */
  private static final long LIMIT_MICROS = 700 * MILLI;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void nobodyWaitsForAnOwnerThatCannotBeElected(int sleeper) {
    for (int afterMillis = 40; afterMillis <= 140; afterMillis += 10) {
      var fixture = new LaneFixture(1, 5, Map.of("survive", "two-nodes"));
      World world = fixture.world;
      fixture.assertRecovers();
      world.machine(0).pause();
      world.runFor(afterMillis * MILLI);
      world.machine(sleeper).pause();
      world.runFor(2 * SECOND);

      world.machine(sleeper).resume();

      for (long end = world.nowMicros() + SECOND; world.nowMicros() < end; ) {
        assertThat(fixture.confirmsWithin(0, LIMIT_MICROS))
            .as("paused %d ms after the leader", afterMillis)
            .isTrue();
      }
    }
  }
}
