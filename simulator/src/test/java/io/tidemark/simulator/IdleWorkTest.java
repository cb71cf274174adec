package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a lightly loaded cluster saves between windows' ends, and what its users wait for that. */
@Tag("slow")
class IdleWorkTest {
  @Test
  void aLargeClusterSendsFewMessagesAndDelaysLittle() {
    Map<String, Double> figures = calm(24);

    assertThat(figures.get("lane_messages_per_node_s")).isLessThan(450);
    assertThat(figures.get("route_messages_per_node_s")).isLessThan(170);
    assertThat(figures.get("link_messages_per_node_s")).as("needless pings").isLessThan(15);
    assertThat(figures.get("receipt_ms_max")).isLessThan(115);
    assertThat(figures.get("provisional_ms_p99")).isLessThan(300);
  }

  @Test
  void aSmallClustersReceiptsWaitForLittleButTheNearestRegion() {
    assertThat(calm(6).get("receipt_ms_max")).isLessThan(95);
  }

  private static Map<String, Double> calm(int nodes) {
    SeedResult outcome =
        MeasuredRun.run(
            1, nodes, Settings.DEFAULTS, MeasuredRun.Clocks.EVERYDAY, null, false, Absence.NOTHING);
    assertThat(outcome.violation()).isNull();
    return outcome.figures();
  }
}
