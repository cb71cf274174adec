package io.tidemark.lane;

import static io.tidemark.time.Micros.BEGINNING;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.history.History;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Counter;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.JournalFixture;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Journals with no replication above them, and one lane. Its entry {@code n} has the time of {@code
 * n} seconds, so of its 600 entries, about the last 90 are recent.
 */
@Tag("slow")
class ChunkCopyingTest {
  private static final int NODES = 12;
  private static final int LAST = 600;
  private static final int ENTRY_BYTES = 8 << 10;

  private final World world =
      new World(
          1,
          Cluster.standard(
              NODES,
              Settings.of(
                  Map.of(
                      "replicas",
                      "3",
                      "copy_mb_per_s",
                      "1",
                      "copy_delay",
                      "20s",
                      "keep",
                      "100s"))));
  private final Journal[] journals = new Journal[NODES];
  private final History[] histories = new History[NODES];
  private final int[] holders = world.layout().holders(0);
  private final int first = holders[0];
  private final int second = holders[1];
  private final int third = holders[2];
  private final int standIn = world.layout().holders(0, node -> node != third)[2];
  private int lane;
  private long segmentBytes = 1 << 20;
  private IntPredicate isAway = node -> false;

  ChunkCopyingTest() {
    world.machines().forEach(machine -> machine.setMemoryBudget(32 << 10));
    world.boot(
        host -> {
          JournalFixture opened =
              JournalFixture.open(host, segmentBytes, node -> isAway.test(node));
          journals[host.self()] = opened.journal();
          histories[host.self()] = opened.history();
          return opened::receive;
        });
  }

  @Test
  void anEmptiedHolderGetsRecentEntriesAtOnceAndTheRestUnderTheThrottle() {
    replicate(LAST, first, second);
    skip(third, first);

    world.runFor(SECOND);
    assertThat(lacking(third)).contains(1L).doesNotContain(510L, 600L);
    assertThat(missing(third)).singleElement().asString().contains("entries 1 to", "is copying");
    assertThat(log(third).removed()).isZero();
    assertThat(seek(third, 550 * SECOND).unbroken()).isTrue();
    assertThat(seek(third, 50 * SECOND).unbroken()).isFalse();

    world.runFor(2 * SECOND);
    assertThat(lacking(third)).as("4 MB at 1 MB/s").isNotEmpty();
    world.runFor(5 * SECOND);
    restart(third);
    assertWhole(third);
  }

  @Test
  void smallFilesDoNotCostARoundTripEach() {
    segmentBytes = ENTRY_BYTES;
    IntStream.of(holders).forEach(this::restart);
    replicate(LAST, first, second);
    skip(third, first);

    world.runFor(8 * SECOND);
    assertWhole(third);
    assertThat(copiedFiles(third)).hasSize(LAST);
  }

  @Test
  void aStandInCopiesOldEntriesOnlyAfterTheDelay() {
    replicate(LAST, first, second);
    standInForThird();

    world.runFor(19 * SECOND);
    assertThat(lacking(standIn)).contains(1L, 300L).doesNotContain(510L, 600L);
    assertThat(missing(standIn)).singleElement().asString().contains("copy_delay");
    world.runFor(8 * SECOND);
    assertWhole(standIn);
  }

  @Test
  void aStandInThatDoesNotKnowWhereOwnersStartCopiesWhatAReaderWaitsFor() {
    replicate(LAST, first, second);
    standInForThird();

    world.loop().every(SECOND, () -> journals[standIn].noteAwaited(lane, 300, BEGINNING));
    world.runFor(8 * SECOND);
    assertThat(lacking(standIn)).contains(1L).doesNotContain(301L);
  }

  @Test
  void aStandInCopiesBackToTheTimeOfTheReaderThatNeedsMost() {
    replicate(LAST, first, second);
    standInForThird();

    world
        .loop()
        .every(
            SECOND,
            () -> {
              journals[standIn].noteAwaited(lane, 0, 300 * SECOND);
              journals[standIn].noteAwaited(lane, 0, 590 * SECOND);
            });
    world.runFor(8 * SECOND);
    assertThat(lacking(standIn)).contains(1L).allMatch(number -> number < 300);
  }

  @Test
  void recentEntriesComeFasterOnlyOnceTheirLastSourceButOneIsSilent() {
    Map<SizeLimit, Integer> slow =
        Map.of(
            SizeLimit.LANE_COPY_BYTES_PER_SECOND,
            6 * ENTRY_BYTES,
            SizeLimit.HISTORY_REPLY_BYTES,
            ENTRY_BYTES);
    world
        .machines()
        .forEach(machine -> machine.setTuning(size -> slow.getOrDefault(size, size.usual())));
    replicate(LAST, first, second);
    standInForThird();

    world.runFor(5 * SECOND);
    assertThat(lacking(standIn)).as("after 5 s at 6 entries a second").contains(550L);
    world.machine(second).crash();
    world.runFor(5 * SECOND);
    assertThat(lacking(standIn)).doesNotContain(515L, 550L, 600L);
  }

