package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each cut drops, tears or keeps the writes that were not synced, so there are several. */
@Tag("slow")
class PowerCutAuditTest {
  @TempDir Path folder;

  @Test
  void foldersAsAPowerCutLeftThemPass() throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("partitions", "3"));
    List<Finding> afterCuts = new ArrayList<>();
    for (int cut = 0; cut < 5; cut++) {
      cluster.world.runFor(16 * SECOND);
      assertThat(cluster.audit(folder).findings()).isEmpty();
      cluster.world.machines().forEach(SimulatedMachine::crash);
      afterCuts.addAll(cluster.audit(folder).findings());
      cluster.world.machines().forEach(SimulatedMachine::start);
    }

    assertThat(afterCuts).allMatch(finding -> finding.toString().contains("had not been synced"));
    KnownBug.expectFailure("audit-fails-after-power-cut", () -> assertThat(afterCuts).isEmpty());
  }
}
