package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.lane.store.JournalFixture;
import io.tidemark.testkit.world.NetworkConditions;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.util.SplittableRandom;

/** Random faults for a {@link LaneFixture}, in rounds. In each, one node's disk may be damaged. */
final class RandomLaneFaults {
  private final LaneFixture fixture;
  private final World world;
  private final SplittableRandom random;
  private SimulatedMachine victim;
  private SimulatedDisk backup;
  private Runnable lastingFault = () -> {};

  RandomLaneFaults(LaneFixture fixture) {
    this.fixture = fixture;
    world = fixture.world;
    random = world.random();
  }

  /** Adds a fault of the network that is never healed. */
  RandomLaneFaults with(Runnable fault) {
    lastingFault = fault;
    fault.run();
    return this;
  }

  /** Returns the trace. */
  long run() throws IOException {
    for (int round = 0; round < 3; round++) {
      victim = anyMachine();
      backup = victim.disk().snapshot();
      world
          .network()
          .setConditions(random.nextBoolean() ? NetworkConditions.STORMY : NetworkConditions.CALM);
      long pace = random.nextBoolean() ? 300 * MILLI : 1500 * MILLI;
      for (int step = 0; step < 20; step++) {
        strike(anyMachine());
        world.runFor(random.nextLong(pace));
      }
      world.network().setConditions(NetworkConditions.CALM);
      heal();
      // A start scrubs briskly, so this disk is sound again before the next one is damaged.
      victim.kill();
      victim.start();
      fixture.assertRecovers();
      assertThat(JournalFixture.damage(victim.disk())).isEmpty();
    }
    return world.trace();
  }

  private void strike(SimulatedMachine any) throws IOException {
    switch (random.nextInt(16)) {
      case 0 -> any.crash();
      case 1 -> any.pause();
      case 2 -> world.network().isolate(any.node());
      case 3, 4 -> world.network().cutOneWay(any.node(), anyMachine().node());
      case 5 -> {
        world.machines().forEach(SimulatedMachine::crash);
        world.machines().forEach(SimulatedMachine::start);
      }
      case 6 -> {
        any.kill();
        any.start();
      }
      case 7 -> any.disk().setDelay(random.nextLong(2000 * MILLI));
      case 8 -> world.network().slow(any.node(), random.nextLong(1000 * MILLI));
      case 9, 10, 11 -> damageDisk();
      default -> heal();
    }
  }

  private void damageDisk() throws IOException {
    if (world.layout().cluster().replicas() == 1) {
      return;
    }
    victim.crash();
    SimulatedDisk disk = victim.disk();
    String path = disk.paths().get(random.nextInt(disk.paths().size()));
    long size = disk.open(path).sizeBytes();
    switch (random.nextInt(4)) {
      case 0 -> disk.wipe();
      case 1 -> disk.rollBackTo(backup);
      case 2 -> disk.delete(path);
      default -> {
        if (size > 0) {
          disk.corrupt(path, random.nextLong(size));
        }
      }
    }
    victim.start();
  }

  private void heal() {
    world.network().heal();
    lastingFault.run();
    for (SimulatedMachine machine : world.machines()) {
      machine.disk().setDelay(MILLI);
      machine.resume();
      machine.start();
    }
  }

  private SimulatedMachine anyMachine() {
    return world.machine(random.nextInt(world.machines().size()));
  }
}
