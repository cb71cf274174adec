package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.lane.Frontier;
import io.tidemark.route.FeedSink;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node with several groups has a preview for each in a stall. */
class PreviewMemoryTest {
  private static final long BUDGET = 8 << 20;
  private static final int PARTITIONS = 4;

  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.of(Map.of("partitions", "" + PARTITIONS)), BUDGET, List.of());

  @Test
  @Tag("slow")
  void thePreviewsOfANodeShareOneAllowance() {
    restartWithAGroupForEachPartition();
    List<ShardGroup> exact = groups(PartitionGroup.class);
    assertThat(exact).hasSize(PARTITIONS);
    for (int second = 6; second < 10; second++) {
      feed(exact, second);
    }
    fixture.passed = ms(50_000);
    fixture.world.runFor(3 * Micros.SECOND);
    List<ShardGroup> previews = groups(ProvisionalPreview.class);
    assertThat(previews).hasSize(PARTITIONS);

    for (int second = 50; second < 110; second++) {
      fixture.passed = ms(second * 1_000L);
      feed(previews, second);
      assertThat(previews.stream().mapToLong(preview -> preview.usage().totalBytes()).sum())
          .isLessThan(BUDGET);
    }

    assertThat(fixture.feeds).extracting(feed -> feed.sink).containsAll(previews);
    fixture.caughtUp = true;
    assertThat(fixture.result(keyOf(0), ms(109_000)).totals().count()).isEqualTo(3_000);
  }

  @Test
  @Tag("slow")
  void theExactShardsMakeRoomForThePreviews() {
    fixture.feed();
    List<ShardGroup> exact = groups(PartitionGroup.class);
    int seconds = 0;
    while (heldBytes() < BUDGET * 3 / 4) {
      feed(exact, 6 + seconds++);
    }
    fixture.passed = ms(50_000);
    fixture.world.runFor(3 * Micros.SECOND);
    List<ShardGroup> previews = groups(ProvisionalPreview.class);
    assertThat(previews).hasSize(1);

    long mostBytes = 0;
    for (int second = 50; second < 80; second++) {
      fixture.passed = ms(second * 1_000L);
      feed(previews, second);
      mostBytes = Math.max(mostBytes, heldBytes());
    }

    assertThat(mostBytes).isLessThanOrEqualTo(BUDGET);
    assertThat(fixture.result(keyOf(0), ms(79_000)).totals().count()).isEqualTo(3_000);
    fixture.settle(ms(41_000));
    assertThat(fixture.finals(ms(40_000)))
        .hasSize(seconds * PARTITIONS)
        .allMatch(result -> result.totals().count() == 3_000);
  }

  /** A heap of 96 MB gives a budget of 24 MB, and the rest of a node under load takes 45 MB. */
  @Test
  @Tag("slow")
  void aStallFitsInTheSmallestHeapThoughTheDiskFallsBehind() {
    assertThat(heldWithHungDisk(96, 24, 18)).isLessThan((96 - 45) << 20);
  }

  @Test
  @Tag("slow")
  void aStallFitsInAHeapOfWhichHalfIsTheBudgetThoughTheDiskFallsBehind() {
    assertThat(heldWithHungDisk(160, 80, 76)).isLessThan((160 - 45) << 20);
  }

  @Test
  @Tag("slow")
  void thePreviewsWaitForTheDiskBeforeTheExactShardsDoAndGoOnWithIt() {
    long budgetBytes = 32 << 20;
    fixture.machine.setMemoryBudget(budgetBytes);
    restartWithAGroupForEachPartition();
    List<ShardGroup> exact = groups(PartitionGroup.class);
    int seconds = 0;
    while (heldBytes() < budgetBytes * 7 / 8) {
      feed(exact, 6 + seconds++);
    }
    fixture.passed = ms(100_000);
    fixture.world.runFor(3 * Micros.SECOND);
    List<ShardGroup> previews = groups(ProvisionalPreview.class);
    assertThat(previews).hasSize(PARTITIONS);

    fixture.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    int second = 100;
    for (; second < 250 && previews.stream().allMatch(one -> one.backlogBytes() == 0); second++) {
      fixture.passed = ms(second * 1_000L);
      feed(previews, second);
    }
    assertThat(heldBytes()).isGreaterThan(budgetBytes);
    assertThat(previews)
        .allMatch(one -> one.backlogBytes() >= SizeLimit.FEED_MEMORY_BYTES.usual() / 8);
    assertThat(exact).allMatch(one -> one.backlogBytes() == 0);

    fixture.machine.disk().respond();
    feed(List.of(), second);
    assertThat(previews).allMatch(one -> one.backlogBytes() == 0);
    feed(previews, second);
    fixture.caughtUp = true;
    assertThat(fixture.result(keyOf(0), ms(second * 1_000L)).totals().count()).isEqualTo(3_000);
    groups(PartitionGroup.class).forEach(group -> group.frontier(new Frontier(ms(91_000))));
    assertThat(fixture.finals(ms(90_000)))
        .hasSize(seconds * PARTITIONS)
        .allMatch(result -> result.totals().count() == 3_000);
  }

  /** A slot has 12 bytes, and a table that has just grown is about half full. */
  @Test
  @Tag("slow")
  void aPreviewsIdsGrowInSmallSteps() {
    fixture.machine.setMemoryBudget(32 << 20);
    restartWithAGroupForEachPartition();
    List<ShardGroup> exact = groups(PartitionGroup.class);
    for (int second = 6; heldBytes() < 20 << 20; second++) {
      feed(exact, second);
    }
    fixture.passed = ms(100_000);
    fixture.world.runFor(3 * Micros.SECOND);
    List<ShardGroup> previews = groups(ProvisionalPreview.class);
    assertThat(previews).hasSize(PARTITIONS);

    for (int seconds = 1; seconds <= 30; seconds++) {
      fixture.passed = ms((100 + seconds) * 1_000L);
      feed(previews, 100 + seconds);
      assertThat(previews.get(0).usage().idBytes()).isLessThan(100_000 + 30 * 3_000L * seconds);
    }
  }

  /** The exact shards hold {@code exactMb} when the previews open and the disk hangs. */
  private long heldWithHungDisk(long heapMb, long budgetMb, long exactMb) {
    Tuning tuning = Tuning.forHeap(heapMb << 20);
    fixture.machine.setMemoryBudget(budgetMb << 20);
    fixture.machine.setTuning(tuning);
    restartWithAGroupForEachPartition();
    List<ShardGroup> exact = groups(PartitionGroup.class);
    for (int second = 6; heldBytes() < exactMb << 20; second++) {
      feed(exact, second);
    }
    fixture.passed = ms(100_000);
    fixture.world.runFor(3 * Micros.SECOND);
    List<ShardGroup> previews = groups(ProvisionalPreview.class);
    assertThat(previews).hasSize(PARTITIONS);

    fixture.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    long creditBytes = tuning.slackBytes(16 << 20);
    long mostBytes = 0;
    for (int second = 100; second < 250; second++) {
      fixture.passed = ms(second * 1_000L);
      feed(previews.stream().filter(one -> one.backlogBytes() < creditBytes).toList(), second);
      mostBytes = Math.max(mostBytes, heldBytes());
    }
    return mostBytes;
  }

  private long heldBytes() {
    return groups(ShardGroup.class).stream().mapToLong(group -> group.usage().totalBytes()).sum();
  }

  /** Archives that are read late get a group each, and those stay apart until they catch up. */
  private void restartWithAGroupForEachPartition() {
    fixture.machine.kill();
    fixture.caughtUp = false;
    fixture.machine.disk().failReads(1);
    fixture.machine.start();
    fixture.world.runFor(Micros.SECOND);
    fixture.machine.disk().failReads(0);
    fixture.world.runFor(10 * Micros.SECOND);
  }

  private List<ShardGroup> groups(Class<? extends FeedSink> kind) {
    return fixture.feeds.stream()
        .map(feed -> feed.sink)
        .filter(kind::isInstance)
        .map(ShardGroup.class::cast)
        .toList();
  }

  private String keyOf(int partition) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "m" + i)
        .filter(key -> fixture.partitionOf(key) == partition)
        .findFirst()
        .orElseThrow();
  }

  private void feed(List<ShardGroup> groups, int second) {
    Stamp stamp = new Stamp(ms(second * 1_000L), ms(second * 1_000L));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      String key = keyOf(partition);
      EventWriter run = new EventWriter(1 << 16);
      for (int i = 0; i < 3_000; i++) {
        run.add(Event.authorization(second + "-" + i, key, 1).withStamp(stamp));
      }
      for (ShardGroup group : groups) {
        group.events(partition, SavedBatch.ofRows(run.batch()));
      }
    }
    for (int step = 0; step < 4; step++) {
      groups(ShardGroup.class).forEach(group -> group.frontier(new Frontier(ms(5_000))));
      fixture.world.runFor(Micros.SECOND / 4);
    }
  }
}
