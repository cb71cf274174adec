package io.tidemark.simulator.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a receipt is held to when it is given long after its entry was committed. */
@Tag("slow")
class LateReceiptTest {
  private final World world =
      new World(1, Cluster.standard(3, Settings.of(Map.of("horizon", "1s", "keep", "1s"))));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private Event saved;

  @BeforeEach
  void saveAnEvent() {
    nodes.boot(1 << 10);
    world.runFor(3 * Micros.SECOND);
    nodes.submit(0, List.of(Event.signal("id", "key").withSent(world.nowMicros())), receipts -> {});
    world.runFor(500 * Micros.MILLI);
    saved = nodes.replication().events(0).get(0);
  }

  @Test
  void onceKeepHasRemovedAnEntryOnlyTheEventsThatItHadPass() {
    world.runFor(30 * Micros.SECOND);

    assertThatCode(() -> nodes.replication().requireSynced(0, saved)).doesNotThrowAnyException();
    assertThatThrownBy(() -> nodes.replication().requireSynced(1, saved))
        .hasMessageStartingWith("SAVED_IS_SYNCED");
  }

  @Test
  void untilThenItsBytesMustStillBeOnMostDisks() {
    assertThatCode(() -> nodes.replication().requireSynced(0, saved)).doesNotThrowAnyException();
    for (int node = 1; node < 3; node++) {
      world.machine(node).disk().lose("lanes/");
      world.machine(node).disk().lose("history/");
    }

    assertThatThrownBy(() -> nodes.replication().requireSynced(0, saved))
        .hasMessageStartingWith("SAVED_IS_SYNCED");
  }
}
