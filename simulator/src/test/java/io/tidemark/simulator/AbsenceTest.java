package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AbsenceTest {
  /** Seed 4 takes Singapore away. Its lanes then have no events, and no holder near Tokyo. */
  @Test
  void aRegionThatStaysAwayHardlyDelaysTheUsualWindow() {
    Map<String, Double> calm = figuresWithout(Absence.NOTHING);
    Map<String, Double> away = figuresWithout(Absence.REGION);

    assertThat(away.get("totals_final_ms_mean")).isLessThan(calm.get("totals_final_ms_mean") + 30);
    assertThat(away.get("pairs_final_ms_mean")).isLessThan(calm.get("pairs_final_ms_mean") + 40);
  }

  /** The new nodes have no producers, own no keys, and hold only each other's lanes. */
  @Test
  void nodesThatSeeNoEventsInAnyRoleDoNotDelayPairs() {
    var plan =
        new MeasuredRun.Plan(
            Cluster.standard(48, Settings.DEFAULTS),
            MeasuredRun.Clocks.EVERYDAY,
            0,
            List.of(MeasuredFault.ADD_NODES),
            10,
            false,
            Absence.NOTHING,
            Micros.NEVER);
    SeedResult outcome = MeasuredRun.run(1, plan, line -> {});

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.figures().get("add_nodes_ends.pairs_ms"))
        .isLessThan(outcome.figures().get("calm.pairs_ms") + 20);
  }

  private static Map<String, Double> figuresWithout(Absence absence) {
    SeedResult outcome =
        MeasuredRun.run(
            4, 24, Settings.DEFAULTS, MeasuredRun.Clocks.EVERYDAY, null, false, absence);
    assertThat(outcome.violation()).isNull();
    return outcome.figures();
  }
}
