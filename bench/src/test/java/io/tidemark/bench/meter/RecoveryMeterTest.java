package io.tidemark.bench.meter;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.workload.RunPlan;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryMeterTest {
  private final RunPlan plan =
      WorkloadFixtures.traffic(
              "'faults': [{'at': 1, 'for': 1, 'do': 'kill', 'nodes': 1}]", Map.of())
          .plan();
  private final Map<String, Double> metrics = new HashMap<>();
  private Recovery recovery = new Recovery(0, 0, Double.NaN, Double.NaN);

  @Test
  void aVictimIsCurrentOnlyOnceItsViewsAreToo() {
    readAt(3);
    metrics.put("tidemark_ready", 1.0);
    metrics.put("tidemark_frontier_lag_seconds", 4.0);
    readAt(4);
    metrics.put("tidemark_frontier_lag_seconds", 0.2);
    metrics.put("tidemark_view_lag_seconds", 9.0);
    readAt(5);
    assertThat(recovery.currentSeconds()).isNaN();

    metrics.put("tidemark_view_lag_seconds", 0.0);
    readAt(6);
    metrics.put("tidemark_whole", 1.0);
    readAt(9);

    assertThat(recovery).isEqualTo(new Recovery(0, 0, 4, 7));
  }

  private void readAt(int seconds) {
    recovery = RecoveryMeter.judge(plan, recovery, metrics, plan.startMicros() + seconds * SECOND);
  }
}