  @Test
  void aStandInForAWholeRegionWaitsForTheOperator() {
    Cluster cluster = world.layout().cluster();
    isAway = node -> cluster.region(node) == cluster.region(third);
    replicate(LAST, first, second);
    standInForThird();

    world.runFor(60 * SECOND);
    assertThat(lacking(standIn)).contains(1L, 300L).doesNotContain(510L, 600L);
    assertThat(missing(standIn)).singleElement().asString().contains("--gone");
  }

  @Test
  void aFormerHolderFreesItsFilesOnlyOnceEveryProperHolderIsWhole() {
    replicate(LAST, first, second);
    standInForThird();
    world.runFor(30 * SECOND);
    log(standIn).heldBy(holders);

    world.runFor(10 * SECOND);
    assertThat(lacking(standIn)).as("while a proper holder has nothing").isEmpty();
    skip(third, first);
    while (!lacking(third).isEmpty()) {
      assertThat(lacking(standIn)).as("while a proper holder has a gap").isEmpty();
      world.runFor(10 * MILLI);
    }
    world.runFor(3 * SECOND);
    assertThat(copiedFiles(standIn)).isEmpty();
    assertThat(missing(standIn)).isEmpty();
  }

  @Test
  void rangesAreFoundOnFormerHoldersThatNobodyRemembers() {
    int[] former =
        IntStream.range(0, NODES)
            .filter(node -> IntStream.of(holders).noneMatch(holder -> holder == node))
            .toArray();
    replicate(300, former[0]);
    log(former[5]).heldBy(new int[0]);
    skip(former[5], former[0]);
    replicate(LAST, former[5]);
    skip(first, former[5]);

    world.runFor(10 * SECOND);
    assertWhole(first);
  }

  @Test
  void aHolderThatReachesNeitherOfTheOthersIsRepairedAndFilledByADetour() {
    replicate(LAST, first, second);
    replicate(300, third);
    for (int other : new int[] {first, second}) {
      world.network().cutOneWay(third, other);
      world.network().cutOneWay(other, third);
    }
    disk(third).corrupt(copiedFiles(third).get(0), 20_000);
    restart(third);
    skip(third, first);

    world.runFor(8 * SECOND);
    assertWhole(third);
    assertThat(world.machine(third).host().counters().get(Counter.ENTRIES_REPAIRED)).isOne();
  }

  @Test
  void aDamagedFileLosesOnlyItsDamagedEntry() {
    replicate(LAST, first);
    skip(third, first);
    world.runFor(8 * SECOND);
    world.machine(first).kill();
    String file = copiedFiles(third).get(3);
    disk(third).corrupt(file, disk(third).size(file) / 2);
    restart(third);

    world.runFor(3 * SECOND);
    assertThat(lacking(third)).hasSize(1);
    assertThat(missing(third)).singleElement().asString().contains("looking for a node");
    world.machine(first).start();
    world.runFor(2 * SECOND);
    assertWhole(third);
  }

  @Test
  void keepRemovesCopiedFilesAndGapsButNothingNewer() {
    replicate(LAST, first, second);
    skip(third, first);
    world.runFor(2 * SECOND);
    assertThat(lacking(third)).contains(1L);

    journals[third].removeBefore(500 * SECOND);
    world.runFor(2 * SECOND);
    int files = copiedFiles(third).size();
    restart(third);
    assertThat(log(third).removed()).isBetween(450L, 499L);
    assertThat(files).isLessThan(8);
    assertWhole(third);
  }

  @Test
  void aGapCountsAsRemovedOnlyOnceTheClusterHasRemovedIt() {
    replicate(LAST, first, second);
    journals[first].removeBefore(400 * SECOND);
    world.machine(second).kill();
    skip(third, first);

    world.runFor(10 * SECOND);
    assertThat(log(third).removed()).as("the silent holder may keep more").isZero();
    assertThat(missing(third)).isNotEmpty();
    world.machine(second).start();
    journals[second].removeBefore(200 * SECOND);
    world.runFor(10 * SECOND);
    assertThat(missing(third)).isNotEmpty();
    histories[third].markRemovedBefore(SeriesKind.LANE, 200 * SECOND);
    world.runFor(SECOND);
    assertThat(log(third).removed()).isEqualTo(log(second).removed()).isPositive();
    assertWhole(third);
  }

