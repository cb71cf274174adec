package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Counter;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whole nodes whose jobs share one budget, however many there are and however long they take. */
@Tag("slow")
class JobsOfManyPartitionsTest extends LossStories {
  private static final int PARTITIONS = 64;
  private static final int RETURNING = 2;
  private static final int BUDGET_BYTES = 64 << 20;
  private static final String PADDING = "m".repeat(200);

  /** The place of {@code SNAPSHOT_CHUNK} among the messages of {@link MessageTopic#ARCHIVE}. */
  private static final int CHUNK = 3;

  private long chunkBytes;

  @Test
  void theChunksOfAllPartitionsFitInOneLink() {
    saveWhileOneNodeIsDown();
    world
        .network()
        .drop(
            (from, to, message) -> {
              boolean isChunk = message[0] == MessageTopic.ARCHIVE.code() && message[1] == CHUNK;
              chunkBytes += isChunk ? message.length : 0;
              return isChunk;
            });
    world.machine(RETURNING).start();
    assertThat(world.runUntil(() -> chunkBytes > 0, 10 * SECOND)).isTrue();
    world.runFor(700 * Micros.MILLI);

    assertThat(chunkBytes).isLessThan(memory(0).ceilingBytes(MemoryBudget.Use.LINKS));

    world.network().heal();
    awaitWhole();
    assertThat(world.machine(RETURNING).host().counters().get(Counter.SNAPSHOTS_INSTALLED))
        .isEqualTo(PARTITIONS);
  }

  @Test
  void aSourceBeginsOnlyTheChunksThatItHasRoomFor() {
    saveWhileOneNodeIsDown();
    List<Runnable> stalls = new ArrayList<>();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      stalls.add(world.machine(0).disk().stall("owner-snapshot-" + partition));
      stalls.add(world.machine(1).disk().stall("owner-snapshot-" + partition));
    }
    world.machine(RETURNING).start();
    assertThat(world.runUntil(() -> mostWorkBytes() > 1 << 20, 5 * SECOND)).isTrue();
    world.runFor(700 * Micros.MILLI);

    assertThat(mostWorkBytes()).isLessThan(memory(0).ceilingBytes(MemoryBudget.Use.WORK));

