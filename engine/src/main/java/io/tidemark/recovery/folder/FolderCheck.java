package io.tidemark.recovery.folder;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.lane.store.FolderFormat;
import io.tidemark.lane.store.JournalReplay;
import io.tidemark.lane.store.QuarantinedSegments;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.lane.store.SyncedMark;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Judges whether the data folder of a stopped node is the one that the node last wrote. Its calls
 * block.
 *
 * <pre>
 * what it sees                                                     finding
 * a *.damaged file that the seal names is gone                     SET_ASIDE_REMOVED
 * a sound journal ends before its seal, mark_dir or the note says  OLD_COPY
 * the machine has noted a later seal, or that the identity is over SUPERSEDED
 * the seal is broken, or a program has set the mark's mtime back   COPY
 * a folder of format 8 was made after its newest entry             COPY
 * a folder of format 8 has no entry from after the machine's note  COPY
 * a damaged journal and its own mark end before mark_dir's         COPY
 * the mark is missing or overwritten, here or in mark_dir          NO_MARK
 * the journal is damaged, and its mark has lost the lanes' ends   NO_MARK
 * </pre>
 */
public final class FolderCheck {
  /** A write sets both times of a file, though not on every file system to the same instant. */
  private static final long SAME_TIME_NANOS = 10_000_000;

  private FolderCheck() {}

  /**
   * Takes an operator's word that the folder of a stopped node was only moved. The caller must have
   * locked it.
   *
   * @param dryRun whether it only says what would happen
   * @return why that is refused, if it is. Nothing has changed then
   */
  public static Optional<String> adopt(Disk disk, boolean dryRun) throws IOException {
    Optional<SavedCluster> saved = SavedCluster.readBeforeStart(disk);
    if (saved.isEmpty()) {
      return Optional.of("Its data folder is empty, or does not say whose it is.");
    }
    Seal seal = Seal.read(disk).orElse(Seal.NONE);
    JournalReplay replay = JournalReplay.readAlone(disk);
    Optional<String> refusal = refusalToAdopt(nextFinding(disk, saved.get(), replay));
    if (refusal.isEmpty() && !dryRun) {
      // The program that has moved it has synced nothing.
      disk.syncAll();
      FolderFormat.mark(disk);
      Optional<Disk> markFolder = OuterFolders.of(disk).marks();
      if (markFolder.isPresent()) {
        OuterMark.deleteAll(markFolder.get());
      }
      seal.renew(disk, seal.facts().adopted());
      SyncedMark.rewrite(disk);
    }
    return refusal;
  }

  /** Empty if the folder is empty, or does not say whose it is. */
  public static Optional<FolderReport> report(Disk disk) throws IOException {
    Optional<SavedCluster> saved = SavedCluster.readBeforeStart(disk);
    if (saved.isEmpty()) {
      return Optional.empty();
    }
    JournalReplay replay = JournalReplay.readAlone(disk);
    long madeNanos = disk.times(SavedCluster.PATH).map(Disk.FileTimes::changedNanos).orElse(0L);
    return Optional.of(
        new FolderReport(
            nextFinding(disk, saved.get(), replay),
            replay.lastFrontierMicros().orElse(Micros.BEGINNING),
            madeNanos + "/" + serial(disk).orElse(0)));
  }

  /** Whether a start would find a folder that its node last wrote, with a sound journal. */
  public static boolean looksCurrent(Disk disk) throws IOException {
    Optional<SavedCluster> saved = SavedCluster.readBeforeStart(disk);
    if (saved.isEmpty() || QuarantinedSegments.exists(disk)) {
      return false;
    }
    JournalReplay replay = JournalReplay.readAlone(disk);
    return !replay.damaged()
        && replay.hasCurrentEntries()
        && !nextFinding(disk, saved.get(), replay).countsAsLost();
  }

  private static FolderFinding nextFinding(Disk disk, SavedCluster saved, JournalReplay replay)
      throws IOException {
    Optional<Seal> seal = Seal.read(disk);
    return examine(disk, saved.cluster().settings(), seal, replay)
        .orWorse(seal.orElse(Seal.NONE).facts().finding());
  }

  /**
   * Takes an operator's word that the folder of a stopped node is not current, which a block
   * snapshot does not show. The caller must have locked it.
   */
  public static void declare(Disk disk, FolderFinding finding) throws IOException {
    if (SavedCluster.readBeforeStart(disk).isPresent()) {
      Seal seal = Seal.read(disk).orElse(Seal.NONE);
      FolderFormat.mark(disk);
      seal.renew(disk, seal.facts().with(seal.facts().finding().orWorse(finding)));
    }
  }

