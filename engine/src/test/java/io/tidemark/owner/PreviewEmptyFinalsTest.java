package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.lane.LostWindows;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner is short of room under a hold, so only its preview's feeds can catch up. */
class PreviewEmptyFinalsTest {
  private static final String IDLE = "idle";

  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.DEFAULTS, 256 << 10, steady(30, 100));
  private OwnerFixture.Feed previewFeed;

  @BeforeEach
  void stall() {
    fixture.caughtUp = false;
    fixture.feed().lags = true;
    fixture.settle(ms(8000), ms(31_000));
    fixture.passed = ms(50_000);
    fixture.world.runFor(3 * Micros.SECOND);
    assertThat(fixture.feeds).hasSize(2);
    previewFeed = fixture.feeds.get(1);
  }

  @Test
  void anOwnerGivesEmptyFinalsOnceItsPreviewHasCaughtUp() {
    assertThat(fixture.ask(idleResult(1000), 0)).isInstanceOf(Answer.Unavailable.class);

    fixture.caughtUp = true;

    assertThat(fixture.owner.caughtUp()).isTrue();
    assertThat(fixture.result(IDLE, ms(1000)).stage()).isEqualTo(Stage.FINAL);
  }

  @Test
  void butNotWhereOnlyThePreviewHasHeardOfALoss() {
    previewFeed.sink.lost(new LostWindows(Ranges.NONE, Ranges.NONE, Ranges.of(ms(1000), ms(2000))));
    fixture.caughtUp = true;

    assertThat(fixture.ask(idleResult(1000), Answer.Missing.class).detail()).contains("a loss");
    assertThat(fixture.result(IDLE, ms(2000)).stage()).isEqualTo(Stage.FINAL);
  }

  private Query idleResult(long windowMillis) {
    return new Query.KeyResult(fixture.partitionOf(IDLE), IDLE, ms(windowMillis));
  }
}
