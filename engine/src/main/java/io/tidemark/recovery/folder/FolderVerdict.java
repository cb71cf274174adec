package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.lane.store.HeldFile;
import io.tidemark.lane.store.JournalAppender;
import io.tidemark.lane.store.JournalReplay;
import io.tidemark.lane.store.JournalWatch;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.SyncedMark;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one start has found of its folder. It is saved in the seal before the journal opens, since
 * writing destroys the evidence.
 */
final class FolderVerdict implements JournalWatch {
  private final Host host;
  private final JournalReplay replay;
  private final EndedIdentities ended;
  private final Seal seal;
  private @Nullable FolderGuard guard;

  /** It blocks, and needs room only if it has news. */
  FolderVerdict(Host host, JournalReplay replay, EndedIdentities ended) throws IOException {
    this.ended = ended;
    this.host = host;
    this.replay = replay;
    seal = judge(host, replay);
  }

  private static Seal judge(Host host, JournalReplay replay) throws IOException {
    Disk disk = host.disk();
    Optional<Seal> found = Seal.read(disk);
    Seal seal = found.orElse(Seal.NONE);
    Seal.Facts old = seal.facts();
    FolderFinding news = FolderCheck.examine(disk, host.layout().settings(), found, replay);
    if (replay.damaged() && host.layout().cluster().replicas() == 1) {
      // A backup of a running node often looks damaged. Only an accepted loss lets it go on.
      if (!old.finding().orWorse(news).countsAsLost()) {
        throw replay.lacksOtherCopies();
      }
      news = news.orWorse(FolderFinding.OLD_COPY);
    }
    Optional<Disk> markFolder = OuterFolders.of(disk).marks();
    // A folder that was declared a backup still names the mark of its original.
    boolean isNewlyLost =
        news.countsAsLost() || (old.finding().countsAsLost() && !old.isInJournal());
    if (isNewlyLost) {
      // Programs that copy sync nothing, and the next start would no longer see that it was copied.
      disk.syncAll();
    }
    boolean keepsMark = old.hasOuterMark() && markFolder.isPresent() && !isNewlyLost;
    boolean beginsMark = markFolder.isPresent() && !keepsMark;
    var facts =
        new Seal.Facts(
            old.finding().orWorse(news),
            // Damage may have taken the records of the standings.
            old.isInJournal() && !news.countsAsLost() && !replay.damaged(),
            // What a killed process wrote last is not synced yet.
            news.countsAsLost() || replay.damaged() ? SyncedMark.START : old.synced(),
            news == FolderFinding.SET_ASIDE_REMOVED ? List.of() : old.neededFiles(),
            beginsMark ? host.random().nextLong() : old.markId(),
            keepsMark);
    if (beginsMark
        && !old.finding().orWorse(news).countsAsLost()
        && replay.end().isBeyond(SyncedMark.START)) {
      // After a crash, a mark under the former id would pass for that of another folder.
      OuterMark.deleteAll(markFolder.get());
    }
    try {
      seal = seal.renew(disk, facts);
    } catch (DiskUnavailableException e) {
      if (!facts.equals(old)) {
        throw e;
      }
    }
    if (news.countsAsLost() || SyncedMark.isLost(disk)) {
      SyncedMark.rewrite(disk);
    }
    return seal;
  }

  @Override
  public Optional<Witness> beginWitness() throws IOException {
    Optional<Disk> markFolder = OuterFolders.of(host.disk()).marks();
    if (markFolder.isEmpty()) {
      return Optional.empty();
    }
    // A damaged segment has not been synced by this start, and its own mark says how far it was.
    SyncedMark synced = replay.damaged() ? SyncedMark.read(host.disk()) : replay.end();
    return Optional.of(OuterMark.begin(markFolder.get(), seal.facts().markId(), synced, ended));
  }

  @Override
  public Listener applyTo(
      Map<Integer, LaneLog> logs, JournalAppender appender, HeldFile clusterFile)
      throws IOException {
    guard = new FolderGuard(host, seal, ended, clusterFile, appender, logs);
    return guard;
  }

  FolderGuard guard() {
    return Objects.requireNonNull(guard, "No journal has opened with this verdict.");
  }
}
