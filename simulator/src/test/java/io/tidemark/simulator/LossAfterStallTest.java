package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What owners must work through when an accepted loss ends a stall. All times are simulated. */
@Tag("slow")
class LossAfterStallTest {
  private static final int SIZE = 5;
  private static final int BATCH = 50;

  private final World world =
      new World(1, Cluster.standard(SIZE, Settings.of(Map.of("horizon", "4s", "grace", "1s"))));
  private final Node[] nodes = new Node[SIZE];
  private final Counters[] counters = new Counters[SIZE];
  private int sent;
  private int saved;

  /** No id is sent twice, so each repeat is an event that the cluster fed to an owner again. */
  @Test
  void ownersDropAtMostOnePassOverTheStallsEventsAsRepeats() {
    boot();
    int[] holders = world.layout().holders(0);
    Set<Integer> gone = Set.of(holders[0], holders[1]);
    List<Integer> left = IntStream.range(0, SIZE).filter(n -> !gone.contains(n)).boxed().toList();
    world.machine(holders[0]).crash();
    world.machine(holders[1]).crash();
    long stalledAt = world.nowMicros();
    while (world.nowMicros() < stalledAt + 40 * SECOND) {
      left.forEach(this::submitBatch);
      world.runFor(100 * MILLI);
    }
    long acceptedAt = world.nowMicros();
    assertThat(left).allMatch(n -> nodes[n].status().frontier() < stalledAt + SECOND);
    assertThat(mostRepeats(left)).isLessThan(saved / 10);

    for (int second = 0; second < 10; second++) {
      for (int node : left) {
        nodes[node].considerGone(gone, DiskLoss.Declaration.ACCEPT_LOSS, true, loss -> {});
      }
      world.runFor(SECOND);
    }

    assertThat(saved).isEqualTo(sent);
    assertThat(left).allMatch(n -> nodes[n].status().frontier() > acceptedAt);
    assertThat(mostRepeats(left)).isLessThan(saved + saved / 10);
  }

  private void boot() {
    world.machines().forEach(machine -> machine.setMemoryBudget(1_000_000));
    world.boot(
        host -> {
          Node node = Node.open(host);
          nodes[host.self()] = node;
          counters[host.self()] = host.counters();
          return node::receive;
        });
    world.runFor(8 * SECOND);
  }

  private void submitBatch(int node) {
    EventWriter events = new EventWriter(64);
    for (int i = 0; i < BATCH; i++) {
      sent++;
      events.add(Event.signal("e" + sent, "k" + sent % 400).withSent(world.nowMicros()));
    }
    nodes[node].submit(
        events.batch(),
        receipts -> {
          for (int i = 0; i < BATCH; i++) {
            saved += receipts.get(i) instanceof Receipt.Saved ? 1 : 0;
          }
        });
  }

  private long mostRepeats(List<Integer> among) {
    return among.stream()
        .mapToLong(node -> counters[node].get(Counter.REPEATED_COPIES))
        .max()
        .orElseThrow();
  }
}
