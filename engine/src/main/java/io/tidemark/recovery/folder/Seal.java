package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.StateFile;
import io.tidemark.lane.store.JournalSegment;
import io.tidemark.lane.store.SyncedMark;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Ties a data folder to the place where it was written. The file {@code lanes/seal} holds the ctime
 * of an empty file, {@code lanes/seal-SERIAL}, and no program that copies files can give them their
 * old ctime. Each new seal has a new empty file, so even a restore that skips unchanged files must
 * make the old one again. {@link DriveStamps} tie it to its drives too. Its calls block.
 */
record Seal(long serial, long changedNanos, Seal.Facts facts) {
  private static final String STAMP = "seal-";
  private static final StateFile<Seal> FILE =
      new StateFile<>(
          JournalSegment.FOLDER + "/seal", Format.SEAL_FILE, Seal::decode, Seal::encode);

  /** What a folder has before its first seal. */
  static final Seal NONE =
      new Seal(0, 0, new Facts(FolderFinding.NONE, true, SyncedMark.START, List.of(), 0, false));

  /**
   * What the next start needs in order to judge the folder.
   *
   * @param finding it stays until the node has caught up in the lanes that it holds
   * @param isInJournal whether the lanes' saved {@link Standing}s follow the finding already
   * @param synced the journal had been synced this far
   * @param neededFiles the {@code *.damaged} files that may show entries which a log still lacks
   * @param markId names the folder's {@link OuterMark}, or is 0 if it never had one
   * @param hasOuterMark whether that mark is being kept
   */
  record Facts(
      FolderFinding finding,
      boolean isInJournal,
      SyncedMark synced,
      List<String> neededFiles,
      long markId,
      boolean hasOuterMark) {
    /** With a finding that the next start has to apply to the journal. */
    Facts with(FolderFinding newer) {
      return new Facts(newer, false, synced, neededFiles, markId, hasOuterMark);
    }

    /** The next start begins a new {@link OuterMark}. */
    Facts adopted() {
      return new Facts(FolderFinding.ADOPTED, false, synced, neededFiles, markId, false);
    }

    /** Whether an operator has seen this journal, or a node that kept a seal has written it. */
    boolean vouchesForJournal() {
      return finding == FolderFinding.ADOPTED || synced.isBeyond(SyncedMark.START);
    }
  }

  /** Empty if the folder has had a seal, and that is damaged or missing. */
  static Optional<Seal> read(Disk disk) throws IOException {
    Optional<Seal> found = FILE.read(disk);
    // A crash during the first sealing leaves the first empty file.
    boolean neverSealed =
        found.isEmpty()
            && !disk.exists(FILE.path())
            && stamps(disk.list(JournalSegment.FOLDER)).stream().allMatch(stampPath(1)::equals);
    return neverSealed ? Optional.of(NONE) : found;
  }

  boolean isBroken(Disk disk) throws IOException {
    return serial > 0
        && (disk.times(stampPath(serial)).filter(t -> t.changedNanos() == changedNanos).isEmpty()
            || DriveStamps.areOfOtherDrives(disk));
  }

  /**
   * For a running node, before it renews this seal. A backup that was copied over its files has
   * brought a broken seal, and a new one would hide that. In a job, the exception halts the node.
   *
   * @param proven how far this node has synced entries as a current holder
   * @return whether that is an earlier backup of this same folder, which the node can mend
   */
  boolean isOverwritten(Disk disk, SyncedMark proven) throws IOException {
    try {
      // A renewal that failed at its end has left another seal too, but not a broken one.
      Seal found = FILE.read(disk).orElse(this);
      boolean isOutdated = found.serial < serial && proven.isBeyond(found.facts.synced);
      boolean isOverwritten = !found.equals(this) && found.isBroken(disk);
      if (isOverwritten && !isOutdated) {
        throw new IOException(
            "%s was overwritten while the node ran, so its folder counts as a copy. Start the node again once all files are in place."
                .formatted(FILE.path()));
      }
      return isOverwritten;
    } catch (DiskUnavailableException e) {
      // That shows no copy, and only a renewal gets rid of a bad sector.
      return false;
    }
  }

  /**
   * Writes the seal that follows this one. A crash leaves one of the two, and it may be repeated.
   * Its serial is beyond the {@link SealNote}, so a folder must be judged before this.
   */
  Seal renew(Disk disk, Facts newer) throws IOException {
    return renew(disk, newer, 0);
  }

  /** The same, with a serial of at least that much. */
  Seal renew(Disk disk, Facts newer, long leastSerial) throws IOException {
    long noted = SealNote.read(OuterFolders.of(disk));
    // The first serial is always 1, by which a folder that has never been sealed is known.
    Seal last = serial == 0 && Math.max(noted, leastSerial) > 0 ? write(disk, 1, newer) : this;
    return write(disk, Math.max(leastSerial, Math.max(last.serial, noted) + 1), newer);
  }

  private static Seal write(Disk disk, long serial, Facts facts) throws IOException {
    String stamp = stampPath(serial);
    disk.open(stamp).close();
    long changed = disk.times(stamp).map(Disk.FileTimes::changedNanos).orElse(0L);
    Seal next = new Seal(serial, changed, facts);
    FILE.write(disk, next);
    List<String> names = disk.list(JournalSegment.FOLDER);
    for (String other : stamps(names)) {
      if (!other.equals(stamp)) {
        disk.delete(other);
      }
    }
    DriveStamps.renew(disk, names);
    return next;
  }

  private static String stampPath(long serial) {
    return JournalSegment.FOLDER + "/" + STAMP + serial;
  }

  private static List<String> stamps(List<String> names) {
    return names.stream()
        .filter(name -> name.startsWith(STAMP))
        .map(name -> JournalSegment.FOLDER + "/" + name)
        .toList();
  }

  private void encode(WireWriter out) {
    out.varint(serial).int64(changedNanos).varint(facts.finding.ordinal()).bool(facts.isInJournal);
    out.int64(facts.synced.segment()).int64(facts.synced.offset());
    out.list(facts.neededFiles, WireWriter::string).int64(facts.markId).bool(facts.hasOuterMark);
  }

  private static Seal decode(WireReader in) {
    return new Seal(
        in.varint(),
        in.int64(),
        new Facts(
            in.oneOf(FolderFinding.values()),
            in.bool(),
            new SyncedMark(in.int64(), in.int64()),
            in.list(WireReader::string),
            in.int64(),
            in.bool()));
  }
}
