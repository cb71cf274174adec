package io.tidemark.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.result.Grade;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  /** A walk over the signals in reach would take 10^11 steps, and an index takes 10^7. */
  @ParameterizedTest
  @EnumSource(Grade.class)
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void signalsThatAreNoPairAreNotLookedAt(Grade grade) {
    long at = 10_000_000;
    long within = 1_000_000;
    SortedEvents authorizations = new SortedEvents();
    SortedEvents signals = new SortedEvents();
    for (int n = 0; n < 5 * EVENTS; n++) {
      byte[] id = ("e" + n).getBytes(StandardCharsets.US_ASCII);
      if (n < 2 * EVENTS) {
        authorizations.add(0, at, at, n, id, 0, id.length);
      }
      long earliest = (grade == Grade.CERTAIN ? at - within : at - 3 * within) + n;
      signals.add(0, earliest, grade == Grade.CERTAIN ? 2 * at : earliest, n, id, 0, id.length);
    }
    signals.add(0, at, at, 0, new byte[] {'s'}, 0, 1);
    signals.add(0, 0, grade == Grade.POSSIBLE ? 1 + at / 2 : at, 0, new byte[] {'w'}, 0, 1);

    assertThat(new PairList(within, authorizations, signals, 1).page(grade, null, 3 * EVENTS))
        .hasSize(2 * EVENTS)
        .allMatch(pair -> pair.signal().id().equals("s"));
  }

  private static long pairsAtMost(long apart) {
    return EVENTS * (2 * apart + 1) - apart * (apart + 1);
  }

  private static PairListPosition place(int time) {
    return new PairListPosition(time, time + 50_000, "e" + time);
  }
}
