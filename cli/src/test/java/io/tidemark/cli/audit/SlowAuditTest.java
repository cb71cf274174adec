package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.history.SeriesId;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster goes on for a long time between two steps of an audit. */
@Tag("slow")
class SlowAuditTest {
  @TempDir Path folder;

  @Test
  void finalsThatWereStoredBeforeTheLanesWereOpenedAreNotMissing() throws IOException {
    BusyCluster cluster = start("0", 10);
    AuditReport report = cluster.prepareAudit(folder).beforeLanes(() -> goOn(cluster, 30)).run();

    assertThat(report.findings()).isEmpty();
    assertThat(report.finalsCompared()).isGreaterThan(3 * 20);
  }

  @Test
  void finalsThatAreFoundOnlyAtTheSecondLookAreCompared() throws IOException {
    BusyCluster cluster = start("0", 10);
    Audit audit = cluster.prepareAudit(folder);
    audit.beforeLanes(
        () -> {
          goOn(cluster, 30);
          forgeEverywhere("a" + 3 * 5 * 15);
        });
    assertThat(audit.run().findings())
        .anyMatch(finding -> Long.valueOf(-1).equals(finding.cents()));
  }

  private void forgeEverywhere(String id) {
    FileTamperer.Change oneCentMore =
        FileTamperer.replacing(
            id,
            event ->
                List.of(
                    Event.authorization(id, event.key(), event.amount() + 1)
                        .withStamp(event.stamp())));
    try {
      for (int node = 0; node < 3; node++) {
        FileTamperer.rewrite(
            folder.resolve("node-" + node),
            (term, entry, to) -> {
              oneCentMore.copy(term, entry, to);
              to.committed(to.last());
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void norAreTheFirstFinalsOfANewCluster() throws IOException {
    BusyCluster cluster = start("0", 0);
    assertThat(cluster.prepareAudit(folder).beforeLanes(() -> goOn(cluster, 30)).run().findings())
        .isEmpty();
  }

  @Test
  void finalsThatNoFolderHasAtTheSecondLookAreMissing() throws IOException {
    BusyCluster cluster = start("0", 10);
    Audit audit = cluster.prepareAudit(folder);
    audit.beforeLanes(
        () -> {
          cluster.world.runFor(65 * SECOND);
          cluster.removeBefore(Micros.BEGINNING, cluster.world.nowMicros());
          cluster.export(folder);
        });
    assertThat(audit.run().findings())
        .singleElement()
        .asString()
        .contains("no data folder has its finals");
  }

  @Test
  void finalsThatKeepRemovesDuringTheSortAreNotMissing() throws IOException {
    BusyCluster cluster = start("40s", 30);
    assertThat(duringTheSort(cluster, () -> goOn(cluster, 120)).findings()).isEmpty();
  }

  @Test
  void finalsThatAreRemovedDuringTheSortThoughKeepHasNotPassedThemAreMissing() throws IOException {
    BusyCluster cluster = start("1h", 30);
    AuditReport report =
        duringTheSort(
            cluster,
            () -> {
              cluster.world.runFor(45 * SECOND);
              cluster.removeBefore(Micros.BEGINNING, cluster.world.nowMicros());
              cluster.export(folder);
            });
    assertThat(report.findings())
        .singleElement()
        .asString()
        .contains("no data folder has its finals");
  }

  @Test
  void historyThatMovesToNewNodesBeforeTheLanesAreOpenedIsNotMissing() throws IOException {
    BusyCluster cluster = start("0", 30);
    Audit audit = cluster.prepareAudit(folder).beforeLanes(() -> replaceEveryNode(cluster));
    assertThat(audit.run().findings()).isEmpty();
  }

  @Test
  void finalsThatMoveToNewNodesDuringTheSortAreNotMissing() throws IOException {
    BusyCluster cluster = start("0", 30);
    assertThat(duringTheSort(cluster, () -> replaceEveryNode(cluster)).findings()).isEmpty();
  }

  @Test
  void aBackupThatTurnsUpBesideTheFoldersIsPassedOver() throws IOException {
    BusyCluster cluster = start("0", 10);
    Audit audit = cluster.prepareAudit(folder);
    FileTamperer.export(cluster.world.machine(0).disk(), folder.resolve("backup"));
    assertThat(audit.run().findings()).isEmpty();
  }

  @Test
  void aFolderThatIsHarmedAfterItWasFoundIsNotPassedOver() throws IOException {
    Audit audit = start("0", 10).prepareAudit(folder);
    Files.delete(folder.resolve("node-0/lanes/cluster"));
    assertThat(audit.run().findings()).singleElement().asString().contains("lanes/cluster");
  }

  @Test
  void damagedFinalsAreNotExcusedBecauseTheLogsBesideThemHaveGone() throws IOException {
    BusyCluster cluster = start("0", 15);
    SimulatedDisk disk = cluster.world.machine(0).disk();
    String segment =
        disk.paths().stream()
            .filter(path -> path.matches(SeriesId.archive(0).folder() + "/.*\\.(open|history)"))
            .findFirst()
            .orElseThrow();
    disk.corrupt(segment, disk.size(segment) / 2);
    Runnable loseTheLogs =
        () -> {
          disk.lose("lanes/");
          cluster.export(folder);
        };
    assertThat(duringTheSort(cluster, loseTheLogs).findings())
        .anyMatch(finding -> finding.toString().contains("stored finals are damaged"));
  }

  private static BusyCluster start(String keep, int seconds) {
    BusyCluster cluster =
        new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1", "keep", keep));
    cluster.world.runFor(seconds * SECOND);
    return cluster;
  }

  private void goOn(BusyCluster cluster, int seconds) {
    cluster.world.runFor(seconds * SECOND);
    cluster.export(folder);
  }

  private AuditReport duringTheSort(BusyCluster cluster, Runnable action) throws IOException {
    AtomicBoolean isDone = new AtomicBoolean();
    return cluster
        .prepareAudit(folder)
        .beforeRounds(
            () -> {
              if (!isDone.getAndSet(true)) {
                action.run();
              }
            })
        .run();
  }

  /** The removed nodes' folders are then deleted. */
  private void replaceEveryNode(BusyCluster cluster) {
    cluster.world.onHalt((node, reason, cause) -> assertThat(node).as(reason).isLessThan(3));
    cluster.propose(
        0,
        new MemberChange.Join(
            IntStream.range(0, 3)
                .mapToObj(region -> new MemberChange.Joiner("new-" + region, region, Map.of()))
                .toList()));
    cluster.await(() -> cluster.world.machines().size() == 6);
    cluster.world.machines().subList(3, 6).forEach(SimulatedMachine::start);
    cluster.await(() -> areAll(cluster, 3, MemberState.ACTIVE) && cluster.allAreWhole());
    cluster.propose(3, new MemberChange.Leave(List.of(0, 1, 2)));
    cluster.await(() -> areAll(cluster, 0, MemberState.REMOVED) && cluster.allAreWhole());
    for (SimulatedMachine removed : cluster.world.machines().subList(0, 3)) {
      removed.kill();
      removed.disk().wipe();
    }
    goOn(cluster, 10);
  }

  private static boolean areAll(BusyCluster cluster, int first, MemberState state) {
    return IntStream.range(first, first + 3)
        .allMatch(node -> cluster.world.layout().state(node) == state);
  }
}
