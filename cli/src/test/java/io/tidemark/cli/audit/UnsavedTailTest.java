package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.host.Disk;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.testkit.world.SimulatedMachine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first node has written events to its log that no other holder has got. */
@Tag("slow")
class UnsavedTailTest {
  @TempDir Path folder;
  @TempDir Path laterFolder;
  @TempDir Path exports;

  private final BusyCluster cluster =
      new BusyCluster(3, Map.of("horizon", "2s", "partitions", "1"));
  private List<String> saved = List.of();
  private boolean goesOnDuringTheAudit;
  private volatile boolean hasGoneOn;

  @BeforeEach
  void writeATail() throws IOException {
    cluster.world.runFor(10 * SECOND);
    cluster.idle.addAll(Set.of(0, 1, 2));
    cluster.world.runFor(2 * SECOND);
    cluster.export(folder);
    saved = recordsWhileRunning(0, 1, 2);
    assertThat(saved).isNotEmpty();

    cluster.world.network().isolate(0);
    cluster.world.machine(1).pause();
    cluster.world.machine(2).pause();
    cluster.idle.remove(0);
    cluster.world.runFor(450 * MILLI);
    cluster.export(folder);
  }

  @Test
  void noExportPassesWhileRunningHoldersHaveNotDecidedOnIt() throws IOException {
    assertThatThrownBy(() -> recordsWhileRunning(0, 1, 2))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("have not decided");

    // It may have had a receipt, if one of the others runs on an old disk.
    assertThat(records()).containsAll(saved).hasSizeGreaterThan(saved.size());
  }

  @Test
  void anExportWaitsForALaterTermThatReplacesIt() throws IOException {
    cluster.idle.add(0);
    cluster.world.machine(1).resume();
    cluster.world.machine(2).resume();
    cluster.world.runFor(30 * SECOND);
    goesOnDuringTheAudit = true;

    assertThat(recordsWhileRunning(1, 2)).containsExactlyInAnyOrderElementsOf(saved);
  }

  @Test
  void anExportWaitsUntilItIsCommitted() throws IOException {
    cluster.idle.add(0);
    cluster.world.machines().forEach(SimulatedMachine::kill);
    cluster.world.network().heal();
    cluster.world.machines().forEach(SimulatedMachine::start);
    cluster.world.runFor(30 * SECOND);
    goesOnDuringTheAudit = true;

    assertThat(recordsWhileRunning(0, 1)).containsAll(saved).hasSizeGreaterThan(saved.size());
  }

  @Test
  void itIsKeptOfAStoppedClusterWhichWouldGoOnFromIt() throws IOException {
    assertThatThrownBy(() -> recordsWhileRunning()).hasMessageContaining("have not decided");
    assertThat(records()).containsAll(saved).hasSizeGreaterThan(saved.size());
  }

  @Test
  void anExportFromCopiesOfTheFoldersPassesOnlyOnceAllOfItIsSaved() throws IOException {
    assertThatThrownBy(() -> recordsWhileRunning()).hasMessageContaining("have not decided");
    cluster.idle.add(0);
    cluster.world.machine(0).kill();
    cluster.world.machine(1).resume();
    cluster.world.machine(2).resume();
    cluster.world.runFor(30 * SECOND);
    cluster.export(folder);

    assertThat(recordsWhileRunning()).containsExactlyInAnyOrderElementsOf(saved);
  }

  @Test
  void whatAQuorumHasIsSavedThoughNoNodeKnowsThat() throws IOException {
    var deaf = new BusyCluster(3, Map.of("horizon", "2s", "partitions", "1"));
    deaf.idle.addAll(Set.of(0, 1, 2));
    deaf.world.runFor(10 * SECOND);
    deaf.world.network().drop((from, to, message) -> from != 0 && from != to);
    deaf.idle.remove(0);
    deaf.world.runFor(200 * MILLI);
    deaf.idle.add(0);
    deaf.world.runFor(100 * MILLI);
    deaf.export(folder);

    assertThat(recordsWhileRunning()).hasSize(1);
  }

  @Test
  void itIsKeptIfAnAbsentHolderMayHaveIt() throws IOException {
    FileTamperer.deleteFiles(folder.resolve("node-2"));

    assertThatThrownBy(() -> recordsWhileRunning(0, 1)).hasMessageContaining("have not decided");
    assertThat(records()).containsAll(saved).hasSizeGreaterThan(saved.size());
  }

  private List<String> records() throws IOException {
    return Files.readAllLines(exports.resolve("records"));
  }

  /** The folders change once the audit has seen the tail. */
  private HistoryReplay.LaneWatcher goOn(int lane, LaneEntries entries) {
    if (lane == 0 && goesOnDuringTheAudit) {
      cluster.export(laterFolder);
      hasGoneOn = true;
    }
    return new HistoryReplay.LaneWatcher() {};
  }

  private Disk diskOf(Path node) {
    return FolderDisk.forReading(hasGoneOn ? laterFolder.resolve(node.getFileName()) : node);
  }

  private List<String> recordsWhileRunning(int... nodes) throws IOException {
    List<Closeable> locks = new ArrayList<>();
    try {
      for (int node : nodes) {
        locks.add(requireNonNull(new FolderDisk(folder.resolve("node-" + node)).lock()));
      }
      Audit audit =
          new Audit(DataFolders.find(List.of(folder), this::diskOf))
              .clock(cluster.world::nowMicros)
              .patience(SECOND / 2)
              .watching(this::goOn);
      assertThat(audit.records(exports.resolve("records")).run().findings()).isEmpty();
      return records();
    } finally {
      for (Closeable lock : locks) {
        lock.close();
      }
    }
  }
}
