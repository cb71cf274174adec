package io.tidemark.history;

import static io.tidemark.history.SampleSeries.ARCHIVE;
import static io.tidemark.history.SampleSeries.LANE;
import static io.tidemark.history.SampleSeries.appendEntries;
import static io.tidemark.history.SampleSeries.appendWindows;
import static io.tidemark.history.SampleSeries.assertEntriesAreRight;
import static io.tidemark.history.SampleSeries.assertWindowsAreRight;
import static io.tidemark.history.SampleSeries.boundary;
import static io.tidemark.history.SampleSeries.content;
import static io.tidemark.history.SampleSeries.paths;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.HistoryCluster.TestNode;
import io.tidemark.host.Counter;
import io.tidemark.host.Network;
import io.tidemark.host.SizeLimit;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0, 1 and 2 are the proper nodes of both series, unless a test says otherwise. */
class HistoryTest {
  /** Each page fills an answer, so a window takes several. */
  private static final int PAGE_BYTES = HistoryCluster.REPLY_BYTES;

  private final HistoryCluster cluster = new HistoryCluster("0");
  private final TestNode node = cluster.node(0);

  @Test
  void anEmptiedNodeGetsTheSameFilesAndThenFallsSilent() throws IOException {
    appendEntries(cluster.node(1).lane(), 107);
    node.lane().skipTo(boundary(103));
    cluster.runSeconds(0.15);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.of(0, 103));

