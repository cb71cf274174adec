package io.tidemark.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class WorldTest {
  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final List<Integer> seen = new ArrayList<>();

  WorldTest() {
    world.boot(host -> (from, message) -> seen.add((int) message[1]));
  }

  @Test
  void timersFireInOrderOfTimeAndThenOfArrival() {
    Random random = new Random(1);
    List<long[]> fired = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      long delay = random.nextLong(1L << random.nextInt(1, 40));
      long[] timer = {world.nowMicros() + delay, i};
      world
          .loop()
          .schedule(
              delay,
              () -> {
                assertThat(world.nowMicros()).isEqualTo(timer[0]);
                fired.add(timer);
              });
      world.runFor(random.nextInt(3));
    }
    world.runFor(1L << 41);
    assertThat(fired).hasSize(5_000).isSortedAccordingTo(Arrays::compare);
  }

  @Test
  void tasksAndJobsKeepTheirOrderThroughAPause() {
    Host host = world.machine(0).host();
    Worker worker = host.worker("test", host.loop());
    List<Integer> jobs = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      int number = i;
      host.loop().execute(() -> seen.add(number));
      worker.submit(() -> number, jobs::add);
    }
    world.machine(0).pause();
    world.runFor(Micros.SECOND);
    assertThat(seen).isEmpty();
    world.machine(0).resume();
    world.runFor(Micros.SECOND);
    assertThat(seen).hasSize(50).isSorted().isEqualTo(jobs);
  }

  @Test
  void timersDieWithTheirProcess() {
    world.machine(0).host().loop().schedule(10, () -> seen.add(1));
    world.machine(0).crash();
    world.machine(0).start();
    world.runFor(Micros.SECOND);
    assertThat(seen).isEmpty();
  }

  @Test
  void calmKeepsOrderAndACutWorksOneWay() {
    // A feed takes no way round the cut.
    world.network().cutOneWay(1, 0);
    for (int i = 0; i < 100; i++) {
      world.machine(0).host().network().send(1, MessageTopic.ROUTE.message().int8(i));
      world.machine(1).host().network().send(0, MessageTopic.ROUTE.message().int8(i));
    }
    world.runFor(Micros.SECOND);
    assertThat(seen).hasSize(100).isSorted();
    assertThat(world.network().traffic(1).messages(MessageTopic.ROUTE)).isEqualTo(100);
  }

  @Test
  void aHaltReachesTheScript() {
    Host host = world.machine(2).host();
    host.loop().execute(() -> host.halt("out of ideas", null));
    assertThatThrownBy(() -> world.runFor(Micros.SECOND)).hasMessageContaining("out of ideas");
    assertThat(world.machine(2).isUp()).isFalse();
  }

  @Test
  void aCrashKeepsWhatWasSyncedAndMayDropTearOrKeepTheRest() throws IOException {
    Set<Long> sizes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      Disk.File file = disk.open("a/b");
      file.write(0, new byte[10], 0, 10);
      file.sync();
      file.write(10, new byte[10], 0, 10);
      disk.losePower();
      sizes.add(file.sizeBytes());
    }
    assertThat(sizes).contains(10L, 20L).hasSizeGreaterThan(2).allMatch(size -> size >= 10);
  }
}
