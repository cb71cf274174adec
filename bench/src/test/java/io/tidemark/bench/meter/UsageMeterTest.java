package io.tidemark.bench.meter;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.load.RegionClients;
import io.tidemark.bench.load.WallClock;
import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFile;
import io.tidemark.cluster.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageMeterTest {
  @Test
  void aMeterThatStartsAfterTheMeasuredPeriodReportsNoRates() throws InterruptedException {
    Workload workload = WorkloadFile.parse(WorkloadFixtures.json(""), Workload.Flags.NONE);
    long start = WallClock.nowMicros() - workload.lengthMicros();
    RunPlan plan = new RunPlan(workload, Settings.DEFAULTS, start, 0, 0);

    RunUsage usage =
        new UsageMeter(
                plan,
                () -> new RegionClients.Endpoint(null, List.of(), null, null),
                List.of(),
                null,
                new GatewayMeter(() -> null, List.of(), List::of))
            .finish(new FailureLog());

    assertThat(List.of(usage.cpuSeconds(), usage.messages(), usage.crossRegionBytes()))
        .containsOnly(Double.NaN);
  }
}
