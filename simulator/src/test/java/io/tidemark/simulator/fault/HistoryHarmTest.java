package io.tidemark.simulator.fault;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.history.SeriesId;
import io.tidemark.host.SizeLimit;
import io.tidemark.node.Node;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedStore.Trouble;
import io.tidemark.testkit.world.World;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class HistoryHarmTest {
  private static final SeriesId LANE = SeriesId.lane(0);

  @Test
  void aBadFileThatIsLeftToTheColdStoreCountsAsHarmUntilTheDiskSaysSo() {
    var settings = Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0");
    World world = new World(1, Cluster.standard(3, Settings.of(settings)));
    for (var machine : world.machines()) {
      machine.setTuning(size -> size == SizeLimit.RECENT_HISTORY_MARGIN_SECONDS ? 1 : size.usual());
    }
    var nodes = new SimulatedCluster(world);
    nodes.boot(4 << 10);
    world.runFor(3 * SECOND);
    world.store().suffer(Trouble.DOWN);
    world.runFor(20 * SECOND);
    SimulatedDisk disk = world.machine(1).disk();
    String file =
        disk.paths().stream()
            .filter(path -> path.matches(LANE.folder() + "/.*/0_.*history"))
            .findFirst()
            .orElseThrow();
    var draws = new RandomDraws(new SplittableRandom(1));
    new HistoryHarm(nodes, new DiskDamage(nodes, new PowerFaults(world), draws), draws)
        .strike(1, file, HistoryHarm.Kind.BAD_SECTOR, 0);
    assertThat(world.runUntil(() -> !nodes.status(1).whole(), 60 * SECOND)).isTrue();

    world.store().suffer(Trouble.NONE);
    nodes.call(0, Node::hurryUploads);
    assertThat(world.runUntil(() -> nodes.leftToColdStore(1, LANE).contains(0), 60 * SECOND))
        .isTrue();
    Runnable resume = disk.stall("history-writes");
    world.runFor(500 * MILLI);
    assertThat(disk.paths()).contains(file);
    assertThat(nodes.status(1).whole()).isTrue();
    assertThat(nodes.allowances().isDamaged(1)).isTrue();

    resume.run();
    assertThat(world.runUntil(() -> !nodes.allowances().isDamaged(1), 10 * SECOND)).isTrue();
  }
}
