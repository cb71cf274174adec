package io.tidemark.history;

import static io.tidemark.history.SampleSeries.ARCHIVE;
import static io.tidemark.history.SampleSeries.LANE;
import static io.tidemark.history.SampleSeries.appendEntries;
import static io.tidemark.history.SampleSeries.appendWindows;
import static io.tidemark.history.SampleSeries.assertEntriesAreRight;
import static io.tidemark.history.SampleSeries.assertWindowsAreRight;
import static io.tidemark.history.SampleSeries.boundary;
import static io.tidemark.history.SampleSeries.content;
import static io.tidemark.history.SampleSeries.entries;
import static io.tidemark.history.SampleSeries.paths;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.host.DiskUnavailableException;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogTest {
  private static final int PAGE_BYTES = 20;

  private interface Step {
    void on(Catalog catalog) throws IOException;
  }

  private final SimulatedDisk disk = new SimulatedDisk(0);
  private final Catalog lane = new Catalog(disk, LANE);
  private final Catalog archive = new Catalog(disk, ARCHIVE);

  @Test
  void theHashAndTheFileNameDoNotDependOnHowEntriesWereBatched() throws IOException {
    appendEntries(lane, 20);
    SimulatedDisk otherDisk = new SimulatedDisk(0);
    Catalog other = new Catalog(otherDisk, LANE);
    other.append(entries(0, 13), 13);
    other.append(entries(7, 20), 20);
    other.closeFile();

    assertThat(other.coverage().end()).isEqualTo(lane.coverage().end()).isEqualTo(boundary(20));
    assertThat(paths(otherDisk, ".history")).isEqualTo(paths(disk, ".history"));
    assertEntriesAreRight(other);
  }

  @Test
  void theHashCommitsToEveryPartOfEveryEarlierEntry() {
    HistoryRecord real = SampleSeries.entry(0);
    List<HistoryRecord> firsts =
        List.of(
            real,
            new HistoryRecord(0, 1, 0, real.body()),
            new HistoryRecord(0, 0, 1, real.body()),
            new HistoryRecord(0, 0, 0, new byte[1]));
    assertThat(
            firsts.stream().map(one -> boundary(0).after(one).after(SampleSeries.entry(1)).hash()))
        .doesNotHaveDuplicates();
  }

  @Test
  void aSkipLeavesAGapThatOnlyTheRightEntriesFill() throws IOException {
    appendEntries(lane, 7);
    lane.skipTo(boundary(30));
    Catalog restarted = Catalog.open(disk, LANE);
    assertThat(restarted.coverage().gapSpans())
        .containsExactly(new Span(boundary(7), boundary(30)));
    assertThatThrownBy(() -> restarted.reader().block(10))
        .isInstanceOf(MissingHistoryException.class);

    List<HistoryRecord> forged = new ArrayList<>(entries(7, 30));
    forged.set(3, new HistoryRecord(10, 10 * SECOND, 10 * SECOND, new byte[1]));
    assertThat(fill(restarted, 7, forged)).isFalse();
    assertThat(fill(restarted, 6, entries(6, 30))).isFalse();
    assertThat(fill(restarted, 7, entries(7, 30))).isTrue();

    assertThat(Catalog.open(disk, LANE).coverage().present()).isEqualTo(Ranges.of(0, 30));
    assertEntriesAreRight(restarted);
    restarted.tidy();
    assertThat(paths(disk, ".draft")).isEmpty();
  }

  @Test
  void noFileIsDeletedWhileTheCoverageHasAnyOfIt() throws IOException {
    appendEntries(lane, 20);
    List<FileTree.ClosedFile> files = new FileTree(disk, LANE).filesFrom(0);
    lane.removeBefore(boundary(19));

    assertThatIllegalStateException()
        .isThrownBy(() -> lane.removal().delete(files))
        .withMessageEndingWith(
            ".history would be deleted, though this disk is counted on to have [from 19 up to 20].");
    assertThat(paths(disk, ".history")).hasSameSizeAs(files);
  }

  /** Each step leaves all that the catalog has durable. */
  private static final List<Step> LIFE =
      List.of(
          lane -> appendEntries(lane, 12),
          lane -> appendEntries(lane, 27),
          Catalog::tidy,
          lane -> lane.skipTo(boundary(50)),
          lane -> appendEntries(lane, 66),
          lane -> fill(lane, 35, entries(35, 50)),
          Catalog::tidy,
          lane -> appendEntries(lane, 70));

  @Test
  void aPowerCutAtAnyCallLosesNothingThatWasSyncedAndLooksLikeNoDamage() throws IOException {
    for (int round = 0; ; round++) {
      SimulatedDisk cut = new SimulatedDisk(round);
      Catalog catalog = new Catalog(cut, LANE);
      Ranges durable = Ranges.NONE;
      cut.cutPowerAtChange(1 + round / 8);
      try {
        for (Step step : LIFE) {
          step.on(catalog);
          durable = catalog.coverage().present();
        }
        return;
      } catch (SimulatedDisk.PowerCut expected) {
        cut.losePower();
      }
      Catalog restarted = Catalog.open(cut, LANE);
      assertThat(durable.without(restarted.coverage().present())).isEqualTo(Ranges.NONE);
      assertThat(restarted.damaged()).isEqualTo(Ranges.NONE);
      appendEntries(restarted, 90);
      assertEntriesAreRight(Catalog.open(cut, LANE));
    }
  }

  @Test
  void aPowerCutNeverLeavesAWindowWithoutItsPagesOrCallsABusyOneIdle() throws IOException {
    for (int round = 0; ; round++) {
      SimulatedDisk cut = new SimulatedDisk(round);
      Catalog catalog = new Catalog(cut, ARCHIVE);
      long durable = Micros.BEGINNING;
      cut.cutPowerAtChange(1 + round / 8);
      try {
        for (int second = 0; second < 24; second += 4) {
          appendWindows(catalog, 1, second, second + 4, PAGE_BYTES);
          durable = catalog.coverage().end().position();
        }
        return;
      } catch (SimulatedDisk.PowerCut expected) {
        cut.losePower();
      }
      Catalog restarted = Catalog.open(cut, ARCHIVE);
      assertThat(restarted.coverage().end().position()).isGreaterThanOrEqualTo(durable);
      appendWindows(
          restarted,
          2,
          Math.max(0, restarted.coverage().end().position() / SECOND),
          25,
          PAGE_BYTES);
      assertThat(restarted.coverage().gaps()).isEqualTo(Ranges.NONE);
      assertWindowsAreRight(Catalog.open(cut, ARCHIVE), 25, PAGE_BYTES);
    }
  }

  @Test
  void anyCallThatTheDiskRefusesMayBeRepeated() throws IOException {
    List<Step> steps = new ArrayList<>(LIFE);
    steps.add(lane -> lane.truncate(boundary(43)));
    steps.add(lane -> appendEntries(lane, 61));
    steps.add(lane -> lane.removal().expire(25 * SECOND));
    steps.add(Catalog::tidy);
    int refusals = 0;
    for (int call = 1; call < 500; call++) {
      SimulatedDisk refusing = new SimulatedDisk(0);
      Catalog catalog = new Catalog(refusing, LANE);
      refusing.refuseCall(call);
      boolean wasRefused = false;
      for (Step step : steps) {
        try {
          step.on(catalog);
        } catch (DiskUnavailableException expected) {
          wasRefused = true;
          step.on(catalog);
        }
      }
      refusing.refuseCall(0);
      refusals += wasRefused ? 1 : 0;
      Catalog restarted = Catalog.open(refusing, LANE);
      assertThat(restarted.coverage().present().within(20, 99))
          .isEqualTo(Ranges.of(20, 27).with(35, 61));
      assertEntriesAreRight(restarted);
    }
    assertThat(refusals).as("every call had its turn").isBetween(100, 400);
  }

  @Test
  void whatAFailedSyncLeftInTheCacheIsWrittenAgainBeforeItIsReliedOn() throws IOException {
    for (int seed = 0; seed < 10; seed++) {
      SimulatedDisk failing = new SimulatedDisk(seed);
      Catalog first = new Catalog(failing, LANE);
      appendEntries(first, 5);
      failing.failNextSync();
      assertThatThrownBy(() -> appendEntries(first, 10)).isInstanceOf(IOException.class);

      Catalog.open(failing, LANE).sync();

      Catalog restarted = Catalog.open(failing.snapshot(), LANE);
      assertThat(restarted.coverage().present()).isEqualTo(Ranges.of(0, 10));
      assertEntriesAreRight(restarted);
    }
  }

  @Test
  void aTornBlockEndsTheOpenFileAndWhatFollowedItNeverComesBack() throws IOException {
    appendEntries(lane, 5);
    int syncedBytes = (int) lane.openBytes();
    lane.append(entries(5, 10), 10);
    lane.append(entries(10, 15), 15);
    disk.corrupt(paths(disk, ".open").get(0), syncedBytes + 300);

    Catalog restarted = Catalog.open(disk, LANE);
    assertThat(restarted.coverage().end()).isEqualTo(boundary(5));
    appendEntries(restarted, 10);
    assertThat(Catalog.open(disk, LANE).coverage().end()).isEqualTo(boundary(10));
  }

  @Test
  void anOpenFileThatVanishesUnderItsWriterBecomesAGap() throws IOException {
    appendEntries(lane, 10);
    disk.delete(paths(disk, ".open").get(0));
    appendEntries(lane, 25);
    lane.repair().mend();

    assertThat(lane.coverage().gapSpans()).containsExactly(new Span(boundary(0), boundary(20)));
  }

  @Test
  void anyDamagedByteCostsAtMostItsOwnBlock() throws IOException {
    appendEntries(lane, 35);
    lane.tidy();
    for (String path : paths(disk, "")) {
      for (int offset = 0; offset < content(disk, path).length; offset += 3) {
        SimulatedDisk damaged = disk.snapshot();
        damaged.corrupt(path, offset);
        Catalog catalog = Catalog.open(damaged, LANE);
        readAndMend(catalog);

        assertThat(catalog.coverage().end()).as("%s at %d", path, offset).isEqualTo(boundary(35));
        assertThat(catalog.coverage().gaps().size()).as("%s at %d", path, offset).isIn(0L, 5L);
        catalog.coverage().gapSpans().forEach(CatalogTest::assertIsExact);
        assertEntriesAreRight(catalog);
      }
    }
  }

  @Test
  void aFileThatIsLostOrCutShortBecomesAGapEvenIfItWasOpen() throws IOException {
    appendEntries(lane, 55);
    lane.tidy();
    List<String> paths = new ArrayList<>(paths(disk, ".history"));
    paths.addAll(paths(disk, ".open"));
    for (int i = 0; i < paths.size(); i++) {
      for (int keptBytes : new int[] {-1, 0, 700}) {
        SimulatedDisk damaged = disk.snapshot();
        if (keptBytes < 0) {
          damaged.delete(paths.get(i));
        } else {
          damaged.open(paths.get(i)).truncate(keptBytes);
        }
        Catalog catalog = Catalog.open(damaged, LANE);
        readAndMend(catalog);

        long from = 20L * i + (keptBytes > 0 ? 5 : 0);
        assertThat(catalog.coverage().gapSpans())
            .containsExactly(new Span(boundary(from), boundary(Math.min(55, 20L * i + 20))));
        assertEntriesAreRight(catalog);
      }
    }
  }

  @Test
  void windowsThatWereLostAreNeverTakenForIdleOnes() throws IOException {
    appendWindows(archive, 1, 0, 6, PAGE_BYTES);
    disk.delete(paths(disk, ".open").get(0));
    Catalog restarted = Catalog.open(disk, ARCHIVE);
    appendWindows(restarted, 1, 6, 8, PAGE_BYTES);

    Catalog again = Catalog.open(disk, ARCHIVE);
    readAndMend(again);
    assertThat(again.coverage().gaps()).isEqualTo(Ranges.of(Micros.BEGINNING, 5 * SECOND));
    assertWindowsAreRight(again, 8, PAGE_BYTES);
  }

  @Test
  void aRecordIsRefusedOnceItsAttachmentsHaveGoneWithTheirFile() throws IOException {
    appendWindows(archive, 1, 0, 2, PAGE_BYTES);
    archive.attach(2 * SECOND, 0, SampleSeries.pages(1, 2 * SECOND, PAGE_BYTES));
    archive.closeFile();

    assertThat(archive.attach(2 * SECOND, 3, SampleSeries.pages(1, 0, PAGE_BYTES))).isFalse();
    assertThat(archive.append(HistoryRecord.ofTime(2 * SECOND, new byte[1]), 3, 3 * SECOND))
        .isFalse();
    appendWindows(archive, 1, 2, 4, PAGE_BYTES);
    assertWindowsAreRight(archive, 4, PAGE_BYTES);
  }

  @Test
  void anIdleSeriesGoesOnWithAFullDisk() throws IOException {
    appendWindows(archive, 1, 0, 1, PAGE_BYTES);
    disk.fill(0);
    for (long second = 2; second < 100; second++) {
      archive.append(List.of(), second * SECOND);
      archive.sync();
    }

    Catalog restarted = Catalog.open(disk.snapshot(), ARCHIVE);
    assertThat(restarted.coverage().end()).isEqualTo(Boundary.ofTime(99 * SECOND));
    assertThat(restarted.reader().block(50 * SECOND).records()).isEmpty();
  }

  @Test
  void emptyEntriesTakeFewBytes() throws IOException {
    Random random = new Random(5);
    List<HistoryRecord> idle = new ArrayList<>();
    for (int position = 0; position < 1000; position++) {
      long frontier = position * 100_000L + random.nextInt(1000);
      idle.add(new HistoryRecord(position, frontier, Micros.BEGINNING, new byte[] {7}));
    }
    lane.append(idle, 1000);
    lane.closeFile();

    assertThat(disk.usedBytes()).isLessThan(3_500);
    assertThat(lane.reader().block(999).records().get(999).frontierMicros())
        .isEqualTo(idle.get(999).frontierMicros());
  }

  @Test
  void truncatedPositionsAreUsedAgain() throws IOException {
    appendEntries(lane, 55);
    lane.truncate(boundary(23));
    assertThat(Catalog.open(disk, LANE).coverage().end()).isEqualTo(boundary(23));

    HistoryRecord other = new HistoryRecord(23, 60 * SECOND, 60 * SECOND, new byte[1]);
    lane.append(List.of(other), 24);
    lane.closeFile();
    Catalog restarted = Catalog.open(disk, LANE);
    assertThat(restarted.coverage().end()).isEqualTo(boundary(23).after(other));
    assertThat(restarted.reader().block(22).span().end()).isEqualTo(boundary(23));
  }

  @Test
  void keepRemovesWholeFilesEvenFromAFullDiskAndLeavesTheirHash() throws IOException {
    appendEntries(lane, 65);
    disk.fill(0);
    lane.removal().expire(50 * SECOND);
    lane.tidy();
    assertThat(paths(disk, ".history")).hasSize(1);

    Catalog restarted = Catalog.open(disk, LANE);
    assertThat(restarted.coverage().removed()).isEqualTo(boundary(40));
    assertThat(restarted.coverage().present()).isEqualTo(Ranges.of(40, 65));
  }

  @Test
  void expiredFilesAreDeletedThoughThereIsNoRoomToRecordTheirRemoval() throws IOException {
    appendEntries(lane, 65);
    lane.removal().expire(50 * SECOND);
    assertThat(paths(disk, ".history")).hasSize(3);
    disk.fill(0);

    assertThatCode(lane::tidy).doesNotThrowAnyException();

    assertThat(paths(disk, ".history")).hasSize(1);
  }

  @Test
  void aReleaseSparesASeriesThatHasGrownSinceItWasJudged() throws IOException {
    appendEntries(lane, 10);
    lane.removal().release(Ranges.of(0, 5), Micros.NEVER, lane.removal().claims());
    assertThat(lane.coverage().present()).isEqualTo(Ranges.of(0, 10));
  }

  @Test
  void aFileThatWasLeftInsideAnotherHidesNoneOfIt() throws IOException {
    appendEntries(lane, 20);
    lane.tidy();
    disk.open(new FileTree(disk, LANE).pathOf(new Span(boundary(5), boundary(10)))).close();

    assertThat(Catalog.open(disk, LANE).reader().block(2).span().range())
        .isEqualTo(new Range(0, 5));
  }

  @Test
  void aFileThatWasLeftInAnEarlierFolderHidesNothingOnceItIsMended() throws IOException {
    long border = 1 << 16;
    lane.skipTo(boundary(border - 10));
    lane.append(entries(border - 10, border + 10), border + 10);
    lane.closeFile();
    lane.tidy();
    Span inside =
        new Span(
            new Boundary(border - 5, 0, 0, Hash.NONE), new Boundary(border - 2, 0, 0, Hash.NONE));
    disk.open(new FileTree(disk, LANE).pathOf(inside)).close();
    Catalog started = Catalog.open(disk, LANE);

    for (int turn = 0; turn < 3; turn++) {
      started.repair().listNextFolder();
      started.repair().mend();
    }

    assertThat(started.damaged()).isEqualTo(Ranges.NONE);
    assertThat(started.reader().block(border - 8).records()).hasSize(20);
  }

  @Test
  void aReaderBesideARunningNodeFollowsTheOpenFileWhenThatIsClosed() throws IOException {
    appendEntries(lane, 10);
    Catalog auditor = Catalog.open(disk, LANE);
    appendEntries(lane, 25);
    assertEntriesAreRight(auditor);
  }

  @Test
  void whatWasRemovedComesBackAsFarAsItsFilesAreLeft() throws IOException {
    appendEntries(lane, 35);
    lane.removeBefore(boundary(25));
    lane.tidy();
    lane.restoreRemoved(Micros.BEGINNING);
    assertThat(lane.coverage().gapSpans()).containsExactly(new Span(boundary(0), boundary(20)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListOfSuspectsThatWasNeverFinishedIsDeleted(boolean restarts) throws IOException {
    appendEntries(lane, 20);
    lane.tidy();
    lane.suspects().noteUnreadable(new Range(0, 20));
    disk.fill(0);
    assertThatThrownBy(lane::tidy).hasMessageContaining("No space");
    assertThat(disk.paths()).contains(LANE.folder() + "/suspect.new");

    disk.repair();
    Catalog later = restarts ? Catalog.open(disk, LANE) : lane;
    later.suspects().noteRead(new Range(0, 20));
    assertThat(later.needsTidying()).isTrue();
    later.tidy();

    assertThat(disk.paths()).noneMatch(path -> path.contains("suspect"));
    assertThat(later.needsTidying()).isFalse();
  }

  @Test
  void aSeekFindsTheLastBoundaryBeforeATime() throws IOException {
    appendEntries(lane, 47);
    lane.skipTo(boundary(60));
    appendEntries(lane, 93);
    lane.removeBefore(boundary(12));
    for (long second = 0; second < 100; second++) {
      long expected = second > 47 && second < 60 ? 47 : Math.max(12, Math.min(93, second));
      assertThat(lane.reader().lastBoundaryBefore(second * SECOND)).isEqualTo(boundary(expected));
    }
  }

  @Test
  void neitherAStartNorAReadGrowsWithAge() throws IOException {
    long hour = 3600 * SECOND;
    for (long window = 0; window < 365 * 24 * hour; window += hour) {
      archive.append(List.of(HistoryRecord.ofTime(window, new byte[1000])), window + hour);
      archive.closeFile();
    }
    archive.tidy();
    long namesBefore = disk.namesListed();

    Catalog restarted = Catalog.open(disk, ARCHIVE);
    assertThat(restarted.reader().block(5000 * hour).records()).hasSize(1);
    assertThat(disk.namesListed() - namesBefore).isLessThan(600);
  }

  private static boolean fill(Catalog lane, long from, List<HistoryRecord> entries)
      throws IOException {
    HistoryWriter draft = lane.draft(boundary(from));
    draft.append(entries, from + entries.size());
    return lane.adopt(draft);
  }

  private static void assertIsExact(Span gap) {
    assertThat(gap)
        .isEqualTo(new Span(boundary(gap.range().from()), boundary(gap.range().until())));
  }

  private static void readAndMend(Catalog catalog) throws IOException {
    Range all = catalog.coverage().range();
    for (long position = all.from(); position < all.until(); ) {
      try (HistoryReader reader = catalog.reader()) {
        position = reader.block(position).span().end().position();
      } catch (MissingHistoryException e) {
        catalog.repair().mend();
        position = catalog.coverage().gaps().skip(position);
      }
    }
  }
}
