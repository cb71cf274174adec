package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.Disk;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes that get old files back. */
@Tag("slow")
class ReturningDisksTest {
  private World world;
  private Node[] nodes;

  /** Each file keeps its identity, as under {@code cp}, so the node does not stop. */
  @ParameterizedTest
  @ValueSource(longs = {16 << 10, 64 << 20})
  void aBackupThatIsCopiedIntoTheFilesOfARunningNodeIsMended(long segmentBytes) throws IOException {
    boot(3, segmentBytes);
    world.runFor(10 * SECOND);
    SimulatedDisk backup = disk(0).snapshot();
    long before = save("before");
    world.runFor(20 * SECOND);
    for (String path : backup.paths()) {
      byte[] bytes = new byte[(int) backup.size(path)];
      backup.open(path).read(0, bytes, 0, bytes.length);
      Disk.File file = disk(0).open(path);
      file.truncate(0);
      file.write(0, bytes, 0, bytes.length);
      file.sync();
    }
    world.runFor(30 * SECOND);
    awaitWhole();

    world.network().isolate(2);
    long after = save("after");
    world.machines().forEach(SimulatedMachine::crash);
    disk(1).wipe();
    world.network().heal();
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    assertThat(finalSums("before", before)).containsOnly(1_200L);
    assertThat(finalSums("after", after)).containsOnly(1_200L);
  }

  /** Two holders' disks have entries that the third lacks, and their loss is accepted. */
  @ParameterizedTest
  @CsvSource({
    "3, 1, 30000",
    "3, 2, 30000",
    "6, 1, 30000",
    "6, 2, 30000",
    "3, 1, 0",
    "3, 1, 100",
    "3, 1, 200",
    "3, 2, 100",
    "6, 1, 100"
  })
  void oneDiskThatWasGivenUpAndIsPutBackStopsNoLaneAndTwoAreANewLoss(
      int size, int disksPutBack, long afterMillis) {
    boot(size, 64 << 20);
    int[] holders = world.layout().holders(0);
    world.network().isolate(holders[2]);
    save("lost");
    world.runFor(12 * SECOND);
    List<SimulatedDisk> old = List.of(disk(holders[0]).snapshot(), disk(holders[1]).snapshot());
    world.machine(holders[0]).crash();
    world.machine(holders[1]).crash();
    world.network().heal();
    for (int i = 0; i < 2; i++) {
      disk(holders[i]).wipe();
      world.machine(holders[i]).start();
    }
    world.runFor(5 * SECOND);
    acceptLoss(holders, 1);
    world.runFor(afterMillis * 1_000);

    for (int i = 0; i < disksPutBack; i++) {
      world.machine(holders[i]).crash();
      disk(holders[i]).rollBackTo(old.get(i));
      world.machine(holders[i]).start();
    }

    if (disksPutBack == 2) {
      world.runFor(20 * SECOND);
      assertThat(nodes[holders[0]].lanes().get(0).stranded()).isTrue();
      acceptLoss(holders, 2);
    }
    awaitWhole();

    long endMicros = nodes[0].lossRecords().incomplete().anywhere().pairs().end();
    world.runFor(endMicros + SECOND - world.nowMicros());
    assertThat(finalSums("after", save("after"))).containsOnly(1_200L);
  }

  private void acceptLoss(int[] holders, int number) {
    for (int turn = 0; turn < 10 && losses(holders[2]) < number; turn++) {
      for (Node node : nodes) {
        node.considerGone(
            Set.of(holders[0], holders[1]), Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      }
      world.runUntil(() -> losses(holders[2]) == number, SECOND);
    }
    assertThat(losses(holders[2])).isEqualTo(number);
  }

  private int losses(int node) {
    return nodes[node].lanes().get(0).generation();
  }

  private void boot(int size, long segmentBytes) {
    // No stand-in takes a seat.
    world = new World(1, Cluster.standard(size, Settings.of(Map.of("away_after", "60s"))));
    nodes = new Node[size];
    world.boot(host -> (nodes[host.self()] = Node.open(host, segmentBytes))::receive);
    awaitWhole();
  }

  private void awaitWhole() {
    world.runFor(SECOND);
    for (int step = 0; step < 60 && !isWhole(); step++) {
      world.runFor(SECOND);
    }
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.status().whole()).as("%s", node.status()).isTrue());
  }

  private boolean isWhole() {
    return Arrays.stream(nodes).allMatch(node -> node.status().whole());
  }

  /** Sends node 0 an authorization of 1,200 cents, and returns its window. */
  private long save(String key) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization("paid", key, 1_200).withSent(world.nowMicros()));
    List<Receipt> receipts = new ArrayList<>();
    nodes[0].submit(events.batch(), all -> receipts.add(all.get(0)));
    world.runUntil(() -> !receipts.isEmpty(), 10 * SECOND);
    return ((Receipt.Saved) receipts.get(0)).stamp().window(SECOND);
  }

  /** Each owner's final, or -1 if it gives none. */
  private List<Long> finalSums(String key, long window) {
    var query = new Query.KeyResult(world.layout().partitionOf(key), key, window);
    world.runFor(5 * SECOND);
    List<Long> sums = new ArrayList<>();
    for (int owner : world.layout().owners(query.partition())) {
      List<Answer> answers = new ArrayList<>();
      nodes[owner].querySender().ask(owner, query, 0, answers::add);
      world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
      sums.add(
          answers.get(0) instanceof Answer.OneResult one
                  && one.result().stage() != Stage.PROVISIONAL
              ? one.result().totals().sum()
              : -1L);
    }
    return sums;
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }
}
