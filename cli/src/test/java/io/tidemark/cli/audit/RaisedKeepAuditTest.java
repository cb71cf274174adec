package io.tidemark.cli.audit;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RaisedKeepAuditTest {
  private final BusyCluster cluster =
      new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));

  @TempDir Path folder;

  @Test
  void onlyTheFinalsThatNoNodeCanComputeAgainAreExcused() throws IOException {
    cluster.world.runFor(75 * SECOND);
    cluster.removeBefore(EPOCH_MICROS + 30 * SECOND, EPOCH_MICROS + 65 * SECOND);
    cluster.world.machines().forEach(SimulatedMachine::kill);
    cluster.world.machines().forEach(SimulatedMachine::start);
    cluster.await(cluster::allAreWhole);
    cluster.world.runFor(3 * SECOND);

    AuditReport report = cluster.audit(folder);
    assertThat(report.findings()).isEmpty();
    assertThat(report.notes()).anyMatch(note -> note.contains("keep has removed"));

    cluster.removeBefore(EPOCH_MICROS, EPOCH_MICROS + 65 * SECOND);
    assertThat(cluster.audit(folder).findings())
        .singleElement()
        .asString()
        .contains("no data folder has its finals");
  }
}
