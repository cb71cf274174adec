package io.tidemark.recovery.folder;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.lane.store.HeldFile;
import io.tidemark.lane.store.JournalAppender;
import io.tidemark.lane.store.JournalWatch;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.QuarantinedSegments;
import io.tidemark.lane.store.Standing;
import io.tidemark.lane.store.SyncedMark;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on what {@link FolderCheck} finds at a start, and keeps the folder's {@link Seal} fresh from
 * then on. It belongs to the node's loop.
 *
 * <p>A finding makes each lane's log blank, and deletes nothing. It ends when the node has caught
 * up in all the lanes that it holds, or when an operator adopts the folder.
 */
public final class FolderGuard implements JournalWatch.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(FolderGuard.class);

  private static final long RENEW_PERIOD_MICROS = Timing.GIVE_UP_MICROS;

  private final Host host;
  private final HeldFile clusterFile;
  private final JournalAppender appender;
  private final Map<Integer, LaneLog> logs;
  private final Worker worker;
  private final OuterFolders outer;
  private final EndedIdentities ended;
  private final List<String> damagedPaths;
  private final Map<Integer, Long> lastAtStart = new TreeMap<>();
  private final List<Runnable> awaitingSeal = new ArrayList<>();
  private final boolean isNewlyLost;
  private Seal seal;
  private FolderFinding finding;
  private long renewedAtMicros;
  private boolean renewing;

  /** Whether the {@link SealNote} follows the seals. It does once the node is a current holder. */
  private boolean isNoted;

  /** Empty with a {@code mark_dir}, which says the same. */
  private final Optional<JournalNote> journalNote;

  private final JournalNote journalNoteInMemory;

  private SyncedMark notedUpTo = SyncedMark.START;
  private boolean isNoting;
  private boolean hasNotedCatchingUp;
  private boolean hasWarnedOfNote;
  private boolean hasAgreedTime;
  private LongSupplier passedMicros = () -> Micros.BEGINNING;

  /**
   * Blocks.
   *
   * @param seal as the {@link FolderVerdict} has left it
   * @param appender has begun the {@link OuterMark}, if there is one
   * @param logs the journal's own map, which gains lanes as they come
   */
  FolderGuard(
      Host host,
      Seal seal,
      EndedIdentities ended,
      HeldFile clusterFile,
      JournalAppender appender,
      Map<Integer, LaneLog> logs)
      throws IOException {
    this.host = host;
    this.seal = seal;
    this.ended = ended;
    this.clusterFile = clusterFile;
    this.appender = appender;
    this.logs = logs;
    worker = host.worker("seal", host.loop());
    outer = OuterFolders.of(host.disk());
    journalNote =
        outer
            .notes()
            .filter(any -> host.disk().markFolder().isEmpty())
            .map(folder -> new JournalNote(() -> Optional.of(folder)));
    journalNoteInMemory = new JournalNote(() -> outer.notesInMemory(true));
    damagedPaths = QuarantinedSegments.damagedPaths(host.disk());
    finding = seal.facts().finding();
    isNewlyLost = finding.countsAsLost() && !seal.facts().isInJournal();
    logs.forEach((lane, log) -> lastAtStart.put(lane, log.last()));
    renewedAtMicros = host.loop().nowMicros();
    Seal.Facts old = seal.facts();
    // A checkpoint is about to leave those files as the only trace of the damage.
    List<String> needed = appender.needsCheckpoint() ? damagedPaths : old.neededFiles();
    boolean hasOuterMark = host.disk().markFolder().isPresent();
    var facts =
        new Seal.Facts(
            finding, old.isInJournal(), old.synced(), needed, old.markId(), hasOuterMark);
    if (!facts.equals(old)) {
      this.seal = seal.renew(host.disk(), facts);
    }
    if (finding == FolderFinding.ADOPTED) {
      change(Standing.UNPROVEN, Standing.CURRENT);
    } else if (finding.countsAsLost()) {
      LOG.warn(
          "{}: {}. It counts as an emptied disk until it has caught up, and nothing is deleted.",
          host.layout().cluster().name(host.self()),
          finding.words());
      if (!seal.facts().isInJournal()) {
        change(Standing.UNPROVEN, finding.standing);
        change(Standing.CURRENT, finding.standing);
      }
    }
    if (finding == FolderFinding.NONE && CaughtUpNote.exists(outer)) {
      logs.values().forEach(LaneLog::noteCaughtUp);
    }
    isNoted = holdsEntries();
    if (isNoted) {
      note(this.seal).ifPresent(this::warnOfNote);
    }
  }

  /** Takes a time that has surely passed, or {@code BEGINNING} while the clock is not trusted. */
  public void takeTrustedTime(LongSupplier passedMicros) {
    this.passedMicros = passedMicros;
  }

  /** Whether it is this start that has found the folder to count as an emptied disk. */
  public boolean isNewlyLost() {
    return isNewlyLost;
  }

  /** Why the node counts as one whose disk was emptied, if it does. */
  public FolderFinding finding() {
    return finding;
  }

  /**
   * Takes an operator's word that the folder was only moved. Calls back once that is durable.
   *
   * @throws IllegalStateException unless the finding is adoptable
   */
  public void adopt(Runnable done) {
    if (!finding.isAdoptable()) {
      throw new IllegalStateException("A folder can't be adopted with the finding " + finding);
    }
    change(Standing.UNPROVEN, Standing.CURRENT);
    finding = FolderFinding.NONE;
    awaitingSeal.add(done);
    review();
  }

  @Override
  public void noteOnceSynced(int lane, long number) {
    if (finding.isAdoptable() && number > lastAtStart.getOrDefault(lane, 0L)) {
      finding = FolderFinding.OLD_COPY;
      change(Standing.UNPROVEN, Standing.OUTDATED);
      review();
    }
  }

  @Override
  public void onBatchSynced() {
    noteSyncedEvents();
  }

  private void noteSyncedEvents() {
    SyncedMark synced = appender.eventsSyncedUpTo();
    if (journalNote.isPresent() && isNoted && !isNoting && synced.isBeyond(notedUpTo)) {
      isNoting = true;
      notedUpTo = synced;
      Seal present = seal;
      worker.submit(
          () -> noteJournal(present, synced),
          unnoted -> {
            unnoted.ifPresent(this::warnOfNote);
            isNoting = false;
            noteSyncedEvents();
          });
    }
  }

  /** Renews the seal if it is old, or says what is no longer so. */
  @Override
  public void review() {
    if (finding != FolderFinding.NONE
        && logs.values().stream()
            .noneMatch(log -> log.isHeldHere() && log.standing().isDistrusted())) {
      // A word about some later move must not vouch for the lanes that it no longer holds.
      change(Standing.UNPROVEN, Standing.OUTDATED);
      finding = FolderFinding.NONE;
    }
    if (renewing) {
      return;
    }
    Seal.Facts saved = seal.facts();
    boolean isTrue =
        saved.finding() == finding
            && saved.isInJournal()
            && (isNoted || !holdsEntries())
            && saved.neededFiles().equals(neededFiles());
    if (isTrue) {
      List<Runnable> waiting = List.copyOf(awaitingSeal);
      awaitingSeal.clear();
      waiting.forEach(Runnable::run);
    }
    if (!isTrue || isRenewalDue()) {
      renewing = true;
      FolderFinding now = finding;
      List<String> needed = neededFiles();
      appender.sync(() -> renew(now, needed, false));
    }
  }

  /**
   * The journal has synced all from which the first two follow.
   *
   * @param isMended whether a checkpoint has replaced the segment since the seal was overwritten
   */
  private void renew(FolderFinding now, List<String> needed, boolean isMended) {
    Seal last = seal;
    Seal.Facts old = last.facts();
    var facts =
        new Seal.Facts(now, true, appender.syncedUpTo(), needed, old.markId(), old.hasOuterMark());
    boolean isHolder = holdsEntries();
    SyncedMark proven = isHolder && now == FolderFinding.NONE ? facts.synced() : SyncedMark.START;
    long leastSerial = isHolder ? SealNote.leastSerial(agreedMicros()) : 0;
    hasAgreedTime |= leastSerial > 0;
    boolean notesCatchingUp = mayNoteCatchingUp();
    hasNotedCatchingUp |= notesCatchingUp;
    worker.attempt(
        () -> {
          clusterFile.requireFolder();
          if (last.isOverwritten(host.disk(), proven) && !isMended) {
            return (Runnable)
                () ->
                    appender.replace(
                        "may have been overwritten with a backup", () -> renew(now, needed, true));
          }
          Seal renewed = last.renew(host.disk(), facts, leastSerial);
          Optional<String> unnoted = isHolder ? note(renewed) : Optional.empty();
          if (notesCatchingUp) {
            CaughtUpNote.write(outer);
          }
          return () -> {
            unnoted.ifPresent(this::warnOfNote);
            isNoted |= isHolder;
            seal = renewed;
            // Events that were synced meanwhile are noted under the seal before.
            notedUpTo = facts.synced();
            noteSyncedEvents();
            endRenewal();
            review();
          };
        },
        Runnable::run,
        error -> endRenewal());
  }

  /** A new folder's first seals may come before it knows the time. */
  private boolean isRenewalDue() {
    long ageMicros = host.loop().nowMicros() - renewedAtMicros;
    return ageMicros >= RENEW_PERIOD_MICROS
        || (!hasNotedCatchingUp && mayNoteCatchingUp())
        || (!hasAgreedTime && holdsEntries() && SealNote.leastSerial(agreedMicros()) > 0);
  }

  private boolean mayNoteCatchingUp() {
    return journalNote.isPresent()
        && finding == FolderFinding.NONE
        && holdsEntries()
        && logs.values().stream().filter(LaneLog::isHeldHere).allMatch(LaneLog::hasCaughtUp);
  }

  /** A node whose clock is not trusted still learns the time from committed frontiers. */
  private long agreedMicros() {
    return logs.values().stream()
        .mapToLong(log -> log.frontierAt(log.committed()))
        .filter(micros -> micros < Micros.NEVER)
        .reduce(passedMicros.getAsLong(), Math::max);
  }

  /** Blocks. It makes the journal's note too, since making a file takes longer than a receipt. */
  private Optional<String> note(Seal durable) {
    return SealNote.write(outer, durable)
        .or(() -> noteJournal(durable, durable.facts().synced()))
        .or(ended::note);
  }

  /** Blocks. Memory comes first, since no disk can hold that up. */
  private Optional<String> noteJournal(Seal present, SyncedMark synced) {
    journalNote.ifPresent(any -> journalNoteInMemory.write(present, synced));
    return journalNote.flatMap(note -> note.write(present, synced));
  }

  private void endRenewal() {
    renewedAtMicros = host.loop().nowMicros();
    renewing = false;
  }

  private boolean holdsEntries() {
    return logs.values().stream()
        .anyMatch(log -> log.standing() == Standing.CURRENT && log.last() > 0);
  }

  private void warnOfNote(String why) {
    if (!hasWarnedOfNote) {
      hasWarnedOfNote = true;
      LOG.warn(
          "{}: Can't note its seal outside its data folder, so an older folder in that place may pass for current. See TIDEMARK_NOTE_DIR in docs/reference/copied-folders.md. {}",
          host.layout().cluster().name(host.self()),
          why);
    }
  }

  private List<String> neededFiles() {
    return !damagedPaths.isEmpty()
            && logs.values().stream().anyMatch(log -> log.needsDamagedFiles())
        ? damagedPaths
        : List.of();
  }

  private void change(Standing from, Standing to) {
    for (LaneLog log : logs.values()) {
      if (log.standing() == from && from != to) {
        log.setStanding(to);
      }
    }
  }
}
