package io.tidemark.cli.audit;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Range;
import io.tidemark.lane.store.Journal;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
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
  void whatKeepRemovedAfterTheEndOfABackupIsNoDamage() throws IOException {
    BusyCluster cluster = withBackupFromBeforeARemoval();
    assertThat(cluster.audit(folder).findings()).isEmpty();

    restart(cluster);

    assertThat(cluster.allAreWhole()).isTrue();
    assertThat(cluster.audit(folder).findings()).isEmpty();
  }

  @Test
  void theBackupsHistoryIsAuditedByItself() throws IOException {
    BusyCluster cluster = withBackupFromBeforeARemoval();
    restart(cluster);

    AuditReport report = auditSetAside(cluster);

    assertThat(report.findings()).isEmpty();
    assertThat(report.finalsCompared()).isGreaterThan(30);
  }

  @Test
  void entriesThatWereLostJustBeforeARemovedStretchAreDamage() throws IOException {
    BusyCluster cluster = withBackupFromBeforeARemoval();
    loseChunks(cluster, new Range(EPOCH_MICROS + 10 * SECOND, EPOCH_MICROS + 70 * SECOND));

    assertThat(auditSetAside(cluster).findings())
        .anyMatch(finding -> finding.detail().contains("no data folder has entries"));
  }

  @Test
  void theLossOfAllEntriesBeforeARemovedStretchIsDamage() throws IOException {
    BusyCluster cluster = withBackupFromBeforeARemoval();
    loseChunks(cluster, new Range(Micros.BEGINNING, EPOCH_MICROS + 70 * SECOND));

    assertThat(auditSetAside(cluster).findings())
        .anyMatch(finding -> finding.detail().contains("no data folder has entries"));
  }

  @Test
  void entriesThatWereLostJustAfterARemovedStretchAreDamageAndNoNodeIsWhole() throws IOException {
    BusyCluster cluster = withBackupFromBeforeARemoval();
    cluster.world.runFor(60 * SECOND);
    loseChunks(cluster, new Range(EPOCH_MICROS + 70 * SECOND, EPOCH_MICROS + 140 * SECOND));

    assertThat(cluster.audit(folder).findings())
        .anyMatch(finding -> finding.detail().contains("no data folder has entries"));
    assertThat(cluster.allAreWhole()).isFalse();
  }

  @Test
  void historyThatWasSetAsideIsDeletedOnceKeepPassesIt() {
    BusyCluster cluster = withBackupFromBeforeARemoval();
    Range early = new Range(Micros.BEGINNING, EPOCH_MICROS + 50 * SECOND);
    assertThat(chunksOf(cluster.world.machine(2), early)).isNotEmpty();

    cluster.setKeep("60s");

    assertThat(chunksOf(cluster.world.machine(2), early)).isEmpty();
  }

  /** One node has the first 60 s. All before 110 s has been removed, and keep is off again. */
  private static BusyCluster withBackupFromBeforeARemoval() {
    BusyCluster cluster = new BusyCluster(3, NO_KEEP);
    cluster.world.runFor(60 * SECOND);
    var backup = cluster.world.machine(2).disk().snapshot();
    cluster.world.runFor(65 * SECOND);
    cluster.setKeep("10s");
    cluster.setKeep("0");
    cluster.world.machine(2).kill();
    cluster.world.machine(2).disk().rollBackTo(backup);
    cluster.world.machine(2).start();
    cluster.world.runFor(15 * SECOND);
    assertThat(cluster.allAreWhole()).isTrue();
    return cluster;
  }

  private static void restart(BusyCluster cluster) {
    cluster.world.machines().forEach(SimulatedMachine::kill);
    cluster.world.machines().forEach(SimulatedMachine::start);
    cluster.world.runFor(15 * SECOND);
  }

  private static void loseChunks(BusyCluster cluster, Range times) {
    cluster.world.machines().forEach(SimulatedMachine::kill);
    assertThat(chunksOf(cluster.world.machine(2), times)).isNotEmpty();
    for (SimulatedMachine machine : cluster.world.machines()) {
      chunksOf(machine, times).forEach(machine.disk()::lose);
    }
    restart(cluster);
  }

  /** The third part of a chunk's name is its first time. */
  private static List<String> chunksOf(SimulatedMachine machine, Range times) {
    return machine.disk().paths().stream()
        .filter(path -> path.startsWith("history/lane-") && path.endsWith(".history"))
        .filter(path -> times.contains(Long.parseLong(path.split("_", -1)[2])))
        .toList();
  }

  private AuditReport auditSetAside(BusyCluster cluster) throws IOException {
    cluster.export(folder);
    return new Audit(DataFolders.find(List.of(folder)).withSetAsideHistory())
        .clock(cluster.world::nowMicros)
        .span(
            WindowSpan.parse(null, String.valueOf(EPOCH_MICROS + 40 * SECOND)),
            AuditPart.parse("0/1"))
        .run();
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
    withoutKeep.world.runFor(70 * SECOND);
    withoutKeep.removeBefore(EPOCH_MICROS, withoutKeep.world.nowMicros() - 10 * SECOND);
    assertThat(withoutKeep.audit(folder).findings())
        .as("it excuses nothing after removed_before")
        .singleElement()
        .asString()
        .contains("no data folder has its finals");
  }
}
