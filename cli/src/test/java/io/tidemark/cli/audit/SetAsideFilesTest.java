package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.Disk;
import io.tidemark.lane.store.Journal;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that a node has set aside is no damage, as long as other folders have what it held. */
@Tag("slow")
class SetAsideFilesTest {
  private static final Map<String, String> SETTINGS = Map.of("horizon", "1s", "partitions", "1");
  private static final String LOG = "lanes/0000000001.log";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"history/lane-0/", "history/archive-0/"})
  void anUnreadableFileWhileItIsSetAsideAndOnceItIsReplaced(String series) throws IOException {
    BusyCluster cluster = new BusyCluster(3, SETTINGS);
    cluster.world.runFor(65 * SECOND);
    SimulatedMachine machine = cluster.world.machine(0);
    SimulatedDisk disk = machine.disk();
    String file = paths(disk, series, ".history").get(0);
    cluster.world.network().isolate(0);
    machine.kill();
    Runnable makeReadable = disk.spoilSectors(file, 0, disk.size(file));
    machine.start();
    cluster.await(() -> !paths(disk, series, ".unreadable").isEmpty());
    cluster.world.runFor(500 * MILLI);
    makeReadable.run();
    assertThat(paths(disk, series, ".unreadable")).hasSize(1);
    assertThat(cluster.audit(folder).findings()).isEmpty();

    cluster.world.network().heal();
    cluster.await(() -> paths(disk, series, ".unreadable").isEmpty() && cluster.allAreWhole());
    assertThat(cluster.audit(folder).findings()).isEmpty();
  }

  /** A fault in the last write is a tear, and one in an earlier write is damage. */
  @ParameterizedTest
  @ValueSource(strings = {".torn", ".damaged"})
  void aBrokenLogBeforeAndAfterTheOtherHoldersAreAsked(String suffix) throws IOException {
    BusyCluster cluster = new BusyCluster(3, SETTINGS, Journal.SEGMENT_BYTES);
    cluster.world.runFor(5 * SECOND);
    SimulatedMachine machine = cluster.world.machine(0);
    SimulatedDisk disk = machine.disk();
    disk.hang(SimulatedDisk.Hang.BEFORE_JOBS);
    cluster.world.runFor(SECOND);
    long before = endOfRecords(disk);
    disk.respond();
    cluster.world.runUntil(() -> endOfRecords(disk) > before + 1_000, SECOND);
    machine.kill();
    long fault = (suffix.equals(".torn") ? endOfRecords(disk) : before) - 900;
    disk.lose("lanes/synced");
    LongStream.range(fault, fault + 200).forEach(at -> disk.corrupt(LOG, at));
    cluster.world.network().isolate(0);
    machine.start();
    cluster.world.runUntil(() -> !paths(disk, "lanes/", suffix).isEmpty(), SECOND);
    assertThat(paths(disk, "lanes/", suffix)).hasSize(1);
    assertThat(cluster.audit(folder).ok())
        .as("a damaged log counts until it has been replaced")
        .isEqualTo(suffix.equals(".torn"));

    cluster.world.network().heal();
    cluster.await(cluster::allAreWhole);
    assertThat(cluster.audit(folder).findings()).isEmpty();
  }

  /** Zeros are written ahead of them. */
  private static long endOfRecords(SimulatedDisk disk) {
    byte[] log = new byte[(int) disk.size(LOG)];
    try (Disk.File file = disk.open(LOG)) {
      file.read(0, log, 0, log.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return IntStream.range(0, log.length).filter(at -> log[at] != 0).max().orElse(0);
  }

  private static List<String> paths(SimulatedDisk disk, String prefix, String suffix) {
    return disk.paths().stream()
        .filter(path -> path.startsWith(prefix) && path.endsWith(suffix))
        .toList();
  }
}
