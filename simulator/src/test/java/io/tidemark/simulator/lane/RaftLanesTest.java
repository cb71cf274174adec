package io.tidemark.simulator.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.lane.raft.RaftLanes;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.SimulatedDisk;
import io.tidemark.simulator.world.Weather;
import io.tidemark.simulator.world.World;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. Lane 0 is held by nodes 0, 1 and 2, at 76 and 80 ms from home. */
class RaftLanesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);

  private static LaneRig started(long seed, int holders) {
    LaneRig rig = new LaneRig(seed, holders, holders, RaftLanes::new);
    rig.assertRecovers();
    return rig;
  }

  @Test
  void anEntryIsConfirmedInOneRoundTripWhileOthersAreInFlight() {
    LaneRig rig = started(1, 3);
    rig.confirmTimes.clear();
    rig.world.runFor(2 * SECOND);
    assertThat(rig.confirmTimes).hasSizeGreaterThan(200).allMatch(time -> time < 100 * MILLI);
  }

  @Test
  void aReplicaTakesOverAndTheHomeGetsItsLaneBack() {
    LaneRig rig = started(2, 3);
    rig.world.machine(0).crash();
    int before = rig.confirmed(0);
    assertThat(rig.world.runUntil(() -> rig.confirmed(0) > before, 1500 * MILLI)).isTrue();
    rig.world.machine(0).start();
    rig.assertRecovers();
  }

  @Test
  void aWipedNodeGetsEntriesThatTheLibraryHasLongForgotten() {
    LaneRig rig = started(3, 3);
    rig.world.runFor(150 * SECOND);
    rig.world.machine(1).crash();
    rig.world.machine(1).disk().wipe();
    rig.world.machine(1).start();
    assertThat(rig.world.runUntil(rig::atRest, 5 * SECOND)).isTrue();
    rig.assertRecovers();
  }

  @Test
  void aWipedNodeStartsWhereItsPeersLogsNowStart() {
    LaneRig rig = started(3, 3);
    rig.world.runFor(30 * SECOND);
    rig.removeAllSoFar();
    rig.world.runFor(5 * SECOND);
    rig.world.machine(1).crash();
    rig.world.machine(1).disk().wipe();
    rig.world.machine(1).start();
    rig.assertRecovers();
    assertThat(rig.lane(1, 0).seek(0).after()).isPositive();
  }

  @Test
  void aWipedNodeDoesNotElectALogThatLacksWhatItOnceAcknowledged() {
    LaneRig rig = started(4, 3);
    World world = rig.world;
    world.network().isolate(2);
    world.runFor(2 * SECOND);
    world.machine(1).crash();
    world.machine(1).disk().wipe();

    // Node 0 alone has the last entries. It introduces itself, and falls silent.
    world.network().heal();
    world.network().drop((from, to, message) -> (from == 0 || to == 0) && message[2] > 1);
    world.machine(1).start();
    world.runFor(5 * SECOND);
    assertThat(rig.lane(1, 0).leads() || rig.lane(2, 0).leads() || rig.lane(1, 0).caughtUp())
        .isFalse();

    world.network().heal();
    rig.assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void halfOfTheHoldersConfirmNothing(int holders) {
    LaneRig rig = started(5, holders);
    rig.world.network().isolate(IntStream.range(0, holders / 2).toArray());
    rig.world.runFor(20 * MILLI);
    int before = rig.confirmed(0);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.confirmed(0)).isEqualTo(before);
  }

  @Test
  void slowDisksCostTimeButNotTheLeader() {
    LaneRig rig = started(6, 3);
    rig.world.machines().forEach(machine -> machine.disk().setDelay(700 * MILLI));
    assertThat(rig.world.runUntil(() -> !rig.atRest(), 20 * SECOND)).isFalse();
    rig.assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void nothingConfirmedIsLostUnderRandomFaults(int holders) {
    for (long seed = 0; seed < SEEDS; seed++) {
      long thisSeed = seed;
      assertThatCode(() -> torment(thisSeed, holders))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void oneSeedGivesOneTrace() {
    assertThat(torment(7, 3)).isEqualTo(torment(7, 3));
  }

  private static long torment(long seed, int holders) {
    LaneRig rig = started(seed, holders);
    World world = rig.world;
    SplittableRandom random = world.random();
    for (int round = 0; round < 3; round++) {
      // One disk at a time is in doubt, until its node has caught up for good.
      Machine victim = world.machine(random.nextInt(holders));
      SimulatedDisk backup = victim.disk().snapshot();
      world.network().setWeather(random.nextBoolean() ? Weather.STORMY : Weather.CALM);
      for (int step = 0; step < 12; step++) {
        strike(world, holders > 1 ? victim : null, backup);
        world.runFor(random.nextLong(1500 * MILLI));
      }
      world.network().heal();
      world.network().setWeather(Weather.CALM);
      world.machines().forEach(Machine::resume);
      world.machines().forEach(Machine::start);
      rig.assertRecovers();
    }
    return world.trace();
  }

  private static void strike(World world, Machine victim, SimulatedDisk backup) {
    SplittableRandom random = world.random();
    Machine any = world.machine(random.nextInt(world.machines().size()));
    switch (random.nextInt(9)) {
      case 0 -> any.crash();
      case 1 -> any.pause();
      case 2 -> world.network().isolate(any.node());
      case 3 -> world.network().cutOneWay(any.node(), random.nextInt(world.machines().size()));
      case 4 -> {
        world.machines().forEach(Machine::crash);
        world.machines().forEach(Machine::start);
      }
      case 5, 6 -> {
        if (victim != null) {
          victim.crash();
          victim.disk().rollBackTo(random.nextBoolean() ? backup : new SimulatedDisk(0));
          victim.start();
        }
      }
      default -> {
        world.network().heal();
        world.machines().forEach(Machine::resume);
        world.machines().forEach(Machine::start);
      }
    }
  }
}
