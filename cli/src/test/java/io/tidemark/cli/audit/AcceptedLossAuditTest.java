package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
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
  void whatWasSavedWhileTheSurvivorWasDownIsMissed() throws IOException {
    BusyCluster cluster = new BusyCluster(3, SETTINGS);
    cluster.idle.addAll(Set.of(0, 1, 2));
    cluster.world.runFor(10 * SECOND);
    cluster.world.machine(2).crash();
    cluster.idle.clear();
    cluster.world.runFor(20 * SECOND);
    lose(cluster, Set.of(0, 1));

    assertThat(cluster.audit(folder).findings())
        .anyMatch(finding -> finding.toString().contains("after an accepted loss"));
    var since = new WindowSpan(cluster.world.nowMicros() - 10 * SECOND, Micros.NEVER);
    assertThat(cluster.prepareAudit(folder).span(since).run().findings()).isEmpty();
  }

  @Test
  void lanesThatBeganAgainAreNotWhole() throws IOException {
    BusyCluster cluster = new BusyCluster(4, SETTINGS);
    Set<Integer> owners = setOf(cluster.world.layout().owners(0));
    IntStream.range(0, 4)
        .filter(lane -> !setOf(cluster.world.layout().holders(lane)).equals(owners))
        .forEach(cluster.idle::add);
    assertThat(cluster.idle).hasSizeLessThan(4);
    cluster.world.runFor(20 * SECOND);
    lose(cluster, owners);

    assertThat(cluster.audit(folder).findings())
        .anyMatch(finding -> finding.toString().contains("after an accepted loss"));
  }

  private static Set<Integer> setOf(int[] nodes) {
    return Set.copyOf(IntStream.of(nodes).boxed().toList());
  }

  private static void lose(BusyCluster cluster, Set<Integer> lost) {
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
