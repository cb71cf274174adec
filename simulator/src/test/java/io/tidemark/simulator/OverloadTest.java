package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Receipt;
import io.tidemark.gossip.Trouble;
import io.tidemark.host.Counter;
import io.tidemark.route.Feeds;
import io.tidemark.testkit.world.LinkLimit;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve nodes, with a load on all partitions or on one. */
@Tag("slow")
class OverloadTest {
  /** With either load, this rate is borne, and 1,400,000 is not. */
  private static final long CAPACITY = 1_300_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threeTimesTheCapacityLeavesTheClusterBusyAndItsFinalsQuick(boolean onePartition) {
    Burst burst = new Burst(1, 12, onePartition);
    burst.offer(CAPACITY / 6.0, 3);

    Burst.Outcome flood = burst.offer(3 * CAPACITY, 10);
    assertThat(flood.savedPerSecond()).isGreaterThan(CAPACITY * 9 / 10);
    assertThat(flood.lagsMillis()).allMatch(lag -> lag < 1_000);
    assertThat(flood.failovers()).isLessThan(50);

    burst.offer(CAPACITY / 2.0, 3);
    Burst.Outcome after = burst.offer(CAPACITY / 2.0, 3);
    assertThat(after.refused()).isZero();
    assertThat(after.lagsMillis()).allMatch(lag -> lag < 250);
    burst.checkResults();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuddenRiseThatTheClusterCanBearIsNotRefused(boolean onePartition) {
    Burst burst = new Burst(1, 12, onePartition);
    burst.offer(CAPACITY / 50.0, 3);

    assertThat(burst.offer(0.8 * CAPACITY, 5).refused()).isZero();
  }

  @Test
  void oneFullPartitionCostsOtherKeysNoEvents() {
    Burst burst = new Burst(1, 12, true);
    burst.offer(CAPACITY / 6.0, 3);
    Layout layout = burst.world.layout();
    List<Integer> busy = IntStream.of(layout.owners(0)).boxed().toList();
    String quietKey =
        IntStream.range(0, 1_000)
            .mapToObj(merchant -> "quiet" + merchant)
            .filter(
                key ->
                    IntStream.of(layout.owners(layout.partitionOf(key))).noneMatch(busy::contains))
            .findFirst()
            .orElseThrow();
    int idleNode =
        IntStream.of(layout.members())
            .filter(node -> layout.partitionsOf(node).length == 0)
            .findFirst()
            .orElseThrow();
    List<Receipt> receipts = new ArrayList<>();
    burst
        .world
        .loop()
        .every(50 * Micros.MILLI, () -> burst.send(idleNode, quietKey, receipts::add));

    assertThat(burst.offer(3 * CAPACITY, 3).refused()).isPositive();

    assertThat(receipts).isNotEmpty();
    assertThat(receipts).allMatch(Receipt.Saved.class::isInstance);
  }

  @Test
  void oneKeyAtTwiceWhatItsOwnersTakeIsTheOnlyOneRefused() {
    Burst burst = new Burst(1, 12, false);
    burst.offer(300_000, 4);

    burst.offerHotKey(2 * CAPACITY);
    Burst.Outcome others = burst.offer(300_000, 8);

    assertThat(others.refused()).isZero();
    assertThat(others.lagsMillis()).allMatch(lag -> lag < 1_000);
    assertThat(burst.hotSaved() / 8).isBetween(CAPACITY * 3 / 4, CAPACITY);
  }

  /** Commits need no far follower, so only the age of entries at the owners shows this queue. */
  @Test
  void farLinksThatCarryTooLittleSlowTheIntakeAndAskFewStandIns() {
    Burst burst = behindNarrowLinks(1);

    Burst.Outcome flood = burst.offer(900_000, 12);
    assertThat(flood.savedPerSecond()).isGreaterThan(300_000);
    assertThat(flood.lagsMillis()).allMatch(lag -> lag < 1_000);
    assertThat(flood.failovers()).isLessThan(100);
    // A queue that passed for distance, or an owner that was left behind, would show by now.
    assertThat(burst.offer(900_000, 84).lagsMillis()).allMatch(lag -> lag < 3_000);

    burst.offer(100_000, 3);
    assertThat(burst.offer(100_000, 2).refused()).isZero();
    burst.checkResults();
  }

  static LongStream twentySeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("twentySeeds")
  void farLinksThatCarryTooLittleDelayNoWindowByASecond(long seed) {
    assertThat(behindNarrowLinks(seed).offer(900_000, 12).lagsMillis())
        .allMatch(lag -> lag < 1_000);
  }

  private static Burst behindNarrowLinks(long seed) {
    Burst burst = new Burst(seed, 12, false);
    burst.world.network().limitFarLinks(new LinkLimit(1_000_000_000, 200_000));
    burst.offer(100_000, 4);
    return burst;
  }

  /** With 0.4.0, another node refused events in two of these seeds. */
  static LongStream manySeeds() {
    return LongStream.rangeClosed(1, 80);
  }

  @ParameterizedTest
  @MethodSource("manySeeds")
  void oneOwnerThatPausesInABearableRiseSlowsNoOtherNode(long seed) {
    Burst burst = new Burst(seed, 12, true);
    burst.offer(100_000, 5);
    int owner = burst.world.layout().owners(0)[1];
    burst.world.machine(owner).starve(150 * Micros.MILLI, 300 * Micros.MILLI);

    burst.offer(600_000, 4);

    assertThat(burst.refusers()).isSubsetOf(owner);
  }

  @Test
  void linksThatAFloodFillsAreNotTakenForFaulty() {
    Burst burst = new Burst(1, 6, false);
    burst.offer(CAPACITY / 6.0, 8);

    for (int second = 0; second < 25; second++) {
      burst.offer(2 * CAPACITY, 1);
      assertThat(burst.nodes.status(0).impaired()).doesNotContainValue(Trouble.SLOW_LINK);
    }
  }

  /** Each of the two also relays, and holds lanes, for all owners of its hub. */
  @Test
  void aSlowNodeInEachOfTwoHubsIsLeftOnceSteeringHasFailed() {
    Burst burst = new Burst(21, 18, false);
    burst.world.machines().forEach(machine -> machine.setCores(8));
    burst.offer(87_500, 12);
    burst.offer(700_000, 3);
    burst.offerHotKey(700_000);
    burst.offer(700_000, 2);
    Layout layout = burst.world.layout();
    IntStream.of(layout.owners(layout.partitionOf(Burst.HOT_KEY)))
        .limit(2)
        .forEach(owner -> burst.world.machine(owner).setSlowdown(3));

    Burst.Outcome slowed = burst.offer(700_000, 20);

    assertThat(slowed.lagsMillis().subList(10, 20)).allMatch(lag -> lag < 1_000);
    burst.offerHotKey(0);
    burst.world.machines().forEach(machine -> machine.setSlowdown(1));
    burst.offer(0, 1);
    assertThat(burst.awaitLag(lag -> lag < Micros.SECOND)).isTrue();
    burst.checkResults();
  }

  @Test
  void anOwnerThatIsTooSlowForItsLoadKeepsItsStateAndCatchesUpAfterwards() {
    Burst burst = new Burst(1, 12, true, "30s");
    burst.offer(CAPACITY / 6.0, 3);
    int[] owners = burst.world.layout().owners(0);
    burst.world.machine(owners[2]).setSlowdown(3);

    burst.offer(0.6 * CAPACITY, 1);
    assertThat(burst.awaitLag(lag -> lag > Feeds.BACKLOG_MICROS + 3 * Micros.SECOND)).isTrue();
    burst.offer(0, 1);

    assertThat(burst.awaitLag(lag -> lag < Micros.SECOND)).isTrue();
    assertThat(burst.count(Counter.SNAPSHOT_BYTES_COPIED)).isZero();
    burst.checkResults();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void briefPausesRefuseNothing(int pausedNodes) {
    Burst burst = new Burst(1, 12, false);
    burst.offer(CAPACITY / 4.0, 3);
    for (var machine : burst.world.machines().subList(0, pausedNodes)) {
      burst
          .world
          .loop()
          .every(
              (190 + 7L * machine.node()) * Micros.MILLI,
              () -> {
                machine.pause();
                burst
                    .world
                    .loop()
                    .schedule(
                        burst.world.random().nextLong(20, 81) * Micros.MILLI, machine::resume);
              });
    }

    assertThat(burst.offer(CAPACITY / 4.0, 10).refused()).isZero();
  }
}
