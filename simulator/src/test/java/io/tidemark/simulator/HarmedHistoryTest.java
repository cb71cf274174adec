package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.Counter;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes whose history files vanish or can't be read. An operator goes by {@code whole}. */
@Tag("slow")
class HarmedHistoryTest {
  private static final String KEY = "m";

  /** The scrubber reads a block at a time, so a little history stands for much. */
  private static final Tuning SLOW_SCRUB =
      size -> size == SizeLimit.SCRUB_STEP_BYTES ? 1 : size.usual();

  private final Node[] nodes = new Node[3];
  private World world;
  private int sent;

  @Test
  void aNodeThatStartsWithoutAChunkIsWholeOnlyOnceItHasItAgain() {
    start(Map.of(), SLOW_SCRUB, 16 << 10);
    send(20, 30 * SECOND);
    String oldest = oldestChunk(0);
    world.machine(0).kill();
    disk(0).lose(oldest);
    world.machine(0).start();

    awaitWhole();
    assertThat(disk(0).paths()).contains(oldest);
  }

  @Test
  void aChunkThatVanishesUnderARunningNodeIsBackWithinSeconds() {
    start(Map.of(), SLOW_SCRUB, 16 << 10);
    send(20, 15 * SECOND);
    String oldest = oldestChunk(0);
    disk(0).lose(oldest);

    assertThat(world.runUntil(() -> !nodes[0].status().whole(), 1100 * MILLI)).isTrue();
    awaitWhole();
    assertThat(disk(0).paths()).contains(oldest);
  }

