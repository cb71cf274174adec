package io.tidemark.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FrontierTest {
  private static final List<Frontier> RISING =
      List.of(
          Frontier.UNKNOWN, new Frontier(-1), new Frontier(0), new Frontier(1), Frontier.CLOSED);

  @Test
  void oneSourceHasPromisedTheLaterOfTwoAndTwoSourcesTheEarlierInEitherOrder() {
    for (int i = 0; i < RISING.size(); i++) {
      for (int j = 0; j < RISING.size(); j++) {
        assertThat(RISING.get(i).max(RISING.get(j))).isEqualTo(RISING.get(Math.max(i, j)));
        assertThat(RISING.get(i).min(RISING.get(j))).isEqualTo(RISING.get(Math.min(i, j)));
        assertThat(RISING.get(i).isAfter(RISING.get(j))).isEqualTo(i > j);
      }
    }
  }

  @Test
  void itSaysNothingOfAnEventAtItsOwnTime() {
    assertThat(new Frontier(5).hasReached(5)).isTrue();
    assertThat(new Frontier(5).hasReached(6)).isFalse();
  }

  @Test
  void onlyTheTwoEndsAreUnknownOrClosed() {
    assertThat(RISING).filteredOn(one -> !one.isKnown()).containsExactly(Frontier.UNKNOWN);
    assertThat(RISING).filteredOn(Frontier::isClosed).containsExactly(Frontier.CLOSED);
  }
}
