package io.tidemark.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A position after an accepted loss is a greater number than any before, and may yet be behind. */
class StreamPositionsTest {
  @Test
  void aStreamFromAfterALossMayGoBackButNotSkip() {
    assertThat(LaneFeed.continues(position(1, 265), position(0, 219))).isFalse();
    assertThat(LaneFeed.continues(position(1, 218), position(0, 219))).isTrue();
    assertThat(LaneFeed.continues(position(0, 220), position(0, 219))).isFalse();
  }

  private static long position(long losses, long number) {
    long position = losses << 48 | number;
    assertThat(LaneFeed.losses(position)).isEqualTo(losses);
    return position;
  }
}
