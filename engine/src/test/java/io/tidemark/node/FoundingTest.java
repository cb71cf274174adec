package io.tidemark.node;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FoundingTest {
  /**
   * One node only restarts. The two others are emptied, or restored from a backup of any moment,
   * again and again from the first start on, while a third of the messages are lost.
   */
  @Test
  void noSecondNumberIsAgreedWhileOneDiskLasts() {
    int agreements = 0;
    for (int seed = 0; seed < 1_000; seed++) {
      Random random = new Random(seed);
      World world = new World(seed, Cluster.standard(3, Settings.DEFAULTS));
      world.boot(
          host -> {
            Founding founding = new Founding(host);
            founding.start();
            return (from, message) -> {
              assertThat(founding.admits(from, message)).isTrue();
              founding.receive(from, new WireReader(message, 1, message.length - 1));
            };
          });
      world.network().drop((from, to, message) -> random.nextInt(3) == 0);
      List<List<SimulatedDisk>> backups =
          List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      Set<String> agreed = new HashSet<>();
      for (int step = 0; step < 30; step++) {
        world.runFor(random.nextInt(1_500) * MILLI);
        noteAgreed(world, agreed);
        int node = random.nextInt(3);
        SimulatedMachine machine = world.machine(node);
        List<SimulatedDisk> own = backups.get(node);
        own.add(machine.disk().snapshot());
        machine.crash();
        if (node != seed % 3 && random.nextBoolean()) {
          machine.disk().wipe();
        } else if (node != seed % 3) {
          machine.disk().rollBackTo(own.get(random.nextInt(own.size())));
        }
        machine.start();
      }
      world.runFor(20 * SECOND);
      noteAgreed(world, agreed);

      assertThat(agreed).as("seed " + seed).hasSizeLessThan(2);
      agreements += agreed.size();
    }
    // If two offers are saved, none is agreed, and all nodes go on hearing each other.
    assertThat(agreements).isGreaterThan(900);
  }

  /** The transport writes these itself, before any other message can have come. */
  @Test
  void aReplacementTakesTheClustersNumberFromTheNoticesToADuplicate() {
    World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    Node[] nodes = new Node[3];
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(5 * SECOND);
    List<byte[]> notices = nodes[0].incarnationNotices(1);
    assertThat(notices).isNotEmpty();
    world.network().drop((from, to, message) -> to == 1);
    world.machine(1).crash();
    world.machine(1).disk().wipe();
    world.machine(1).start();
    world.runFor(SECOND);

    world.machine(1).host().loop().execute(() -> nodes[1].receive(0, notices.get(0)));
    world.runFor(SECOND);

    Set<String> agreed = new HashSet<>();
    noteAgreed(world, agreed);
    assertThat(agreed).hasSize(1);
    assertThat(world.machine(1).disk().paths()).containsAll(agreed);
  }

  private static void noteAgreed(World world, Set<String> agreed) {
    world.machines().stream()
        .flatMap(machine -> machine.disk().paths().stream())
        .filter(path -> path.startsWith("founding/agreed-"))
        .forEach(agreed::add);
  }
}