  @Test
  void olderEntriesAreSetAsideOnlyForAGapThatTheClusterHasRemoved() {
    replicate(100, first, second, third);
    replicate(LAST, first, second);
    journals[first].removeBefore(400 * SECOND);
    journals[second].removeBefore(400 * SECOND);
    skip(third, first);

    world.runFor(30 * SECOND);
    assertThat(log(third).removed()).isZero();
    long gapEnd = log(first).removed();
    assertThat(gapEnd).isGreaterThan(100);
    for (long number = 1; number <= LAST; number++) {
      assertThat(log(third).has(number))
          .as("entry %d", number)
          .isEqualTo(number <= 100 || number > gapEnd);
    }
    assertThat(missing(third)).isNotEmpty();

    List<String> files =
        disk(third).paths().stream().filter(path -> path.endsWith(".history")).toList();
    histories[third].markRemovedBefore(SeriesKind.LANE, 400 * SECOND);
    world.runFor(5 * SECOND);
    assertThat(log(third).removed()).isEqualTo(gapEnd);
    assertThat(disk(third).paths()).containsAll(files);
    assertWhole(third);
  }

  @Test
  void aGapThatOneHolderHasRemovedIsCopiedFromAFormerHolder() {
    replicate(LAST, first, standIn);
    journals[first].removeBefore(400 * SECOND);
    skip(second, first);
    skip(third, first);
    world.machine(standIn).kill();

    world.runFor(10 * SECOND);
    world.machine(standIn).start();
    world.runFor(30 * SECOND);
    assertThat(log(third).removed()).isZero();
    assertWhole(third);
  }

  @Test
  void copiesOfALaneWhoseNodeWasRemovedWhileJoiningAreFreedAndNotFetchedAgain() {
    MemberChange join =
        new MemberChange.Join(List.of(new MemberChange.Joiner("joiner", 0, Map.of())));
    Layout joining = world.layout().after(new Proposal(SECOND, 1, join));
    IntStream.range(0, NODES).forEach(node -> world.machine(node).host().adopt(joining));
    lane = NODES;
    int source = joining.holders(lane)[1];
    int copier = joining.holders(lane, node -> node != source)[2];
    replicate(50, source);
    log(copier).heldBy(new int[] {source, copier});
    skip(copier, source);
    world.runFor(2 * SECOND);
    assertThat(copiedFiles(copier)).isNotEmpty();

    Layout removed =
        joining.after(new Proposal(2 * SECOND, 2, new MemberChange.Leave(List.of(lane))));
    IntStream.range(0, NODES).forEach(node -> world.machine(node).host().adopt(removed));
    for (int second = 0; second < 30; second++) {
      world.runFor(SECOND);
      assertThat(copiedFiles(copier)).isEmpty();
    }
  }

  @Test
  void aFormerHolderFreesAllThatItHadOfTheLane() {
    replicate(LAST, first, second, third);
    replicate(190, standIn);
    LongStream.rangeClosed(191, 199).forEach(n -> log(standIn).append(term(n), entry(n)));
    LongStream.rangeClosed(200, 205).forEach(n -> log(standIn).append(term(199), entry(199)));
    world.runFor(15 * SECOND);
    assertThat(log(standIn).last()).isEqualTo(199).isEqualTo(log(standIn).committed());

    // The journal's segment goes once the node's other lanes have filled it.
    for (long number = 1; number <= 200; number++) {
      journals[standIn].log(standIn).append(1, entry(number));
      journals[standIn].log(standIn).committed(number);
      journals[standIn].sync(() -> {});
      world.runFor(5 * MILLI);
    }
    restart(standIn);
    assertThat(lacking(standIn)).hasSize(LAST);
    assertThat(disk(standIn).paths().stream().filter(path -> path.startsWith("history/lane-0/")))
        .allMatch(path -> disk(standIn).size(path) < ENTRY_BYTES);
  }

  /** The leader's disk and this one were the majority that saved them. */
  @Test
  void aCopyThatSkipsKeepsWhatItAcknowledgedWithoutKnowingThatItWasCommitted() {
    replicate(LAST, first);
    replicate(190, second);
    LongStream.rangeClosed(191, 205).forEach(n -> log(second).append(term(n), entry(n)));
    skip(third, first);
    world.machine(first).kill();

    skip(second, third);
    world.runFor(10 * MILLI);
    assertThat(log(second).has(205)).isTrue();
    assertThat(log(second).has(206)).isFalse();
  }

