package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.testkit.KnownBug;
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
  @TempDir Path exports;

  private final BusyCluster cluster =
      new BusyCluster(3, Map.of("horizon", "2s", "partitions", "1"));
  private List<String> saved = List.of();

  @BeforeEach
  void writeATail() throws IOException {
    cluster.world.runFor(10 * SECOND);
    cluster.idle.addAll(Set.of(0, 1, 2));
    cluster.world.runFor(2 * SECOND);
    cluster.export(folder);
    saved = recordsWhileRunning();
    assertThat(saved).isNotEmpty();

    cluster.world.machine(1).kill();
    cluster.world.machine(2).kill();
    cluster.idle.remove(0);
    cluster.world.runFor(450 * MILLI);
    cluster.export(folder);
  }

  @Test
  void itIsLeftOutIfTheRunningHoldersLackIt() throws IOException {
    List<String> records = recordsWhileRunning(0, 1, 2);

    assertThat(records).containsAll(saved);
    KnownBug.expectFailure(
        "live-export-has-unsaved-events", () -> assertThat(records).hasSameSizeAs(saved));
  }

  @Test
  void itIsKeptOfAStoppedClusterWhichWouldGoOnFromIt() throws IOException {
    assertThat(recordsWhileRunning()).containsAll(saved).hasSizeGreaterThan(saved.size());
  }

  @Test
  void itIsKeptIfAnAbsentHolderMayHaveIt() throws IOException {
    FileTamperer.deleteFiles(folder.resolve("node-2"));

    assertThat(recordsWhileRunning(0, 1)).containsAll(saved).hasSizeGreaterThan(saved.size());
  }

  private List<String> recordsWhileRunning(int... nodes) throws IOException {
    List<Closeable> locks = new ArrayList<>();
    try {
      for (int node : nodes) {
        locks.add(requireNonNull(new FolderDisk(folder.resolve("node-" + node)).lock()));
      }
      Path records = exports.resolve("records");
      Audit audit = new Audit(DataFolders.find(List.of(folder))).clock(cluster.world::nowMicros);
      assertThat(audit.records(records).run().findings()).isEmpty();
      return Files.readAllLines(records);
    } finally {
      for (Closeable lock : locks) {
        lock.close();
      }
    }
  }
}
