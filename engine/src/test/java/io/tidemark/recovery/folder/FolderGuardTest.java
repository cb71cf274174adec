package io.tidemark.recovery.folder;

import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.JournalFixture;
import io.tidemark.lane.store.JournalReplay;
import io.tidemark.lane.store.JournalSegment;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.QuarantinedSegments;
import io.tidemark.lane.store.RecordHeader;
import io.tidemark.lane.store.Standing;
import io.tidemark.lane.store.SyncedMark;
import io.tidemark.lane.store.TermEnd;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one journal makes of its folder, with no replication above it. */
class FolderGuardTest {
  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final SimulatedMachine machine = world.machine(0);
  private final SimulatedDisk disk = machine.disk();
  private @Nullable Journal journal;
  private @Nullable FolderGuard guard;

  FolderGuardTest() {
    machine.install(
        host -> {
          JournalFixture fixture = JournalFixture.open(host, Journal.SEGMENT_BYTES);
          journal = fixture.journal();
          guard = fixture.guard();
          guard.takeTrustedTime(world::nowMicros);
          return fixture::receive;
        });
  }

  @Test
  void aCopyKeepsItsEntriesAndStaysBlankAcrossRestartsUntilItHasCaughtUp() {
    begin();
    move();

    for (int start = 0; start < 3; start++) {
      assertStartFinds(FolderFinding.COPY);
      assertThat(log().last()).isEqualTo(1);
      world.runFor(11 * SECOND);
    }
    log().setStanding(Standing.CURRENT);
    world.runFor(SECOND);
    assertStartFinds(FolderFinding.NONE);
  }

  enum FirstUse {
    START,
    ADOPTION,
    START_AS_BACKUP
  }

