package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.node.Node;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Audits a simulated run that is long enough for logs to roll, and for {@code keep} to remove some.
 */
@Tag("slow")
class TrimmedLogsTest {
  @TempDir static Path afterOneMinute;
  @TempDir static Path afterThreeMinutes;
  private static int sent;
  private static int sentInOneMinute;

  @TempDir Path folder;

  @BeforeAll
  static void runACluster() throws IOException {
    World world =
        new World(1, Cluster.standard(3, Settings.of(Map.of("horizon", "3s", "keep", "15s"))));
    world.boot(
        host -> {
          Node node = Node.open(host, 16 << 10);
          host.loop().every(100 * Micros.MILLI, () -> submit(node, world.nowMicros()));
          return node::receive;
        });
    world.runFor(60 * Micros.SECOND);
    sentInOneMinute = sent;
    export(world, afterOneMinute);
    world.runFor(120 * Micros.SECOND);
    export(world, afterThreeMinutes);
  }

  private static void export(World world, Path to) throws IOException {
    for (SimulatedMachine machine : world.machines()) {
      FileTamperer.export(machine.disk(), to.resolve("node-" + machine.node()));
    }
  }

  @BeforeEach
  void startAfterOneMinute() throws IOException {
    become(afterOneMinute);
  }

  @Test
  void whatRemainsMatches() throws IOException {
    AuditReport report = audit();
    assertThat(report.findings()).isEmpty();
    assertThat(report.copies()).isBetween(1L, sentInOneMinute / 2L);
    assertThat(report.finalsCompared()).isGreaterThan(3 * 10);
    assertThat(report.notes()).anyMatch(note -> note.contains("keep"));
  }

  @Test
  void aMissingChunkIsNotMistakenForARemovedOne() throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("node-1/history/lane-0"))) {
      Files.delete(
          files
              .filter(file -> file.toString().endsWith(".history"))
              .min(
                  Comparator.comparingLong(
                      file -> Long.parseLong(file.getFileName().toString().split("_")[0])))
              .orElseThrow());
    }
    assertThat(audit().findings())
        .allMatch(finding -> finding.node().equals("us-west-0"))
        .anyMatch(finding -> finding.detail().contains("history/lane-0 is damaged or missing"));
  }

  @Test
  void finalsThatEveryOwnerLostWithoutATraceAreMissed() throws IOException {
    become(afterThreeMinutes);
    for (Path file : filesIn(folder)) {
      if (file.toString().contains("/history/archive-")) {
        Files.delete(file);
      }
    }
    for (Path file : filesIn(afterOneMinute)) {
      if (file.toString().contains("/history/archive-")) {
        Files.createDirectories(folder.resolve(afterOneMinute.relativize(file)).getParent());
        Files.copy(file, folder.resolve(afterOneMinute.relativize(file)));
      }
    }
    assertThat(audit().findings())
        .singleElement()
        .asString()
        .contains("no data folder has its finals");
  }

  @Test
  void logsThatKeepRemovesDuringTheAuditAreNoDamage() throws IOException {
    DataFolders folders = DataFolders.find(List.of(folder));
    AuditFindings findings = new AuditFindings();
    CommittedLane lane = new CommittedLane(folders, 0, findings);
    long frontier = lane.frontier();

    become(afterThreeMinutes);
    var salvage =
        new LostCopies(folders.layout().settings(), folder)
            .expectSalvage(List.of(), lane, WindowSpan.ALL);
    LaneScan scan =
        new LaneScan(
            folders.layout(),
            0,
            lane,
            WindowSpan.ALL,
            true,
            Map.of(),
            List.of(),
            salvage,
            findings);
    assertThat(scan.readTo(Micros.NEVER)).isTrue();
    scan.finish();

    assertThat(findings.report(0, 0, 0, 0, List.of()).findings()).isEmpty();
    assertThat(lane.removedReachMicros()).as("so nothing is compared").isGreaterThan(frontier);
  }

  @Test
  void finalsThatKeepRemovesDuringTheAuditAreNoDamage() throws IOException {
    DataFolders folders = DataFolders.find(List.of(folder));
    AuditFindings findings = new AuditFindings();
    PartitionComparison comparison =
        new PartitionComparison(
            folders, folders.layout().partitionOf("m1"), findings, () -> 0, folder, 1 << 20);

    become(afterThreeMinutes);
    LaneExtent logs = new LaneExtent(Micros.BEGINNING, Micros.NEVER, Micros.NEVER);
    comparison.beginRound(
        new ReplayRound(
            folders.layout().settings(),
            WindowSpan.ALL,
            WindowSpan.ALL,
            IncompleteWindows.NONE,
            logs));
    comparison.endRound();
    assertThat(comparison.finish(logs, true)).isZero();
    assertThat(findings.report(0, 0, 0, 0, List.of()).findings()).isEmpty();
  }

  /** Puts another moment's files in the place of all that are there. */
  private void become(Path moment) throws IOException {
    for (Path file : filesIn(folder)) {
      Files.delete(file);
    }
    for (Path file : filesIn(moment)) {
      Path to = folder.resolve(moment.relativize(file));
      Files.createDirectories(to.getParent());
      Files.copy(file, to);
    }
  }

  private static List<Path> filesIn(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  /** Each id comes again and again, so its first copy is soon removed and its repeats are not. */
  private static void submit(Node node, long nowMicros) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization("again-" + sent % 7, "m1", 100).withSent(nowMicros));
    events.add(Event.authorization("once-" + sent, "m1", sent).withSent(nowMicros));
    sent += events.count();
    node.submit(events.batch(), receipts -> {});
  }

  private AuditReport audit() throws IOException {
    return new Audit(DataFolders.find(List.of(folder))).run();
  }
}
