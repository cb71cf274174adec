package io.tidemark.simulator.owner;

import static io.tidemark.simulator.owner.Stories.KEY;
import static io.tidemark.simulator.owner.Stories.authorization;
import static io.tidemark.simulator.owner.Stories.ms;
import static io.tidemark.simulator.owner.Stories.signal;
import static io.tidemark.simulator.owner.Stories.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.Counter;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.ArchiveFolder;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.ledger.Recovery;
import io.tidemark.owner.ledger.Station;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.simulator.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OwnerStorageTest {
  private static final Totals FOUR = new Totals(4, 4, 4, 4, 4);

  @Test
  void aStampThatNoNodeCouldHaveSavedHaltsTheOwnerBeforeItOpensAWindowForEachSecond() {
    OwnerRig rig = new OwnerRig(List.of(authorization("a", 5, 0, 3_600_000)));
    List<String> reasons = new ArrayList<>();
    rig.world.onHalt((node, reason, cause) -> reasons.add(reason));
    rig.advanceTo(ms(1000));
    rig.world.runFor(1_000_000);
    assertThat(reasons).singleElement().asString().contains("wider than max_uncertainty");
  }

  @Test
  void aRestartIsFedOnlyWhatTheArchiveLacksAndStillKnowsOldIds() {
    OwnerRig rig =
        new OwnerRig(List.of(authorization("a", 5, 0, 0), authorization("a", 5, 60_000, 60_000)));
    rig.settle(ms(59_000));
    rig.machine.kill();
    rig.machine.start();

    assertThat(rig.feed().from).isEqualTo(ms(59_000));
    rig.settle(ms(62_000));
    assertThat(rig.finals(ms(62_000))).extracting(Result::window).containsExactly(ms(0));
  }

  @Test
  void aStoredWindowsPairsAreNotListedAsFinalUntilItsNeighbourHasBeenFedAgain() {
    OwnerRig rig = new OwnerRig(List.of(authorization("a", 5, 995, 995), signal("s", 1002, 1002)));
    rig.settle(ms(1500));
    rig.machine.kill();
    rig.machine.start();
    rig.caughtUp = false;
    assertThat(rig.feed().from).isLessThanOrEqualTo(ms(1000));

    int partition = rig.partitionOf(KEY);
    rig.ask(
        new Query.Pairs(partition, KEY, ms(0), Grade.POSSIBLE, null, null, 10),
        Answer.Unavailable.class);
    rig.ask(
        new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "a", null),
        Answer.Unavailable.class);
    rig.settle(ms(1500));
    assertThat(rig.pairs(KEY, ms(0), Grade.POSSIBLE, null)).hasSize(1);
  }

  @Test
  void damageIsReportedAndNeverServedAndThenRepaired() throws IOException {
    for (String suffix : List.of(".data", ".index")) {
      OwnerRig rig = new OwnerRig(steady(200, 4));
      rig.settle(ms(201_000));

      rig.machine.disk().corrupt(file(rig, ms(0), suffix), 30);
      assertThat(damage(rig)).isNotEmpty();

      Query pairs =
          new Query.Pairs(rig.partitionOf(KEY), KEY, ms(0), Grade.CERTAIN, null, null, 10);
      rig.ask(pairs, Answer.Unavailable.class);
      rig.world.runFor(Micros.SECOND);
      rig.ask(pairs, Answer.Missing.class);
      assertThat(rig.result(KEY, ms(1_000)).totals()).isEqualTo(FOUR);
      rig.fillGaps(ms(201_000));
      assertThat(rig.ask(pairs, Answer.PairPage.class).pairs()).hasSize(4);
      assertThat(damage(rig)).isEmpty();
    }
  }

  @Test
  void aFailedReadCutsNothingAndIsComputedByNobodyAgain() {
    OwnerRig rig = new OwnerRig(steady(200, 4));
    rig.settle(ms(201_000));
    long stored = rig.machine.disk().usedBytes();
    Query pairs = new Query.Pairs(rig.partitionOf(KEY), KEY, ms(0), Grade.CERTAIN, null, null, 10);

    rig.machine.disk().failReads(1);
    assertThat(rig.ask(pairs, Answer.Unavailable.class).toString()).contains("Too many open files");
    rig.world.runFor(610 * Micros.SECOND);
    rig.machine.kill();
    rig.machine.start();
    rig.machine.disk().failReads(0.2);
    rig.world.runFor(10 * Micros.SECOND);
    rig.machine.disk().failReads(0);
    rig.world.runFor(Micros.SECOND);

    assertThat(rig.machine.disk().usedBytes()).isEqualTo(stored);
    assertThat(rig.feed().from).isGreaterThanOrEqualTo(ms(200_000));
    assertThat(rig.ask(pairs, Answer.PairPage.class).pairs()).hasSize(4);
  }

  private static List<DamagedException> damage(OwnerRig rig) throws IOException {
    try (ArchiveReader reader = reader(rig)) {
      assertThat(reader.gaps().ranges()).isEmpty();
      return reader.damage();
    }
  }

  private static ArchiveReader reader(OwnerRig rig) throws IOException {
    return new ArchiveReader(rig.machine.disk(), rig.settings, rig.partitionOf(KEY));
  }

  @Test
  void oldDamageThatNobodyAsksForIsRepairedAfterAStart() throws IOException {
    OwnerRig rig = new OwnerRig(steady(400, 4));
    rig.settle(ms(401_000));
    rig.machine.kill();
    rig.machine.disk().corrupt(file(rig, ms(0), ".data"), 30);
    rig.machine.start();
    assertThat(damage(rig)).isNotEmpty();
    assertRepairedAfter(rig, Micros.SECOND, ms(401_000));
  }

  @Test
  void damageUnderARunningNodeIsFoundByALaterPass() throws IOException {
    OwnerRig rig = new OwnerRig(steady(200, 4));
    rig.settle(ms(201_000));
    rig.machine.disk().corrupt(file(rig, ms(0), ".index"), 100);
    assertThat(damage(rig)).isNotEmpty();
    assertRepairedAfter(rig, 610 * Micros.SECOND, ms(201_000));
  }

  @Test
  void aRepairDoesNotMissWhatKeepHasRemoved() throws IOException {
    OwnerRig rig = new OwnerRig(1, Settings.of(Map.of("keep", "6m")), 64 << 20, steady(600, 4));
    rig.settle(ms(580_000));
    rig.owner.removeBefore(ms(240_000));
    rig.settle(ms(601_000));
    rig.machine.kill();
    rig.machine.disk().corrupt(file(rig, ms(360_000), ".data"), 30);
    rig.machine.start();
    assertRepairedAfter(rig, 5 * Micros.SECOND, ms(601_000));
    assertThat(rig.ask(new Query.Window(rig.partitionOf(KEY), ms(239_000)), 0))
        .isEqualTo(new Answer.Removed(ms(240_000)));
    assertThat(rig.result(KEY, ms(240_000)).totals()).isEqualTo(FOUR);
    assertThat(rig.result(KEY, ms(360_000)).totals()).isEqualTo(FOUR);
    assertThat(rig.feed().from)
        .as("nothing after the damage is computed again")
        .isEqualTo(ms(600_000));
  }

  @Test
  void aTornTailIsReportedAsUnsyncedAndAStartRedoesIt() throws IOException {
    OwnerRig rig = new OwnerRig(steady(5, 4));
    rig.settle(ms(5000));
    rig.machine.kill();
    Disk.File data = rig.machine.disk().open(file(rig, ms(0), ".data"));
    data.truncate(data.size() - 1);

    try (ArchiveReader reader = reader(rig)) {
      assertThat(reader.damage()).extracting(DamagedException::window).containsExactly(ms(4000));
      assertThat(reader.syncedBefore()).isLessThanOrEqualTo(ms(4000));
      assertThat(reader.finals(reader.nextWindow(reader.from())).orElseThrow().toList())
          .extracting(Result::totals)
          .containsExactly(FOUR);
    }
    rig.machine.start();
    assertRepairedAfter(rig, Micros.SECOND, ms(5000));
  }

  @Test
  void aTornTailIsCutOffEvenIfTheArchiveGoesOnAfterAGap() throws IOException {
    OwnerRig rig = new OwnerRig(steady(5, 4));
    rig.settle(ms(5000));
    Host host = rig.machine.host();
    rig.machine.kill();
    Disk.File data = rig.machine.disk().open(file(rig, ms(0), ".data"));
    data.truncate(data.size() - 1);

    ArchiveFolder folder = ArchiveFolder.finals(rig.partitionOf(KEY));
    new Recovery(
            new Station(host, folder, host.loop(), () -> Micros.NEVER),
            new ArchiveWriter(host.disk(), rig.settings, folder),
            1 << 20)
        .run(Micros.NEVER, ms(3_600_000));

    assertThat(damage(rig)).isEmpty();
  }

  private static void assertRepairedAfter(OwnerRig rig, long micros, long until)
      throws IOException {
    rig.world.runFor(micros);
    rig.settle(until);
    // Damage that has not been found by now gets no more time.
    if (!rig.owner.missingHistory().isEmpty()) {
      rig.fillGaps(until);
    }
    assertThat(damage(rig)).isEmpty();
    assertThat(rig.result(KEY, until - 2 * Micros.SECOND).totals()).isEqualTo(FOUR);
  }

  private static String file(OwnerRig rig, long segment, String suffix) {
    return rig.machine.disk().paths().stream()
        .filter(path -> path.startsWith("finals/" + rig.partitionOf(KEY) + "/"))
        .filter(path -> path.endsWith("/" + segment + suffix))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void windowsThatWereReadOnlyForTheirIdsAreNotServedThoughTheListOfGapsIsLost() {
    OwnerRig rig = skippedAhead();
    assertThat(rig.feed().from).isEqualTo(ms(131_000));
    rig.settle(ms(301_000));
    rig.machine.kill();
    rig.machine.disk().lose("finals/" + rig.partitionOf(KEY) + "/gaps");
    rig.machine.start();
    rig.settle(ms(301_000));

    Answer.Missing missing =
        rig.ask(new Query.KeyResult(rig.partitionOf(KEY), KEY, ms(150_000)), Answer.Missing.class);
    assertThat(missing.until()).isEqualTo(ms(193_000));
    assertThat(rig.result(KEY, ms(193_000)).totals()).isEqualTo(FOUR);
    rig.fillGaps(ms(301_000));
    assertThat(rig.finals(ms(300_000))).extracting(Result::totals).hasSize(300).containsOnly(FOUR);
  }

  @Test
  void aGapThatKeepHasPassedIsNoDamageBeforeASealSaysSo() throws IOException {
    OwnerRig rig = skippedAhead();
    rig.settle(ms(301_000));
    rig.owner.removeBefore(ms(250_000));
    rig.settle(ms(301_000));
    try (ArchiveReader reader = reader(rig)) {
      assertThat(reader.damage()).isEmpty();
    }
  }

  @Test
  void aGapStaysListedIfTheSealThatSaysKeepHasPassedItIsTornOff() throws IOException {
    OwnerRig rig = skippedAhead();
    rig.settle(ms(290_000));
    rig.owner.removeBefore(ms(10_000));
    rig.settle(ms(298_000));
    rig.owner.removeBefore(ms(50_000));
    rig.settle(ms(299_000));
    rig.machine.kill();
    Disk.File data = rig.machine.disk().open(file(rig, ms(240_000), ".data"));
    data.truncate(data.size() - 1);
    rig.machine.start();
    rig.world.runFor(Micros.SECOND);
    rig.machine.kill();

    try (ArchiveReader reader = reader(rig)) {
      assertThat(reader.from()).isEqualTo(ms(10_000));
      assertThat(reader.damage()).isEmpty();
    }
    rig.machine.start();
    rig.settle(ms(301_000));
    assertThat(rig.machine.host().counters().get(Counter.ARCHIVE_REBUILDS)).isZero();
  }

  @Test
  void nothingIsSealedBeyondAGapUntilTheGapIsListed() throws IOException {
    for (long seed = 1; seed <= 30; seed++) {
      OwnerRig rig = new OwnerRig(seed, Settings.DEFAULTS, 64 << 20, List.of());
      rig.machine.kill();
      rig.progress.columnStored(0, ms(200_000));
      rig.machine.disk().failReads(0.05);
      rig.machine.start();
      assertThat(rig.world.runUntil(() -> !rig.feeds.isEmpty(), 60 * Micros.SECOND)).isTrue();
      rig.feed().deliver(ms(301_000), ms(301_000), 1);
      rig.world.runFor(200 * Micros.MILLI);
      rig.machine.kill();
      rig.machine.disk().failReads(0);
      for (int partition = 0; partition < rig.partitions(); partition++) {
        try (ArchiveReader reader =
            new ArchiveReader(rig.machine.disk(), rig.settings, partition)) {
          assertThat(reader.damage()).isEmpty();
        }
      }
    }
  }

  /** An owner that starts when others have stored 200 s of history. */
  private static OwnerRig skippedAhead() {
    OwnerRig rig = new OwnerRig(steady(300, 4));
    rig.machine.kill();
    rig.progress.columnStored(0, ms(200_000));
    rig.machine.start();
    return rig;
  }

  @Test
  void aFullDiskDelaysOnlyTheArchive() {
    OwnerRig rig = new OwnerRig(steady(20, 4));
    rig.settle(ms(0));
    rig.machine.disk().fill(100);
    rig.settle(ms(20_000));
    assertThat(rig.finals(ms(20_000))).extracting(Result::totals).hasSize(20).containsOnly(FOUR);
    assertThat(rig.feed().sink.storedBefore()).isEqualTo(ms(0));

    rig.machine.disk().mend();
    rig.settle(ms(20_000));
    assertThat(rig.feed().sink.storedBefore()).isEqualTo(ms(20_000));
  }

  @Test
  void anOwnerWhoseDiskHangsOwesWhatItCannotStoreSoItsFeedsWait() {
    OwnerRig rig = new OwnerRig(1, Settings.DEFAULTS, 256 << 10, steady(200, 20));
    rig.settle(ms(1_000));
    rig.machine.disk().hang(SimulatedDisk.Hang.INSIDE_JOBS);
    rig.settle(ms(100_000));
    rig.settle(ms(101_000));
    assertThat(rig.feed().sink.backlogBytes()).isGreaterThan(64 << 10);

    rig.machine.disk().respond();
    rig.settle(ms(201_000));
    rig.settle(ms(202_000));
    assertThat(rig.feed().sink.backlogBytes()).isZero();
  }

  @Test
  void keepFreesTheDiskButNotWhatARepeatCheckNeeds() {
    List<Event> events = steady(300, 4);
    events.add(authorization("a1000", 1, 305_000, 305_000));
    OwnerRig rig = new OwnerRig(1, Settings.of(Map.of("keep", "10s")), 64 << 20, events);
    rig.settle(ms(285_000));
    long before = rig.machine.disk().usedBytes();

    rig.owner.removeBefore(ms(280_000));
    rig.settle(ms(300_000));
    rig.machine.crash();
    rig.machine.start();
    rig.settle(ms(310_000));

    assertThat(rig.machine.disk().usedBytes()).isLessThan(before / 2);
    assertThat(rig.ask(new Query.Window(rig.partitionOf(KEY), ms(279_000)), 0))
        .isEqualTo(new Answer.Removed(ms(280_000)));
    assertThat(rig.result(KEY, ms(280_000)).totals()).isEqualTo(FOUR);
    assertThat(rig.result(KEY, ms(305_000)).totals()).isEqualTo(Totals.ZERO);
  }

  @Test
  void windowsThatMayHoldARepeatOfARemovedEventAreNotServed() {
    OwnerRig rig = new OwnerRig(steady(100, 4));
    rig.removedBefore = ms(10_000);
    rig.settle(ms(100_000));

    assertThat(rig.ask(new Query.KeyResult(rig.partitionOf(KEY), KEY, ms(70_000)), 0))
        .isInstanceOfSatisfying(
            Answer.Missing.class, missing -> assertThat(missing.until()).isEqualTo(ms(72_000)));
    assertThat(rig.result(KEY, ms(72_000)).totals()).isEqualTo(FOUR);

    rig.removedBefore = Micros.BEGINNING;
    rig.fillGaps(ms(100_000));
    assertThat(rig.result(KEY, ms(5_000)).totals()).as("from a whole lane").isEqualTo(FOUR);
  }

  @Test
  void anEventThatAFeedLeftOutIsNotDenied() {
    OwnerRig rig = new OwnerRig(steady(100, 4));
    rig.removedBefore = ms(40_000);
    rig.settle(ms(45_000));

    Query find =
        new Query.FindEvent(rig.partitionOf(KEY), KEY, Kind.AUTHORIZATION, "a140", ms(35_000));
    assertThat(rig.ask(find, 0)).isInstanceOf(Answer.Missing.class);
  }

  @Test
  void windowsThatNobodyCanGiveAreRemovedOnlyAsFarAsItsOwnKeepHasPassedThem() {
    OwnerRig rig = new OwnerRig(1, Settings.of(Map.of("keep", "1h")), 64 << 20, steady(100, 4));
    rig.removedBefore = ms(10_000);
    rig.passed = ms(3_650_000);
    for (int second = 0; second < 10; second++) {
      List.copyOf(rig.feeds).forEach(feed -> feed.deliver(ms(100_000), ms(100_000), 1));
      rig.world.runFor(Micros.SECOND);
    }
    assertThat(rig.ask(new Query.Window(rig.partitionOf(KEY), ms(49_000)), 0))
        .isEqualTo(new Answer.Removed(ms(50_000)));
    assertThat(rig.ask(new Query.Window(rig.partitionOf(KEY), ms(50_000)), 0))
        .isInstanceOf(Answer.Missing.class);

    rig.passed = ms(3_700_000);
    rig.fillGaps(ms(100_000));
    assertThat(rig.result(KEY, ms(72_000)).totals()).isEqualTo(FOUR);
  }

  @Test
  void aStallHoldsTheFeedsBackWhileProvisionalResultsGoOn() {
    OwnerRig rig = new OwnerRig(1, Settings.DEFAULTS, 256 << 10, steady(600, 20));
    long fedUntil = ms(0);
    for (long now = ms(0); now <= ms(600_000); now += 10 * Micros.SECOND) {
      rig.passed = now;
      fedUntil = Math.max(fedUntil, Math.min(now, ms(0) + rig.feed().sink.lead()));
      rig.settle(ms(0), fedUntil);
    }
    assertThat(fedUntil).isLessThan(ms(100_000));

    rig.feeds.get(1).deliver(ms(0), ms(600_000), 1);
    Result latest = rig.result(KEY, ms(599_000));
    assertThat(latest.stage()).isEqualTo(Stage.PROVISIONAL);
    assertThat(latest.totals().count()).isEqualTo(20);

    rig.settle(ms(601_000));
    assertThat(rig.finals(ms(600_000)))
        .hasSize(600)
        .allMatch(result -> result.totals().sum() == 20);
    assertThat(rig.feeds).hasSize(1);
  }

  @Test
  void aCatchUpNeverLetsAFeedRunOnToThePresent() {
    OwnerRig rig = new OwnerRig(steady(60, 1));
    rig.passed = ms(600_000);
    for (long frontier = ms(0); frontier < ms(60_000); frontier += Micros.SECOND) {
      rig.advanceTo(frontier);
    }
    assertThat(rig.feed().sink.lead()).isLessThan(60 * Micros.SECOND);

    rig.world.runFor(3 * Micros.SECOND);
    assertThat(rig.feed().sink.lead()).as("once it is stuck").isGreaterThan(540 * Micros.SECOND);
  }
}
