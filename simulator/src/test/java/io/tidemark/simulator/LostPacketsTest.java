package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It fails if a hop on a final's way does not call {@code Network.expedite}. */
@Tag("slow")
class LostPacketsTest {
  @Test
  void lostPacketsDelayNoWindowByMoreThan30Milliseconds() {
    var plan =
        new MeasuredRun.Plan(
            Cluster.standard(48, Settings.DEFAULTS),
            MeasuredRun.Clocks.EVERYDAY,
            0,
            List.of(MeasuredFault.PACKET_LOSS),
            20,
            false,
            Absence.NOTHING,
            Micros.NEVER);
    SeedResult outcome = MeasuredRun.run(1, plan, line -> {});

    assertThat(outcome.violation()).isNull();
    Map<String, Double> figures = outcome.figures();
    for (String phase : List.of("packet_loss.", "packet_loss_lasts.")) {
      for (String figure : List.of("totals_ms_max", "pairs_ms_max")) {
        assertThat(figures.get(phase + figure))
            .as(phase + figure)
            .isLessThan(figures.get("calm." + figure) + 30);
      }
    }
  }
}