  @Test
  void termsTellAFormerHolderWhichOfItsLastEntriesAreTheLanes() {
    replicate(LAST, first);
    replicate(190, standIn);
    LongStream.rangeClosed(191, 199).forEach(n -> log(standIn).append(term(n), entry(n)));
    LongStream.rangeClosed(200, 205).forEach(n -> log(standIn).append(term(199), entry(199)));
    skip(third, first);
    world.machine(first).kill();

    world.runFor(10 * SECOND);
    assertThat(lacking(third)).isEqualTo(LongStream.rangeClosed(200, LAST).boxed().toList());
  }

  @Test
  void entriesThatContradictTheRecordOfTheGapAreNotTaken() {
    replicate(LAST, first);
    for (long number = 1; number <= LAST; number++) {
      log(second).append(term(number), entry(number + LAST));
      log(second).committed(number);
    }
    skip(third, first);
    world.machine(first).kill();

    world.runFor(5 * SECOND);
    assertThat(lacking(third)).hasSize(LAST);
    world.machine(first).start();
    world.machine(second).kill();
    world.runFor(20 * SECOND);
    assertWhole(third);
  }

  @Test
  void aFormerHolderRejoinsAfterItsStoreHasSettledItsLastEntries() {
    LaneFixture fixture = new LaneFixture(1, 6, Map.of("away_after", "1s"));
    fixture.assertRecovers();
    int farthest = fixture.world.layout().holders(0)[2];
    // A report would be a notice that lets it commit its last entry.
    fixture
        .world
        .network()
        .drop((from, to, message) -> to == farthest && LaneFixture.isReport(message));
    fixture.world.runFor(100 * MILLI);
    fixture.world.network().isolate(farthest);
    fixture.away.add(farthest);
    fixture.world.runFor(3 * SECOND);
    Lane copy = fixture.lane(farthest, 0);
    long committed = copy.committed();
    assertThat(copy.has(committed + 1)).isTrue();

    fixture.world.network().heal();
    fixture.world.runFor(3 * SECOND);
    assertThat(copy.committed()).isGreaterThan(committed);
    assertThat(copy.holders()).doesNotContain(farthest);
    fixture.away.clear();
    fixture.assertRecovers();
  }

  private void standInForThird() {
    log(standIn).heldBy(new int[] {first, second, standIn});
    skip(standIn, first);
  }

  private void skip(int node, int leader) {
    log(node).skipTo(log(leader).skipPoint());
  }

  private void replicate(long upTo, int... nodes) {
    for (int node : nodes) {
      for (long number = log(node).last() + 1; number <= upTo; number++) {
        log(node).append(term(number), entry(number));
        log(node).committed(number);
        journals[node].sync(() -> {});
        world.runFor(MILLI);
      }
    }
    world.runFor(2 * SECOND);
  }

  private static long term(long number) {
    return 1 + number / 100;
  }

  private static LaneEntry entry(long number) {
    long time = number * SECOND;
    return new LaneEntry(
        LaneEntry.header(time, time, ENTRY_BYTES).raw(new byte[ENTRY_BYTES]).toBytes());
  }

  private Lane.Start seek(int node, long timeMicros) {
    List<Lane.Start> found = new ArrayList<>();
    log(node).reader().seek(timeMicros, found::add);
    world.runUntil(() -> !found.isEmpty(), SECOND);
    return found.get(0);
  }

  private void assertWhole(int node) {
    assertThat(missing(node)).isEmpty();
    List<Long> numbers = new ArrayList<>();
    long removed = log(node).removed();
    for (int before = -1; numbers.size() > before; ) {
      before = numbers.size();
      boolean[] done = {false};
      log(node)
          .reader()
          .read(
              removed + before,
              LAST,
              1 << 20,
              entries -> {
                entries.forEach(entry -> numbers.add(entry.frontier() / SECOND));
                done[0] = true;
              });
      world.runUntil(() -> done[0], SECOND);
    }
    assertThat(numbers).isEqualTo(LongStream.rangeClosed(removed + 1, LAST).boxed().toList());
  }

  private List<Long> lacking(int node) {
    return LongStream.rangeClosed(1, LAST).filter(n -> !log(node).has(n)).boxed().toList();
  }

  private List<String> missing(int node) {
    String name = world.layout().cluster().name(lane) + "'s lane";
    return journals[node].missingHistory().stream().filter(line -> line.contains(name)).toList();
  }

  private List<String> copiedFiles(int node) {
    return JournalFixture.chunks(disk(node));
  }

  private void restart(int node) {
    world.machine(node).crash();
    world.machine(node).start();
  }

  private LaneLog log(int node) {
    return journals[node].log(lane);
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }
}
