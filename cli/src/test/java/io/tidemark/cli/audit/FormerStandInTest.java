package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.SeriesId;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node has stood in for an owner, and never computes that partition again. */
@Tag("slow")
class FormerStandInTest {
  private final BusyCluster cluster =
      new BusyCluster(4, Map.of("away_after", "2s", "partitions", "1"));
  private final int[] owners = cluster.world.layout().owners(0);
  private final SimulatedMachine owner = cluster.world.machine(owners[0]);
  private final SimulatedMachine standIn =
      cluster.world.machine(0 + 1 + 2 + 3 - IntStream.of(owners).sum());
  private final SimulatedDisk disk = standIn.disk();
  private final String archive = SeriesId.archive(0).folder();

  @TempDir Path folder;

  FormerStandInTest() {
    cluster.world.runFor(3 * SECOND);
    owner.kill();
    cluster.await(() -> !segments().isEmpty());
    cluster.world.runFor(3 * SECOND);
  }

  @Test
  void finalsThatWereCutShortAreDamageOnlyUntilTheNodeHasStarted() throws IOException {
    cluster.await(() -> segments().size() > 1);
    cluster.world.runFor(SECOND);
    standIn.kill();
    disk.open(segments().stream().filter(path -> path.endsWith(".open")).findAny().orElseThrow())
        .truncate(0);
    owner.start();
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.audit(folder).findings())
        .singleElement()
        .asString()
        .contains("were written, but are gone");

    standIn.start();
    cluster.await(() -> segments().isEmpty() && cluster.allAreWhole());
    assertThat(cluster.audit(folder).findings()).isEmpty();
  }

  @Test
  void rotInWhatIsLeftOfAFreedArchiveIsDamageOnlyUntilTheNodeHasStarted() throws IOException {
    owner.start();
    cluster.await(() -> segments().isEmpty());
    standIn.kill();
    disk.corrupt(archive + "/coverage", 0);
    assertThat(cluster.audit(folder).ok()).isFalse();

    standIn.start();
    cluster.await(cluster::allAreWhole);
    cluster.world.runFor(3 * SECOND);
    assertThat(cluster.audit(folder).findings()).isEmpty();
  }

  private List<String> segments() {
    return disk.paths().stream()
        .filter(path -> path.matches(archive + "/.*\\.(open|history)"))
        .toList();
  }
}
