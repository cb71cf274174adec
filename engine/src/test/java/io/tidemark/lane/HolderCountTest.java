package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Running lanes go from three holders to five, and back. All times are simulated. */
@Tag("slow")
class HolderCountTest {
  private static final int SEEDS = Integer.getInteger("seeds", 3);

  @Test
  void aLaneGoesOnConfirmingWhileItGrowsAndShrinks() {
    LaneFixture fixture = new LaneFixture(1, 6, 3);
    fixture.awaitWhole();
    for (int holders : new int[] {5, 3}) {
      fixture.confirmTimes.clear();

      fixture.placeOn(holders);

      fixture.awaitWhole();
      assertThat(fixture.lane(0, 0).holders()).hasSize(holders);
      assertThat(fixture.confirmTimes).isNotEmpty().allMatch(time -> time < 500 * MILLI);
      assertThat(fixture.unconfirmed).isZero();
    }
    fixture.assertRecovers();
  }

  @Test
  void nothingConfirmedIsLostIfTheNumberChangesAmongRandomFaults() {
    for (int seed = 0; seed < SEEDS; seed++) {
      LaneFixture fixture = new LaneFixture(seed, 5, 3);
      fixture.awaitWhole();
      RandomLaneFaults faults =
          new RandomLaneFaults(fixture)
              .with(() -> fixture.placeOn(fixture.world.random().nextBoolean() ? 3 : 5));
      assertThatCode(faults::run).as("seed %d", seed).doesNotThrowAnyException();
    }
  }
}
