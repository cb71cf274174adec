package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Counter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the rest of a hub must do for a node that has died. */
@Tag("slow")
class HubAfterALossTest {

  /** The hub's network cards are then about 70% busy, and have a fifth more to carry. */
  @Test
  void aBusyHubKeepsUpWithoutOneOfItsSixNodes() {
    Burst burst = new Burst(1, 36, false, "30s");
    burst.world.machines().forEach(machine -> machine.setCores(8));
    int[] hub = london(burst);
    burst.offer(250_000, 8);
    burst.offer(1_600_000, 2);
    burst.offerHotKey(400_000);
    assertThat(burst.offer(1_600_000, 5).refused()).isZero();

    burst.world.machine(hub[1]).kill();

    for (int second = 0; second < 15; second++) {
      burst.offer(1_600_000, 1);
      long now = burst.world.nowMicros();
      assertThat(IntStream.of(hub).filter(node -> node != hub[1]))
          .allMatch(node -> now - burst.nodes.status(node).frontier() < 3 * SECOND);
    }
  }

  @Test
  void standInsCopyRecentEntriesOnlyOnceFewerThanThreeNodesHaveThem() {
    Burst burst = new Burst(1, 18, false, "30s");
    int[] holders = burst.world.layout().holders(london(burst)[0]);
    burst.offer(50_000, 10);
    long before = burst.count(Counter.HISTORY_BYTES_COPIED);

    burst.world.machine(holders[1]).kill();
    burst.offer(50_000, 15);

    assertThat(burst.count(Counter.LANE_HOLDER_CHANGES)).isPositive();
    assertThat(burst.count(Counter.HISTORY_BYTES_COPIED)).isLessThanOrEqualTo(before);

    burst.world.machine(holders[2]).kill();
    burst.world.machine(holders[3]).kill();
    burst.offer(50_000, 4);

    assertThat(burst.count(Counter.HISTORY_BYTES_COPIED)).isGreaterThan(before);
  }

  private static int[] london(Burst burst) {
    Layout layout = burst.world.layout();
    return layout.nodesIn(layout.cluster().regions().names().indexOf("london"));
  }
}
