package io.tidemark.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldsTest {
  private long nowMicros;
  private int clockReads;
  private final Loop stopped =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(),
              new Class<?>[] {Loop.class},
              (self, now, none) -> readClock());
  private final Holds holds = new Holds("node", stopped, 30 * Micros.SECOND);

  @Test
  void oneTokenCannotTakeAllHolds() {
    for (int i = 0; i < Holds.MAX; i++) {
      holds.place("h" + i, 5, "greedy", 0);
    }

    assertThat(holds.byName(0)).hasSize(Holds.MAX_BY_TOKEN);
    assertThat(holds.place("more", 5, "greedy", 0).detail()).contains("'greedy'", "1024");
    assertThat(holds.place("h0", 6, "greedy", 0)).as("a move").isNull();
    assertThat(holds.place("other", 5, "modest", 0)).isNull();
    assertThat(holds.place("other", 5, "greedy", 0)).as("taking over another's").isNotNull();
  }

  @Test
  void aMoveThatIsPassedOnLateNeitherGoesBackNorBringsALiftedHoldBack() {
    holds.place("h", 5, "a", 0);

    holds.advance("h", 9, "a", 0);
    holds.advance("h", 7, "a", 0);
    assertThat(holds.limitMicros(0)).isEqualTo(9);

    holds.advance("h", Long.MAX_VALUE, "a", 0);
    holds.advance("h", 11, "a", 0);
    assertThat(holds.byName(0)).isEmpty();
  }

  @Test
  void neitherPlacingAHoldNorMovingTheFrontierLooksAtEveryHold() {
    for (int i = 0; i < Holds.MAX; i++) {
      holds.place("h" + i, 5 + i, "token" + i % 4, 0);
      assertThat(holds.limitMicros(0)).isEqualTo(5);
    }

    assertThat(clockReads).as("one for each hold that is examined").isLessThan(5 * Holds.MAX);
  }

  @Test
  void theLimitFollowsHoldsThatAreMovedLiftedOrLapse() {
    holds.place("moved", 1, "a", 0);
    holds.place("lapses", 2, "a", 0);
    nowMicros = 10 * Micros.SECOND;
    holds.place("moved", 4, "b", 0);
    holds.place("lifted", 3, "a", 0);
    holds.place("twin", 3, "a", 0);
    assertThat(holds.limitMicros(0)).isEqualTo(2);

    nowMicros = 30 * Micros.SECOND;
    holds.lift("twin", "a");
    assertThat(holds.limitMicros(0)).isEqualTo(3);
    holds.lift("lifted", "a");
    assertThat(holds.limitMicros(0)).isEqualTo(4);
    assertThat(holds.limitMicros(31 * Micros.SECOND)).isEqualTo(Micros.SECOND);

    nowMicros = 40 * Micros.SECOND;
    assertThat(holds.limitMicros(0)).isEqualTo(Micros.NEVER);
  }

  @Test
  void aRestoredHoldThatStopsNoFrontierGoesOnceAllLanesHavePassedItsLapse() {
    holds.restore(List.of(new SavedHolds.Entry("note", Micros.NEVER, "a", 0, true)), () -> 0);
    holds.limitMicros(0);
    nowMicros = 10 * Micros.SECOND;

    holds.dropOvertaken(29 * Micros.SECOND, 29 * Micros.SECOND);
    assertThat(holds.namesWith("")).containsExactly("note");

    holds.dropOvertaken(60 * Micros.SECOND, 60 * Micros.SECOND);
    assertThat(holds.namesWith("")).isEmpty();
  }

  private long readClock() {
    clockReads++;
    return nowMicros;
  }
}
