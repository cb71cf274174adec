package io.tidemark.route;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.Tuning;
import org.junit.jupiter.api.Test;

class SurgeTest {
  private final Surge surge = new Surge(Tuning.USUAL);

  /** Says whether it was on at any time. */
  private boolean feed(long megabytesPerSecond, int millis) {
    boolean wasOn = false;
    for (int left = millis; left > 0; left -= 20) {
      surge.fed(megabytesPerSecond * 20 * MILLI, 20 * MILLI, 1);
      wasOn |= surge.isOn();
    }
    return wasOn;
  }

  @Test
  void aSteepRiseIsASurgeUntilItHasBecomeUsual() {
    feed(10, 10_000);
    assertThat(feed(40, 200)).isTrue();
    feed(40, 2_000);
    assertThat(surge.isOn()).isFalse();
  }

  @Test
  void fewEventsAndASlowRiseAreNone() {
    assertThat(feed(7, 3_000)).isFalse();
    for (int rate = 8; rate < 100; rate += 3) {
      assertThat(feed(rate, 1_000)).isFalse();
    }
  }

  @Test
  void theBacklogOfAPauseIsNone() {
    feed(20, 10_000);
    surge.fed(20 * 3_000 * MILLI, 3_000 * MILLI, 1);
    assertThat(surge.isOn()).isFalse();
  }

  @Test
  void aSteadyLoadIsNoneToFeedsThatHaveJustBeenOpened() {
    assertThat(feed(30, 3_000)).isFalse();
  }

  @Test
  void aSteadyLoadIsNoneAfterAStall() {
    feed(30, 10_000);
    surge.fed(0, 4_000 * MILLI, 1);
    assertThat(feed(30, 3_000)).isFalse();
  }

  @Test
  void aFloodIntoAnIdleClusterIsOne() {
    surge.fed(0, 1_000 * MILLI, 1);
    assertThat(feed(30, 200)).isTrue();
  }
}
