package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner is short of room under a hold, so only its preview's feeds can catch up. */
class PreviewEmptyFinalsTest {
  private static final String IDLE = "idle";

  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.DEFAULTS, 256 << 10, steady(30, 100));

  @BeforeEach
  void stall() {
    fixture.caughtUp = false;
    fixture.feed().lags = true;
    fixture.settle(ms(8000), ms(31_000));
    fixture.passed = ms(50_000);
    fixture.world.runFor(3 * Micros.SECOND);
    assertThat(fixture.feeds).hasSize(2);
  }

  @Test
  void anOwnerGivesEmptyFinalsOnceItsPreviewHasCaughtUp() {

    fixture.caughtUp = true;

    assertThat(fixture.owner.caughtUp()).isTrue();
    assertThat(fixture.result(IDLE, ms(1000)).stage()).isEqualTo(Stage.FINAL);
  }
}
