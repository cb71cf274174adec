package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One node restarts with a full disk while a producer holds the frontier back. It has a gap in a
 * lane that both other holders have in full. Finals must go on once the hold is lifted.
 */
@Tag("slow")
class HoldersGapTest {
  private static final long SECOND = Micros.SECOND;
  private static final int BUSY_NODE = 0;
  private static final int HOLDING_NODE = 2;
  private static final String PADDING = "x".repeat(56);

  /** Small sizes let a light load stand for a heavy one. */
  private static final Set<SizeLimit> SCALED =
      Set.of(SizeLimit.STREAM_CREDIT_BYTES, SizeLimit.LANE_READ_BYTES);

  private long sent;

  @Test
  void finalsGoOnBesideAHolderWithAGap() {
    for (long seed = 1; seed <= 2; seed++) {
      assertThat(partitionsWithoutFinals(seed))
          .as("seed %d: partitions with no recent final on any owner, 60 s after the hold", seed)
          .isEmpty();
    }
  }

  private List<Integer> partitionsWithoutFinals(long seed) {
    World world = new World(seed, Cluster.standard(3, Settings.DEFAULTS));
    SimulatedCluster nodes = new SimulatedCluster(world);
    world
        .machines()
        .forEach(
            machine -> {
              machine.setTuning(size -> SCALED.contains(size) ? 64 << 10 : size.usual());
              machine.setMemoryBudget(1 << 20);
            });
    nodes.boot(Scenario.AMPLE);
    int relay =
        world.layout()
            .relays(0, world.layout().rowOf(BUSY_NODE), PartitionSet.of(world.layout().column(0)))[
            0];
    sent = 0;
    world.runFor(8 * SECOND);
    world
        .loop()
        .every(
            5 * Micros.MILLI,
            () -> nodes.submit(BUSY_NODE, batch(world.nowMicros()), receipts -> {}));
    world.runFor(2 * SECOND);

    long from = world.nowMicros() + SECOND / 5;
    nodes.call(HOLDING_NODE, service -> service.hold("backfill", from, "producer"));
    world.runFor(13 * SECOND);
    world.machine(relay).kill();
    world.runFor(7 * SECOND);
    world.machine(relay).disk().fill(100 << 20);
    world.machine(relay).disk().setDelay(10 * Micros.MILLI);
    world.machine(relay).start();
    world.runFor(9 * SECOND);
    nodes.call(HOLDING_NODE, service -> service.liftHold("backfill", "producer"));
    world.runFor(60 * SECOND);

    long due = world.nowMicros() - 5 * SECOND;
    return IntStream.range(0, world.layout().partitions())
        .filter(
            partition ->
                IntStream.of(nodes.computing(partition))
                    .noneMatch(owner -> nodes.status(owner).frontier() > due))
        .boxed()
        .toList();
  }

  private List<Event> batch(long nowMicros) {
    return IntStream.range(0, 4)
        .mapToObj(i -> Event.authorization(PADDING + sent++, PADDING + sent % 50, 1))
        .map(event -> event.withDevice(PADDING).withSent(nowMicros))
        .toList();
  }
}
