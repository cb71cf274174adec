package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.server.cold.StoredCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lost events and their finals were on the same disks, so no comparison shows them. */
@Tag("slow")
class AcceptedLossAuditTest {
  private static final Map<String, String> SETTINGS = Map.of("horizon", "2s", "partitions", "1");

  @TempDir Path folder;

  @Test
  void whatWasSavedWhileTheSurvivorWasDownIsCalledIncomplete() throws IOException {
    BusyCluster cluster = new BusyCluster(3, SETTINGS);
    cluster.idle.addAll(Set.of(0, 1, 2));
    cluster.world.runFor(10 * SECOND);
    cluster.world.machine(2).crash();
    cluster.idle.clear();
    long savedFromMicros = cluster.world.nowMicros();
    cluster.world.runFor(20 * SECOND);
    lose(cluster, Set.of(0, 1));

    assertPassesAndNames(cluster.audit(folder), savedFromMicros);
    var since = new WindowSpan(cluster.world.nowMicros() - 10 * SECOND, Micros.NEVER);
    AuditReport later = cluster.prepareAudit(folder).span(since).run();
    assertThat(later.findings()).isEmpty();
    assertThat(later.incomplete()).isEmpty();
  }

  @Test
  void soIsAllOfLanesThatBeganAgain() throws IOException {
    BusyCluster cluster = new BusyCluster(4, SETTINGS);
    Set<Integer> owners = setOf(cluster.world.layout().owners(0));
    IntStream.range(0, 4)
        .filter(lane -> !setOf(cluster.world.layout().holders(lane)).equals(owners))
        .forEach(cluster.idle::add);
    assertThat(cluster.idle).hasSizeLessThan(4);
    long savedFromMicros = cluster.world.nowMicros();
    cluster.world.runFor(20 * SECOND);
    lose(cluster, owners);
    Checkpoint checkpoint = cluster.checkpoint(folder);
    assertThat(cluster.prepareAudit(folder).checkpoint(checkpoint).run().findings()).isEmpty();

    assertPassesAndNames(cluster.audit(folder), savedFromMicros);
  }

  @Test
  void aStoreThatHasLostTheDescriptionWithTheLossIsStillReadByIt() throws IOException {
    BusyCluster cluster = withAStore();
    lose(cluster, Set.of(0, 1));
    LossRecords losses = find(cluster).description().losses();
    assertThat(losses.agreed()).isNotEmpty();

    loseTheNewestDescription(cluster);

    assertThat(find(cluster).again().description().losses()).isEqualTo(losses);
  }

  @Test
  void soIsOneThatHasLostTheDescriptionWithAField() throws IOException {
    BusyCluster cluster = withAStore();
    cluster.run("ALTER TABLE events ADD card STRING");
    cluster.world.runFor(20 * SECOND);

    loseTheNewestDescription(cluster);

    assertThat(find(cluster).description().layout().schema())
        .isEqualTo(cluster.world.layout().schema());
  }

  private static BusyCluster withAStore() {
    var cluster =
        new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1", "cold", "file:/simulated"));
    cluster.world.runFor(20 * SECOND);
    return cluster;
  }

  private StoredCluster find(BusyCluster cluster) throws IOException {
    return StoredCluster.find(
        cluster.exportStore(Files.createTempDirectory(folder, "store")),
        OptionalInt.of(identityOf(cluster)));
  }

  private static int identityOf(BusyCluster cluster) throws IOException {
    return SavedIdentity.readPresent(cluster.world.machine(2).disk().snapshot());
  }

  private static void loseTheNewestDescription(BusyCluster cluster) throws IOException {
    String descriptions = ColdStore.folderOf(identityOf(cluster)) + "cluster/";
    Set<String> names = cluster.world.store().objects().keySet();
    names.remove(
        names.stream().filter(one -> one.startsWith(descriptions)).findFirst().orElseThrow());
  }

  private static void assertPassesAndNames(AuditReport report, long lostFromMicros) {
    assertThat(report.findings()).isEmpty();
    assertThat(report.finalsCompared()).isPositive();
    var lost = new IncompleteSpan(lostFromMicros, lostFromMicros + 20 * SECOND, true);
    assertThat(report.incomplete()).anyMatch(span -> span.includes(lost));
  }

  static Set<Integer> setOf(int[] nodes) {
    return Set.copyOf(IntStream.of(nodes).boxed().toList());
  }

  static void lose(BusyCluster cluster, Set<Integer> lost) {
    cluster.idle.addAll(setOf(cluster.world.layout().members()));
    lost.forEach(node -> cluster.world.machine(node).crash());
    lost.forEach(node -> cluster.world.machine(node).disk().wipe());
    cluster.world.runFor(5 * SECOND);
    cluster.world.machines().forEach(SimulatedMachine::start);
    cluster.world.runFor(5 * SECOND);
    cluster.acceptLoss(lost);
    cluster.await(cluster::allAreWhole);
    cluster.idle.clear();
    cluster.world.runFor(20 * SECOND);
  }
}