  @ParameterizedTest
  @EnumSource
  void whatAProgramHasCopiedIsDurableBeforeAnythingRestsOnIt(FirstUse use) throws IOException {
    begin();
    machine.crash();
    String closedFile = "given-up/1/entries";
    disk.open(closedFile).write(0, new byte[5_000], 0, 5_000);
    disk.open(closedFile).sync();
    disk.restoreFilesUnsynced(disk.snapshot());
    assertThat(disk.snapshot().size(closedFile)).isZero();

    switch (use) {
      case START -> machine.start();
      case ADOPTION -> assertThat(FolderCheck.adopt(disk, false)).isEmpty();
      case START_AS_BACKUP -> {
        FolderCheck.declare(disk, FolderFinding.COPY);
        machine.start();
      }
    }

    assertThat(disk.snapshot().size(closedFile)).isEqualTo(5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noPowerCutMakesAFolderACopyOrACopyCurrent(boolean withMarkDir) {
    for (int change = 1; change <= 30; change++) {
      machine.crash();
      disk.wipe();
      if (withMarkDir) {
        disk.addMarkDevice().wipe();
      } else {
        disk.addNoteDevice();
      }
      begin();
      cutPowerAt(change);
      assertStartFinds(FolderFinding.NONE);
      move();
      cutPowerAt(change);
      assertStartFinds(FolderFinding.COPY);
    }
  }

  @Test
  void onlyAMarkOnAnotherDeviceShowsABlockSnapshot() throws IOException {
    begin();
    revertOneEntry();
    assertStartFinds(FolderFinding.NONE);

    disk.addMarkDevice();
    assertStartFinds(FolderFinding.NONE);
    revertOneEntry();

    assertThat(FolderCheck.adopt(disk, false)).get().asString().contains("not only moved");
    assertStartFinds(FolderFinding.OLD_COPY);
    assertStartFinds(FolderFinding.OLD_COPY);
  }

  @Test
  void aBlockSnapshotOnANewVolumeIsACopyThatCanBeAdopted() throws IOException {
    disk.setDrives("first");
    begin();
    revertOneEntry();
    disk.setDrives("second");

    assertStartFinds(FolderFinding.COPY);
    assertStartFinds(FolderFinding.COPY);
    machine.crash();
    assertThat(FolderCheck.adopt(disk, false)).isEmpty();
    assertStartFinds(FolderFinding.ADOPTED);
  }

  @Test
  void drivesThatChangeInTurnOrUnderARunningNodeOrShowNoIdsMakeNoCopy() {
    begin();
    for (String drives : List.of("a b", "b c", "", "d")) {
      machine.crash();
      disk.setDrives(drives.isEmpty() ? new String[0] : drives.split(" ", -1));
      assertStartFinds(FolderFinding.NONE);
    }
    disk.setDrives("e");
    world.runFor(11 * SECOND);
    assertStartFinds(FolderFinding.NONE);
  }

  @Test
  void noPowerCutMakesANewVolumeCurrentOrAnOldOneACopy() {
    for (int change = 1; change <= 30; change++) {
      machine.crash();
      disk.wipe();
      disk.setDrives("first");
      begin();
      cutPowerAt(change);
      assertStartFinds(FolderFinding.NONE);
      machine.crash();
      disk.setDrives("second");
      cutPowerAt(change);
      assertStartFinds(FolderFinding.COPY);
    }
  }

  @Test
  void theOriginalOfAnAdoptedFolderIsOutOfDateOnceTheCopyHasStarted() throws IOException {
    disk.addNoteDevice();
    begin();
    machine.crash();
    SimulatedDisk original = disk.snapshot();
    move();
    assertThat(FolderCheck.adopt(disk, false)).isEmpty();
    machine.start();
    machine.crash();
    SimulatedDisk adopted = disk.snapshot();

    disk.rollBackTo(original);
    assertThat(FolderCheck.adopt(disk, false)).get().asString().contains("not only moved");
    assertStartFinds(FolderFinding.SUPERSEDED);
    world.runFor(30 * SECOND);
    assertStartFinds(FolderFinding.SUPERSEDED);

    machine.crash();
    disk.rollBackTo(adopted);
    assertStartFinds(FolderFinding.ADOPTED);
  }

  @Test
  void anOriginalStaysCurrentWhileItsCopyOrAnEmptyFolderHasOnlyWaited() {
    disk.addNoteDevice();
    begin();
    machine.crash();
    SimulatedDisk original = disk.snapshot();
    move();
    assertStartFinds(FolderFinding.COPY);
    world.runFor(30 * SECOND);

    startEmptyAndThenMount(original);

    assertStartFinds(FolderFinding.NONE);
  }

  @Test
  void theNoteShowsASnapshotFromBeforeARenewalOrAnEmptying() {
    disk.addNoteDevice();
    for (boolean isEmptied : new boolean[] {false, true}) {
      begin();
      SimulatedDisk snapshot = disk.snapshot();
      if (isEmptied) {
        machine.crash();
        disk.wipe();
        begin();
      } else {
        world.runFor(11 * SECOND);
      }
      machine.crash();
      disk.rollBackTo(snapshot);
      assertStartFinds(FolderFinding.SUPERSEDED);
      machine.crash();
    }
  }

  @Test
  void theNoteShowsASnapshotFromJustBeforeTheLastEvent() throws IOException {
    disk.addNoteDevice();
    // The steps are no divisor of the seal's period, so some fall near a renewal.
    for (long micros = 0; micros < 12 * SECOND; micros += SECOND / 3) {
      machine.crash();
      disk.wipe();
      begin();
      world.runFor(micros);
      SimulatedDisk snapshot = disk.snapshot();
      saveAnEntry();
      world.runFor(SECOND / 100);
      machine.crash();
      disk.rollBackTo(snapshot);

      machine.start();

      assertThat(log().standing()).isEqualTo(Standing.OUTDATED);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 25})
  void theNoteInMemoryShowsASnapshotThatTookTheOtherBack(long seconds) throws IOException {
    SimulatedDisk notes = disk.addNoteDevice();
    disk.addMemoryForNotes();
    begin();
    SimulatedDisk snapshot = disk.snapshot();
    SimulatedDisk notesSnapshot = notes.snapshot();
    saveAnEntry();
    world.runFor(SECOND / 100 + seconds * SECOND);
    machine.kill();
    disk.rollBackTo(snapshot);
    notes.rollBackTo(notesSnapshot);

    machine.start();

    assertThat(log().standing()).isEqualTo(Standing.OUTDATED);
  }

  /** The first machine's note is from a long life of an earlier folder. */
  @ParameterizedTest
  @ValueSource(longs = {0, 86_400})
  void aFolderThatWasBegunOnAnotherMachineCanBeMovedToTheFirst(long firstClockAheadSeconds)
      throws IOException {
    SimulatedDisk notes = disk.addNoteDevice();
    begin();
    machine.clock().jump(firstClockAheadSeconds * SECOND);
    world.runFor(100 * SECOND);
    machine.clock().jump(-firstClockAheadSeconds * SECOND);
    machine.crash();
    SimulatedDisk firstMachine = notes.snapshot();
    notes.wipe();
    disk.wipe();
    world.runFor(20 * SECOND);
    begin();
    machine.crash();

    notes.rollBackTo(firstMachine);
    move();

    assertThat(FolderCheck.adopt(disk, false)).isEmpty();
    assertStartFinds(FolderFinding.ADOPTED);
  }

  @Test
  void aClockThatGoesBackHidesNoSnapshot() {
    disk.addNoteDevice();
    begin();
    SimulatedDisk snapshot = disk.snapshot();
    machine.clock().jump(-3600 * SECOND);
    world.runFor(11 * SECOND);
    assertStartFinds(FolderFinding.NONE);
    machine.crash();
    disk.rollBackTo(snapshot);

    assertStartFinds(FolderFinding.SUPERSEDED);
  }

  @Test
  void noPowerCutKeepsAFolderWithADamagedSealFromBeingAdopted() throws IOException {
    disk.addNoteDevice();
    for (int change = 1; change <= 15; change++) {
      begin();
      machine.crash();
      disk.corrupt("lanes/seal", 6);
      cutPowerAt(change);

      assertThat(FolderCheck.adopt(disk, false)).isEmpty();
    }
  }

  /** Each record is a write of its own here, as each megabyte usually is. */
  @Test
  void aBatchThatWaitsForTheOuterMarkIsNotDamagedByAnotherTry() {
    machine.setTuning(size -> size == SizeLimit.JOURNAL_WRITE_BYTES ? 1 : size.usual());
    SimulatedDisk device = disk.addMarkDevice();
    for (int round = 0; round < 40; round++) {
      begin();
      for (int entry = 0; entry < 4; entry++) {
        log().append(0, new LaneEntry(LaneEntry.header(0, 0, 0).raw(new byte[40]).toBytes()));
      }
      device.refuseCall(1);
      requireNonNull(journal).sync(() -> {});
      world.runFor(SECOND / 10);
      disk.cutPowerAtChange(2);
      world.runFor(SECOND);
      disk.repair();

      assertStartFinds(FolderFinding.NONE);
      assertThat(requireNonNull(journal).hasSetAsideData()).isFalse();
    }
  }

  @Test
  void aNoteThatIsLostOrFailsRaisesNoAlarm() {
    SimulatedDisk notes = disk.addNoteDevice();
    begin();
    notes.wipe();
    assertStartFinds(FolderFinding.NONE);
    notes.failReads(1);
    world.runFor(30 * SECOND);
    assertStartFinds(FolderFinding.NONE);
    notes.failReads(0);
    assertStartFinds(FolderFinding.NONE);
  }

  /** The seal is copied first. The journal follows after the renewal, and looks damaged. */
  @Test
  void aBackupThatIsCopiedOverARunningNodeTakesNoEntryFromItsNextStart() throws IOException {
    begin();
    SimulatedDisk backup = disk.snapshot();
    saveAnEntry();
    world.runFor(11 * SECOND);
    overwrite(backup, "lanes/seal");
    world.runFor(12 * SECOND);
    machine.kill();
    overwrite(backup, JournalSegment.path(1));
    overwrite(backup, SyncedMark.PATH);
    disk.corrupt(JournalSegment.path(1), 70);

    assertStartFinds(FolderFinding.NONE);
    assertThat(log().last()).isEqualTo(2);
  }

  /** A power cut has left the mark's first line from the last write, and the rest from before. */
  @Test
  void aMarkThatIsTornBetweenItsLinesHidesNoEntryOfADamagedJournal() throws IOException {
    begin();
    saveAnEntry();
    SimulatedDisk earlier = disk.snapshot();
    saveAnEntry();
    machine.crash();
    SyncedMark latest = SyncedMark.read(disk);
    overwrite(earlier, SyncedMark.PATH);
    latest.writeAt(disk.open(SyncedMark.PATH), 0);
    disk.corrupt(JournalSegment.path(1), RecordHeader.BYTES + 5);

    machine.start();

    assertThat(QuarantinedSegments.lastSyncedEntries(disk))
        .extracting(entry -> entry.end().number())
        .containsExactly(3L);
  }

  @Test
  void aBatchWithEventsIsNotReportedAsSyncedWhileItsMarkCannotBeWritten() {
    begin();
    disk.lose(SyncedMark.PATH);
    disk.failToOpen(SyncedMark.PATH::equals);
    var synced = new AtomicBoolean();

    log().append(0, new LaneEntry(LaneEntry.header(0, 0, 0).raw(new byte[40]).toBytes()));
    requireNonNull(journal).sync(() -> synced.set(true));
    world.runFor(3 * SECOND);
    assertThat(synced).isFalse();

    disk.failToOpen(path -> false);
    assertThat(world.runUntil(synced::get, SECOND)).isTrue();
  }

  @Test
  void noDamagedByteOfTheMarkHidesWhatACutJournalHasLost() throws IOException {
    SimulatedDisk cut = cutOffTheLastEntry();
    for (long position = 0; position < 60; position++) {
      machine.crash();
      disk.rollBackTo(cut);
      disk.corrupt(SyncedMark.PATH, Math.min(position, cut.size(SyncedMark.PATH) - 1));

      machine.start();

      if (!log().standing().isBlank()) {
        assertThat(log().setAside().endBeforeDamage(heard -> true))
            .as("with damage at byte %d", position)
            .contains(new TermEnd(2, 0));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutJournalCountsAsALostDiskIfNoCopyOfItsMarkSaysWhatItHad(boolean keepsPlace)
      throws IOException {
    cutOffTheLastEntry();
    for (long copy = 0; copy < disk.size(SyncedMark.PATH); copy += 2048) {
      disk.corrupt(SyncedMark.PATH, copy + SyncedMark.BYTES + 2);
      if (!keepsPlace) {
        disk.corrupt(SyncedMark.PATH, copy);
      }
    }

    assertStartFinds(FolderFinding.NO_MARK);
  }

  @Test
  void theMarkOfManyLanesKeepsItsSecondCopy() throws IOException {
    begin();
    Map<Integer, TermEnd> ends = new TreeMap<>();
    Disk.File file = disk.open(SyncedMark.PATH);
    for (int lane = 0; lane < 1_000; lane++) {
      ends.put(lane, new TermEnd(1L << 40, 1L << 40));
      new SyncedMark(2, lane).writeTo(file, ends, lane % 100 == 0);
    }
    file.sync();
    disk.corrupt(SyncedMark.PATH, 0);
    disk.corrupt(SyncedMark.PATH, 30);

    assertThat(SyncedMark.readEnds(disk).byLane()).hasSizeGreaterThan(900);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "512, 1", "0, 512", "512, 512"})
  void damageToTheOuterMarkHidesNoSnapshot(int from, int bytes) {
    SimulatedDisk device = disk.addMarkDevice();
    for (int round = 0; round < 2; round++) {
      begin();
      if (round == 1) {
        saveAnEntry();
      }
      revertOneEntry();
      String mark = device.paths().get(0);
      IntStream.range(from, from + bytes).forEach(position -> device.corrupt(mark, position));
      machine.start();
      assertThat(log().standing().isBlank()).isTrue();
      machine.crash();
    }
  }

  /** Returns the stopped folder, whose journal lacks entry 2. */
  private SimulatedDisk cutOffTheLastEntry() throws IOException {
    begin();
    long end = JournalReplay.read(disk, JournalSegment.SecondCopy.NONE).end().offset();
    saveAnEntry();
    machine.kill();
    disk.open(JournalSegment.path(1)).truncate(end + 16);
    disk.open(JournalSegment.path(1)).sync();
    return disk.snapshot();
  }

  private void overwrite(SimulatedDisk backup, String path) throws IOException {
    byte[] bytes = new byte[(int) backup.size(path)];
    backup.open(path).read(0, bytes, 0, bytes.length);
    disk.open(path).truncate(0);
    disk.open(path).write(0, bytes, 0, bytes.length);
    disk.open(path).sync();
  }

  @Test
  void aPowerCutInAWriteOfTheOuterMarkHidesNoEarlierEntry() {
    SimulatedDisk device = disk.addMarkDevice();
    for (int round = 0; round < 40; round++) {
      begin();
      SimulatedDisk snapshot = disk.snapshot();
      saveAnEntry();
      device.cutPowerAtChange(2);
      saveAnEntry();
      assertThat(machine.isUp()).isFalse();
      disk.rollBackTo(snapshot);
      assertStartFinds(FolderFinding.OLD_COPY);
    }
  }

  /** The snapshot's journal is longer than the one that followed it. */
  @Test
  void aSnapshotFromBeforeTheFolderWasEmptiedIsNoticed() {
    disk.addMarkDevice();
    begin();
    saveAnEntry();
    SimulatedDisk snapshot = disk.snapshot();
    machine.crash();
    disk.wipe();
    begin();
    machine.crash();
    disk.rollBackTo(snapshot);

    assertStartFinds(FolderFinding.NO_MARK);
  }

  @Test
  void startsWhileTheVolumeIsNotMountedLeaveItsMarkAlone() {
    disk.addMarkDevice();
    begin();
    SimulatedDisk snapshot = disk.snapshot();
    saveAnEntry();
    machine.crash();

    startEmptyAndThenMount(disk.snapshot());
    assertStartFinds(FolderFinding.NONE);
    startEmptyAndThenMount(snapshot);
    assertStartFinds(FolderFinding.OLD_COPY);
  }

  @ParameterizedTest
  @CsvSource({"waits, NONE", "catches up, NO_MARK", "takes an entry, NO_MARK"})
  void aStartOnABackupLeavesTheOriginalsMarkAloneWhileItOnlyWaits(
      String backupDoes, FolderFinding finding) {
    disk.addMarkDevice();
    begin();
    SimulatedDisk backup = disk.snapshot();
    saveAnEntry();
    machine.crash();
    SimulatedDisk original = disk.snapshot();
    disk.restoreFiles(backup);
    for (int start = 0; start < 2; start++) {
      assertStartFinds(FolderFinding.OLD_COPY);
      world.runFor(11 * SECOND);
    }
    switch (backupDoes) {
      case "catches up" -> log().setStanding(Standing.CURRENT);
      case "takes an entry" -> saveAnEntry();
      default -> {}
    }
    world.runFor(SECOND);

    machine.crash();
    disk.rollBackTo(original);

    assertStartFinds(finding);
  }

  @Test
  void aSnapshotFromBetweenAnAdoptionAndTheFirstStartWithAMarkDirIsNoticed() throws IOException {
    begin();
    move();
    disk.addMarkDevice();
    assertThat(FolderCheck.adopt(disk, false)).isEmpty();
    SimulatedDisk snapshot = disk.snapshot();
    begin();

    machine.crash();
    disk.rollBackTo(snapshot);

    assertStartFinds(FolderFinding.NO_MARK);
  }

  @Test
  void aMarkThatIsMissingOrOverwrittenCountsAsALostDisk() throws IOException {
    begin();
    machine.crash();
    disk.lose(SyncedMark.PATH);
    assertStartFinds(FolderFinding.NO_MARK);
    assertStartFinds(FolderFinding.NO_MARK);

    begin();
    machine.crash();
    byte[] garbage = new byte[512];
    Arrays.fill(garbage, (byte) 85);
    disk.open(SyncedMark.PATH).write(0, garbage, 0, garbage.length);
    disk.open(SyncedMark.PATH).sync();
    assertStartFinds(FolderFinding.NO_MARK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoppedCopyIsAdoptedOnceAndItsOwnCopiesAreNot(boolean hasRunAsACopy) throws IOException {
    disk.addMarkDevice();
    begin();
    move();
    disk.addMarkDevice().wipe();
    if (hasRunAsACopy) {
      assertStartFinds(FolderFinding.COPY);
      world.runFor(SECOND);
      machine.crash();
    }

    assertThat(FolderCheck.adopt(disk, false)).isEmpty();
    assertThat(FolderCheck.adopt(disk, false)).isPresent();
    SimulatedDisk adopted = disk.snapshot();
    machine.start();
    assertThat(log().standing()).isEqualTo(Standing.CURRENT);
    world.runFor(SECOND);
    assertStartFinds(FolderFinding.NONE);

    machine.crash();
    disk.restoreFiles(adopted);
    disk.addMarkDevice().wipe();
    assertStartFinds(FolderFinding.COPY);
  }

  @Test
  void aFolderThatNeverHadASealIsCurrentUnlessItsMarkWasBackdated() {
    begin();
    machine.crash();
    disk.lose("lanes/seal");
    SimulatedDisk unsealed = disk.snapshot();
    assertStartFinds(FolderFinding.NONE);

    machine.crash();
    disk.restoreFiles(unsealed);
    assertStartFinds(FolderFinding.COPY);
  }

  @ParameterizedTest
  @CsvSource({"3600, NONE", "0, NONE", "-60, COPY"})
  void aFolderOfFormat8IsACopyIfItWasMadeAfterItsLastEntry(long laterSeconds, FolderFinding finding)
      throws IOException {
    disk.open("lanes/format-8").close();
    long madeMicros = disk.times("lanes/format-8").orElseThrow().changedNanos() / 1000;
    begin();
    saveAnEntry(madeMicros + laterSeconds * SECOND - Settings.DEFAULTS.graceMicros());
    machine.crash();
    disk.lose("lanes/seal");

    assertStartFinds(finding);
  }

  /** The note is from a first upgrade, after which an operator may have gone back. */
  @ParameterizedTest
  @ValueSource(longs = {0, 60})
  void aFolderOfFormat8IsACopyOnAMachineWithANoteHoweverLateItsEntries(long laterSeconds)
      throws IOException {
    disk.addNoteDevice();
    disk.addMarkDevice();
    begin();
    long sealedMicros = disk.times("lanes/seal").orElseThrow().changedNanos() / 1000;
    saveAnEntry(sealedMicros + laterSeconds * SECOND);
    machine.crash();
    disk.lose("lanes/seal");

    assertStartFinds(FolderFinding.COPY);
  }

  @Test
  void aCopyStaysBlankIfTheRecordOfThatIsDamaged() {
    begin();
    move();
    machine.start();
    long end = disk.size(JournalSegment.path(1));
    world.runFor(SECOND);
    machine.kill();
    disk.corrupt(JournalSegment.path(1), end + 10);

    machine.start();

    assertThat(requireNonNull(journal).hasSetAsideData()).isTrue();
    assertThat(log().standing()).isEqualTo(Standing.UNPROVEN);
  }

  @Test
  void anOperatorCanSayThatASnapshotIsABackup() throws IOException {
    begin();
    revertOneEntry();

    FolderCheck.declare(disk, FolderFinding.COPY);

    assertStartFinds(FolderFinding.COPY);
  }

  /** Starts the node, which then has caught up in lane 0 and saved an entry. */
  private void begin() {
    machine.start();
    log().setStanding(Standing.CURRENT);
    saveAnEntry();
    world.runFor(SECOND);
  }

  private void saveAnEntry() {
    saveAnEntry(0);
  }

  private void saveAnEntry(long frontierMicros) {
    log()
        .append(
            0, new LaneEntry(LaneEntry.header(frontierMicros, 0, 0).raw(new byte[40]).toBytes()));
    var synced = new AtomicBoolean();
    requireNonNull(journal).sync(() -> synced.set(true));
    world.runUntil(synced::get, SECOND);
  }

  private void startEmptyAndThenMount(SimulatedDisk volume) {
    machine.crash();
    disk.wipe();
    for (int start = 0; start < 2; start++) {
      machine.start();
      world.runFor(11 * SECOND);
      machine.crash();
    }
    disk.rollBackTo(volume);
  }

  private void move() {
    machine.crash();
    disk.restoreFiles(disk.snapshot());
  }

  private void revertOneEntry() {
    SimulatedDisk snapshot = disk.snapshot();
    saveAnEntry();
    machine.crash();
    disk.rollBackTo(snapshot);
  }

  private void cutPowerAt(int change) {
    machine.crash();
    disk.cutPowerAtChange(change);
    machine.start();
    assertThat(world.runUntil(() -> !machine.isUp(), 60 * SECOND)).isTrue();
  }

  private void assertStartFinds(FolderFinding finding) {
    machine.crash();
    machine.start();
    assertThat(requireNonNull(guard).finding()).isEqualTo(finding);
    assertThat(log().standing()).isEqualTo(finding.standing);
  }

  private LaneLog log() {
    return requireNonNull(journal).log(0);
  }
}
