package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.SeriesId;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each cut drops, tears or keeps the writes that were not synced, so there are several. */
@Tag("slow")
class PowerCutAuditTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"1s", "200ms"})
  void foldersAsAPowerCutLeftThemPass(String window) throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("partitions", "3", "window", window));
    List<Finding> afterCuts = new ArrayList<>();
    for (int cut = 0; cut < 5; cut++) {
      cluster.world.runFor(16 * SECOND);
      assertThat(cluster.audit(folder).findings()).isEmpty();
      cluster.world.machines().forEach(SimulatedMachine::crash);
      afterCuts.addAll(cluster.audit(folder).findings());
      cluster.world.machines().forEach(SimulatedMachine::start);
    }

    assertThat(afterCuts).isEmpty();
  }

  @Test
  void theNewestFinalsAreStillMissedIfTheyAreCutShortAfterIt() throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("partitions", "3"));
    cluster.world.runFor(16 * SECOND);
    cluster.world.machines().forEach(SimulatedMachine::crash);
    assertThat(cluster.audit(folder).findings()).isEmpty();

    SimulatedDisk disk = cluster.world.machine(0).disk();
    String archive = SeriesId.archive(cluster.world.layout().partitionOf("m1")).folder();
    String newest =
        disk.paths().stream()
            .filter(path -> path.startsWith(archive + "/") && path.endsWith(".open"))
            .findAny()
            .orElseThrow();
    disk.open(newest).truncate(disk.size(newest) / 2);

    assertThat(cluster.audit(folder).findings())
        .isNotEmpty()
        .allMatch(finding -> finding.toString().contains("stored finals are damaged"));
  }
}