    stalls.forEach(Runnable::run);
    awaitWhole();
    world.runFor(5 * SECOND);
    assertThat(mostWorkBytes()).isZero();
  }

  @Test
  void readsThatWaitForTheColdStoreHoldUpNoListOfANewWindow() throws IOException {
    boot(
        3,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0"));
    limitMemory();
    int partition = world.layout().partitionOf(KEY);
    long old = save(0, "old", 7);
    world.runFor(100 * SECOND);
    Catalog archive = Catalog.open(world.machine(0).disk().snapshot(), SeriesId.archive(partition));
    assertThat(archive.coverage().cold().contains(old)).isTrue();
    Runnable goOn = world.machine(0).disk().stall("owner-cold-" + partition);
    List<Answer> oldAnswers = new ArrayList<>();
    for (int limit : List.of(10, 100, 1_000, 100_000)) {
      nodes[0].querySender().ask(0, pairs(old, limit), 50 * SECOND, oldAnswers::add);
    }
    long fresh = save(0, "new", 9);
    assertThat(finalSum(fresh, 0)).isEqualTo(9);

    List<Answer> freshAnswers = new ArrayList<>();
    for (int limit : List.of(10, 100_000)) {
      nodes[0].querySender().ask(0, pairs(fresh, limit), 0, freshAnswers::add);
    }
    world.runFor(SECOND);

    assertThat(oldAnswers).isEmpty();
    assertThat(freshAnswers).hasSize(2).hasOnlyElementsOfType(Answer.PairPage.class);
    goOn.run();
    world.runFor(5 * SECOND);
    assertThat(oldAnswers).hasSize(4).hasOnlyElementsOfType(Answer.PairPage.class);
  }

  @Test
  void readsOfLargeFinalsFromTheColdStoreTakeTurnsInTheBudget() throws IOException {
    assertThat(mostClaimedByColdReads(BUDGET_BYTES, false))
        .as("one read's copies")
        .isBetween(6L << 20, 15L << 20);
  }

  @Test
  void severalOfThemWaitForTheStoreAtOnceIfThereIsRoom() throws IOException {
    assertThat(mostClaimedByColdReads(4 * BUDGET_BYTES, false)).isGreaterThan(20L << 20);
  }

  @Test
  void lookUpsInSuchAWindowClaimMemoryToo() throws IOException {
    assertThat(mostClaimedByColdReads(BUDGET_BYTES, true)).isBetween(6L << 20, 15L << 20);
  }

  @Test
  void aSharedSearchKeepsItsClaimForTheLastReaderThatStays() throws IOException {
    long window = storeLargeWindow(BUDGET_BYTES, 0);
    List<Answer> answers = new ArrayList<>();
    List<Cancellable> calls = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      Query absent = new Query.FindEvent(0, KEY, Kind.SIGNAL, "absent" + i, window);
      calls.add(nodes[0].querySender().ask(0, absent, 0, answers::add));
    }
    assertThat(world.runUntil(() -> claimedBytes() > 6 << 20, SECOND)).isTrue();
    calls.subList(0, 7).forEach(Cancellable::cancel);
    world.runFor(5 * SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.NotFound.class);
    assertThat(claimedBytes()).isZero();
  }

  @Test
  void aWalkBackFromARepeatClaimsForTheLargeWindowOfTheFirstCopy() throws IOException {
    long window = storeLargeWindow(BUDGET_BYTES, 3);
    List<Answer> answers = new ArrayList<>();
    Query repeat = new Query.FindEvent(0, 0 + PADDING, Kind.SIGNAL, "s", window + 3 * SECOND);
    nodes[0].querySender().ask(0, repeat, 0, answers::add);

    assertThat(world.runUntil(() -> claimedBytes() > 6 << 20, 5 * SECOND)).isTrue();
    world.runFor(5 * SECOND);

    Event counted = ((Answer.Found) answers.get(0)).event();
    assertThat(counted.savedStamp().window(SECOND)).isEqualTo(window);
    assertThat(claimedBytes()).isZero();
  }

  private long claimedBytes() {
    return memory(0).heldBytes(MemoryBudget.Use.WORK);
  }

  /** Only the store has it. Its first event is repeated so many times, a second apart. */
  private long storeLargeWindow(int budgetBytes, int repeats) throws IOException {
    boot(
        1,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("horizon", "1s", "partitions", "1", "cold", "file:/simulated", "keep_local", "0"));
    world.machine(0).setMemory(budgetBytes, Long.MAX_VALUE);
    var events = new EventWriter(1 << 10);
    for (int i = 0; i < 10_000; i++) {
      events.add(Event.signal("s", i + PADDING).withSent(world.nowMicros()));
    }
    List<Receipts> receipts = new ArrayList<>();
    nodes[0].submit(events.batch(), receipts::add);
    for (int i = 0; i < repeats; i++) {
      world.runFor(SECOND);
      var repeat = new EventWriter(1 << 10);
      repeat.add(Event.signal("s", 0 + PADDING).withSent(world.nowMicros()));
      nodes[0].submit(repeat.batch(), receipts::add);
    }
    world.runFor(100 * SECOND);
    var saved = (Receipt.Saved) receipts.get(0).get(0);
    long window = world.layout().settings().windowOf(saved.stamp().midpoint());
    Catalog archive = Catalog.open(world.machine(0).disk().snapshot(), SeriesId.archive(0));
    assertThat(archive.coverage().cold().contains(window)).isTrue();
    return window;
  }

  private long mostClaimedByColdReads(int budgetBytes, boolean looksUp) throws IOException {
    long window = storeLargeWindow(budgetBytes, 0);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      Query query =
          looksUp
              ? new Query.FindEvent(0, i + PADDING, Kind.SIGNAL, "s", window)
              : new Query.KeyResult(0, i + PADDING, window);
      nodes[0].querySender().ask(0, query, 0, answers::add);
    }
    var claimedBytes = new LongSummaryStatistics();
    for (int step = 0; step < 50_000 && answers.size() < 8; step++) {
      world.runFor(100);
      claimedBytes.accept(memory(0).heldBytes(MemoryBudget.Use.WORK));
    }
    world.runFor(SECOND);

    assertThat(answers)
        .hasSize(8)
        .hasOnlyElementsOfType(looksUp ? Answer.Found.class : Answer.OneResult.class);
    assertThat(memory(0).heldBytes(MemoryBudget.Use.WORK)).isZero();
    return claimedBytes.getMax();
  }

  private Query pairs(long window, int limit) {
    return new Query.Pairs(
        world.layout().partitionOf(KEY), KEY, window, Grade.POSSIBLE, null, null, limit);
  }

  /** About 200 KB for each partition. */
  private void saveWhileOneNodeIsDown() {
    boot(
        3,
        Journal.SEGMENT_BYTES,
        size -> size == SizeLimit.LINK_MEMORY_BYTES ? 8 << 20 : size.usual(),
        Map.of("partitions", String.valueOf(PARTITIONS), "horizon", "1m"));
    limitMemory();
    world.machine(RETURNING).kill();
    world.runFor(3 * SECOND);
    Random random = new Random(1);
    byte[] device = new byte[128];
    List<Receipts> receipts = new ArrayList<>();
    for (int batch = 0; batch < 50; batch++) {
      var events = new EventWriter(1 << 10);
      for (int i = 0; i < 1_000; i++) {
        random.nextBytes(device);
        events.add(
            Event.signal(batch + "-" + i, "m" + i)
                .withDevice(HexFormat.of().formatHex(device))
                .withSent(world.nowMicros()));
      }
      nodes[0].submit(events.batch(), receipts::add);
      world.runFor(200 * Micros.MILLI);
    }
    world.runFor(3 * SECOND);
    assertThat(receipts).hasSize(50).allMatch(one -> one.usual() instanceof Receipt.Saved);
  }

  private void limitMemory() {
    world.machines().forEach(machine -> machine.setMemory(BUDGET_BYTES, Long.MAX_VALUE));
  }

  private MemoryBudget memory(int node) {
    return world.machine(node).host().memory();
  }

  private long mostWorkBytes() {
    return IntStream.of(0, 1)
        .mapToLong(node -> memory(node).heldBytes(MemoryBudget.Use.WORK))
        .max()
        .orElseThrow();
  }
}