    cluster.runSeconds(5);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertEntriesAreRight(node.lane());
    assertThat(node.changes).isGreaterThan(1);
    for (String path : paths(cluster.node(1).disk, ".history")) {
      assertThat(content(node.disk, path)).isEqualTo(content(cluster.node(1).disk, path));
    }
    long sent = cluster.messagesSent();
    cluster.runSeconds(60);
    assertThat(cluster.messagesSent()).isEqualTo(sent);
  }

  @Test
  void aSourceBehindABrokenLinkIsAsFarAwayAsItsDetour() throws IOException {
    HistoryCluster unthrottled = new HistoryCluster("0", 8000);
    TestNode empty = unthrottled.node(0);
    appendEntries(unthrottled.node(1).lane(), 1000);
    appendEntries(unthrottled.node(2).lane(), 1000);
    // Node 1 is 76 ms away and node 2 is 80. But only node 2 reaches node 1, which makes that 224.
    unthrottled
        .world
        .network()
        .drop((from, to, message) -> (from == 1 || to == 1) && from != 2 && to != 2);
    empty.lane().skipTo(boundary(1000));
    unthrottled.runSeconds(6);

    assertThat(empty.host.network().detourMicros(1)).isPositive();
    assertThat(empty.history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertEntriesAreRight(empty.lane());
  }

  @Test
  void damageInDifferentPlacesOnEveryNodeIsFoundAndMended() throws IOException {
    for (int number = 0; number < 3; number++) {
      TestNode each = cluster.node(number);
      appendEntries(each.lane(), 35);
      each.disk.corrupt(paths(each.disk, ".history").get(0), 300 + 650 * number);
      each.disk.corrupt(paths(each.disk, ".open").get(0), 300 + 650 * number);
    }
    cluster.runSeconds(25);

    for (int number = 0; number < 3; number++) {
      assertThat(cluster.node(number).host.counters().get(Counter.ENTRIES_REPAIRED)).isEqualTo(2);
      assertThat(cluster.node(number).lane().coverage().present()).isEqualTo(Ranges.of(0, 35));
      assertEntriesAreRight(cluster.node(number).lane());
    }
  }

  @Test
  void aDamagedIndexOrHeaderIsMendedWithoutAnotherNode() throws IOException {
    appendEntries(node.lane(), 40);
    List<String> paths = paths(node.disk, ".history");
    SimulatedDisk sound = node.disk.snapshot();
    node.disk.corrupt(paths.get(0), 10);
    node.disk.corrupt(paths.get(1), content(sound, paths.get(1)).length - 10);
    cluster.restart(0);
    cluster.runSeconds(1);

    for (String path : paths) {
      assertThat(content(node.disk, path)).isEqualTo(content(sound, path));
    }
    assertThat(cluster.messagesSent()).isZero();
  }

  @Test
  void aWindowComesWhollyFromOneOwnerThoughItsSourcesKeepFailing() throws IOException {
    appendWindows(cluster.node(1).archive(), 1, 0, 25, PAGE_BYTES);
    appendWindows(cluster.node(2).archive(), 2, 0, 25, PAGE_BYTES);
    node.archive().skipTo(Boundary.ofTime(23_500_000));
    for (int turn = 0; turn < 20; turn++) {
      cluster.away.clear();
      cluster.away.add(1 + turn % 2);
      cluster.runSeconds(4.3);
    }

    assertThat(node.history.lacking(ARCHIVE)).isEqualTo(Ranges.NONE);
    assertWindowsAreRight(node.archive(), 25, PAGE_BYTES);
  }

  @Test
  void blocksThatComeInPartsComeWhollyFromOneOwnerToo() throws IOException {
    cluster.world.machines().forEach(machine -> machine.setTuning(HistoryTest::tinyParts));
    appendWindows(cluster.restart(1).archive(), 1, 0, 25, PAGE_BYTES);
    appendWindows(cluster.restart(2).archive(), 2, 0, 25, PAGE_BYTES);
    appendEntries(cluster.node(1).lane(), 45);
    appendEntries(cluster.node(2).lane(), 45);
    TestNode empty = cluster.restart(0);
    empty.archive().skipTo(Boundary.ofTime(23_500_000));
    appendEntries(empty.lane(), 7);
    empty.lane().skipTo(boundary(43));
    for (int turn = 0; turn < 40; turn++) {
      cluster.away.clear();
      cluster.away.add(1 + turn % 2);
      cluster.runSeconds(6.3);
    }

    assertThat(empty.history.lacking(ARCHIVE)).isEqualTo(Ranges.NONE);
    assertThat(empty.history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertWindowsAreRight(empty.archive(), 25, PAGE_BYTES);
    assertEntriesAreRight(empty.lane());
  }

  private static int tinyParts(SizeLimit limit) {
    return limit == SizeLimit.HISTORY_PART_BYTES ? 500 : limit.usual();
  }

  @Test
  @Tag("slow")
  void aWindowWhoseFinalsWouldFillHalfOfTheLargestMessageIsCopied() throws IOException {
    cluster.world.machines().forEach(machine -> machine.setTuning(SizeLimit::usual));
    byte[] finals = SampleSeries.bytes(1, Network.MAX_MESSAGE_BYTES / 2);
    cluster.restart(1).archive().append(List.of(HistoryRecord.ofTime(0, finals)), SECOND);
    TestNode empty = cluster.restart(0);
    empty.archive().skipTo(Boundary.ofTime(SECOND));
    cluster.runSeconds(30);

    assertThat(empty.history.lacking(ARCHIVE)).isEqualTo(Ranges.NONE);
    try (HistoryReader reader = empty.archive().reader()) {
      assertThat(Arrays.equals(reader.block(0).records().get(0).body(), finals)).isTrue();
    }
  }

  @Test
  void entriesThatDoNotLeadToTheKnownHashAreRefused() throws IOException {
    Catalog forked = cluster.node(1).lane();
    appendEntries(forked, 25);
    forked.append(List.of(new HistoryRecord(25, 25 * SECOND, 25 * SECOND, new byte[1])), 26);
    appendEntries(forked, 40);
    node.lane().skipTo(boundary(40));
    cluster.runSeconds(5);
    assertThat(node.lane().coverage().present()).isEqualTo(Ranges.NONE);

    appendEntries(cluster.node(2).lane(), 40);
    cluster.runSeconds(5);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertEntriesAreRight(node.lane());
  }

  @Test
  void anAlteredEntryIsRefusedThoughItsChecksumAndTheStatedHashAreRight() throws IOException {
    List<HistoryRecord> altered = List.of(new HistoryRecord(0, 0, 0, new byte[1]));
    StoredBlock forged =
        StoredBlock.of(LANE, new Block(new Span(boundary(0), boundary(1)), altered), 0);
    HistoryWriter draft = node.lane().draft(boundary(0));

    assertThatThrownBy(() -> draft.copy(List.of(forged))).hasMessageContaining("does not follow");
  }

  @Test
  void whatNoHashVouchesForIsStillCopied() throws IOException {
    appendEntries(cluster.node(1).lane(), 30);
    node.lane().skipTo(boundary(40));
    cluster.runSeconds(5);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.of(30, 40));
    assertThat(node.history.unavailable(LANE)).isEqualTo(Ranges.of(30, 40));
    cluster.lost = Ranges.of(30, 40);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
  }

  @Test
  void aFormerNodeIsFoundAndFreesItsDiskOnlyOnceEveryProperNodeHasAll() throws IOException {
    TestNode former = cluster.node(7);
    appendEntries(former.lane(), 45);
    for (int number = 0; number < 3; number++) {
      cluster.node(number).lane().skipTo(boundary(45));
    }
    cluster.node(2).disk.fill(0);
    cluster.runSeconds(20);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertThat(cluster.node(2).history.prospect(LANE)).contains("too full");
    assertThat(former.lane().coverage().present()).isEqualTo(Ranges.of(0, 45));

    cluster.node(2).disk.repair();
    cluster.runSeconds(10);
    assertThat(paths(former.disk, ""))
        .containsExactly(LANE.folder() + "/coverage", LANE.folder() + "/synced");
    assertThat(cluster.restart(7).history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertThat(cluster.node(7).lane().coverage().end()).isEqualTo(boundary(45));
  }

  @Test
  void aFormerNodeFreesAnOpenFileThatCoversNothing() throws IOException {
    for (int number : new int[] {0, 1, 2, 7}) {
      appendWindows(cluster.node(number).archive(), number, 0, 5, PAGE_BYTES);
    }
    Boundary end = node.archive().coverage().end();
    cluster.node(7).archive().closeFile();
    cluster.node(8).archive().skipTo(end);
    List<TestNode> formerNodes = List.of(cluster.node(7), cluster.node(8));
    for (TestNode former : formerNodes) {
      former.archive().attach(end.position(), 0, List.of(ByteBuffer.allocate(PAGE_BYTES)));
      assertThat(paths(former.disk, ".open")).hasSize(1);
    }
    cluster.runSeconds(10);

    for (TestNode former : formerNodes) {
      assertThat(paths(former.disk, ""))
          .containsExactly(ARCHIVE.folder() + "/coverage", ARCHIVE.folder() + "/synced");
      assertThat(former.archive().coverage().end()).isEqualTo(end);
    }
    long sent = cluster.messagesSent();
    cluster.runSeconds(10);
    assertThat(cluster.messagesSent()).isEqualTo(sent);
  }

  @Test
  void aReleaseThatWaitsForTheDiskIsCancelledByAClaim() throws IOException {
    TestNode former = cluster.node(7);
    for (int number : new int[] {0, 1, 2, 7}) {
      appendWindows(cluster.node(number).archive(), number, 0, 5, PAGE_BYTES);
    }
    Ranges stored = former.archive().coverage().present();
    cluster.away.add(2);
    cluster.runSeconds(5);
    former.disk.hang(SimulatedDisk.Hang.BEFORE_JOBS);
    cluster.away.clear();
    cluster.runSeconds(5);

    cluster.current = new int[] {0, 1, 7};
    former.archive().claim();
    former.disk.respond();
    cluster.runSeconds(5);
    assertThat(former.archive().coverage().present()).isEqualTo(stored);

    cluster.current = cluster.proper;
    cluster.runSeconds(5);
    assertThat(former.archive().hasFiles()).isFalse();
  }

  /** Nodes 0 to 2 and 7 to 9 swap roles twice, and no disk is lost. */
  @Test
  void nobodyCountsOnFilesWhoseDeletionWaitsForTheDisk() throws IOException {
    int[] first = {7, 8, 9};
    for (int number : new int[] {0, 1, 2, 7, 8, 9}) {
      appendEntries(cluster.node(number).lane(), 45);
    }
    cluster.away.add(2);
    cluster.runSeconds(5);
    List<Runnable> goOn =
        IntStream.of(first)
            .mapToObj(one -> cluster.node(one).disk.stall("history-writes"))
            .toList();
    cluster.away.clear();
    cluster.runSeconds(5);

    cluster.proper = first;
    cluster.current = first;
    cluster.runSeconds(10);
    List<String> doubts = cluster.node(7).history.doubts();
    goOn.forEach(Runnable::run);
    cluster.runSeconds(20);

    assertThat(cluster.node(7).lane().coverage().present()).isEqualTo(Ranges.of(0, 45));
    assertThat(doubts).isNotEmpty();
    assertThat(cluster.node(7).history.doubts()).isEmpty();
    assertThat(cluster.node(0).lane().hasFiles()).isFalse();
  }

  @Test
  void aFormerNodeKeepsItsFilesWhileItsLayoutDiffers() throws IOException {
    for (int number : new int[] {0, 1, 2, 7}) {
      appendEntries(cluster.node(number).lane(), 45);
    }
    Layout newer = withoutANode(cluster.world.layout());
    cluster.node(2).host.adopt(newer);
    cluster.runSeconds(10);
    assertThat(cluster.node(7).lane().coverage().present()).isEqualTo(Ranges.of(0, 45));

    IntStream.of(0, 1, 7).forEach(number -> cluster.node(number).host.adopt(newer));
    cluster.runSeconds(3);
    assertThat(cluster.node(7).lane().coverage().present()).isEqualTo(Ranges.NONE);
  }

  @Test
  void aStandInCopiesWhatIsRecentOrAwaitedAtOnceAndTheRestAfterTheDelay() throws IOException {
    TestNode standIn = standInForNode2();
    cluster.recentFromMicros = 350 * SECOND;
    cluster.runSeconds(5);
    assertThat(standIn.history.lacking(LANE).end()).isBetween(300L, 350L);

    standIn.history.await(LANE, new Range(40, 60));
    cluster.runSeconds(20);
    assertThat(standIn.lane().coverage().present().within(0, 300)).isEqualTo(Ranges.of(40, 60));
    assertThat(standIn.history.prospect(LANE)).contains("copy_delay");

    cluster.runSeconds(20);
    assertThat(standIn.history.lacking(LANE)).isEqualTo(Ranges.NONE);
  }

  @Test
  void aStandInCopiesOnlyFromTheBlockInWhichRecentHistoryBegins() throws IOException {
    TestNode standIn = standInForNode2();
    cluster.recentFromMicros = 352 * SECOND;
    cluster.runSeconds(20);
    assertThat(standIn.lane().coverage().present()).isEqualTo(Ranges.of(350, 400));

    cluster.runSeconds(25);
    assertThat(standIn.lane().coverage().present()).isEqualTo(Ranges.of(0, 400));
    assertEntriesAreRight(standIn.lane());
  }

  @Test
  void aStandInTakesOnlyOneBlockFromANodeThatHasNothingRecent() throws IOException {
    TestNode standIn = standInForNode2();
    node.lane().truncate(boundary(200));
    cluster.recentFromMicros = 352 * SECOND;
    cluster.runSeconds(20);

    assertThat(standIn.lane().coverage().present()).isEqualTo(Ranges.of(195, 200));
    assertThat(standIn.history.unavailable(LANE)).isEqualTo(Ranges.of(200, 400));
  }

  @Test
  void aStandInForAWholeRegionWaitsForAnOperator() throws IOException {
    TestNode standIn = standInForNode2();
    IntStream.of(cluster.world.layout().nodesIn(cluster.world.layout().cluster().region(2)))
        .forEach(cluster.away::add);
    cluster.runSeconds(60);

    assertThat(standIn.history.lacking(LANE)).isEqualTo(Ranges.of(0, 400));
    assertThat(standIn.history.prospect(LANE)).contains("--gone");
  }

  @Test
  void aStandInThatStaysAfterItsNodeIsBackBlamesNoRegion() throws IOException {
    TestNode standIn = standInForNode2();
    cluster.runSeconds(5);
    cluster.current = new int[] {0, 1, 2, 5};
    cluster.away.clear();
    cluster.runSeconds(1);

    assertThat(standIn.history.prospect(LANE)).contains("is back").doesNotContain("--gone");
  }

  @Test
  void oldHistoryIsThrottledRecentIsFasterAndALastCopyIsFastest() throws IOException {
    long old = bytesCopiedInFiveSeconds(Micros.NEVER, 2);
    long recent = bytesCopiedInFiveSeconds(0, 2);
    long lastCopy = bytesCopiedInFiveSeconds(0, 1);

    assertThat(old).isBetween(20_000L, 5L * HistoryCluster.OLD_BYTES_PER_SECOND + 5_000);
    assertThat(recent).isBetween(2 * old, 5L * HistoryCluster.RECENT_BYTES_PER_SECOND + 5_000);
    assertThat(lastCopy).isGreaterThan(3 * recent);
  }

  @Test
  @Tag("slow")
  void oldHistoryComesSeveralTimesFasterUnlessLiveWorkWaitsAtEitherEnd() throws IOException {
    long leastBytes = 32L * HistoryCluster.OLD_BYTES_PER_SECOND / 8;

    assertThat(bytesCopiedInASecond(-1)).isGreaterThan(4 * leastBytes);
    assertThat(bytesCopiedInASecond(0)).isBetween(leastBytes / 2, 5 * leastBytes / 4);
    assertThat(bytesCopiedInASecond(1)).isBetween(leastBytes / 2, 5 * leastBytes / 4);
  }

  /** By node 0 from node 1, with the usual setting, once the copy has run for a while. */
  private static long bytesCopiedInASecond(int strainedNode) throws IOException {
    var usual = new HistoryCluster(Map.of("replicas", "3"));
    TestNode empty = usual.node(0);
    empty.history.yieldTo(other -> other == strainedNode);
    appendEntries(usual.node(1).lane(), 60_000);
    empty.lane().skipTo(boundary(60_000));
    usual.runSeconds(12);
    long before = empty.host.counters().get(Counter.HISTORY_BYTES_COPIED);
    usual.runSeconds(2);
    return (empty.host.counters().get(Counter.HISTORY_BYTES_COPIED) - before) / 2;
  }

  /** One block takes 10 s to pay for at the usual rate. Its source fails meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLastCopyIsFetchedThoughAnEarlierAnswerIsNotYetPaidFor(int failing) throws IOException {
    cluster.recentFromMicros = 0;
    var large =
        new HistoryRecord(
            100, 100 * SECOND, 100 * SECOND, new byte[10 * HistoryCluster.RECENT_BYTES_PER_SECOND]);
    for (int source = 1; source <= 2; source++) {
      appendEntries(cluster.node(source).lane(), 100);
      cluster.node(source).lane().append(List.of(large), 101);
    }
    node.lane().skipTo(boundary(100).after(large));
    cluster.runSeconds(1);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.of(0, 100));

    cluster.away.add(failing);
    cluster.runSeconds(3);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
  }

  @Test
  void keepSparesWhatThisNodeStillReads() throws IOException {
    appendEntries(node.lane(), 100);
    node.neededFromMicros = 50 * SECOND;
    node.history.removeBefore(SeriesKind.LANE, 90 * SECOND);
    cluster.runSeconds(1);
    assertThat(node.lane().coverage().removed()).isEqualTo(boundary(40));

    node.neededFromMicros = Micros.NEVER;
    cluster.runSeconds(1);
    assertThat(paths(node.disk, ".history")).hasSize(1);
  }

  @Test
  void whatOthersRemovedIsLackedUntilTheClusterHasRemovedIt() throws IOException {
    leaveOnlyEntriesFrom40();
    cluster.runSeconds(40);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.of(0, 40));

    cluster.away.add(9);
    node.history.markRemovedBefore(SeriesKind.LANE, 50 * SECOND);
    cluster.runSeconds(1);
    assertThat(node.lane().coverage().removed()).isEqualTo(boundary(40));
  }

  @Test
  void whatIsMissingAfterARemovalIsLacked() throws IOException {
    appendEntries(cluster.node(1).lane(), 100);
    cluster.node(1).lane().removeBefore(boundary(40));
    cluster.node(1).lane().truncate(boundary(40));
    node.lane().skipTo(boundary(100));
    cluster.away.add(9);
    node.history.markRemovedBefore(SeriesKind.LANE, 50 * SECOND);
    cluster.runSeconds(2);

    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.of(40, 100));
  }

  @Test
  void aRemovalThatWasNeverAgreedCountsOnlyOnceEveryDiskHasSaidThatItLacksThat()
      throws IOException {
    for (TestNode holder : List.of(node, cluster.node(1))) {
      appendEntries(holder.lane(), 100);
      holder.history.removeBefore(SeriesKind.LANE, 50 * SECOND);
    }
    cluster.runSeconds(1);
    cluster.away.add(9);
    TestNode restarted = cluster.restart(0);
    cluster.runSeconds(40);
    assertThat(restarted.history.lacking(LANE)).isEqualTo(Ranges.of(0, 40));
    assertThat(restarted.history.foundRemovedBeforeMicros()).isEqualTo(Micros.BEGINNING);

    cluster.gone.add(9);
    cluster.runSeconds(1);
    assertThat(restarted.lane().coverage().removed()).isEqualTo(boundary(40));
    assertThat(restarted.history.foundRemovedBeforeMicros()).isEqualTo(39 * SECOND + 1);
  }

  @Test
  void whatOnlyOneHolderRemovedAndNobodyHasIsLacked() throws IOException {
    appendEntries(node.lane(), 100);
    node.history.removeBefore(SeriesKind.LANE, 50 * SECOND);
    cluster.runSeconds(1);
    TestNode restarted = cluster.restart(0);
    cluster.runSeconds(40);

    assertThat(restarted.history.lacking(LANE)).isEqualTo(Ranges.of(0, 40));
    assertThat(restarted.history.foundRemovedBeforeMicros()).isEqualTo(Micros.BEGINNING);
  }

  @Test
  void anAcceptedLossWithinWhatOnlyOneNodeRemovedEndsNoHistory() throws IOException {
    cluster.lost = Ranges.of(20, 30);
    for (int holder : cluster.proper) {
      appendEntries(cluster.node(holder).lane(), 20);
      cluster.node(holder).lane().skipTo(boundary(30));
      appendEntries(cluster.node(holder).lane(), 100);
    }
    node.history.removeBefore(SeriesKind.LANE, 70 * SECOND);
    cluster.runSeconds(1);
    TestNode restarted = cluster.restart(0);
    cluster.runSeconds(40);

    assertThat(restarted.history.foundRemovedBeforeMicros()).isEqualTo(Micros.BEGINNING);
    assertThat(restarted.lane().coverage().present()).isEqualTo(Ranges.of(0, 20).with(30, 100));
    assertThat(Catalog.open(node.disk, LANE).withoutOlderHistory(cluster.lost).coverage().present())
        .isEqualTo(Ranges.of(0, 20).with(30, 100));
  }

  @Test
  void filesFromBeforeARemovalAreSetAsideUntilThisNodesOwnKeepPassesThem() throws IOException {
    appendEntries(node.lane(), 40);
    node.lane().skipTo(boundary(80));
    appendEntries(node.lane(), 100);
    cluster.removedBeforeMicros = 90 * SECOND;
    node.history.markRemovedBefore(SeriesKind.LANE, 90 * SECOND);
    cluster.runSeconds(5);
    TestNode restarted = cluster.restart(0);
    cluster.runSeconds(5);

    assertThat(restarted.lane().coverage().range()).isEqualTo(new Range(80, 100));
    assertThat(Catalog.open(node.disk, LANE).withOlderHistory().coverage().present())
        .isEqualTo(Ranges.of(0, 40).with(80, 100));

    restarted.expireBefore(SeriesKind.LANE, 30 * SECOND);
    cluster.runSeconds(1);
    assertThat(Catalog.open(node.disk, LANE).withOlderHistory().coverage().present())
        .isEqualTo(Ranges.of(20, 40).with(80, 100));
  }

  @Test
  void whatNobodyRemovedIsNeverGivenUp() throws IOException {
    node.lane().skipTo(boundary(100));
    node.archive().skipTo(Boundary.ofTime(100 * SECOND));
    cluster.runSeconds(40);

    assertThat(node.history.unavailable(LANE)).isEqualTo(Ranges.of(0, 100));
    assertThat(node.history.unavailable(ARCHIVE))
        .isEqualTo(Ranges.of(Micros.BEGINNING, 100 * SECOND));
  }

  @Test
  void windowsAreGivenUpOnlyAsFarAsNoLaneCanGiveThemAgain() throws IOException {
    node.archive().skipTo(Boundary.ofTime(100 * SECOND));
    cluster.node(1).archive().removeBefore(Boundary.ofTime(100 * SECOND));
    node.history.noteUncomputableBefore(ARCHIVE, 21 * SECOND);
    cluster.runSeconds(10);

    assertThat(node.archive().coverage().removed()).isEqualTo(Boundary.ofTime(21 * SECOND));
  }

  @Test
  void windowsAreNotGivenUpWhileANodeCannotReadItsArchive() throws IOException {
    appendWindows(cluster.node(7).archive(), 7, 0, 25, PAGE_BYTES);
    cluster.node(7).archive().sync();
    cluster.node(7).disk.failToOpen(path -> path.contains("archive-"));
    cluster.restart(7);
    node.archive().skipTo(Boundary.ofTime(25 * SECOND));
    node.history.noteUncomputableBefore(ARCHIVE, 41 * SECOND);
    cluster.runSeconds(10);
    assertThat(node.archive().coverage().removed()).isEqualTo(SeriesKind.ARCHIVE.origin());

    cluster.node(7).disk.failToOpen(path -> false);
    cluster.runSeconds(60);
    assertThat(node.history.lacking(ARCHIVE)).isEqualTo(Ranges.NONE);
    assertWindowsAreRight(node.archive(), 25, PAGE_BYTES);
  }

  @Test
  void windowsThatCanNotBeComputedAreAbsentUntilTheyAreCopied() throws IOException {
    cluster.lost = Ranges.of(0, 20 * SECOND);
    cluster.node(7).archive().skipTo(Boundary.ofTime(10 * SECOND));
    appendWindows(cluster.node(7).archive(), 7, 10, 20, PAGE_BYTES);
    node.archive().skipTo(Boundary.ofTime(20 * SECOND));
    cluster.away.add(7);
    cluster.runSeconds(5);
    assertThat(node.history.absent(ARCHIVE).within(cluster.lost)).isEqualTo(cluster.lost);

    cluster.away.clear();
    cluster.runSeconds(30);
    assertThat(node.archive().coverage().present()).isEqualTo(Ranges.of(10 * SECOND, 20 * SECOND));
    assertThat(node.history.absent(ARCHIVE).within(cluster.lost))
        .isEqualTo(Ranges.of(0, 10 * SECOND));
    assertThat(node.history.lacking(ARCHIVE).within(cluster.lost)).isEqualTo(Ranges.NONE);
  }

  @Test
  void whatOnlyThisNodeHasRemovedIsFetchedAgainUnlessTheClusterHasRemovedIt() throws IOException {
    HistoryCluster before = new HistoryCluster("900s");
    appendEntries(before.node(0).lane(), 1000);
    before.node(0).history.removeBefore(SeriesKind.LANE, 50 * SECOND);
    before.runSeconds(1);
    before.removedBeforeMicros = 50 * SECOND;
    assertThat(before.restart(0).history.lacking(LANE)).isEqualTo(Ranges.NONE);

    appendEntries(cluster.node(1).lane(), 1000);
    node.disk.rollBackTo(before.node(0).disk);
    assertThat(cluster.restart(0).history.lacking(LANE)).isEqualTo(Ranges.of(0, 40));
    cluster.runSeconds(3);
    assertThat(cluster.node(0).lane().coverage().present()).isEqualTo(Ranges.of(0, 1000));
  }

  @Test
  void aRemovalThatWasUndoneDoesNotExplainALaterLoss() throws IOException {
    appendEntries(node.lane(), 100);
    appendEntries(cluster.node(1).lane(), 100);
    node.history.removeBefore(SeriesKind.LANE, 50 * SECOND);
    cluster.runSeconds(1);
    TestNode restarted = cluster.restart(0);
    cluster.runSeconds(5);
    assertThat(restarted.lane().coverage().present()).isEqualTo(Ranges.of(0, 100));

    node.disk.lose(LANE.folder() + "/0/0/0_");
    cluster.node(1).disk.lose(LANE.folder() + "/0/0/0_");
    cluster.runSeconds(20);
    assertThat(restarted.history.lacking(LANE)).isEqualTo(Ranges.of(0, 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 23, 1 << 24, 999_999_999})
  void historyIsCopiedHoweverHighTheThrottleIsSet(int copyRate) throws IOException {
    HistoryCluster fast = new HistoryCluster("0", copyRate);
    fast.world.machine(0).setTuning(SizeLimit::usual);
    appendEntries(fast.node(1).lane(), 100);
    TestNode empty = fast.restart(0);
    empty.lane().skipTo(boundary(100));
    fast.runSeconds(5);
    assertThat(empty.history.lacking(LANE)).isEqualTo(Ranges.NONE);
  }

  private void leaveOnlyEntriesFrom40() throws IOException {
    appendEntries(cluster.node(1).lane(), 100);
    cluster.node(1).lane().removeBefore(boundary(40));
    node.lane().skipTo(boundary(100));
  }

  private TestNode standInForNode2() throws IOException {
    appendEntries(node.lane(), 400);
    cluster.current = new int[] {0, 1, 5};
    cluster.away.add(2);
    cluster.node(5).lane().skipTo(boundary(400));
    return cluster.node(5);
  }

  private static long bytesCopiedInFiveSeconds(long recentFromMicros, int sources)
      throws IOException {
    HistoryCluster cluster = new HistoryCluster("0");
    cluster.recentFromMicros = recentFromMicros;
    for (int source = 1; source <= sources; source++) {
      appendEntries(cluster.node(source).lane(), 10_000);
    }
    cluster.node(0).lane().skipTo(boundary(10_000));
    cluster.runSeconds(5);
    return cluster.node(0).host.counters().get(Counter.HISTORY_BYTES_COPIED);
  }

  private static Layout withoutANode(Layout layout) {
    return layout.after(new Proposal(SECOND, 1, new MemberChange.Leave(List.of(11))));
  }
}
