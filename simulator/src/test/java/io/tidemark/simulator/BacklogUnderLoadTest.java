package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Refusal;
import io.tidemark.host.SizeLimit;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a catch-up costs the producers. */
@Tag("slow")
class BacklogUnderLoadTest {
  private final Burst burst = new Burst(1, 6, false, "30s", Set.of(SizeLimit.SNAPSHOT_CHUNK_BYTES));

  /** While they are away, a lane stalls. */
  private final List<Integer> away =
      IntStream.of(burst.world.layout().holders(2)).limit(2).boxed().toList();

  /** The busiest link is then over half full. */
  @Test
  void nodesThatReturnAfterAStallCostTheOthersFewEvents() {
    long rate = 500_000;
    stall(rate, 30);
    long before = refusedByOthers();

    away.forEach(node -> burst.world.machine(node).start());
    burst.offer(rate, 1);

    assertThat(burst.awaitLag(lag -> lag < Micros.SECOND)).isTrue();
    assertThat(refusedByOthers() - before).isLessThan(rate / 2);
  }

  @Test
  void aCatchUpRefusesNothingEvenWithLittleToSpare() {
    long rate = 650_000;
    stall(rate, 12);
    long before = burst.count(Refusal.OVERLOADED);

    away.forEach(node -> burst.world.machine(node).start());
    burst.offer(rate, 12);

    long overloaded = burst.count(Refusal.OVERLOADED) - before;
    KnownBug.expectFailure("catch-up-refuses-events", () -> assertThat(overloaded).isZero());
  }

  @Test
  void nodesThatHaveJustStartedTakeWhatWarmOnesDo() {
    assertThat(overloadedAfter(SimulatedMachine::startWarm)).isZero();

    long overloaded = overloadedAfter(SimulatedMachine::start);

    KnownBug.expectFailure("cold-nodes-refuse-events", () -> assertThat(overloaded).isZero());
  }

  @Test
  void finalsAndReturningNodesAreCurrentSoonAfterAStallOfAMinute() {
    long rate = 400_000;
    stall(rate, 60);

    away.forEach(node -> burst.world.machine(node).start());
    burst.offer(rate, 20);
    long now = burst.world.nowMicros();

    assertThat(burst.awaitLag(lag -> lag < Micros.SECOND)).isTrue();
    assertThat(burst.world.nowMicros()).isEqualTo(now);
    assertThat(burst.offer(rate, 5).lagsMillis()).allMatch(lag -> lag < 1_000);
  }

  @Test
  void returningNodesAreCurrentAsSoonWithLessToSpare() {
    long rate = 550_000;
    stall(rate, 60);

    away.forEach(node -> burst.world.machine(node).start());
    burst.offer(rate, 20);

    List<Integer> behind =
        away.stream().filter(node -> !burst.nodes.status(node).ownerCaughtUp()).toList();
    assertThat(behind).isEmpty();
  }

  /** The nodes have no events yet, whose replay would warm them. */
  private static long overloadedAfter(Consumer<SimulatedMachine> start) {
    Burst fresh = new Burst(1, 6, false, "30s");
    fresh.world.setWarmingUp(false);
    fresh.world.machines().forEach(SimulatedMachine::kill);
    fresh.world.machines().forEach(start);
    new RecoveryCheck(fresh.nodes).awaitReady();
    fresh.offer(600_000, 8);
    return fresh.count(Refusal.OVERLOADED);
  }

  private void stall(long rate, int seconds) {
    assertThat(burst.offer(rate, 5).refused()).isZero();
    away.forEach(node -> burst.world.machine(node).kill());
    burst.offer(rate, seconds);
  }

  private long refusedByOthers() {
    return burst.refusedBy(IntStream.range(0, 6).filter(node -> !away.contains(node)));
  }
}
