package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All clocks agree after a loss, and are far behind what is left of the history. */
@Tag("slow")
class SlowClocksInLossTest extends LossStories {
  private record HostWithStore(Host real, Optional<ObjectStore> coldStore)
      implements ForwardingHost {}

  @Test
  void noLossIsRecordedWhileClocksAreBehindASurvivorsLanes() {
    world.runFor(5 * SECOND);
    world.machine(2).crash();
    world.runFor(20 * SECOND);
    long window = save(0, "paid", 1200);
    assertThat(finalSum(window, 0)).isEqualTo(1200);
    List.of(0, 1).forEach(this::empty);
    restartWithClocksOffBy(-80 * SECOND);

    assertThatItWaitsForTheClocksAndThenMarks(window, Set.of(0, 1));
  }

  /** Empty nodes have no frontier, so only the store shows it, once they are frozen. */
  @Test
  void norWhileTheyAreBehindTheColdStore() {
    var store = new SimulatedStore(1);
    hostOf = host -> new HostWithStore(host, Optional.of(store));
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "2s", "cold", "file:/x"));
    uploadAll();
    int identity = nodes[0].identity();
    store.suffer(SimulatedStore.Trouble.FULL);
    world.runFor(20 * SECOND);
    long window = save(0, "paid", 1200);
    assertThat(finalSum(window)).isEqualTo(1200);
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(machine -> machine.disk().wipe());
    store.suffer(SimulatedStore.Trouble.NONE);
    restartWithClocksOffBy(-80 * SECOND);
    nodes[1].foundAgain(nodes[2].status().foundCode(), NamedStore.anyWith(identity), any -> {});
    world.runFor(3 * SECOND);

    assertThatItWaitsForTheClocksAndThenMarks(window, Set.of());
  }

  private void assertThatItWaitsForTheClocksAndThenMarks(long window, Set<Integer> lost) {
    // By the end they have passed every frontier, and are as slow as ever.
    for (int turn = 0; turn < 4; turn++) {
      runTheCommand(lost, 1);
    }
    assertThat(records().list()).isEmpty();
    assertThat(consider(0, lost, Declaration.DRY_RUN).blocker().orElseThrow())
        .contains("clock is behind the cluster's history");

    restartWithClocksOffBy(0);
    runTheCommand(lost, 2);
    awaitWhole();

    assertIncomplete(window, 0);
  }

  private void restartWithClocksOffBy(long offsetMicros) {
    world.machines().forEach(SimulatedMachine::crash);
    // Messages that are on their way tell of the last frontiers.
    world.runFor(SECOND);
    world.machines().forEach(machine -> machine.setClock(offsetMicros, MILLI, 0));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
  }
}
