package io.tidemark.lane.store;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Counter;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three journals with no replication above them. Segments hold a few dozen entries, and chunks
 * about ten.
 */
class JournalTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final String FIRST_SEGMENT = "lanes/0000000001.log";
  private static final int MANY_TERMS = 300;

  private List<LogCut> cuts = List.of();

  /** With a longer one, a start wants back what these tests have removed. */
  private static final Settings SHORT_KEEP = Settings.of(Map.of("keep", "1us"));

  private final Journal[] journals = new Journal[3];
  private long segmentBytes = 8 << 10;
  private World world = boot(1, Settings.DEFAULTS, 3);

  private World boot(long seed, Settings settings, int nodes) {
    World booted = new World(seed, Cluster.standard(nodes, settings));
    booted.machines().forEach(machine -> machine.setMemoryBudget(32 << 10));
    booted.boot(
        host -> {
          JournalFixture opened = JournalFixture.open(host, segmentBytes, node -> false, cuts);
          journals[host.self()] = opened.journal();
          return opened::receive;
        });
    return booted;
  }

  @Test
  void aWriteThatMayWaitGoesWithAnotherOrAtItsOwnTime() {
    fill(1);
    List<String> synced = new ArrayList<>();
    Loop loop = world.machine(0).host().loop();
    loop.execute(
        () -> {
          log().append(log().termAt(1), entry(2));
          journals[0].syncWithin(60 * Micros.MILLI, () -> synced.add("patient"));
        });
    world.runFor(20 * Micros.MILLI);
    assertThat(synced).isEmpty();

    loop.execute(() -> journals[0].sync(() -> synced.add("urgent")));
    world.runFor(20 * Micros.MILLI);
    assertThat(synced).containsExactly("patient", "urgent");

    loop.execute(
        () -> {
          log().append(log().termAt(1), entry(3));
          journals[0].syncWithin(30 * Micros.MILLI, () -> synced.add("alone"));
        });
    world.runFor(25 * Micros.MILLI);
    assertThat(synced).hasSize(2);
    world.runFor(25 * Micros.MILLI);
    assertThat(synced).endsWith("alone");
  }

  @Test
  void oldEntriesAreFoundAgainAfterARestart() throws IOException {
    fill(300);
    restart();
    assertThat(readAll()).isEqualTo(LongStream.rangeClosed(1, 300).boxed().toList());
    assertThat(log().termAt(149)).isEqualTo(2);
    assertThat(log().termAt(150)).isEqualTo(3);
    assertThat(seek(200).after()).isEqualTo(199);
    assertThat(damage()).isEmpty();
  }

  /** A read fetches whole blocks, so a replay would fetch a larger one again and again. */
  @Test
  void noBlockIsLargerThanOneReadOfALane() throws IOException {
    int readBytes = 500;
    world
        .machine(0)
        .setTuning(size -> size == SizeLimit.LANE_READ_BYTES ? readBytes : size.usual());
    restart();
    fill(300);

    Catalog chunks = log().catalog();
    assertThat(chunks.coverage().end().position()).isGreaterThan(200);
    try (HistoryReader reader = chunks.reader()) {
      for (long position = 0; position < chunks.coverage().end().position(); position++) {
        assertThat(reader.block(position).records())
            .hasSizeLessThanOrEqualTo(readBytes / entry(1).bytes().length + 1);
      }
    }
    assertThat(readAll()).isEqualTo(LongStream.rangeClosed(1, 300).boxed().toList());
  }

  @Test
  void theJournalStaysShortHoweverLongTheLanesGrow() {
    fill(1_000);
    assertThat(
            disk().paths().stream().filter(path -> path.endsWith(".log")).mapToLong(disk()::size))
        .hasSize(2)
        .allMatch(size -> size < 2 * segmentBytes);
  }

  /** A follower's leader sends more for as long as the journal syncs, whatever else fails. */
  @Test
  void entriesDoNotPileUpInMemoryWhileOnlyTheChunksCannotBeWritten() {
    int limitBytes = 16 << 10;
    world
        .machine(0)
        .setTuning(size -> size == SizeLimit.LANE_MEMORY_BYTES ? 4 * limitBytes : size.usual());
    restart();
    fill(1, 0);
    disk().failReads(1);
    long[] synced = {1};
    for (long number = 2; number < 5_000 && synced[0] == number - 1; number++) {
      log().append(1, entry(number));
      log().committed(number);
      journals[0].sync(() -> synced[0]++);
      world.runFor(SECOND / 100);
    }
    assertThat(synced[0] * entry(1).bytes().length).isLessThan(3L * limitBytes);
    world.runFor(10 * SECOND);
    assertThat(journals[0].isStalled()).isTrue();

    disk().failReads(0);
    world.runFor(SECOND);
    assertThat(synced[0]).isEqualTo(log().last());
    assertThat(journals[0].isBackedUp()).isFalse();
  }

  @Test
  void aDamagedEntryIsNeverServedAndIsFetchedAgain() throws IOException {
    fill(300);
    restart();
    world.runFor(2 * SECOND);
    disk().corrupt(chunks(0).get(2), 300);
    assertThat(damage()).singleElement().asString().contains("history/lane-0 is damaged");
    assertThat(readAll()).hasSizeLessThan(300);
    assertRepaired(SECOND);
    assertThat(world.machine(0).host().counters().get(Counter.ENTRIES_REPAIRED)).isOne();
  }

  @Test
  void theScrubFindsWhatNobodyReads() throws IOException {
    fill(300);
    disk().corrupt(chunks(0).get(2), 5);
    disk().corrupt(chunks(0).get(2), 300);
    disk().corrupt(chunks(0).get(5), 30);
    assertThat(damage()).isNotEmpty();
    assertRepaired(60 * SECOND);
  }

  @Test
  void damageInDifferentPlacesOnEveryHolderIsMended() throws IOException {
    fill(300);
    for (SimulatedMachine machine : world.machines()) {
      machine.kill();
      machine.disk().corrupt(chunks(machine.node()).get(2 + machine.node()), 300);
      machine.start();
    }
    assertRepaired(3 * SECOND);
  }

  @Test
  void aMissingChunkIsFetchedFromWhicheverHolderAnswers() throws IOException {
    fill(300);
    world.machine(1).kill();
    world.machine(0).kill();
    disk().delete(chunks(0).get(2));
    assertThat(damage()).isNotEmpty();
    restart();
    assertRepaired(2 * SECOND);
  }

  @Test
  void aDamagedEntryOfTheJournalIsMendedFromItsChunk() throws IOException {
    startWithOneLongSegment();
    fill(300);
    world.runFor(10 * SECOND);
    world.machine(0).kill();
    disk().corrupt(FIRST_SEGMENT, 100);
    assertThat(damage()).singleElement().asString().contains(FIRST_SEGMENT);
    world.machine(0).start();

    assertThat(journals[0].hasSetAsideData()).isFalse();
    assertThat(world.machine(0).host().counters().get(Counter.ENTRIES_REPAIRED)).isOne();
    restart();
    assertRepaired(0);
  }

  @Test
  void aDamagedHeaderMakesTheDiskAnOldOneButWhatTheChunksHaveStays() throws IOException {
    startWithOneLongSegment();
    log().vote(1, 0);
    fill(300);
    log().append(7, entry(301));
    journals[0].sync(() -> {});
    world.runFor(10 * SECOND);
    world.machine(0).kill();
    disk().corrupt(FIRST_SEGMENT, RecordHeader.BYTES + 5);
    world.machine(0).start();

    assertThat(disk().paths()).contains(FIRST_SEGMENT + ".damaged");
    assertThat(log().committed()).isEqualTo(300);
    assertThat(log().termAt(300)).isEqualTo(6);
    assertThat(log().last()).as("the sound entry after them is taken back").isEqualTo(301);
    assertThat(log().termAt(301)).isEqualTo(7).isEqualTo(log().term());
    assertThat(readAll()).hasSize(301);
  }

  @Test
  void aCopyWhoseCheckpointIsDamagedHasForgottenItsVote() throws IOException {
    log().vote(7, 2);
    fill(300);
    world.machine(0).kill();
    String segment = newestSegment();
    disk().corrupt(segment, 5);
    restart();
    world.runFor(SECOND);
    restart();

    assertThat(disk().paths())
        .filteredOn(path -> path.endsWith(".damaged"))
        .containsExactly(segment + ".damaged");
    assertThat(log().votedFor()).isEqualTo(-1);
    assertThat(log().setAside().lastCommitted().orElseThrow().number()).isEqualTo(300);
    assertThat(readAll()).hasSize((int) log().last()).hasSizeGreaterThan(250);
  }

  /** The chunk is ahead of the journal by two terms, and only the cache has it. */
  @Test
  void aStartGivesUpNoSyncedEntryForAChunkThatIsNotSynced() {
    startWithOneLongSegment();
    LongStream.rangeClosed(1, 3).forEach(number -> log().append(1, entry(number)));
    journals[0].sync(() -> {});
    world.runFor(SECOND);
    Runnable goOn = disk().stall("journal");
    LongStream.rangeClosed(4, 9).forEach(number -> log().append(number / 2 - 1, entry(number)));
    log().committed(9);
    log().chunks().flush();
    world.runFor(SECOND);
    world.machine(0).kill();
    goOn.run();
    world.machine(0).start();
    List<TermEnd> ends = log().termEnds();
    world.runFor(SECOND);
    restartWithOnlyWhatIsSynced();
    world.runFor(SECOND);

    assertThat(readAll()).startsWith(1L, 2L, 3L);
    assertThat(ends).containsExactly(new TermEnd(5, 1), new TermEnd(7, 2), new TermEnd(9, 3));
  }

  enum Harm {
    HEADER,
    ENTRY,
    CUT_SHORT,
    DELETED,
    REPLACED_BY_A_COPY,
    UNREADABLE
  }

  @ParameterizedTest
  @EnumSource
  void aSegmentThatIsHarmedUnderARunningNodeIsWrittenAnew(Harm harm) throws IOException {
    startWithOneLongSegment();
    log().vote(7, 2);
    LongStream.rangeClosed(1, 20).forEach(number -> log().append(7, entry(number)));
    journals[0].sync(() -> {});
    world.runFor(SECOND);
    Runnable goOn = disk().stall("chunks");
    switch (harm) {
      case HEADER -> disk().corrupt(FIRST_SEGMENT, 5);
      case ENTRY -> disk().corrupt(FIRST_SEGMENT, 200);
      case CUT_SHORT -> disk().open(FIRST_SEGMENT).truncate(1_000);
      case DELETED -> disk().delete(FIRST_SEGMENT);
      case REPLACED_BY_A_COPY -> replaceByACopy(FIRST_SEGMENT);
      case UNREADABLE -> disk().failToOpen(FIRST_SEGMENT::equals);
    }
    world.runFor(5 * SECOND);
    assertThat(journals[0].faults()).as("until a checkpoint is synced").isNotEmpty();

    goOn.run();
    world.runFor(SECOND);
    assertThat(journals[0].faults()).isEmpty();
    assertThat(damage()).isEmpty();
    restartWithOnlyWhatIsSynced();
    assertThat(journals[0].hasSetAsideData()).isFalse();
    assertThat(log().votedFor()).isEqualTo(2);
    assertThat(readAll()).hasSize(20);
  }

  @Test
  void aSegmentStopsGrowingWhileTheNextCannotBeCreated() {
    world
        .machine(0)
        .setTuning(size -> size == SizeLimit.JOURNAL_OVERRUN_BYTES ? 16 << 10 : size.usual());
    world.runFor(SECOND);
    disk().failToOpen(path -> path.endsWith(".log") && !disk().paths().contains(path));
    fill(300);
    boolean[] synced = {false};
    journals[0].sync(() -> synced[0] = true);
    world.runFor(SECOND);

    assertThat(disk().paths())
        .allMatch(path -> !path.endsWith(".log") || disk().size(path) < 20 << 10);
    world.runFor(6 * SECOND);
    assertThat(synced[0]).isFalse();
    assertThat(journals[0].isStalled()).isTrue();

    disk().failToOpen(path -> false);
    world.runFor(5 * SECOND);
    assertThat(synced[0]).isTrue();
    restartWithOnlyWhatIsSynced();
    assertThat(readAll()).hasSize(300);
  }

  @Test
  void noSyncIsReportedOfASegmentThatHasBeenDeleted() {
    startWithOneLongSegment();
    fill(10);
    disk().delete(FIRST_SEGMENT);
    log().append(1, entry(11));
    boolean[] synced = {false};
    journals[0].sync(() -> synced[0] = true);
    assertThat(world.runUntil(() -> synced[0], SECOND)).isTrue();
    restartWithOnlyWhatIsSynced();
    assertThat(readAll()).hasSize(11);
  }

  @Test
  void aCheckpointThatIsDeletedWhileItIsWrittenIsTakenAgain() {
    startWithOneLongSegment();
    fill(10);
    String second = JournalSegment.path(2);
    disk().delete(FIRST_SEGMENT);
    disk().onceTouched(second, () -> disk().onceSyncing(() -> disk().lose(second)));
    log().append(1, entry(11));
    boolean[] synced = {false};
    journals[0].sync(() -> synced[0] = true);
    assertThat(world.runUntil(() -> synced[0], SECOND)).isTrue();
    assertThat(newestSegment()).isEqualTo(JournalSegment.path(3));
    restartWithOnlyWhatIsSynced();
    assertThat(readAll()).hasSize(11);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeStopsIfItsFolderIsEmptiedOrRestoredUnderIt(boolean restored) {
    List<String> halts = new ArrayList<>();
    world.onHalt((node, reason, cause) -> halts.add(reason));
    fill(10);
    disk().rollBackTo(restored ? disk().snapshot() : new SimulatedDisk(0));
    log().append(1, entry(11));
    boolean[] synced = {false};
    journals[0].sync(() -> synced[0] = true);
    world.runFor(SECOND);

    assertThat(synced[0]).isFalse();
    assertThat(halts).singleElement().asString().contains("lanes/cluster was deleted or replaced");
    assertThatCode(world.machine(0)::start).doesNotThrowAnyException();
  }

  @Test
  void aStartOnADamagedEntryLosesNoVoteOrMembershipWhereverThePowerFails() {
    for (int change = 1; change <= 30; change++) {
      startWithOneLongSegment();
      log().append(1, entry(1));
      journals[0].sync(() -> {});
      world.runFor(10 * MILLI);
      journals[0].log(1).vote(5, 2);
      journals[0].log(1).saveState(new byte[] {42});
      journals[0].sync(() -> {});
      world.runFor(10 * MILLI);
      world.machine(0).kill();
      disk().corrupt(FIRST_SEGMENT, 100);
      world.machine(0).start();
      disk().cutPowerAtChange(change);
      world.runFor(SECOND);
      disk().repair();
      restartWithOnlyWhatIsSynced();

      assertThat(journals[0].log(1).term()).as("change %d", change).isEqualTo(5);
      assertThat(journals[0].log(1).state()).containsExactly(42);
      assertThat(disk().paths()).filteredOn(path -> path.endsWith(".damaged")).hasSize(1);
    }
  }

  /** The third entry may follow another second one, which the unreadable record put there. */
  @Test
  void anEntryIsNotTakenBackWhereALostRecordMayHaveReplacedTheOneBeforeIt() {
    startWithOneLongSegment();
    log().append(1, entry(1));
    log().append(1, entry(2));
    log().truncateAfter(1);
    log().append(2, entry(102));
    log().append(3, entry(103));
    journals[0].sync(() -> {});
    world.runFor(10 * MILLI);
    world.machines().forEach(SimulatedMachine::kill);
    int truncation = 2 * (RecordHeader.BYTES + entry(1).bytes().length);
    disk().corrupt(FIRST_SEGMENT, truncation + 5);
    disk().corrupt(FIRST_SEGMENT, truncation + RecordHeader.BYTES + 5);
    world.machine(0).start();

    assertThat(readAll()).containsExactly(1L, 2L);
    assertThat(log().setAside().endBeforeDamage(heard -> heard.test(1) && heard.test(2)))
        .contains(new TermEnd(3, 3));
  }

  /** The kill comes between a write and its mark, and that write has only another lane. */
  @Test
  void aMarkThatLagsByOneWriteStillShowsWhichEntryIsLost() throws IOException {
    startWithOneLongSegment();
    LongStream.rangeClosed(1, 3).forEach(number -> log().append(1, entry(number)));
    journals[0].sync(() -> {});
    world.runFor(10 * MILLI);
    byte[] mark = new byte[(int) disk().size(SyncedMark.PATH)];
    disk().open(SyncedMark.PATH).read(0, mark, 0, mark.length);
    journals[0].log(1).append(1, entry(1));
    journals[0].sync(() -> {});
    world.runFor(10 * MILLI);
    world.machines().forEach(SimulatedMachine::kill);
    disk().open(SyncedMark.PATH).write(0, mark, 0, mark.length);
    disk().corrupt(FIRST_SEGMENT, 2 * (RecordHeader.BYTES + entry(1).bytes().length) + 5);
    world.machine(0).start();

    assertThat(log().last()).isEqualTo(2);
    assertThat(log().setAside().endBeforeDamage(heard -> true)).contains(new TermEnd(3, 1));
    assertThat(QuarantinedSegments.lastSyncedEntries(disk()))
        .containsExactly(
            new QuarantinedSegments.SyncedEntry(FIRST_SEGMENT + ".damaged", 0, new TermEnd(3, 1)));
  }

  /** A power cut alone does this, so nothing may wait for an operator. */
  @Test
  void holdersOnWhichTheSameEntryIsTornDoNotWaitForEachOtherOrForOneThatIsGone() {
    startWithOneLongSegment();
    for (Journal journal : journals) {
      LongStream.rangeClosed(1, 3).forEach(number -> journal.log(0).append(1, entry(number)));
      journal.sync(() -> {});
    }
    world.runFor(10 * MILLI);
    for (SimulatedMachine machine : world.machines()) {
      machine.kill();
      machine.disk().lose(SyncedMark.PATH);
      machine.disk().corrupt(FIRST_SEGMENT, 100);
    }
    world.machine(0).start();
    world.machine(1).start();
    world.runFor(2 * SECOND);
    assertThat(log().setAside().endBeforeDamage(heard -> heard.test(1) && heard.test(2)))
        .contains(new TermEnd(3, 1));
    assertThat(log().setAside().endBeforeDamage(heard -> heard.test(1))).isEmpty();

    world.machine(2).start();
    world.runFor(3 * SECOND);
    for (SimulatedMachine machine : world.machines()) {
      assertThat(journals[machine.node()].faults()).isEmpty();
      assertThat(journals[machine.node()].hasSetAsideData()).isFalse();
      assertThat(machine.disk().paths()).noneMatch(path -> path.endsWith(".torn"));
    }
  }

  @Test
  void aHeaderThatIsForgedInsideAnEntryIsNotBelievedAfterDamageElsewhere() {
    startWithAForgedHeaderAndDamageAt(5);

    assertThat(log().setAside().lastCommitted()).isEmpty();
  }

  @Test
  void aHeaderThatIsForgedInsideAnEntryIsNotBelievedOnceTheRealOneIsDamaged() {
    startWithAForgedHeaderAndDamageAt(RecordHeader.BYTES + entry(1).bytes().length + 5);

    assertThat(log().setAside().lastCommitted()).isEmpty();
  }

  @Test
  void eitherPlaceOfTheSaltIsEnough() {
    startWithOneLongSegment();
    LongStream.rangeClosed(1, 3).forEach(number -> log().append(1, entry(number)));
    journals[0].sync(() -> {});
    world.runFor(10 * MILLI);
    disk().lose("lanes/salt-");
    restart();
    assertThat(readAll()).containsExactly(1L, 2L, 3L);
    assertThat(journals[0].hasSetAsideData()).isFalse();

    disk().corrupt(FIRST_SEGMENT, RecordHeader.BYTES - 1);
    disk().lose(SyncedMark.PATH);
    restart();
    assertThat(log().setAside().endBeforeDamage(heard -> heard.test(1) && heard.test(2)))
        .contains(new TermEnd(3, 1));
  }

  /** The second entry has the header of a skip in it. Ids in hexadecimal can spell any bytes. */
  private void startWithAForgedHeaderAndDamageAt(long position) {
    startWithOneLongSegment();
    long offset = 2L * RecordHeader.BYTES + entry(1).bytes().length + LaneEntry.HEADER_BYTES;
    var forged = new RecordHeader(1, offset, 0, RecordHeader.Type.SKIP, 0, 999, 999, 0, 0, 0, 0);
    log().append(1, entry(1));
    log().append(1, new LaneEntry(forged.writeTo(LaneEntry.header(2, 2, 0)).toBytes()));
    journals[0].sync(() -> {});
    world.runFor(10 * MILLI);
    world.machine(0).kill();
    disk().corrupt(FIRST_SEGMENT, position);
    world.machine(0).start();
    assertThat(journals[0].hasSetAsideData()).isTrue();
  }

  /** The leader has committed these entries too, many terms ago. */
  @Test
  void aSkipKeepsCommittedEntriesOfAnOldTerm() {
    missManyTerms();
    stopCopying();

    log().skipTo(journals[1].log(0).skipPoint());
    world.runFor(SECOND);

    assertThat(readAll()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aLeaderThatSkippedThemVouchesForTheirLastCopyAfterACheckpoint() {
    skipThemAndLoseTheOtherCopy(() -> {});
    String segment = journalOf(2).toString();
    LaneLog leader = journals[2].log(0);
    for (int more = 0; more < 100; more++) {
      commitOn(2, leader.termAt(leader.last()));
      world.runFor(50 * MILLI);
    }
    assertThat(journalOf(2).toString()).isNotEqualTo(segment);
    world.machine(2).crash();
    world.machine(2).start();

    assertTheLastCopyIsKept();
  }

  @Test
  void aLeaderThatLostItsJournalHasLearntTheTermsOfItsGapAgain() {
    skipThemAndLoseTheOtherCopy(() -> loseJournalOf(2));
    world.machine(2).crash();
    world.machine(2).start();

    assertTheLastCopyIsKept();
  }

  @Test
  void theLastCopyIsKeptThoughNoOtherDiskKnowsItsTerm() {
    skipThemAndLoseTheOtherCopy(() -> {});
    loseJournalOf(2);

    assertTheLastCopyIsKept();
  }

  @Test
  void aStartWithoutAJournalFindsEveryTermInTheChunks() {
    missManyTerms();
    loseJournalOf(1);

    assertThat(journals[1].log(0).termEnds()).startsWith(new TermEnd(3, 1));
  }

  @Test
  void anAcceptedLossKeepsTheTermsBeforeIt() {
    missManyTerms();
    cutAfter(1, 5);
    world.runFor(SECOND);

    assertThat(journals[1].log(0).termEnds())
        .containsExactly(new TermEnd(3, 1), new TermEnd(4, 2), new TermEnd(5, 3));
  }

  @Test
  void oldTermsAreForgottenOnceAllUsualHoldersHaveTheirEntries() {
    missManyTerms();
    journals[2].log(0).skipTo(journals[1].log(0).skipPoint());
    world.runFor(10 * SECOND);
    assertThat(journals[2].log(0).missing().isEmpty()).isTrue();
    assertThat(journals[2].log(0).termEnds()).hasSize(MANY_TERMS);

    log().skipTo(journals[1].log(0).skipPoint());
    world.runFor(10 * SECOND);

    for (Journal journal : journals) {
      assertThat(journal.log(0).termEnds()).hasSize(SizeLimit.REMEMBERED_TERMS.usual());
    }
  }

  /** Node 0 has three entries of term 1, and a fourth that was replaced. Node 1 has gone on. */
  private void missManyTerms() {
    for (long number = 1; number <= 3; number++) {
      log().append(1, entry(number));
      commitOn(1, 1);
    }
    log().append(1, entry(1_000));
    journals[0].sync(() -> {});
    LongStream.rangeClosed(2, MANY_TERMS).forEach(term -> commitOn(1, term));
    journals[1].log(0).chunks().flush();
    world.runFor(5 * SECOND);
  }

  /** Node 2 skips all but the last entry, and can copy nothing before node 1 is gone. */
  private void skipThemAndLoseTheOtherCopy(Runnable meanwhile) {
    missManyTerms();
    stopCopying();
    journals[2].log(0).skipTo(journals[1].log(0).skipPoint());
    commitOn(2, MANY_TERMS);
    journals[2].log(0).chunks().flush();
    world.runFor(5 * SECOND);
    meanwhile.run();
    world.runFor(5 * SECOND);
    world.machine(1).crash();
  }

  private void assertTheLastCopyIsKept() {
    assertThat(journals[2].log(0).has(1)).isFalse();
    log().skipTo(journals[2].log(0).skipPoint());
    world.runFor(SECOND);
    assertThat(readAll()).containsExactly(1L, 2L, 3L);
  }

  private void stopCopying() {
    world.network().drop((from, to, message) -> message[0] == MessageTopic.HISTORY.code());
  }

  private void commitOn(int node, long term) {
    LaneLog log = journals[node].log(0);
    log.append(term, entry(log.last() + 1));
    log.committed(log.last());
    journals[node].sync(() -> {});
  }

  private List<String> journalOf(int node) {
    return world.machine(node).disk().paths().stream()
        .filter(path -> path.endsWith(".log"))
        .toList();
  }

  private void loseJournalOf(int node) {
    world.machine(node).kill();
    journalOf(node).forEach(world.machine(node).disk()::delete);
    world.machine(node).start();
  }

  private void replaceByACopy(String path) throws IOException {
    byte[] bytes = new byte[(int) disk().size(path)];
    disk().open(path).read(0, bytes, 0, bytes.length);
    disk().delete(path);
    disk().open(path).write(0, bytes, 0, bytes.length);
  }

  private void restartWithOnlyWhatIsSynced() {
    SimulatedDisk synced = disk().snapshot();
    world.machine(0).crash();
    disk().rollBackTo(synced);
    world.machine(0).start();
  }

  @Test
  void aDeletedSegmentIsNoticed() {
    fill(300);
    world.machine(0).kill();
    disk().delete(newestSegment());
    restart();
    assertThat(journals[0].hasSetAsideData()).isTrue();
  }

  @Test
  void whatIsSetAsideIsNeverOverwrittenAndIsRememberedUntilItIsDeleted() throws IOException {
    startWithOneLongSegment();
    assertThat(journals[0].hasSetAsideData()).isFalse();
    Map<String, String> setAside = new TreeMap<>();
    for (int time = 1; time <= 3; time++) {
      for (long name = 1; name <= 100; name++) {
        log().append(time, entry(1_000 * time + name));
        journals[0].sync(() -> {});
        world.runFor(SECOND / 100);
      }
      world.machine(0).kill();
      disk().corrupt(newestSegment(), 5);
      restart();
      restart();

      assertThat(journals[0].hasSetAsideData()).isTrue();
      Map<String, String> now = contents();
      now.keySet().removeIf(path -> !path.endsWith(".damaged"));
      assertThat(now).containsAllEntriesOf(setAside).hasSizeGreaterThan(setAside.size());
      setAside = now;
    }
    assertThat(world.runUntil(() -> journals[0].faults().isEmpty(), 2 * SECOND)).isTrue();
    setAside.keySet().forEach(disk()::delete);
    restart();
    assertThat(journals[0].hasSetAsideData()).isFalse();
  }

  @Test
  void aLogOfWhichNothingCanBeReadIsNotTakenForATornWrite() throws IOException {
    fill(10);
    world.machine(0).kill();
    String path = "lanes/0000000001.log";
    LongStream.range(0, disk().size(path)).forEach(at -> disk().corrupt(path, at));
    String unreadable = contents().get(path);
    world.machine(0).start();

    assertThat(journals[0].hasSetAsideData()).isTrue();
    assertThat(contents()).containsEntry(path + ".damaged", unreadable);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "lanes/format-999"})
  void aFolderOfAnotherFormatIsRefusedUntouchedEvenIfItLooksDamaged(String otherMark)
      throws IOException {
    fill(300);
    world.machine(0).kill();
    disk().lose("lanes/format-");
    if (!otherMark.isEmpty()) {
      disk().open(otherMark).close();
    }
    disk().corrupt("lanes/cluster", 5);
    disk().corrupt(newestSegment(), 5);
    Map<String, String> before = contents();

    assertThatThrownBy(world.machine(0)::start)
        .cause()
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("format");
    assertThat(contents()).isEqualTo(before);
  }

  @Test
  void aFolderOfTheFirstFormatIsRefusedByItsNumber() throws IOException {
    world.machine(0).kill();
    disk().lose("lanes/format-");
    byte[] firstFormat = Checksums.prefixed(new byte[] {1}).toBytes();
    disk().delete("lanes/cluster");
    disk().open("lanes/cluster").write(0, firstFormat, 0, firstFormat.length);
    Map<String, String> before = contents();

    assertThatThrownBy(world.machine(0)::start).cause().hasMessageContaining("format is 1,");
    assertThat(contents()).isEqualTo(before);
  }

  @Test
  void aFolderOfFormat8IsNotUsedUntilItsReleaseIsShutOut() throws IOException {
    fill(10);
    world.machine(0).kill();
    disk().lose("lanes/format-");
    disk().open("lanes/format-8").close();
    try (Disk.File file = disk().open("lanes/cluster")) {
      byte[] body = new byte[(int) file.sizeBytes() - Integer.BYTES];
      file.read(Integer.BYTES, body, 0, body.length);
      body[0] = 8;
      file.write(0, Checksums.prefixed(body).array(), 0, Integer.BYTES + body.length);
    }

    disk().fill(0);
    assertThatThrownBy(world.machine(0)::start).hasCauseInstanceOf(DiskUnavailableException.class);

    disk().repair();
    world.machine(0).start();
    assertThat(disk().paths()).contains("lanes/format-" + Format.FOLDER.version());
  }

  /** Their lanes' configurations may be shorter. */
  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void aFolderOfAnEarlierFormatIsRefusedUntouched(int format) throws IOException {
    fill(300);
    world.machine(0).kill();
    disk().lose("lanes/format-");
    disk().open("lanes/format-" + format).close();
    Map<String, String> before = contents();

    assertThatThrownBy(world.machine(0)::start)
        .cause()
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("format is " + format + ",");
    assertThat(contents()).isEqualTo(before);
  }

  @Test
  void theOnlyCopyIsNotCutShort() {
    world = boot(1, Settings.DEFAULTS, 1);
    fill(10);
    world.machine(0).kill();
    disk().corrupt("lanes/0000000001.log", 5);
    assertThatThrownBy(this::restart)
        .cause()
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("backup");
  }

  @Test
  void otherSettingsAreRefusedByName() {
    SimulatedDisk written = disk();
    world = boot(2, Settings.of(Map.of("window", "2s")), 3);
    world.machine(0).kill();
    disk().rollBackTo(written);
    assertThatThrownBy(this::restart)
        .cause()
        .hasMessageContainingAll("window is 2s", "written with 1s");
  }

  @Test
  void aFolderOfAnotherClusterWithTheSameSettingsIsRefused() {
    world.setClusterId("another");
    assertThatThrownBy(this::restart)
        .cause()
        .hasMessageContainingAll("id is another", "written with simulated");
  }

  @Test
  void aFailedReadIsNeitherDamageNorAReasonToHalt() throws IOException {
    fill(300);
    restart();
    disk().failReads(1);
    assertThat(readAll()).isEmpty();
    world.runFor(2 * SECOND);
    disk().failReads(0.01);
    world.runFor(60 * SECOND);
    disk().failReads(0);
    assertRepaired(0);
    assertThat(world.machine(0).host().counters().get(Counter.ENTRIES_REPAIRED)).isZero();
  }

  @Test
  void whatAFailedSyncLeftInTheCacheIsOnTheDiskOnceAStartHasTrustedIt() {
    for (long seed = 0; seed < 10; seed++) {
      world = boot(seed, Settings.DEFAULTS, 3);
      world.onHalt((node, reason, cause) -> {});
      disk().failNextSync();
      log().append(1, entry(1));
      journals[0].sync(() -> {});
      world.runFor(SECOND);
      assertThat(world.machine(0).isUp()).isFalse();

      world.machine(0).start();
      assertThat(readAll()).containsExactly(1L);
      restart();
      assertThat(readAll()).as("seed %d, after a power cut", seed).containsExactly(1L);
    }
  }

  @Test
  void aFolderStaysUsableWhenNodesAreAdded() {
    Host host = world.machine(0).host();
    MemberChange join =
        new MemberChange.Join(List.of(new MemberChange.Joiner("added", 0, Map.of())));
    host.adopt(host.layout().after(new Proposal(World.EPOCH_MICROS, 1, join)));
    assertThatCode(() -> JournalFixture.open(host, segmentBytes)).doesNotThrowAnyException();
  }

  @Test
  void anotherNodesFolderIsRefused() {
    world.machine(0).kill();
    disk().rollBackTo(world.machine(1).disk());
    assertThatThrownBy(this::restart).cause().hasMessageContainingAll("virginia-0", "us-west-0");
  }

  @Test
  void entriesWithoutEventsArePackedAndStillGivenInFull() throws IOException {
    segmentBytes = 32 << 10;
    world.machine(0).setMemoryBudget(1 << 20);
    restart();
    fillIdle(2_000);
    restart();
    assertThat(chunks(0).stream().mapToLong(disk()::size).sum()).isBetween(1L, 2_000L * 8);
    assertThat(readAll()).isEqualTo(LongStream.rangeClosed(1, 2_000).boxed().toList());
    assertThat(log().termAt(149)).isEqualTo(2);
    SavedLane saved = JournalReader.open(disk()).lane(0);
    for (long number = 1; number <= 2_000; number++) {
      assertThat(saved.entry(number).orElseThrow().entry().bytes())
          .isEqualTo(idleEntry(number).bytes());
    }
  }

  @Test
  void holdersCloseTheSameChunksEvenAfterASkipOrARestart() {
    fill(100, 0, 1);
    journals[2].log(0).skipTo(log().skipPoint());
    fill(150);
    restart();
    fill(300);

    assertThat(chunks(0)).hasSizeGreaterThan(20).isEqualTo(chunks(1));
    List<String> whole = new ArrayList<>(chunks(0));
    whole.removeAll(chunks(2));
    assertThat(whole).as("not on the holder that skipped into it").hasSizeLessThan(2);
    assertThat(journals)
        .extracting(one -> one.log(0).skipPoint().boundary())
        .containsOnly(log().skipPoint().boundary());
  }

  @Test
  void chunksWithEventsEndEveryThreeMinutesAndOthersEveryHour() {
    startWithOneLongSegment();
    for (long second = 1; second <= 7_200; second++) {
      long reach = Math.min(second, 500) * SECOND;
      log().append(1, new LaneEntry(LaneEntry.header(second * SECOND, reach, 0).toBytes()));
      log().committed(second);
    }
    world.runFor(SECOND);
    log().skipPoint();
    world.runFor(SECOND);
    assertThat(chunks(0))
        .map(path -> path.split("_")[1])
        .containsExactly("180", "360", "540", "3600", "7200");
  }

  @Test
  void entriesThatWereGivenUpStayGoneWhereverThePowerFails() {
    for (int change = 1; change <= 60; change++) {
      world = boot(change, Settings.DEFAULTS, 3);
      fill(100, 0);
      world.machine(0).kill();
      cuts =
          List.of(
              new LogCut(0, 42, log().termEnds(), 0, Optional.empty(), "none", "given-up/1", true));
      disk().cutPowerAtChange(change);
      boolean[] synced = {false};
      // The cut is made at every start, until one has synced the journal after it.
      for (int start = 0; start < 2 && !synced[0]; start++) {
        world.machine(0).start();
        journals[0].sync(() -> synced[0] = true);
        world.runFor(SECOND);
        assertThat(synced[0] || (start == 0 && change < 60)).as("change %d", change).isTrue();
        disk().repair();
      }
      cuts = List.of();
      restart();
      world.runFor(SECOND);

      assertThat(readAll())
          .as("change %d", change)
          .isEqualTo(LongStream.rangeClosed(1, 42).boxed().toList());
    }
    log().append(9, entry(1_043));
    log().committed(43);
    fill(100, 0);
    restart();
    assertThat(readAll()).hasSize(100).contains(42L, 1_043L).doesNotContain(43L);
  }

  @Test
  void aParticipantSavesWhatItDropsAndNoSalvageWhereverThePowerFails() throws IOException {
    for (int change = 1; change <= 90; change++) {
      world = boot(change, Settings.DEFAULTS, 3);
      fill(42, 0);
      var staged = new StagedEntries(disk(), "staged", log().skipPoint(), 9);
      staged.append(1_043, 1_043, new byte[200]);
      SkipPoint start = staged.sync();
      fill(100, 0);
      world.machine(0).kill();
      cuts =
          List.of(
              new LogCut(
                  0, 42, start.terms(), 9, Optional.of(start), "staged", "given-up/1", true));
      disk().cutPowerAtChange(change);
      for (int turn = 0; turn < 2; turn++) {
        world.machine(0).start();
        journals[0].sync(() -> {});
        world.runFor(SECOND);
        disk().repair();
        world.machine(0).crash();
      }
      cuts = List.of();
      world.machine(0).start();
      world.runFor(SECOND);

      List<Long> saved = new ArrayList<>();
      GivenUpEntries.forEach(disk().snapshotOf("given-up/1"), one -> saved.add(one.frontier()));
      assertThat(saved)
          .as("change %d", change)
          .containsAll(LongStream.rangeClosed(43, 100).boxed().toList())
          .doesNotContain(1_043L);
      assertThat(readAll()).as("change %d", change).hasSize(43).endsWith(42L, 1_043L);
    }
  }

  private void fillIdle(int count) {
    for (long number = 1; number <= count; number++) {
      log().append(number / 50, idleEntry(number));
      log().committed(number);
      journals[0].sync(() -> {});
      world.runFor(5 * MILLI);
    }
    world.runFor(2 * SECOND);
  }

  private static LaneEntry idleEntry(long name) {
    return new LaneEntry(LaneEntry.header(name, 0, name * name, 0).toBytes());
  }

  @Test
  void keepFreesWholeChunksAndRemembersWhereTheyEnded() throws IOException {
    world = boot(1, SHORT_KEEP, 3);
    log().vote(7, 2);
    fill(300);
    String early = chunks(0).get(2);
    journals[0].removeBefore(200);
    world.runFor(SECOND);
    restart();
    assertThat(disk().paths()).doesNotContain(early);
    assertThat(log().removed()).isBetween(150L, 199L).isEqualTo(log().reader().oldest().frontier());
    assertThat(readAll()).hasSize(300 - (int) log().removed());
    assertThat(log().term()).isEqualTo(7);
    assertThat(damage()).isEmpty();
  }

  @Test
  void aLaneOutsideTheLayoutComesWithItsStateAndOutlastsKeep() {
    byte[] state = "term 7, held by nodes 0, 5 and 11".getBytes(StandardCharsets.UTF_8);
    journals[0].log(8);
    journals[0].log(9).saveState(new byte[] {1});
    journals[0].log(9).saveState(state);
    fill(300);
    journals[0].removeBefore(200);
    world.runFor(SECOND);
    restart();

    assertThat(disk().paths()).doesNotContain(FIRST_SEGMENT);
    assertThat(journals[0].lanes()).containsExactly(0, 9);
    assertThat(journals[0].log(9).state()).isEqualTo(state);
  }

  @Test
  void aCopyThatSkipsAheadKeepsOnlyItsCommittedEntriesAndKnowsItsGap() {
    world.machine(1).kill();
    world.machine(2).kill();
    for (long number = 1; number <= 10; number++) {
      log().append(1, entry(number));
    }
    log().committed(7);
    log().skipTo(skipPoint(100, 2));
    for (long number = 101; number <= 300; number++) {
      log().append(2, entry(number));
      log().committed(number);
      journals[0].sync(() -> {});
      world.runFor(5 * MILLI);
    }
    restart();

    assertThat(readAll()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
    assertThat(LongStream.rangeClosed(1, 300).filter(number -> !log().has(number)))
        .isEqualTo(LongStream.rangeClosed(8, 100).boxed().toList());
    assertThat(log().base()).isEqualTo(100);
    assertThat(log().removed()).isZero();
    assertThat(journals[0].missingHistory()).anyMatch(line -> line.contains("entries 8 to 100"));
  }

  @Test
  void theFirstEntryAfterASkipCanBeReplaced() {
    world.machine(1).kill();
    world.machine(2).kill();
    log().skipTo(skipPoint(100, 1));
    log().append(1, entry(101));
    log().truncateAfter(100);
    log().append(2, entry(101));
    journals[0].sync(() -> {});
    world.runFor(5 * MILLI);
    restart();

    assertThat(log().last()).isEqualTo(101);
    assertThat(log().termAt(101)).isEqualTo(2);
    assertThat(log().base()).isEqualTo(100);
  }

  @Test
  void aFullDiskMustGainSomeRoomBeforeItCountsAsFree() {
    List<Boolean> full = new ArrayList<>();
    for (long freeMegabytes : new long[] {300, 200, 300, 400}) {
      disk().fill(freeMegabytes << 20);
      world.runFor(SECOND);
      full.add(journals[0].diskFull());
    }
    assertThat(full).containsExactly(false, true, true, false);
  }

  @Test
  void aPowerCutLeavesSomeStateSinceTheLastSyncAndNoDamage() {
    for (long seed = 0; seed < SEEDS; seed++) {
      world = boot(seed, SHORT_KEEP, 3);
      assertThatCode(this::changeAndCutPower).as("seed %d", seed).doesNotThrowAnyException();
    }
  }

  private void changeAndCutPower() throws IOException {
    SplittableRandom random = world.random();
    List<Long> names = new ArrayList<>();
    long serial = 0;
    for (int life = 0; life < 6; life++) {
      List<List<Long>> states = new ArrayList<>(List.of(List.copyOf(names)));
      int[] synced = {0};
      disk().cutPowerAtChange(1 + random.nextInt(150));
      for (int step = 0; step < 300 && world.machine(0).isUp(); step++) {
        int choice = random.nextInt(20);
        if (choice == 0) {
          log().truncateAfter(random.nextLong(log().committed(), log().last() + 1));
          names.subList((int) log().last(), names.size()).clear();
        } else if (choice == 1) {
          log().committed(random.nextLong(log().committed(), log().last() + 1));
        } else if (choice == 2) {
          journals[0].removeBefore(serial - 100);
        } else {
          names.add(++serial);
          log().append(life, entry(serial));
        }
        states.add(List.copyOf(names));
        int state = states.size() - 1;
        journals[0].sync(() -> synced[0] = state);
        world.runFor(random.nextLong(MILLI));
      }
      world.machine(0).crash();
      disk().repair();
      assertThat(damage()).isEmpty();
      restart();
      int removed = (int) log().removed();
      List<Long> found = readAll();
      names =
          new ArrayList<>(
              states.subList(synced[0], states.size()).stream()
                  .filter(
                      state ->
                          state.size() == log().last()
                              && state.subList(removed, state.size()).equals(found))
                  .findFirst()
                  .orElseThrow());
    }
  }

  private void startWithOneLongSegment() {
    segmentBytes = Journal.SEGMENT_BYTES;
    world = boot(1, Settings.DEFAULTS, 3);
  }

  private static SkipPoint skipPoint(long number, long term) {
    Boundary boundary = new Boundary(number, number, number, SeriesKind.LANE.origin().hash());
    return new SkipPoint(boundary, List.of(new TermEnd(number, term)));
  }

  private void fill(int upTo) {
    fill(upTo, IntStream.range(0, world.machines().size()).toArray());
  }

  /** Gives those nodes the same committed entries, each named by its number. */
  private void fill(int upTo, int... nodes) {
    for (long number = log().last() + 1; number <= upTo; number++) {
      for (int node : nodes) {
        Journal journal = journals[node];
        journal
            .log(0)
            .append(Math.max(number / 50, journal.log(0).termAt(number - 1)), entry(number));
        journal.log(0).committed(number);
        journal.sync(() -> {});
      }
      world.runFor(5 * MILLI);
    }
    world.runFor(2 * SECOND);
  }

  private static LaneEntry entry(long name) {
    return new LaneEntry(LaneEntry.header(name, name, 200).raw(new byte[200]).toBytes());
  }

  private void assertRepaired(long within) throws IOException {
    world.runFor(within);
    assertThat(damage()).isEmpty();
    assertThat(readAll()).hasSize(300);
  }

  /** The entries' names, up to the first that is not served. */
  private List<Long> readAll() {
    List<Long> names = new ArrayList<>();
    for (int before = -1; names.size() > before; ) {
      before = names.size();
      boolean[] done = {false};
      log()
          .reader()
          .read(
              log().removed() + before,
              log().last(),
              2_000,
              entries -> {
                entries.forEach(entry -> names.add(entry.frontier()));
                done[0] = true;
              });
      world.runUntil(() -> done[0], SECOND);
    }
    return names;
  }

  private Lane.Start seek(long timeMicros) {
    List<Lane.Start> found = new ArrayList<>();
    log().reader().seek(timeMicros, found::add);
    world.runUntil(() -> !found.isEmpty(), SECOND);
    return found.get(0);
  }

  private List<String> damage() throws IOException {
    return JournalFixture.damage(disk());
  }

  /** The closed ones, oldest first. */
  private List<String> chunks(int node) {
    return JournalFixture.chunks(world.machine(node).disk());
  }

  /** The last that has records. */
  private String newestSegment() {
    return disk().paths().stream()
        .filter(path -> path.endsWith(".log") && disk().size(path) > 0)
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  /** Each file's bytes, in hexadecimal. */
  private Map<String, String> contents() throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (String path : disk().paths()) {
      byte[] bytes = new byte[(int) disk().size(path)];
      disk().open(path).read(0, bytes, 0, bytes.length);
      files.put(path, HexFormat.of().formatHex(bytes));
    }
    return files;
  }

  private void restart() {
    world.machine(0).crash();
    world.machine(0).start();
  }

  private LaneLog log() {
    return journals[0].log(0);
  }

  private SimulatedDisk disk() {
    return world.machine(0).disk();
  }

  /** Restarts that node, as for a loss after which the lane keeps so many entries. */
  private void cutAfter(int node, long kept) {
    cuts =
        List.of(
            new LogCut(
                0,
                kept,
                journals[node].log(0).termEnds(),
                0,
                Optional.empty(),
                "none",
                "given-up/1",
                true));
    world.machine(node).kill();
    world.machine(node).start();
    cuts = List.of();
  }
}
