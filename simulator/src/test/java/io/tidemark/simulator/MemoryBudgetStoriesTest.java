package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Six nodes with a budget of one megabyte, which the load fills several times over. */
@Tag("slow")
class MemoryBudgetStoriesTest {
  private static final long TOTAL_BYTES = 1 << 20;

  private final World world = new World(1, Cluster.standard(6, Settings.DEFAULTS));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private final Cancellable load;
  private long peakBytes;
  private long peakFeedBytes;

  MemoryBudgetStoriesTest() {
    Tuning small = Tuning.forHeap(TOTAL_BYTES * 3 / 2);
    for (SimulatedMachine machine : world.machines()) {
      machine.setTuning(
          size -> size == SizeLimit.SNAPSHOT_CHUNK_BYTES ? 16 << 10 : small.get(size));
      machine.setMemory(TOTAL_BYTES, Long.MAX_VALUE);
    }
    nodes.boot(Scenario.AMPLE);
    world.runFor(5 * SECOND);
    load =
        world
            .loop()
            .every(
                10 * MILLI, () -> nodes.submit(world.random().nextInt(6), batch(), receipts -> {}));
    world.loop().every(10 * MILLI, this::notePeaks);
    world.runFor(5 * SECOND);
  }

  @Test
  void aStallAndItsCatchUpStayWithinTheBudget() {
    int[] holders = world.layout().holders(2);
    IntStream.of(holders).limit(2).forEach(node -> world.machine(node).crash());
    world.runFor(40 * SECOND);
    IntStream.of(holders).limit(2).forEach(node -> world.machine(node).start());
    requireRecovery();
    assertThat(nodes.count(all -> all.get(Counter.EVENTS_THROTTLED))).isZero();
    assertThat(peakBytes).isBetween(TOTAL_BYTES / 2, TOTAL_BYTES);
  }

  @Test
  void feedsWaitInTheLanesForAnOwnerWhoseDiskHangs() {
    world.machine(0).disk().hang(SimulatedDisk.Hang.INSIDE_JOBS);
    world.runFor(70 * SECOND);
    world.machine(0).disk().respond();
    requireRecovery();
    assertThat(nodes.count(all -> all.get(Counter.FEED_CREDIT_WAITS))).isPositive();
    // However small the budget, the partitions may hold 4 MB while they wait for the disk.
    assertThat(peakBytes).isLessThan(TOTAL_BYTES + (4 << 20));
  }

  private void requireRecovery() {
    assertThat(world.runUntil(this::areAllCurrent, 40 * SECOND)).isTrue();
    load.cancel();
    world.runFor(5 * SECOND);
    nodes.checkResults();

    assertThat(peakFeedBytes).isLessThan(TOTAL_BYTES / 4);
  }

  private boolean areAllCurrent() {
    return IntStream.range(0, 6)
        .allMatch(
            node ->
                nodes.notReady(node).isEmpty()
                    && nodes.status(node).frontier() > world.nowMicros() - 2 * SECOND);
  }

  private void notePeaks() {
    for (SimulatedMachine machine : world.machines()) {
      if (machine.isUp()) {
        MemoryBudget memory = machine.host().memory();
        peakBytes = Math.max(peakBytes, memory.heldBytes());
        peakFeedBytes = Math.max(peakFeedBytes, memory.heldBytes(MemoryBudget.Use.FEEDS));
      }
    }
  }

  private List<Event> batch() {
    return IntStream.range(0, 10)
        .mapToObj(i -> Event.authorization(random(), "m" + world.random().nextInt(50), 1))
        .map(event -> event.withDevice(random()).withSent(world.nowMicros()))
        .toList();
  }

  private String random() {
    return new UUID(world.random().nextLong(), world.random().nextLong()).toString();
  }
}
