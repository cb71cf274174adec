package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delays are in simulated time, so they do not depend on the machine. */
@Tag("slow")
class PlannedRestartTest {
  /**
   * The seed picks the node: Virginia's is the nearest follower of most, and Tokyo's the farthest
   * from others.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aPlannedRestartAddsUnder50MsToAnyWindowsTotalsOrPairs(int seed) {
    SeedResult outcome =
        MeasuredRun.run(
            seed, 12, Settings.DEFAULTS, MeasuredRun.Clocks.EVERYDAY, null, true, Absence.NOTHING);

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.figures().get("restart_totals_added_ms")).isLessThan(50);
    assertThat(outcome.figures().get("restart_pairs_added_ms")).isLessThan(50);
  }

  /** Under load a stand-in owner takes a while to catch up, and Tokyo's other owners are far. */
  @ParameterizedTest
  @ValueSource(ints = {5, 11})
  void underLoadAStoppingOwnerGivesFinalsWhileItsStandInCatchesUp(int seed) {
    MeasuredRun.Plan plan =
        new MeasuredRun.Plan(
            Cluster.standard(12, Settings.of(Map.of("horizon", "4s"))),
            MeasuredRun.Clocks.EVERYDAY,
            5_000,
            List.of(MeasuredFault.SHUTDOWN),
            5,
            false,
            Absence.NOTHING,
            Micros.NEVER);

    SeedResult outcome = MeasuredRun.run(seed, plan, table -> {});

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.figures().get("during_ms") - outcome.figures().get("before_ms"))
        .isLessThan(50);
  }
}
