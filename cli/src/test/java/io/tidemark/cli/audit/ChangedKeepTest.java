package io.tidemark.cli.audit;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Range;
import io.tidemark.lane.store.Journal;
import io.tidemark.testkit.KnownBug;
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
    BusyCluster cluster = new BusyCluster(3, NO_KEEP);
    cluster.world.runFor(25 * SECOND);
    var backup = cluster.world.machine(2).disk().snapshot();
    cluster.world.runFor(65 * SECOND);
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
    AuditReport report = cluster.audit(folder);
    KnownBug.expectFailure(
        "audit-takes-a-removed-gap-for-damage", () -> assertThat(report.findings()).isEmpty());
  }

  @Test
  void entriesThatWereLostJustBeforeARemovedGapAreDamage() throws IOException {
    BusyCluster cluster = loseChunksBeforeARemovedGap(EPOCH_MICROS + 30 * SECOND);

    assertThat(cluster.audit(folder).findings())
        .anyMatch(finding -> finding.detail().contains("no data folder has entries"));
    KnownBug.expectFailure(
        "lost-old-history-passes-as-removed-gap",
        () -> assertThat(cluster.allAreWhole()).isFalse());
  }

  @Test
  void theLossOfAllEntriesBeforeARemovedGapIsDamage() throws IOException {
    AuditReport report = loseChunksBeforeARemovedGap(Micros.BEGINNING).audit(folder);

    KnownBug.expectFailure(
        "lost-old-history-passes-as-removed-gap", () -> assertThat(report.findings()).isNotEmpty());
  }

  /** A backup brings chunks from before a removal. Every node then loses them from that time on. */
  private static BusyCluster loseChunksBeforeARemovedGap(long fromMicros) {
    BusyCluster cluster = new BusyCluster(3, NO_KEEP);
    cluster.world.runFor(60 * SECOND);
    var backup = cluster.world.machine(2).disk().snapshot();
    cluster.world.runFor(65 * SECOND);
    cluster.removeBefore(EPOCH_MICROS + 100 * SECOND, EPOCH_MICROS + 110 * SECOND);
    cluster.world.machines().forEach(SimulatedMachine::kill);
    cluster.world.machine(2).disk().rollBackTo(backup);
    cluster.world.machines().forEach(SimulatedMachine::start);
    cluster.world.runFor(15 * SECOND);
    assertThat(cluster.allAreWhole()).isTrue();

    cluster.world.machines().forEach(SimulatedMachine::kill);
    Range times = new Range(fromMicros, EPOCH_MICROS + 70 * SECOND);
    for (SimulatedMachine machine : cluster.world.machines()) {
      // The third part of a chunk's name is its first time.
      List<String> chunks =
          machine.disk().paths().stream()
              .filter(path -> path.startsWith("history/lane-") && path.endsWith(".history"))
              .filter(path -> times.contains(Long.parseLong(path.split("_", -1)[2])))
              .toList();
      assertThat(chunks).isNotEmpty();
      chunks.forEach(machine.disk()::lose);
    }
    cluster.world.machines().forEach(SimulatedMachine::start);
    cluster.world.runFor(15 * SECOND);
    return cluster;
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
