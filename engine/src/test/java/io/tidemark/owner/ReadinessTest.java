package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

/** An owner that starts is ready only once it can give the finals that there were by then. */
class ReadinessTest {
  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.DEFAULTS, 256 << 10, steady(30, 100));
  private final int partition = fixture.partitionOf(KEY);

  @Test
  void itIsNotReadyWhileItCountsSuchAFinalAgain() {
    Result given = restartBeforeAFinalIsStored();
    Runnable goOn = stall("count");
    fixture.settle(ms(50_000));
    fixture.feed().lags = false;
    fixture.settle(ms(50_000));

    assertThat(fixture.owner.caughtUp()).isTrue();
    assertThat(fixture.ask(new Query.Window(partition, ms(0)), Answer.Blocks.class).blocks())
        .noneMatch(block -> block.stage() == Stage.FINAL);
    assertThat(fixture.owner.isReady()).isFalse();

    goOn.run();
    fixture.world.runFor(2 * Micros.SECOND);
    assertThat(fixture.owner.isReady()).isTrue();
    assertThat(fixture.result(KEY, ms(0))).isEqualTo(given);
  }

  @Test
  void itIsNotReadyWhileItReplaysAFinalThatWasGivenButNotStored() {
    Result given = restartBeforeAFinalIsStored();
    fixture.settle(ms(0), ms(31_000));
    fixture.ask(new Query.KeyResult(partition, KEY, ms(0)), Answer.Unavailable.class);
    assertThat(fixture.owner.isReady()).isFalse();

    fixture.feed().lags = false;
    fixture.settle(ms(50_000));
    assertThat(fixture.owner.isReady()).isTrue();
    assertThat(fixture.result(KEY, ms(0))).isEqualTo(given);
  }

  @Test
  void aStallDoesNotKeepItFromBeingReadyThoughOthersHaveGotFurther() {
    fixture.progress.rowReached(0, ms(10_000));
    fixture.passed = ms(100_000);
    fixture.settle(ms(0), ms(31_000));
    assertThat(fixture.owner.isReady()).isTrue();
  }

  @Test
  void aSlowCountOfALaterWindowDoesNotEndItsReadiness() {
    fixture.settle(ms(2_000));
    stall("count");
    fixture.settle(ms(50_000));

    assertThat(fixture.owner.isReady()).isTrue();
  }

  private Result restartBeforeAFinalIsStored() {
    fixture.feed();
    Runnable goOn = stall("write");
    fixture.settle(ms(2_000));
    Result given = fixture.result(KEY, ms(0));
    assertThat(given.stage()).isEqualTo(Stage.FINAL);
    fixture.machine.kill();
    goOn.run();
    fixture.machine.start();
    assertThat(fixture.feed().from).isLessThanOrEqualTo(ms(0));
    fixture.feed().lags = true;
    return given;
  }

  private Runnable stall(String line) {
    return fixture.machine.disk().stall("owner-" + line + "-" + partition);
  }
}