  /** How often the folder has been sealed, if its seal does not show it to be a copy. */
  public static OptionalLong serialIfOriginal(Disk disk) throws IOException {
    Seal seal = Seal.read(disk).orElse(Seal.NONE);
    return seal.serial() == 0 || seal.isBroken(disk) || seal.facts().finding().countsAsLost()
        ? OptionalLong.empty()
        : OptionalLong.of(seal.serial());
  }

  /** How often the folder has been sealed, here or before it was copied, if that is known. */
  public static OptionalLong serial(Disk disk) throws IOException {
    return Seal.read(disk).stream().mapToLong(Seal::serial).findFirst();
  }

  /** Why no operator can vouch for a folder with that finding, if none can. */
  public static Optional<String> refusalToAdopt(FolderFinding finding) {
    if (finding.isAdoptable()) {
      return Optional.empty();
    }
    return Optional.of(
        finding.countsAsLost()
            ? finding.words() + ". So the folder was not only moved."
            : "Its data folder is no copy, or the node has caught up or been adopted since.");
  }

  /**
   * What is new since the folder was sealed. It changes nothing.
   *
   * @param seal as {@link Seal#read} gave it
   */
  static FolderFinding examine(
      Disk disk, Settings settings, Optional<Seal> seal, JournalReplay replay) throws IOException {
    Seal.Facts facts = seal.orElse(Seal.NONE).facts();
    if (!QuarantinedSegments.damagedPaths(disk).containsAll(facts.neededFiles())) {
      return FolderFinding.SET_ASIDE_REMOVED;
    }
    Optional<Disk> markFolder = OuterFolders.of(disk).marks();
    Optional<SyncedMark> outer =
        markFolder.isEmpty() ? Optional.empty() : OuterMark.read(markFolder.get(), facts.markId());
    boolean endsBeforeOuter = outer.isPresent() && outer.get().isBeyond(replay.end());
    SyncedMark known =
        facts.synced().orFurther(JournalNote.read(OuterFolders.of(disk), seal.orElse(Seal.NONE)));
    if (!replay.damaged() && (endsBeforeOuter || known.isBeyond(replay.end()))) {
      return FolderFinding.OLD_COPY;
    }
    boolean hasRecords = replay.hasRecords();
    if (hasRecords && EndedIdentities.include(disk)) {
      return FolderFinding.SUPERSEDED;
    }
    boolean isBehindNote =
        hasRecords
            && seal.isPresent()
            && seal.get().serial() < SealNote.read(OuterFolders.of(disk));
    // Release 926ea8bf notes nothing, so its folder may be the later one all the same. So may one
    // with the first seal, which a crash can leave on the way to a serial beyond the note.
    if (isBehindNote && seal.get().serial() > 1) {
      return FolderFinding.SUPERSEDED;
    }
    if (seal.isEmpty()
        || isBehindNote
        || seal.get().isBroken(disk)
        || (hasRecords && wasBackdated(disk, SyncedMark.PATH))
        || (!facts.vouchesForJournal() && isNewerThanItsEntries(disk, settings, replay))
        || (endsBeforeOuter && outer.get().isBeyond(SyncedMark.readEnds(disk).place()))) {
      return FolderFinding.COPY;
    }
    boolean lacksOuter =
        markFolder.isPresent()
            && (outer.isEmpty()
                ? facts.hasOuterMark() || OuterMark.hasOtherThan(markFolder.get(), facts.markId())
                : facts.hasOuterMark() && OuterMark.hasLostASlot(markFolder.get(), facts.markId()));
    boolean hidesLosses =
        replay.damaged()
            && facts.finding() != FolderFinding.ADOPTED
            && SyncedMark.hasLostEnds(disk);
    return hidesLosses || (hasRecords && (lacksOuter || SyncedMark.isLost(disk)))
        ? FolderFinding.NO_MARK
        : FolderFinding.NONE;
  }

  /**
   * Format 8 has no seal, but its first file never changes. So that is older than the node's last
   * run, unless a program has made it again. A clock that was far ahead then gives a false alarm.
   */
  private static boolean isNewerThanItsEntries(Disk disk, Settings settings, JournalReplay replay)
      throws IOException {
    Optional<Disk.FileTimes> made = disk.times(FolderFormat.PATH_OF_FORMAT_8);
    if (made.isEmpty()) {
      return false;
    }
    long firstFrontierMicros =
        TimeUnit.NANOSECONDS.toMicros(made.get().changedNanos())
            - settings.graceMicros()
            - settings.maxUncertaintyMicros();
    return replay.lastFrontierMicros().orElse(Micros.NEVER) < firstFrontierMicros;
  }

  /** This needs no seal, so it also shows most copies of a folder that has never had one. */
  private static boolean wasBackdated(Disk disk, String path) throws IOException {
    return disk.times(path)
        .filter(times -> Math.abs(times.changedNanos() - times.writtenNanos()) > SAME_TIME_NANOS)
        .isPresent();
  }
}
