package io.tidemark.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The faults must go as far as the guarantees do, and no further. */
@Tag("slow")
class FaultLimitsTest {
  private final RandomDraws draws = new RandomDraws(new SplittableRandom(1));
  private World world;
  private SimulatedCluster simulatedCluster;

  @Test
  void oneOfTwoBrokenLinksIsRepairedWhenOnlyFourNodesAreLeft() {
    start(5);
    BrokenLinks.schedule(simulatedCluster, draws, 1);
    world.runFor(Micros.SECOND);
    assertThat(brokenLinks()).isEqualTo(2);
    int unaffected =
        members().filter(a -> members().noneMatch(b -> isBroken(a, b))).findFirst().orElseThrow();

    simulatedCluster.allowances().changeAskedFor();
    simulatedCluster.call(
        unaffected, node -> node.propose(new MemberChange.Leave(List.of(unaffected)), any -> {}));

    assertThat(world.runUntil(() -> members().count() == 4, 30 * Micros.SECOND)).isTrue();
    assertThat(brokenLinks()).isEqualTo(1);
  }

  @Test
  void twoHangsWithAShortBreakAreNotTakenForOneLongHang() {
    start(3);
    SimulatedDisk disk = world.machine(0).disk();
    new DiskTrouble(simulatedCluster, draws).hang(world.machine(0));
    world.runFor(8_030 * Micros.MILLI);

    disk.respond();
    world.runFor(40 * Micros.MILLI);
    disk.hang(SimulatedDisk.Hang.BEFORE_JOBS);

    assertThatCode(() -> world.runFor(3 * Micros.SECOND)).doesNotThrowAnyException();
  }

  @Test
  void noSecondDiskIsLostUntilTheFirstNodeIsWhole() {
    start(3);
    DiskDamage damage = new DiskDamage(simulatedCluster, new PowerFaults(world), draws);

    damage.wipe(0).run();

    assertThat(world.runUntil(() -> damage.mayDamage(1), 10 * Micros.SECOND)).isTrue();
    assertThat(simulatedCluster.status(0).whole()).isTrue();
  }

  @Test
  void noNodeIsRestartedAfterAllFaultsHaveEnded() {
    start(3);
    Nemesis nemesis = new Nemesis(simulatedCluster, draws);
    // Each of these ends with a restart, after a delay of 0 to 2 s.
    IntStream.range(0, 12)
        .forEach(i -> nemesis.strike(Fault.SHORT_KEEP, i % 3, 60 * Micros.SECOND));

    nemesis.heal();
    world.runFor(Micros.SECOND / 2);
    int starts = simulatedCluster.starts();
    world.runFor(3 * Micros.SECOND);

    assertThat(starts).isGreaterThan(3).isEqualTo(simulatedCluster.starts());
  }

  private void start(int nodes) {
    world = new World(1, Cluster.standard(nodes, Settings.DEFAULTS));
    simulatedCluster = new SimulatedCluster(world);
    simulatedCluster.boot(64 << 20);
    world.runFor(3 * Micros.SECOND);
  }

  private long brokenLinks() {
    return members().flatMap(a -> members().filter(b -> a < b && isBroken(a, b))).count();
  }

  private boolean isBroken(int one, int other) {
    return !world.network().isUndisturbed(one, other);
  }

  private IntStream members() {
    return IntStream.of(world.layout().members());
  }
}
