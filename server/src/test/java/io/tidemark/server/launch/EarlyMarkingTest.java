package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlyMarkingTest {
  /**
   * As in G1, a marking's garbage goes in the collections after the next, unless another begins.
   */
  @ParameterizedTest
  @CsvSource({"50, 5", "50, 300", "1000, 60", "5000, 200"})
  void garbageStaysInProportionToWhatLives(long live, long promotedEachSecond) {
    var marking = new EarlyMarking(800, 6);
    long garbage = 0;
    long found = 0;
    long most = 0;
    int sinceMarking = 0;
    int markings = 0;
    for (int second = 0; second < 1000; second++) {
      garbage += promotedEachSecond;
      if (++sinceMarking > 1 && sinceMarking <= 5) {
        garbage -= found / 4;
      }
      most = Math.max(most, garbage);
      if (marking.isDue(live + garbage, second)) {
        found = garbage;
        sinceMarking = 0;
        markings++;
      }
    }

    assertThat(most).isLessThan(live / 2 + 400 + 8 * promotedEachSecond);
    assertThat(markings).isLessThanOrEqualTo(1000 / 6 + 1);
  }
}
