package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The slowest window of a fault in Tokyo, whose lane takes longest to take over. */
@Tag("slow")
class MeasuredFaultTest {
  @ParameterizedTest
  @CsvSource({"KILL, 650", "REGION_CUT, 800"})
  void finalsAreLateByNoMoreThanTheLimit(MeasuredFault fault, double limitMillis) {
    SeedResult outcome =
        MeasuredRun.run(
            5, 6, Settings.DEFAULTS, MeasuredRun.Clocks.EVERYDAY, fault, false, Absence.NOTHING);

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.figures().get("takeovers")).isEqualTo(1);
    assertThat(outcome.figures().get("during_ms")).isLessThan(limitMillis);
  }
}