  @Test
  void aChunkThatGoesBadOnOneDiskAfterAnotherIsNotLost() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 10 * SECOND);
    for (int node = 0; node < 2; node++) {
      disk(node).spoilSectors(oldestChunk(node), 0, Long.MAX_VALUE);
      var counters = world.machine(node).host().counters();
      assertThat(world.runUntil(() -> !isWhole(), 60 * SECOND)).as("it is noticed").isTrue();
      assertThat(counters.get(Counter.ENTRIES_REPAIRED))
          .as("before it is taken for damage")
          .isZero();
      awaitWhole();
    }
    replaceDisk(2);
    assertThat(nodes[2].lanes().get(0).has(1)).isTrue();
  }

  /** The other two holders have all that the file had. */
  @ParameterizedTest
  @ValueSource(strings = {"/coverage", "/synced", ".open"})
  void aNodeStartsThoughOneFileOfALaneCannotBeRead(String ending) {
    start(Map.of("horizon", "1s", "keep", "20s"), SizeLimit::usual, 16 << 10);
    send(1, 20 * SECOND);
    List<String> files = List.of();
    for (int step = 0; step < 60 && files.isEmpty(); step++) {
      world.runFor(SECOND);
      files =
          disk(0).paths().stream()
              .filter(path -> path.startsWith("history/lane-0/") && path.endsWith(ending))
              .toList();
    }
    world.machine(0).kill();
    assertThat(files).isNotEmpty();
    files.forEach(path -> disk(0).spoilSectors(path, 0, Long.MAX_VALUE));
    List<String> halts = new ArrayList<>();
    world.onHalt((node, reason, cause) -> halts.add(reason));

    for (int start = 0; start < 5; start++) {
      world.machine(0).start();
      world.runFor(5 * SECOND);
    }

    assertThat(halts).allMatch(reason -> reason.contains("could not open its disk"));
    assertThat(world.machine(0).isUp()).isTrue();
    awaitWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lanes/synced", "members/lanes", "progress/stored"})
  void aNodeStartsThoughASmallFileCannotBeRead(String path) {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 2 * SECOND);
    world.machine(0).kill();
    disk(0).spoilSectors(path, 0, 1);
    world.onHalt((node, reason, cause) -> {});

    world.machine(0).start();
    assertThat(world.machine(0).isUp()).as("one failure is no proof").isFalse();
    world.machine(0).start();
    assertThat(world.machine(0).isUp()).isTrue();
    awaitWhole();
    assertThat(disk(0).paths()).contains(path, path + ".bad");
  }

  /** Without {@code coverage}, a start reads the closed chunks to learn what they have. */
  @Test
  void aNodeStartsThoughAClosedChunkThatItReadsCannotBeRead() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 10 * SECOND);
    String oldest = oldestChunk(0);
    world.machine(0).kill();
    disk(0).lose("history/lane-0/coverage");
    disk(0).spoilSectors(oldest, 0, Long.MAX_VALUE);
    world.onHalt((node, reason, cause) -> {});
    world.machine(0).start();
    assertThat(setAside(0)).as("one failure is no proof").isEmpty();
    world.machine(0).start();

    assertThat(world.machine(0).isUp()).isTrue();
    assertThat(setAside(0)).hasSize(1);
    awaitFirstWhole(0);
    assertThat(disk(0).paths()).contains(oldest);
  }

  /** Without a journal, a start searches the chunks for the ends of terms. */
  @Test
  void aNodeWithoutAJournalStartsThoughAnOlderChunkCannotBeOpened() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 10 * SECOND);
    String oldest = oldestChunk(0);
    world.machine(0).kill();
    loseJournal(0);
    disk(0).failToOpen(oldest::equals);
    startRepeatedly(0, 2);

    assertThat(setAside(0)).hasSize(1);
    assertThat(world.machine(0).isUp()).isTrue();
    disk(0).failToOpen(path -> false);
    awaitFirstWhole(0);
    assertThat(disk(0).paths()).contains(oldest);
  }

  /** The lane's last closed chunk goes, so only the journal shows that something is missing. */
  @Test
  void aNodeThatSetsAsideItsNewestChunkIsWholeOnlyOnceItHasItAgain() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 10 * SECOND);
    world.machine(0).kill();
    String newest = loseAllButClosedChunks(0);
    disk(0).spoilSectors(newest, 0, Long.MAX_VALUE);
    startRepeatedly(0, 2);

    assertThat(world.machine(0).isUp()).isTrue();
    awaitFirstWhole(0);
    for (long number = 1; number <= endOf(newest); number++) {
      assertThat(nodes[0].lanes().get(0).has(number)).as("entry %d", number).isTrue();
    }
  }

  /** The journal saves what is committed only in passing, so a start may need the newest chunk. */
  @Test
  void aNodeStartsThoughTheChunkThatItHasJustClosedCannotBeRead() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 2 * SECOND);
    int failedStarts = 0;
    for (int round = 0; round < 4; round++) {
      List<String> before = chunks(0);
      for (int batch = 0; before.containsAll(chunks(0)); batch++) {
        assertThat(batch).isLessThan(1000);
        submit(20);
        world.runUntil(() -> !before.containsAll(chunks(0)), 20 * MILLI);
      }
      world.machine(0).kill();
      String newest = newestChunk(0);
      disk(0).spoilSectors(newest, 0, Long.MAX_VALUE);
      startRepeatedly(0, 1);
      if (!world.machine(0).isUp()) {
        failedStarts++;
        world.machine(0).start();
        assertThat(world.machine(0).isUp()).isTrue();
        awaitFirstWhole(0);
        for (long number = 1; number <= endOf(newest); number++) {
          assertThat(nodes[0].lanes().get(0).has(number)).as("entry %d", number).isTrue();
        }
      }
      world.runFor(20 * SECOND);
      awaitWhole();
    }
    assertThat(failedStarts).isPositive();
  }

  @Test
  void aChunkThatAllHoldersSetAsideAtAStartComesBackWhenTheErrorPasses() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 10 * SECOND);
    String oldest = oldestChunk(0);
    world.machines().forEach(machine -> machine.kill());
    List<Runnable> cures = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      disk(node).lose("history/lane-0/coverage");
      cures.add(disk(node).spoilSectors(oldest, 0, Long.MAX_VALUE));
      startRepeatedly(node, 2);
      assertThat(world.machine(node).isUp()).isTrue();
    }
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 20 * SECOND)).isFalse();

    cures.forEach(Runnable::run);
    awaitWhole();
    assertThat(disk(0).paths()).contains(oldest);
  }

  @Test
  void noChunkIsSetAsideIfAllAreRefused() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 10 * SECOND);
    world.machine(0).kill();
    List<String> before = chunks(0);
    disk(0).lose("history/lane-0/coverage");
    before.forEach(path -> disk(0).spoilSectors(path, 0, Long.MAX_VALUE));
    startRepeatedly(0, 5);

    assertThat(world.machine(0).isUp()).isFalse();
    assertThat(chunks(0)).isEqualTo(before);
  }

  @Test
  void aChunkThatAloneShowsHowFarItsLaneHasGotIsNotSetAside() {
    start(Map.of(), SizeLimit::usual, 16 << 10);
    send(1, 10 * SECOND);
    world.machine(0).kill();
    loseJournal(0);
    String newest = loseAllButClosedChunks(0);
    Runnable cure = disk(0).spoilSectors(newest, 0, Long.MAX_VALUE);
    startRepeatedly(0, 5);

    assertThat(world.machine(0).isUp()).isFalse();
    assertThat(chunks(0)).contains(newest);
    cure.run();
    world.machine(0).start();
    awaitWhole();
  }

  @Test
  void aChunkThatCannotBeOpenedDoesNotStopKeep() {
    start(Map.of("horizon", "1s", "keep", "60s"), SizeLimit::usual, 16 << 10);
    send(3, 15 * SECOND);
    List<String> chunks = chunks(0);
    disk(0).failToOpen(oldestChunk(0)::equals);

    world.runFor(120 * SECOND);
    assertThat(disk(0).paths()).doesNotContainAnyElementsOf(chunks);
  }

  @Test
  void theFinalsOfLostTimesOutliveDisksThatAreReplacedInTurn() {
    Set<SizeLimit> scaled = Set.of(SizeLimit.COPY_MEGABYTE_BYTES, SizeLimit.HISTORY_REPLY_BYTES);
    Tuning slowCopies = size -> scaled.contains(size) ? 8 << 10 : size.usual();
    start(Map.of("horizon", "1s", "window", "200ms"), slowCopies, 256 << 10);
    send(40, 22 * SECOND);
    world.runFor(20 * SECOND);
    world.machines().forEach(machine -> machine.disk().lose("history/lane-0/0/"));
    world.runFor(20 * SECOND);
    nodes[0].considerGone(Set.of(2), DiskLoss.Declaration.ACCEPT_LOSS, false, loss -> {});
    awaitWhole();
    Answer before = earlyFinal(0);
    assertThat(before).isInstanceOf(Answer.OneResult.class);

    for (int node = 0; node < 3; node++) {
      replaceDisk(node);
      assertThat(earlyFinal(node))
          .isInstanceOfSatisfying(
              Answer.OneResult.class,
              after -> assertThat(after.result()).isEqualTo(((Answer.OneResult) before).result()));
    }
  }

  /**
   * A full disk can't replace the segment, and on the other, each replacement is unreadable too.
   */
  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 1L << 40})
  void aClosedSegmentThatCannotBeReadAtAStartStopsNoPartition(long freeBytes) {
    start(Map.of(), SizeLimit::usual, 256 << 10);
    send(1, 60 * SECOND);
    String folder = "history/archive-" + world.layout().partitionOf(KEY) + "/";
    world.machine(0).kill();
    disk(0).failToOpen(path -> path.startsWith(folder) && path.endsWith(".history"));
    disk(0).fill(freeBytes);
    world.machine(0).start();
    world.runFor(30 * SECOND);

    assertThat(nodes[0].owner().caughtUpPartitions())
        .containsAll(IntStream.of(world.layout().partitionsOf(0)).boxed().toList());
  }

  private Answer earlyFinal(int node) {
    long window = World.EPOCH_MICROS + 5 * SECOND;
    Query query = new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window);
    List<Answer> answers = new ArrayList<>();
    nodes[node].querySender().ask(node, query, 0, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
    return answers.get(0);
  }

  private void start(Map<String, String> settings, Tuning tuning, long segmentBytes) {
    world = new World(1, Cluster.standard(3, Settings.of(settings)));
    world.machines().forEach(machine -> machine.setTuning(tuning));
    world.boot(host -> (nodes[host.self()] = Node.open(host, segmentBytes))::receive);
    world.runFor(3 * SECOND);
  }

  /** Gives node 0 so many events every 20 ms, and lets them settle. */
  private void send(int perBatch, long forMicros) {
    for (long end = world.nowMicros() + forMicros; world.nowMicros() < end; ) {
      submit(perBatch);
      world.runFor(20 * MILLI);
    }
    world.runFor(10 * SECOND);
    assertThat(isWhole()).isTrue();
  }

  private void submit(int count) {
    EventWriter events = new EventWriter(64);
    for (int i = 0; i < count; i++) {
      String id = "%064d".formatted(sent++);
      events.add(Event.authorization(id, KEY, 100).withDevice(id).withSent(world.nowMicros()));
    }
    nodes[0].submit(events.batch(), receipts -> {});
  }

  private void replaceDisk(int node) {
    world.machine(node).kill();
    disk(node).wipe();
    world.machine(node).start();
    awaitWhole();
  }

  private void startRepeatedly(int node, int times) {
    world.onHalt((halted, reason, cause) -> {});
    for (int start = 0; start < times; start++) {
      world.machine(node).start();
    }
  }

  private void loseJournal(int node) {
    disk(node).paths().stream()
        .filter(path -> path.matches("lanes/(synced|\\d.*)"))
        .toList()
        .forEach(disk(node)::lose);
  }

  /** Returns the newest of them. */
  private String loseAllButClosedChunks(int node) {
    disk(node).paths().stream()
        .filter(path -> path.matches("history/lane-0/[^/]+"))
        .toList()
        .forEach(disk(node)::lose);
    return newestChunk(node);
  }

  private String newestChunk(int node) {
    return chunks(node).stream()
        .max(Comparator.comparingLong(HarmedHistoryTest::endOf))
        .orElseThrow();
  }

  private static long endOf(String chunk) {
    return Long.parseLong(chunk.split("_", -1)[1]);
  }

  private List<String> setAside(int node) {
    return disk(node).paths().stream().filter(path -> path.endsWith(".unreadable")).toList();
  }

  /** Stops at the first moment at which the node says so. */
  private void awaitFirstWhole(int node) {
    assertThat(world.runUntil(() -> nodes[node].status().whole(), 120 * SECOND)).isTrue();
  }

  private void awaitWhole() {
    for (int step = 0; step < 1200 && (step == 0 || !isWhole()); step++) {
      world.runFor(100 * MILLI);
    }
    assertThat(isWhole()).as("all are whole").isTrue();
  }

  private boolean isWhole() {
    return Arrays.stream(nodes).allMatch(node -> node.status().whole());
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }

  private List<String> chunks(int node) {
    return disk(node).paths().stream()
        .filter(path -> path.startsWith("history/lane-0/0/"))
        .toList();
  }

  private String oldestChunk(int node) {
    return chunks(node).stream().filter(path -> path.contains("/0_")).findFirst().orElseThrow();
  }
}
