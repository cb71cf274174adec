package io.tidemark.bench.report;

import static java.lang.Double.NaN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BreakdownTest {
  @Test
  void stagesInOrderGiveEveryPart() {
    assertThat(parts(80, 200, 210)).containsExactly(2.0, 3.0, 65.0, 20.0, 90.0, 10.0, 10.0);
  }

  @Test
  void aHolderThatNoRelayWaitedForIsLeftOut() {
    assertThat(parts(500, 200, 210)).containsExactly(2.0, 3.0, NaN, 85.0, 90.0, 10.0, 10.0);
  }

  @Test
  void anOwnerThatNoSubscriberWaitedForIsLeftOut() {
    assertThat(parts(80, 300, 210)).containsExactly(2.0, 3.0, 65.0, 20.0, 90.0, NaN, 20.0);
  }

  private static Collection<Double> parts(double committed, double computed, double delivered) {
    Map<String, Double> stageMs =
        Map.of(
            "promised", 12.0,
            "synced", 15.0,
            "committed", committed,
            "relayed", 100.0,
            "fed", 190.0,
            "computed", computed);
    return Breakdown.parts(10, stageMs, delivered).values();
  }
}
