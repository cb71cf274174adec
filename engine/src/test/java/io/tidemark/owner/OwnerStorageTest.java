package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.signal;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Counter;
import io.tidemark.host.Disk;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Result;
import io.tidemark.result.Totals;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerStorageTest {
  private static final Totals FOUR = new Totals(4, 4, 4, 4, 4);

  private static final boolean IN_THE_EVENTS = true;
  private static final boolean IN_THE_FINALS = false;

  @Test
  void aStampThatNoNodeCouldHaveSavedHaltsTheOwnerBeforeItOpensAWindowForEachSecond() {
    OwnerFixture fixture = new OwnerFixture(List.of(authorization("a", 5, 0, 3_600_000)));
    List<String> reasons = new ArrayList<>();
    fixture.world.onHalt((node, reason, cause) -> reasons.add(reason));
    fixture.advanceTo(ms(1000));
    fixture.world.runFor(1_000_000);
    assertThat(reasons).singleElement().asString().contains("wider than max_uncertainty");
  }

  @Test
  void aRestartIsFedOnlyWhatTheArchiveLacksAndStillKnowsOldIds() {
    OwnerFixture fixture =
        new OwnerFixture(
            List.of(authorization("a", 5, 0, 0), authorization("a", 5, 60_000, 60_000)));
    fixture.settle(ms(59_000));
    fixture.machine.kill();
    fixture.machine.start();

    assertThat(fixture.feed().from).isEqualTo(ms(59_000));
    fixture.settle(ms(62_000));
    assertThat(fixture.finals(ms(62_000))).extracting(Result::window).containsExactly(ms(0));
  }

  /** Each seed draws its number of threads. Some ids have a repeat, and one has a crowd. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aRestartKnowsEveryIdOfAWindowWithManyPages(long seed) {
    int ids = 5_000;
    List<Event> events = new ArrayList<>();
    for (int id = 0; id < ids; id++) {
      events.add(authorization("a" + id, 1, 100, 100));
      events.add(authorization(id % 50 == 0 ? "a0" : "a" + id / 3, 1, 101 + id / 7, 101 + id / 7));
      events.add(authorization("a" + id, 1, 9_000, 9_000));
    }
    events.add(authorization("new", 1, 9_000, 9_000));
    OwnerFixture fixture = new OwnerFixture(seed, Settings.DEFAULTS, 1L << 30, events);
    fixture.settle(ms(5_000));
    fixture.machine.kill();
    fixture.machine.start();

    assertThat(fixture.feed().from).isGreaterThanOrEqualTo(ms(1_000));
    fixture.settle(ms(12_000));
    assertThat(fixture.finals(ms(12_000)))
        .extracting(result -> result.totals().count())
        .containsExactly((long) ids, 1L);
  }

  @Test
  void aStoredWindowsPairsAreNotListedAsFinalUntilItsNeighbourHasBeenFedAgain() {
    OwnerFixture fixture =
        new OwnerFixture(List.of(authorization("a", 5, 995, 995), signal("s", 1002, 1002)));
    fixture.settle(ms(1500));
    fixture.machine.kill();
    fixture.machine.start();
    fixture.caughtUp = false;
    assertThat(fixture.feed().from).isLessThanOrEqualTo(ms(1000));

    int partition = fixture.partitionOf(KEY);
    fixture.ask(
        new Query.Pairs(partition, KEY, ms(0), Grade.POSSIBLE, null, null, 10),
        Answer.Unavailable.class);
    fixture.ask(
        new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "a", null),
        Answer.Unavailable.class);
    fixture.settle(ms(1500));
    assertThat(fixture.pairs(KEY, ms(0), Grade.POSSIBLE, null)).hasSize(1);
  }

  @Test
  void damageIsReportedAndNeverServedAndThenRepaired() throws IOException {
    for (boolean place : List.of(IN_THE_EVENTS, IN_THE_FINALS)) {
      OwnerFixture fixture = new OwnerFixture(steady(200, 4));
      fixture.settle(ms(201_000));

      corrupt(fixture, ms(0), place);
      assertThat(damage(fixture)).isNotEmpty();

      Query pairs =
          new Query.Pairs(fixture.partitionOf(KEY), KEY, ms(0), Grade.CERTAIN, null, null, 10);
      fixture.ask(pairs, Answer.Unavailable.class);
      fixture.world.runFor(Micros.SECOND);
      fixture.ask(pairs, Answer.Missing.class);
      assertThat(fixture.result(KEY, ms(1_000)).totals()).isEqualTo(FOUR);
      fixture.fillGaps(ms(201_000));
      assertThat(fixture.ask(pairs, Answer.PairPage.class).pairs()).hasSize(4);
      assertThat(damage(fixture)).isEmpty();
    }
  }

  @Test
  void aFailedReadCutsNothingAndIsComputedByNobodyAgain() {
    OwnerFixture fixture = new OwnerFixture(steady(200, 4));
    fixture.settle(ms(201_000));
    long stored = fixture.machine.disk().usedBytes();
    Query pairs =
        new Query.Pairs(fixture.partitionOf(KEY), KEY, ms(0), Grade.CERTAIN, null, null, 10);

    fixture.machine.disk().failReads(1);
    assertThat(fixture.ask(pairs, Answer.Unavailable.class).toString())
        .contains("Too many open files");
    fixture.world.runFor(610 * Micros.SECOND);
    fixture.machine.kill();
    fixture.machine.disk().failReads(0.2);
    fixture.machine.start();
    fixture.world.runFor(10 * Micros.SECOND);
    fixture.machine.disk().failReads(0);
    fixture.world.runFor(Micros.SECOND);

    assertThat(fixture.machine.disk().usedBytes()).isEqualTo(stored);
    assertThat(fixture.feed().from).isGreaterThanOrEqualTo(ms(200_000));
    assertThat(fixture.ask(pairs, Answer.PairPage.class).pairs()).hasSize(4);
  }

  private static List<DamagedException> damage(OwnerFixture fixture) throws IOException {
    try (ArchiveReader reader = reader(fixture)) {
      assertThat(reader.gaps().list()).isEmpty();
      return reader.damage();
    }
  }

  private static ArchiveReader reader(OwnerFixture fixture) throws IOException {
    return new ArchiveReader(fixture.machine.disk(), fixture.settings, fixture.partitionOf(KEY));
  }

  @Test
  void oldDamageThatNobodyAsksForIsRepairedAfterAStart() throws IOException {
    OwnerFixture fixture = new OwnerFixture(steady(400, 4));
    fixture.settle(ms(401_000));
    fixture.machine.kill();
    corrupt(fixture, ms(0), IN_THE_EVENTS);
    fixture.machine.start();
    assertThat(damage(fixture)).isNotEmpty();
    assertRepairedAfter(fixture, Micros.SECOND, ms(401_000));
  }

  @Test
  void damageUnderARunningNodeIsFoundByALaterPass() throws IOException {
    OwnerFixture fixture = new OwnerFixture(steady(200, 4));
    fixture.settle(ms(201_000));
    corrupt(fixture, ms(0), IN_THE_FINALS);
    assertThat(damage(fixture)).isNotEmpty();
    assertRepairedAfter(fixture, 610 * Micros.SECOND, ms(201_000));
  }

  @Test
  void aRepairDoesNotMissWhatKeepHasRemoved() throws IOException {
    OwnerFixture fixture =
        new OwnerFixture(1, Settings.of(Map.of("keep", "6m")), 64 << 20, steady(600, 4));
    fixture.settle(ms(580_000));
    fixture.owner.removeBefore(ms(240_000));
    fixture.settle(ms(601_000));
    fixture.machine.kill();
    corrupt(fixture, ms(360_000), IN_THE_EVENTS);
    fixture.machine.start();
    assertRepairedAfter(fixture, 5 * Micros.SECOND, ms(601_000));
    assertThat(fixture.ask(new Query.Window(fixture.partitionOf(KEY), ms(179_000)), 0))
        .isInstanceOf(Answer.Removed.class);
    fixture.owner.removeBefore(ms(240_000));
    assertThat(fixture.ask(new Query.Window(fixture.partitionOf(KEY), ms(239_000)), 0))
        .isEqualTo(new Answer.Removed(ms(240_000)));
    assertThat(fixture.result(KEY, ms(240_000)).totals()).isEqualTo(FOUR);
    assertThat(fixture.result(KEY, ms(360_000)).totals()).isEqualTo(FOUR);
    assertThat(fixture.feed().from)
        .as("nothing after the damage is computed again")
        .isEqualTo(ms(601_000));
  }

  @Test
  void aTailThatIsCutShortIsReportedAndAStartRedoesIt() throws IOException {
    OwnerFixture fixture = new OwnerFixture(steady(5, 4));
    fixture.settle(ms(5000));
    fixture.machine.kill();
    tearOffLastByte(fixture);

    try (ArchiveReader reader = reader(fixture)) {
      assertThat(reader.damage()).extracting(DamagedException::window).containsExactly(ms(4000));
      assertThat(reader.damage().get(0)).hasMessageContaining("were written, but are gone");
      assertThat(reader.finals(ms(4000), "")).isEmpty();
      assertThat(
              reader
                  .finals(reader.nextWindow(reader.fromMicros()), "")
                  .orElseThrow()
                  .block()
                  .toList())
          .extracting(Result::totals)
          .containsExactly(FOUR);
    }
    fixture.machine.start();
    assertRepairedAfter(fixture, Micros.SECOND, ms(5000));
    assertThat(fixture.finals(ms(5000))).extracting(Result::totals).hasSize(5).containsOnly(FOUR);
  }

  @Test
  void anEndThatWasSyncedAndIsGoneIsDamage() throws IOException {
    OwnerFixture fixture = new OwnerFixture(steady(10, 4));
    fixture.settle(ms(10_000));
    fixture.machine.kill();
    tearOffLastByte(fixture);

    assertThat(damage(fixture)).extracting(DamagedException::window).containsExactly(ms(9_000));
    fixture.machine.start();
    assertRepairedAfter(fixture, Micros.SECOND, ms(10_000));
    assertThat(fixture.finals(ms(10_000)))
        .extracting(Result::totals)
        .hasSize(10)
        .containsOnly(FOUR);
  }

  /**
   * The first segment starts at the beginning of time, so a reader can't step through its windows.
   */
  @Test
  void anEmptiedSegmentIsOnePieceOfDamage() throws IOException {
    OwnerFixture fixture = new OwnerFixture(steady(10, 4));
    fixture.settle(ms(10_000));
    fixture.machine.kill();
    fixture.machine.disk().open(segment(fixture, Micros.NEVER)).truncate(0);

    try (ArchiveReader reader = reader(fixture)) {
      assertThatThrownBy(() -> reader.nextWindow(Micros.BEGINNING))
          .isInstanceOfSatisfying(
              DamagedException.class, e -> assertThat(e.untilMicros()).isEqualTo(ms(10_000)));
      assertThat(reader.damage()).hasSize(1);
    }
  }

  @Test
  void aDeletedSegmentIsOnePieceOfDamage() throws IOException {
    OwnerFixture fixture = new OwnerFixture(steady(70, 4));
    fixture.settle(ms(70_000));
    fixture.machine.kill();
    fixture.machine.disk().lose(segment(fixture, ms(0)));

    try (ArchiveReader reader = reader(fixture)) {
      assertThatThrownBy(() -> reader.nextWindow(Micros.BEGINNING))
          .isInstanceOfSatisfying(
              DamagedException.class, e -> assertThat(e.untilMicros()).isEqualTo(ms(60_000)));
      assertThat(reader.damage()).hasSize(1);
    }
  }

  @Test
  void anyFlippedByteOfAClosedOrAnOpenSegmentIsDamage() throws IOException {
    OwnerFixture fixture =
        new OwnerFixture(
            List.of(authorization("a", 5, 0, 0), authorization("b", 5, 71_000, 71_000)));
    fixture.settle(ms(70_000));
    fixture.settle(ms(72_000));
    fixture.machine.kill();
    for (String path : Set.of(segment(fixture, ms(0)), segment(fixture, ms(71_000)))) {
      Disk.File file = fixture.machine.disk().open(path);
      byte[] sound = new byte[(int) file.sizeBytes()];
      file.read(0, sound, 0, sound.length);
      for (int at = 0; at < sound.length; at++) {
        fixture.machine.disk().corrupt(path, at);
        assertThat(damage(fixture)).as("byte %d of %s", at, path).isNotEmpty();
        file.write(0, sound, 0, sound.length);
      }
    }
    assertThat(damage(fixture)).isEmpty();
  }

  @Test
  void theIdsOfADamagedRecentWindowAreReadFromTheLanesAgain() throws IOException {
    List<Event> events = steady(100, 4);
    events.add(authorization("a240", 1, 105_000, 105_000));
    OwnerFixture fixture = new OwnerFixture(events);
    fixture.settle(ms(101_000));
    fixture.machine.kill();
    corrupt(fixture, ms(60_000), IN_THE_EVENTS);
    fixture.machine.start();

    fixture.settle(ms(110_000));
    assertThat(fixture.result(KEY, ms(105_000)).totals()).isEqualTo(Totals.ZERO);
    fixture.fillGaps(ms(110_000));
    assertThat(fixture.result(KEY, ms(60_000)).totals()).isEqualTo(FOUR);
  }

  @Test
  void aTornTailIsCutOffEvenIfTheArchiveGoesOnAfterAGap() throws IOException {
    OwnerFixture fixture = new OwnerFixture(steady(5, 4));
    fixture.settle(ms(5000));
    fixture.machine.kill();
    tearOffLastByte(fixture);

    fixture.progress.columnStored(0, ms(3_600_000));
    fixture.machine.start();
    fixture.settle(ms(3_600_000));

    try (ArchiveReader reader = reader(fixture)) {
      assertThat(reader.gaps().firstFrom(Micros.BEGINNING)).isEqualTo(ms(4000));
      assertThat(reader.damage()).isEmpty();
    }
  }

  private static void assertRepairedAfter(OwnerFixture fixture, long micros, long until)
      throws IOException {
    fixture.world.runFor(micros);
    fixture.settle(until);
    // Damage that has not been found by now gets no more time.
    if (!fixture.owner.missingHistory().isEmpty()) {
      fixture.fillGaps(until);
    }
    assertThat(damage(fixture)).isEmpty();
    assertThat(fixture.result(KEY, until - 2 * Micros.SECOND).totals()).isEqualTo(FOUR);
  }

  /** Damages a window's first page, or its finals. */
  private static void corrupt(OwnerFixture fixture, long window, boolean inTheEvents)
      throws IOException {
    SimulatedDisk disk = fixture.machine.disk();
    byte[] wanted;
    try (HistoryReader reader =
        Catalog.open(disk.snapshot(), SeriesId.archive(fixture.partitionOf(KEY))).reader()) {
      wanted =
          inTheEvents ? reader.attachment(window, 0) : reader.block(window).records().get(0).body();
    }
    String path = segment(fixture, window);
    byte[] bytes = new byte[(int) disk.size(path)];
    disk.open(path).read(0, bytes, 0, bytes.length);
    int at =
        new String(bytes, StandardCharsets.ISO_8859_1)
            .indexOf(new String(wanted, StandardCharsets.ISO_8859_1));
    assertThat(at).isNotNegative();
    disk.corrupt(path, at + wanted.length / 2);
  }

  private static void tearOffLastByte(OwnerFixture fixture) throws IOException {
    Disk.File file = fixture.machine.disk().open(segment(fixture, Micros.NEVER));
    file.truncate(file.sizeBytes() - 1);
  }

  /** The last segment that starts at or before a window. Its name begins with its start. */
  private static String segment(OwnerFixture fixture, long window) {
    return fixture.machine.disk().paths().stream()
        .filter(path -> path.startsWith(SeriesId.archive(fixture.partitionOf(KEY)).folder() + "/"))
        .filter(path -> path.matches(".*\\.(history|open)") && startOf(path) <= window)
        .max(Comparator.comparingLong(OwnerStorageTest::startOf))
        .orElseThrow();
  }

  private static long startOf(String path) {
    return Long.parseLong(path.substring(path.lastIndexOf('/') + 1).split("[_.]")[0]);
  }

  @Test
  void windowsThatWereReadOnlyForTheirIdsAreNotServedThoughTheListOfGapsIsLost() {
    OwnerFixture fixture = skippedAhead();
    assertThat(fixture.feed().from).isEqualTo(ms(131_000));
    fixture.settle(ms(301_000));
    fixture.machine.kill();
    fixture.machine.disk().lose(SeriesId.archive(fixture.partitionOf(KEY)).folder() + "/coverage");
    fixture.machine.start();
    fixture.settle(ms(301_000));

    Answer.Missing missing =
        fixture.ask(
            new Query.KeyResult(fixture.partitionOf(KEY), KEY, ms(150_000)), Answer.Missing.class);
    assertThat(missing.untilMicros()).isEqualTo(ms(193_000));
    assertThat(fixture.result(KEY, ms(193_000)).totals()).isEqualTo(FOUR);
    fixture.fillGaps(ms(301_000));
    assertThat(fixture.finals(ms(300_000)))
        .extracting(Result::totals)
        .hasSize(300)
        .containsOnly(FOUR);
  }

  @Test
  void aGapThatKeepHasPassedIsNoDamage() throws IOException {
    OwnerFixture fixture = skippedAhead();
    fixture.settle(ms(301_000));
    fixture.owner.removeBefore(ms(250_000));
    fixture.settle(ms(301_000));
    try (ArchiveReader reader = reader(fixture)) {
      assertThat(reader.damage()).isEmpty();
    }
  }

  @Test
  void aGapThatKeepHasBegunToPassIsNoDamageAfterATornTail() throws IOException {
    OwnerFixture fixture = skippedAhead();
    fixture.settle(ms(290_000));
    fixture.owner.removeBefore(ms(10_000));
    fixture.settle(ms(298_000));
    fixture.owner.removeBefore(ms(50_000));
    fixture.settle(ms(299_000));
    fixture.machine.kill();
    tearOffLastByte(fixture);
    fixture.machine.start();
    fixture.world.runFor(Micros.SECOND);
    fixture.machine.kill();

    try (ArchiveReader reader = reader(fixture)) {
      assertThat(reader.fromMicros()).isLessThanOrEqualTo(ms(50_000));
      assertThat(reader.damage()).isEmpty();
    }
    fixture.machine.start();
    fixture.settle(ms(301_000));
    assertThat(fixture.machine.host().counters().get(Counter.ARCHIVE_REBUILDS)).isZero();
  }

  @Test
  void aGapIsNoDamageThoughTheDiskFailsWhileItIsLeft() throws IOException {
    for (long seed = 1; seed <= 30; seed++) {
      OwnerFixture fixture = new OwnerFixture(seed, Settings.DEFAULTS, 64 << 20, List.of());
      fixture.machine.kill();
      fixture.progress.columnStored(0, ms(200_000));
      fixture.machine.disk().failReads(0.05);
      fixture.machine.start();
      assertThat(fixture.world.runUntil(() -> !fixture.feeds.isEmpty(), 60 * Micros.SECOND))
          .isTrue();
      fixture.feed().deliver(ms(301_000), ms(301_000), 1);
      fixture.world.runFor(200 * Micros.MILLI);
      fixture.machine.kill();
      fixture.machine.disk().failReads(0);
      for (int partition = 0; partition < fixture.partitions(); partition++) {
        try (ArchiveReader reader =
            new ArchiveReader(fixture.machine.disk(), fixture.settings, partition)) {
          assertThat(reader.damage()).isEmpty();
        }
      }
    }
  }

  @Test
  void aRestartSoonAfterASkipStillKnowsTheIdsThatWereNeverArchived() {
    List<Event> events = steady(300, 4);
    events.add(authorization("a720", 1, 210_000, 210_000));
    OwnerFixture fixture = new OwnerFixture(events);
    fixture.machine.kill();
    fixture.progress.columnStored(0, ms(200_000));
    fixture.machine.start();
    fixture.settle(ms(205_000));
    fixture.machine.kill();
    fixture.machine.start();

    fixture.settle(ms(212_000));
    assertThat(fixture.result(KEY, ms(210_000)).totals()).isEqualTo(FOUR);
  }

  @Test
  void spillFilesGoWhenTheirIdsAreForgottenAndAtAStart() {
    OwnerFixture fixture = skippedAhead();
    fixture.settle(ms(200_000));
    List<String> spilled = fixture.spillFiles();
    assertThat(spilled).isNotEmpty();

    fixture.machine.kill();
    fixture.machine.start();
    fixture.settle(ms(200_000));
    assertThat(fixture.spillFiles()).isNotEmpty().doesNotContainAnyElementsOf(spilled);
    fixture.settle(ms(301_000));
    assertThat(fixture.spillFiles()).isEmpty();
  }

  @Test
  void aLargeWindowReachesTheDiskInSlicesOverMostOfASecond() {
    OwnerFixture fixture = new OwnerFixture(steady(1, 100_000));
    fixture.feed().deliver(ms(1_500), ms(1_500), 1);
    List<Long> growth = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      long before = fixture.machine.disk().usedBytes();
      fixture.world.runFor(50 * Micros.MILLI);
      growth.add(fixture.machine.disk().usedBytes() - before);
    }

    assertThat(growth).allMatch(bytes -> bytes < fixture.machine.disk().usedBytes() / 4);
    fixture.machine.kill();
    fixture.machine.start();
    assertThat(fixture.feed().from).isEqualTo(ms(1_000));
    assertThat(fixture.result(KEY, ms(0)).totals().count()).isEqualTo(100_000);
  }

  /** An owner that starts when others have stored 200 s of history. */
  private static OwnerFixture skippedAhead() {
    OwnerFixture fixture = new OwnerFixture(steady(300, 4));
    fixture.machine.kill();
    fixture.progress.columnStored(0, ms(200_000));
    fixture.machine.start();
    return fixture;
  }

  @Test
  void aFullDiskDelaysOnlyTheArchive() {
    OwnerFixture fixture = new OwnerFixture(steady(20, 4));
    fixture.settle(ms(0));
    fixture.machine.disk().fill(100);
    fixture.settle(ms(20_000));
    assertThat(fixture.finals(ms(20_000)))
        .extracting(Result::totals)
        .hasSize(20)
        .containsOnly(FOUR);
    assertThat(fixture.feed().sink.storedBeforeMicros()).isEqualTo(ms(0));

    fixture.machine.disk().repair();
    fixture.settle(ms(20_000));
    assertThat(fixture.feed().sink.storedBeforeMicros()).isEqualTo(ms(20_000));
  }

  @Test
  @Tag("slow")
  void anOwnerWhoseDiskHangsOwesWhatItCannotStoreSoItsFeedsWait() {
    OwnerFixture fixture = new OwnerFixture(1, Settings.DEFAULTS, 256 << 10, steady(200, 60));
    fixture.settle(ms(1_000));
    fixture.machine.disk().hang(SimulatedDisk.Hang.INSIDE_JOBS);
    fixture.settle(ms(100_000));
    fixture.settle(ms(101_000));
    assertThat(fixture.feed().sink.backlogBytes()).isGreaterThan(64 << 10);

    fixture.machine.disk().respond();
    fixture.settle(ms(201_000));
    fixture.settle(ms(202_000));
    assertThat(fixture.feed().sink.backlogBytes()).isZero();
  }

  @Test
  void keepFreesTheDiskButNotWhatARepeatCheckNeeds() {
    List<Event> events = steady(300, 4);
    events.add(authorization("a1000", 1, 305_000, 305_000));
    OwnerFixture fixture =
        new OwnerFixture(1, Settings.of(Map.of("keep", "10s")), 64 << 20, events);
    fixture.settle(ms(285_000));
    long before = fixture.machine.disk().usedBytes();

    fixture.owner.removeBefore(ms(280_000));
    fixture.settle(ms(300_000));
    fixture.machine.crash();
    fixture.machine.start();
    fixture.settle(ms(310_000));
    fixture.owner.removeBefore(ms(280_000));

    assertThat(fixture.machine.disk().usedBytes()).isLessThan(before / 2);
    assertThat(fixture.ask(new Query.Window(fixture.partitionOf(KEY), ms(279_000)), 0))
        .isEqualTo(new Answer.Removed(ms(280_000)));
    assertThat(fixture.result(KEY, ms(280_000)).totals()).isEqualTo(FOUR);
    assertThat(fixture.result(KEY, ms(305_000)).totals()).isEqualTo(Totals.ZERO);
  }

  @Test
  void windowsThatMayHoldARepeatOfARemovedEventAreNotServed() {
    OwnerFixture fixture = new OwnerFixture(steady(100, 4));
    fixture.removedBefore = ms(10_000);
    fixture.settle(ms(100_000));

    assertThat(fixture.ask(new Query.KeyResult(fixture.partitionOf(KEY), KEY, ms(70_000)), 0))
        .isInstanceOfSatisfying(
            Answer.Missing.class,
            missing -> assertThat(missing.untilMicros()).isEqualTo(ms(72_000)));
    assertThat(fixture.result(KEY, ms(72_000)).totals()).isEqualTo(FOUR);

    fixture.removedBefore = Micros.BEGINNING;
    fixture.fillGaps(ms(100_000));
    assertThat(fixture.result(KEY, ms(5_000)).totals()).as("from a whole lane").isEqualTo(FOUR);
  }

  @Test
  void anEventThatAFeedLeftOutIsNotDenied() {
    OwnerFixture fixture = new OwnerFixture(steady(100, 4));
    fixture.removedBefore = ms(40_000);
    fixture.settle(ms(45_000));

    Query find =
        new Query.FindEvent(fixture.partitionOf(KEY), KEY, Kind.AUTHORIZATION, "a140", ms(35_000));
    assertThat(fixture.ask(find, 0)).isInstanceOf(Answer.Missing.class);
  }

  @Test
  void windowsThatNobodyCanGiveAreRemovedOnlyAsFarAsTheClusterHasRemovedTheirEvents() {
    OwnerFixture fixture =
        new OwnerFixture(1, Settings.of(Map.of("keep", "1h")), 64 << 20, steady(100, 4));
    fixture.removedBefore = ms(10_000);
    fixture.passed = ms(3_700_000);
    feedAllForTenSeconds(fixture, ms(100_000));
    assertThat(fixture.ask(new Query.Window(fixture.partitionOf(KEY), ms(5_000)), 0))
        .isInstanceOf(Answer.Missing.class);

    fixture.owner.markRemovedBefore(ms(5_000));
    feedAllForTenSeconds(fixture, ms(100_000));
    assertThat(fixture.ask(new Query.Window(fixture.partitionOf(KEY), ms(68_000)), 0))
        .isEqualTo(new Answer.Removed(ms(69_000)));
    assertThat(fixture.ask(new Query.Window(fixture.partitionOf(KEY), ms(69_000)), 0))
        .isInstanceOf(Answer.Missing.class);

    fixture.owner.markRemovedBefore(ms(10_000));
    feedAllForTenSeconds(fixture, ms(100_000));
    assertThat(fixture.ask(new Query.Window(fixture.partitionOf(KEY), ms(73_000)), 0))
        .isEqualTo(new Answer.Removed(ms(74_000)));
    assertThat(fixture.result(KEY, ms(74_000)).totals()).isEqualTo(FOUR);
    assertThat(fixture.owner.missingHistory()).isEmpty();
  }

  @Test
  void theWindowsJustBeforeTheOldestKeptOneAreComputedAgainIfNobodyHasThem() {
    OwnerFixture fixture = new OwnerFixture(steady(100, 4));
    fixture.removedBefore = ms(10_000);
    for (long frontier : List.of(ms(90_000), ms(100_000))) {
      fixture.feed().deliver(frontier, frontier, 1);
      fixture.world.runFor(Micros.SECOND / 2);
      fixture.owner.removeBefore(ms(72_000));
    }

    int partition = fixture.partitionOf(KEY);
    Query find = new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "a284", ms(71_000));
    assertThat(fixture.ask(find, 0)).isInstanceOf(Answer.Missing.class);
    assertThat(fixture.owner.missingHistory())
        .contains(
            "Partition %d lacks the windows %s."
                .formatted(partition, Ranges.of(ms(70_000), ms(72_000))));

    fixture.removedBefore = Micros.BEGINNING;
    fixture.fillGaps(ms(100_000));
    assertThat(fixture.ask(find, 0)).isEqualTo(new Answer.Removed(ms(72_000)));
    assertThat(fixture.ask(pairsOf(fixture, ms(72_000)), 0)).isInstanceOf(Answer.PairPage.class);
  }

  @Test
  void aNodeIsNotWholeWhileItCannotAnswerForThePairsOfItsOldestWindow() {
    OwnerFixture fixture = new OwnerFixture(steady(200, 4));
    fixture.removedBefore = ms(10_000);
    fixture.settle(ms(200_000));
    fixture.owner.removeBefore(ms(72_000));
    feedAllForTenSeconds(fixture, ms(200_000));
    assertThat(fixture.result(KEY, ms(72_000)).totals()).isEqualTo(FOUR);

    assertThat(fixture.ask(pairsOf(fixture, ms(72_000)), 0)).isInstanceOf(Answer.Missing.class);
    assertThat(fixture.owner.missingHistory())
        .contains(
            "Partition %d lacks the windows %s."
                .formatted(fixture.partitionOf(KEY), Ranges.of(ms(70_000), ms(72_000))));

    fixture.owner.removeBefore(ms(74_000));
    fixture.fillGaps(ms(200_000));
    assertThat(fixture.ask(pairsOf(fixture, ms(72_000)), 0))
        .isEqualTo(new Answer.Removed(ms(74_000)));
    assertThat(fixture.ask(pairsOf(fixture, ms(74_000)), 0)).isInstanceOf(Answer.PairPage.class);
  }

  private static Query pairsOf(OwnerFixture fixture, long window) {
    return new Query.Pairs(fixture.partitionOf(KEY), KEY, window, Grade.POSSIBLE, null, null, 10);
  }

  private static void feedAllForTenSeconds(OwnerFixture fixture, long frontier) {
    for (int second = 0; second < 10; second++) {
      List.copyOf(fixture.feeds).forEach(feed -> feed.deliver(frontier, frontier, 1));
      fixture.world.runFor(Micros.SECOND);
    }
  }

  @Test
  void aReplayNeverLetsAFeedRunOnToThePresent() {
    OwnerFixture fixture = new OwnerFixture(steady(60, 1));
    fixture.caughtUp = false;
    fixture.passed = ms(600_000);
    for (long frontier = ms(0); frontier < ms(60_000); frontier += Micros.SECOND) {
      fixture.advanceTo(frontier);
    }
    assertThat(fixture.feed().sink.leadMicros()).isLessThan(60 * Micros.SECOND);

    fixture.world.runFor(3 * Micros.SECOND);
    assertThat(fixture.feed().sink.leadMicros())
        .as("once it is stuck")
        .isGreaterThan(540 * Micros.SECOND);
  }
}
