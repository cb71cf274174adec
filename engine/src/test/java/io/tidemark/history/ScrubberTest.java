package io.tidemark.history;

import static io.tidemark.history.SampleSeries.ARCHIVE;
import static io.tidemark.history.SampleSeries.LANE;
import static io.tidemark.history.SampleSeries.appendEntries;
import static io.tidemark.history.SampleSeries.appendWindows;
import static io.tidemark.history.SampleSeries.assertEntriesAreRight;
import static io.tidemark.history.SampleSeries.assertWindowsAreRight;
import static io.tidemark.history.SampleSeries.boundary;
import static io.tidemark.history.SampleSeries.paths;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.history.HistoryCluster.TestNode;
import io.tidemark.host.Counter;
import io.tidemark.host.Markers;
import io.tidemark.host.SizeLimit;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that vanish, or that the disk won't read. Each chunk has four blocks of five entries. */
class ScrubberTest {
  private static final int BLOCK_BYTES = 650;

  private final HistoryCluster cluster = new HistoryCluster("0");
  private final TestNode node = cluster.node(0);

  @Test
  void aStartVouchesForNothingUntilItHasLookedForEveryFile() throws IOException {
    appendEntries(node.lane(), 2000);
    node.lane().tidy();
    node.disk.delete(chunk(node, 0));
    readSlowly();
    TestNode restarted = cluster.restart(0);
    for (int step = 0; step < 100; step++, cluster.runSeconds(0.002)) {
      assertThat(isWhole(restarted)).isFalse();
    }
    assertThat(restarted.history.lacking(LANE)).isEqualTo(Ranges.of(0, 20));
  }

