package io.tidemark.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleasedSeriesTest {
  @ParameterizedTest
  @CsvSource({
    "0/0/79_80_1000_2000.history, 80, 2000, true",
    "0/0/79_80_1000_2000.history, 79, 2000, false",
    "0/0/79_80_1000_2000.history, 80, 2001, false",
    "79_80.unreadable, 80, 0, false",
    "active, 80, 0, false",
    "coverage, 0, 0, true"
  })
  void onlyMarksMayStayAndFilesThatAreSetAsideAndStillKept(
      String name, long start, long keptFromMicros, boolean mayStay) {
    assertThat(ReleasedSeries.mayKeep("history/lane-2/" + name, start, keptFromMicros))
        .isEqualTo(mayStay);
  }
}
