package io.tidemark.simulator.gateway;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A region of two nodes has eight gateways. A narrow lane refuses while an entry is on its way. */
@Tag("slow")
class OverloadBehindGatewaysTest {
  private static final int GATEWAYS = 8;

  private final World world = new World(1, Cluster.standard(12, Settings.DEFAULTS));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private final List<Receipt> receipts = new ArrayList<>();
  private int sent;

  @Test
  void whatOneLaneHasNoRoomForIsSavedByItsNeighbour() {
    sendWithNarrowLanes(world.layout().nodesIn(0)[0]);

    assertThat(refusedByNodes()).isGreaterThan(100);
    assertThat(receipts).hasSize(sent).allMatch(Receipt.Saved.class::isInstance);
  }

  @Test
  void whenAllLanesAreFullFewBatchesAreSentTwice() {
    sendWithNarrowLanes(world.layout().nodesIn(0));

    long refused = receipts.stream().filter(Receipt.Refused.class::isInstance).count();
    assertThat(receipts).hasSize(sent);
    assertThat(refused).isGreaterThan(sent / 2);
    assertThat(refusedByNodes()).isLessThan(refused + sent / 10);
  }

  private long refusedByNodes() {
    return nodes.count(all -> all.get(Refusal.OVERLOADED));
  }

  private void sendWithNarrowLanes(int... narrow) {
    for (int node : narrow) {
      world.machine(node).setTuning(size -> size == SizeLimit.UNCONFIRMED_BYTES ? 1 : size.usual());
    }
    nodes.boot(64 << 20);
    for (int i = 0; i < GATEWAYS; i++) {
      nodes.addGateway(0, world.random().split()).machine().start();
    }
    world.runFor(20 * SECOND);
    Cancellable load = world.loop().every(2 * MILLI, this::send);
    world.runFor(6 * SECOND);
    load.cancel();
    world.runFor(3 * SECOND);
    nodes.checkResults();
  }

  private void send() {
    Event event = Event.signal("e" + ++sent, "m" + sent % 50).withSent(world.nowMicros());
    nodes
        .gateways()
        .get(sent % GATEWAYS)
        .submit(List.of(event), given -> receipts.add(given.get(0)));
  }
}
