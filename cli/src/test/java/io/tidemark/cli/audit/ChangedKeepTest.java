package io.tidemark.cli.audit;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Ranges;
import io.tidemark.lane.store.Journal;
import io.tidemark.testkit.world.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ChangedKeepTest {
  private static final Map<String, String> NO_KEEP = Map.of("horizon", "1s", "partitions", "1");

  @TempDir Path folder;

  @Test
  void onlyTheFinalsThatNoNodeCanComputeAgainAreExcused() throws IOException {
    BusyCluster cluster = new BusyCluster(3, NO_KEEP);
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

  @Test
  void whatKeepRemovedAfterTheEndOfABackupIsNoDamage(@TempDir Path out) throws IOException {
    BusyCluster cluster = new BusyCluster(3, NO_KEEP);
    cluster.world.runFor(25 * SECOND);
    var backup = cluster.world.machine(2).disk().snapshot();
    cluster.world.runFor(65 * SECOND);
    Checkpoint beforeRemoval = cluster.checkpoint(folder);
    cluster.removeBefore(EPOCH_MICROS + 65 * SECOND, EPOCH_MICROS + 75 * SECOND);
    cluster.world.machine(2).kill();
    cluster.world.machine(2).disk().rollBackTo(backup);
    cluster.world.machine(2).start();
    cluster.world.runFor(15 * SECOND);
    assertThat(cluster.allAreWhole()).isTrue();
    assertThat(cluster.audit(folder).findings()).isEmpty();

    cluster.world.machines().forEach(SimulatedMachine::kill);
    cluster.world.machines().forEach(SimulatedMachine::start);
    cluster.world.runFor(15 * SECOND);

    assertThat(cluster.allAreWhole()).isTrue();
    Path records = out.resolve("records");
    AuditReport report = cluster.prepareAudit(folder).records(records).run();
    assertThat(report.findings()).isEmpty();
    assertThat(report.notes()).anyMatch(note -> note.contains("keep has removed entries"));
    AuditReport inRounds = cluster.prepareAudit(folder).inShortRounds().run();
    assertThat(inRounds.findings()).isEmpty();
    assertThat(inRounds.finalsCompared()).isEqualTo(report.finalsCompared());

    var coverage = RecordsCoverage.beside(records).orElseThrow();
    Ranges lacking = coverage.lackingIn(records, report.copies(), coverage.checksum());
    assertThat(Ranges.of(at(26), at(50)).without(lacking)).isEqualTo(Ranges.NONE);
    assertThat(lacking.within(Ranges.of(at(0), at(10)).with(at(70), at(100))))
        .isEqualTo(Ranges.NONE);
    for (WindowSpan side : List.of(span(0, 10), span(80, 100))) {
      AuditReport ofSide = cluster.prepareAudit(folder).span(side).run();
      assertThat(ofSide.findings()).isEmpty();
      assertThat(ofSide.finalsCompared()).isPositive().isEqualTo(3 * ofSide.results());
    }
    assertThat(cluster.prepareAudit(folder).span(span(40, 45)).records(records).run().findings())
        .isEmpty();
    assertThat(RecordsCoverage.beside(records).orElseThrow().lacking())
        .containsExactly(WindowSpan.ALL);

    Checkpoint later = cluster.checkpoint(folder);
    assertThat(cluster.prepareAudit(folder).checkpoint(later).run().findings()).isEmpty();
    assertThat(cluster.prepareAudit(folder).checkpoint(beforeRemoval).run().findings())
        .as("a checkpoint of what is gone can't be confirmed")
        .anyMatch(finding -> finding.detail().contains("lacks entries"));
    assertThat(
            cluster
                .prepareAudit(folder)
                .checkpoint(beforeRemoval)
                .span(span(75, 200))
                .run()
                .findings())
        .isEmpty();
  }

  private static long at(int seconds) {
    return EPOCH_MICROS + seconds * SECOND;
  }

  private static WindowSpan span(int fromSeconds, int toSeconds) {
    return new WindowSpan(at(fromSeconds), at(toSeconds));
  }

  @Test
  void aKeepThatWasSetWhileTheDisksWereFullExplainsWhatItRemoved() throws IOException {
    // No chunk is closed, so the lanes reach further back than the finals.
    BusyCluster cluster = new BusyCluster(3, NO_KEEP, Journal.SEGMENT_BYTES);
    cluster.world.runFor(75 * SECOND);
    BusyCluster later =
        new BusyCluster(cluster, Map.of("horizon", "1s", "partitions", "1", "keep", "5s"), 0);
    later.world.runFor(10 * SECOND);
    later.world.machines().forEach(machine -> machine.disk().repair());
    later.await(later::allAreWhole);
    later.world.runFor(3 * SECOND);

    assertThat(later.audit(folder).findings()).isEmpty();

    BusyCluster withoutKeep = new BusyCluster(later, NO_KEEP, 1L << 40);
    withoutKeep.await(withoutKeep::allAreWhole);
    withoutKeep.removeBefore(EPOCH_MICROS, EPOCH_MICROS + 65 * SECOND);
    assertThat(withoutKeep.audit(folder).findings())
        .as("it excuses nothing after the next start")
        .singleElement()
        .asString()
        .contains("no data folder has its finals");
  }
}
