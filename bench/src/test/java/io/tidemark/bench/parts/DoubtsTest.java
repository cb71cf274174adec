package io.tidemark.bench.parts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.check.LaneSearch;
import io.tidemark.bench.load.WallClock;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFile;
import io.tidemark.cli.audit.SourceOptions;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Receipt;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Of the events whose receipts never came, a node has saved every second one. */
@Tag("slow")
@Timeout(240)
class DoubtsTest {
  @CommandLine.Command
  static final class Merge {
    @CommandLine.Mixin SourceOptions lanes;
  }

  private final List<Long> serials = new ArrayList<>();
  private final Map<Long, Long> savedAtMicros = new HashMap<>();

  @Test
  void lookUpsAndTheLanesBothFindJustThose(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir).nodes(1).settings(Map.of("horizon", "15s"));
    try (LocalCluster local = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(local.addresses()))) {
      Workload workload =
          WorkloadFile.parse(
              WorkloadFixtures.json("'late_share': 0, 'invalid_share': 0"), Workload.Flags.NONE);
      long start = WallClock.nowMicros() / Micros.SECOND * Micros.SECOND;
      var traffic =
          new TrafficModel(new RunPlan(workload, client.layout().settings(), start, 3_000, 0));
      for (int slot = 0; serials.size() < 20; slot++) {
        traffic.walk(0, slot, new GeneratedEvent(traffic), event -> serials.add(event.serial()));
      }
      for (int i = 0; i < serials.size(); i += 2) {
        Receipt receipt =
            client.send(new GeneratedEvent(traffic).at(serials.get(i)).toEvent()).get();
        savedAtMicros.put(serials.get(i), ((Receipt.Saved) receipt).stamp().earliest());
      }
      var unknown = new UnknownCopies(0, serials.stream().mapToLong(Long::longValue).toArray());

      Observations asked = Observations.empty(traffic);
      var resolver = new UnknownReceiptResolver(client, asked);
      resolver.add(unknown);
      while (!resolver.pursue(WallClock.nowMicros())) {
        Thread.sleep(200);
      }
      assertHasJustTheSaved(asked);

      Observations searched = Observations.empty(traffic);
      var merge = new Merge();
      new CommandLine(merge).parseArgs("--url", local.address(0));
      LaneSearch.inLanes(new int[] {0}, List.of(unknown), merge.lanes::open, searched);
      assertHasJustTheSaved(searched);
    }
  }

  private void assertHasJustTheSaved(Observations seen) {
    Map<Long, Long> found = new HashMap<>();
    for (long serial : serials) {
      CopyStamp shared =
          seen.receiptLog().sharedCopy(new GeneratedEvent(seen.traffic()).at(serial));
      CopyStamp copy = seen.receiptLog().countingSingles().getOrDefault(serial, shared);
      if (copy != null) {
        found.put(serial, copy.earliest());
      }
    }
    assertThat(found).isEqualTo(savedAtMicros);
    assertThat(seen.failures().passed()).as("%s", seen.failures().examples()).isTrue();
  }
}