  @Test
  void filesThatVanishUnderARunningNodeAreMissedLongBeforeTheyWouldBeRead() throws IOException {
    appendEntries(node.lane(), 45);
    appendWindows(node.archive(), 0, 0, 25, 20);
    cluster.runSeconds(2);
    assertThat(isWhole(node)).isTrue();

    node.disk.lose(ARCHIVE.folder() + "/0/");
    node.disk.delete(paths(node.disk, "40.open").get(0));
    cluster.runSeconds(1.1);
    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.of(40, 45));
    assertThat(node.history.lacking(ARCHIVE).end()).isEqualTo(20 * SECOND);
  }

  /** A full disk mends nothing, and a bad sector is waited for. A restart may be tried on both. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartDoesNotForgetWhatAReadHasFound(boolean isUnreadable) throws IOException {
    appendEntries(node.lane(), 2000);
    node.lane().sync();
    cluster.nearlyFull.add(0);
    if (isUnreadable) {
      spoilBlock(node, 0, 0);
    } else {
      node.disk.corrupt(chunk(node, 0), 400);
    }
    try (HistoryReader reader = node.lane().reader()) {
      assertThatThrownBy(() -> reader.block(0));
    }
    cluster.runSeconds(1);
    readSlowly();
    TestNode restarted = cluster.restart(0);
    for (int step = 0; step < 100; step++, cluster.runSeconds(0.02)) {
      assertThat(isWhole(restarted)).isFalse();
    }

    appendEntries(cluster.node(1).lane(), 2000);
    cluster.nearlyFull.clear();
    cluster.runSeconds(30);
    assertThat(isWhole(restarted)).isTrue();
    assertEntriesAreRight(restarted.lane());
    assertThat(paths(restarted.disk, "suspect")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIfTheDiskCouldMakeNoFile(boolean isFreedFirst) throws IOException {
    Markers.reserveRoom(node.disk);
    node.disk.makeNamesNeedRoom();
    norIfTheDiskHadNoBlockLeftForTheNote(isFreedFirst);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIfTheDiskHadNoBlockLeftForTheNote(boolean isFreedFirst) throws IOException {
    appendEntries(node.lane(), 2000);
    node.lane().sync();
    cluster.runSeconds(1);
    cluster.nearlyFull.add(0);
    node.disk.fill(0);
    node.disk.corrupt(chunk(node, 0), 400);
    try (HistoryReader reader = node.lane().reader()) {
      assertThatThrownBy(() -> reader.block(0));
    }
    cluster.runSeconds(1);
    readSlowly();
    if (isFreedFirst) {
      node.disk.repair();
    }
    TestNode restarted = node;
    for (int start = 0; start < 2; start++) {
      restarted = cluster.restart(0);
      for (int step = 0; step < 50; step++, cluster.runSeconds(0.02)) {
        assertThat(isWhole(restarted)).isFalse();
      }
    }

    appendEntries(cluster.node(1).lane(), 2000);
    cluster.nearlyFull.clear();
    restarted.disk.repair();
    cluster.runSeconds(30);
    assertThat(isWhole(restarted)).isTrue();
    assertEntriesAreRight(restarted.lane());
    assertThat(restarted.disk.paths()).noneMatch(path -> path.contains("suspect"));
  }

  @Test
  void aBadSectorInAnotherBlockOnEveryNodeLosesNothing() throws IOException {
    for (int number = 0; number < 3; number++) {
      appendEntries(cluster.node(number).lane(), 45);
      spoilBlock(cluster.node(number), 0, number);
    }
    cluster.runSeconds(12);
    assertThat(isWhole(node)).isFalse();
    assertThat(node.history.doubts()).singleElement().asString().contains("from 0 up to 5");

    cluster.runSeconds(20);
    for (int number = 0; number < 3; number++) {
      TestNode each = cluster.node(number);
      assertThat(isWhole(each)).isTrue();
      assertEntriesAreRight(each.lane());
      assertThat(paths(each.disk, ".unreadable")).isEmpty();
    }
  }

  @Test
  void wholeFilesThatCannotBeReadAreFetchedAgainOpenOnesToo() throws IOException {
    for (int number = 0; number < 2; number++) {
      appendEntries(cluster.node(number).lane(), 65);
      appendWindows(cluster.node(number).archive(), number, 0, 25, 20);
    }
    TestNode restarted = cluster.restart(0);
    for (String suffix : List.of(".history", ".open")) {
      paths(node.disk, suffix).forEach(path -> node.disk.spoilSectors(path, 0, Long.MAX_VALUE));
    }
    cluster.runSeconds(30);

    assertThat(isWhole(restarted)).isTrue();
    assertThat(restarted.lane().coverage().present()).isEqualTo(Ranges.of(0, 65));
    assertEntriesAreRight(restarted.lane());
    assertWindowsAreRight(restarted.archive(), 25, 20);
  }

  @Test
  void theLastCopyIsKeptAndComesBackOnceItCanBeReadEvenAfterARestart() throws IOException {
    appendEntries(node.lane(), 45);
    Runnable cure = node.disk.spoilSectors(chunk(node, 20), 0, Long.MAX_VALUE);
    cluster.runSeconds(60);
    TestNode restarted = cluster.restart(0);
    cluster.runSeconds(20);
    assertThat(restarted.history.lacking(LANE)).isEqualTo(Ranges.of(20, 40));

    cure.run();
    cluster.runSeconds(6);
    assertThat(isWhole(restarted)).isTrue();
    assertEntriesAreRight(restarted.lane());
  }

  @Test
  void aFileThatWasSetAsideGivesNothingBackThatHasSinceBeenTruncated() throws IOException {
    appendEntries(node.lane(), 45);
    Runnable cure = node.disk.spoilSectors(chunk(node, 20), 0, Long.MAX_VALUE);
    cluster.runSeconds(30);
    node.lane().truncate(boundary(25));
    node.lane().skipTo(boundary(60));
    cure.run();
    cluster.runSeconds(6);
    assertThat(node.lane().coverage().present()).isEqualTo(Ranges.of(0, 25));
  }

  @Test
  void readsThatFailForAWhileOrOnTheWholeDiskChangeNoFile() throws IOException {
    appendEntries(node.lane(), 45);
    cluster.runSeconds(9);
    var files = node.disk.syncedVersions(path -> true);
    Runnable cure = spoilBlock(node, 0, 1);
    cluster.runSeconds(8);
    assertThat(isWhole(node)).isFalse();
    cure.run();
    cluster.runSeconds(1);
    assertThat(isWhole(node)).isTrue();

    for (double rate : new double[] {0.1, 0.5, 1}) {
      node.disk.failReads(rate);
      cluster.runSeconds(60);
    }
    assertThat(isWhole(node)).isFalse();
    node.disk.failReads(0);
    cluster.runSeconds(2);
    assertThat(isWhole(node)).isTrue();
    assertThat(node.disk.syncedVersions(path -> true)).isEqualTo(files);
  }

  @Test
  void aFormerNodeKeepsItsCopyWhileAProperNodeCannotReadItsOwn() throws IOException {
    for (int number : new int[] {0, 1, 2, 7}) {
      appendEntries(cluster.node(number).lane(), 45);
    }
    spoilBlock(node, 0, 1);
    cluster.away.add(2);
    cluster.runSeconds(11);
    cluster.away.clear();
    cluster.runSeconds(7);
    assertThat(cluster.node(7).lane().coverage().present()).isEqualTo(Ranges.of(0, 45));

    cluster.runSeconds(15);
    assertThat(cluster.node(7).lane().hasFiles()).isFalse();
    assertEntriesAreRight(node.lane());
  }

  @Test
  void aFileThatCannotBeOpenedStopsNeitherTheScrubberNorKeep() throws IOException {
    appendEntries(node.lane(), 105);
    node.disk.failToOpen(chunk(node, 40)::equals);
    node.disk.corrupt(chunk(node, 0), 300);
    cluster.runSeconds(15);
    assertThat(node.host.counters().get(Counter.ENTRIES_REPAIRED)).isEqualTo(1);

    node.history.removeBefore(SeriesKind.LANE, 90 * SECOND);
    cluster.runSeconds(1);
    assertThat(paths(node.disk, ".history")).containsExactly(chunk(node, 80));
  }

  @Test
  void aFileWithDamageAndABadSectorIsMendedAndSoIsLaterDamage() throws IOException {
    appendEntries(node.lane(), 65);
    appendEntries(cluster.node(1).lane(), 65);
    spoilBlock(node, 0, 0);
    node.disk.corrupt(chunk(node, 0), 300 + 2 * BLOCK_BYTES);
    node.disk.corrupt(chunk(node, 40), 300);
    cluster.runSeconds(35);

    assertThat(isWhole(node)).isTrue();
    assertEntriesAreRight(node.lane());
  }

  @Test
  void progressShowsWhatIsUnreadAndHowOldUnseenDamageCanBe() throws IOException {
    appendEntries(node.lane(), 2000);
    readSlowly();
    History history = cluster.restart(0).history;
    cluster.runSeconds(1);
    assertThat(history.scrubProgress(SeriesKind.LANE).ageMicros()).isEmpty();
    assertThat(history.scrubProgress(SeriesKind.LANE).unreadBefore().get(LANE))
        .isBetween(1000L, 1900L);

    cluster.runSeconds(7);
    assertThat(history.scrubProgress(SeriesKind.LANE).ageMicros()).hasValue(8 * SECOND);
    assertThat(history.scrubProgress(SeriesKind.LANE).unreadBefore()).isEmpty();
  }

  private void readSlowly() {
    cluster.world.machine(0).setTuning(one -> one == SizeLimit.SCRUB_STEP_BYTES ? 1 : one.usual());
  }

  private static boolean isWhole(TestNode node) {
    return node.history.doubts().isEmpty()
        && node.history.lacking(LANE).isEmpty()
        && node.history.lacking(ARCHIVE).isEmpty();
  }

  private static Runnable spoilBlock(TestNode node, long chunkFrom, int block) {
    long offset = 400 + (long) BLOCK_BYTES * block;
    return node.disk.spoilSectors(chunk(node, chunkFrom), offset, offset + 1);
  }

  private static String chunk(TestNode node, long from) {
    return paths(node.disk, ".history").stream()
        .filter(path -> path.startsWith(LANE.folder() + "/0/0/" + from + "_"))
        .findFirst()
        .orElseThrow();
  }
}
