package io.tidemark.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.result.Grade;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class PairListTest {
  private static final int EVENTS = 100_000;
  private static final long WITHIN = 10;

  /** One event a microsecond on each side, each stamped 50,000 wide. */
  @Test
  void billionsOfPairsAreCountedAndTheLastIsListedWithoutFormingTheRest() {
    SortedEvents authorizations = new SortedEvents();
    SortedEvents signals = new SortedEvents();
    for (int time = 0; time < EVENTS; time++) {
      byte[] id = ("e" + time).getBytes(StandardCharsets.US_ASCII);
      authorizations.add(0, time, time + 50_000, time, id, 0, id.length);
      signals.add(0, time, time + 50_000, ~time, id, 0, id.length);
    }
    PairList pairs = new PairList(WITHIN, authorizations, signals, 1);

    assertThat(pairs.counts().certain()).isZero();
    assertThat(pairs.counts().likely()).isEqualTo(pairsAtMost(WITHIN));
    assertThat(pairs.counts().possible()).isEqualTo(pairsAtMost(50_000 + WITHIN));
    PairList.Entry lastButOne =
        new PairList.Entry(place(EVENTS - 1), place(EVENTS - 2), Grade.LIKELY);
    assertThat(pairs.page(Grade.POSSIBLE, lastButOne, 10))
        .containsExactly(new PairList.Entry(place(EVENTS - 1), place(EVENTS - 1), Grade.LIKELY));
  }

  private static long pairsAtMost(long apart) {
    return EVENTS * (2 * apart + 1) - apart * (apart + 1);
  }

  private static PairListPosition place(int time) {
    return new PairListPosition(time, time + 50_000, "e" + time);
  }
}
