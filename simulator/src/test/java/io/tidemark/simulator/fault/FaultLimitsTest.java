package io.tidemark.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.cluster.Change;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.SimulatedDisk;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The faults must go as far as the guarantees do, and no further. */
class FaultLimitsTest {
  private final Dice dice = new Dice(new SplittableRandom(1));
  private World world;
  private Fleet fleet;

  @Test
  void oneOfTwoBrokenLinksIsMendedWhenOnlyFourNodesAreLeft() {
    start(5);
    BrokenLinks.schedule(fleet, dice, 1);
    world.runFor(Micros.SECOND);
    assertThat(brokenLinks()).isEqualTo(2);
    int unaffected =
        members().filter(a -> members().noneMatch(b -> isBroken(a, b))).findFirst().orElseThrow();

    fleet.excuses().changeAskedFor();
    fleet.call(unaffected, node -> node.propose(new Change.Leave(List.of(unaffected)), any -> {}));

    assertThat(world.runUntil(() -> members().count() == 4, 30 * Micros.SECOND)).isTrue();
    assertThat(brokenLinks()).isEqualTo(1);
  }

  @Test
  void twoHangsWithAShortBreakAreNotTakenForOneLongHang() {
    start(3);
    SimulatedDisk disk = world.machine(0).disk();
    new DiskTrouble(fleet, dice).hang(world.machine(0));
    world.runFor(8_030 * Micros.MILLI);

    disk.respond();
    world.runFor(40 * Micros.MILLI);
    disk.hang(SimulatedDisk.Hang.BEFORE_JOBS);

    assertThatCode(() -> world.runFor(3 * Micros.SECOND)).doesNotThrowAnyException();
  }

  @Test
  void noSecondDiskIsLostUntilTheFirstNodeIsWhole() {
    start(3);
    DiskDamage damage = new DiskDamage(fleet, new Power(world), dice);

    damage.wipe(0).run();

    assertThat(world.runUntil(() -> damage.mayDamage(1), 10 * Micros.SECOND)).isTrue();
    assertThat(fleet.status(0).whole()).isTrue();
  }

  @Test
  void noNodeIsRestartedAfterAllFaultsHaveEnded() {
    start(3);
    Nemesis nemesis = new Nemesis(fleet, dice);
    // Each of these ends with a restart, after a delay of 0 to 2 s.
    IntStream.range(0, 12)
        .forEach(i -> nemesis.strike(Fault.SHORT_KEEP, i % 3, 60 * Micros.SECOND));

    nemesis.heal();
    world.runFor(Micros.SECOND / 2);
    int starts = fleet.starts();
    world.runFor(3 * Micros.SECOND);

    assertThat(starts).isGreaterThan(3).isEqualTo(fleet.starts());
  }

  private void start(int nodes) {
    world = new World(1, Cluster.standard(nodes, Settings.DEFAULTS));
    fleet = new Fleet(world);
    fleet.boot(64 << 20);
    world.runFor(3 * Micros.SECOND);
  }

  private long brokenLinks() {
    return members().flatMap(a -> members().filter(b -> a < b && isBroken(a, b))).count();
  }

  private boolean isBroken(int one, int other) {
    return fleet.excuses().isBroken(one, other);
  }

  private IntStream members() {
    return IntStream.of(world.layout().members());
  }
}
