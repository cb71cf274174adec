package io.tidemark.recovery.loss;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.History;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.StateSaver;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.host.Worker;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.store.GivenUpEntries;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.LogCut;
import io.tidemark.recovery.folder.OpenFolder;
import io.tidemark.recovery.folder.OuterFolders;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's {@link LossState}, and brings its disk in line with new records. */
public final class LossStore {
  private static final Logger LOG = LoggerFactory.getLogger(LossStore.class);

  private final Host host;
  private final LossRecords records;
  private final StateSaver<LossState> saver;
  private final Worker staging;
  private final boolean isUpgrade;
  private final int laterIdentity;
  private final List<String> dumped;
  private LossState state;
  private LossState saved;

  /**
   * Blocks while it reads the disk. It writes nothing that a folder of format 8 does not ignore.
   */
  public LossStore(Host host) throws IOException {
    this.host = host;
    requireRecordsIfAlone(host);
    state = LossState.savedOn(host.disk(), host.layout().settings());
    saved = state;
    isUpgrade = InheritedLosses.awaitUpgrade(host.disk());
    if (isUpgrade) {
      LossState.FILE.write(host.disk(), state);
    }
    staging = host.worker("salvage", host.loop());
    records = state.records();
    if (records.lastFork().isPresent()) {
      OuterFolders.changeIdentity(host.disk(), records.lastFork().get().identity());
    }
    laterIdentity = SavedIdentity.readLater(host.disk());
    dumped = host.disk().list(OwnerDump.FOLDER);
    saver = new StateSaver<>(host, LossState.FILE, this::onSaved);
  }

  /** Whether a start on that folder must first bring it in line with a record. It blocks. */
  public static boolean awaitsInstall(Disk disk, Settings settings) throws IOException {
    return LossState.savedOn(disk, settings).stage() instanceof LossState.Installing;
  }

  /** Whether that folder takes part in a record that is not yet in force. It blocks. */
  public static boolean awaitsRecord(Disk disk, Settings settings) throws IOException {
    return LossState.savedOn(disk, settings).stage() instanceof LossState.Frozen;
  }

  /** No peer could give them back, and the incomplete windows would pass for final. */
  private static void requireRecordsIfAlone(Host host) throws IOException {
    String path = LossState.FILE.path();
    if (host.layout().cluster().replicas() == 1
        && host.disk().exists(path)
        && LossState.FILE.read(host.disk()).isEmpty()) {
      throw new UnusableFolderException(
          "The file %s is damaged, and no other node knows which windows are incomplete. Put back a copy from after the last accepted loss, or restore the whole folder from a backup."
              .formatted(path));
    }
  }

  /** Those with which this engine has started. */
  public LossRecords records() {
    return records;
  }

  /** The present identity of the cluster that was founded with that one. */
  public int identity(int founding) {
    return laterIdentity != SavedIdentity.NONE ? laterIdentity : founding;
  }

  /** With those that it is about to restart into. */
  int newestCount() {
    return state.records().agreed().size();
  }

  /** Whether the node's lanes and feeds must stand still. */
  public boolean isFrozen() {
    return state.missed().isPresent()
        || !(state.stage() instanceof LossState.Running
            && saved.stage() instanceof LossState.Running);
  }

  /** What this start must do to the lanes' logs while it opens the journal. */
  public List<LogCut> cuts() {
    List<LogCut> cuts = new ArrayList<>();
    if (state.stage() instanceof LossState.Installing installing) {
      long id = records.list().get(records.list().size() - 1).id();
      installing
          .keptByLane()
          .forEach(
              (lane, kept) -> {
                LaneEnding ending = records.lastEnding(lane).orElseThrow();
                cuts.add(
                    ending.cut(
                        kept,
                        isSeated(ending, installing),
                        LossState.stagedPath(id, lane),
                        givenUpFolder(),
                        installing.tookPart()));
              });
    }
    return cuts;
  }

  /** The rest of that work. It blocks, and comes before anything else uses the logs or archives. */
  public void install(OpenFolder folder, History history) throws IOException {
    Journal journal = folder.journal();
    if (isUpgrade) {
      InheritedLosses.setAside(host.disk());
    }
    if (folder.guard().isNewlyLost() && isFrozen()) {
      forgetOwnPart();
    }
    if (!(state.stage() instanceof LossState.Installing installing)) {
      deleteStagedIfRunning();
      if (!isFrozen() && folder.guard().finding().countsAsLost()) {
        catchUpWithRecords(journal);
      }
      return;
    }
    for (int lane : journal.lanes()) {
      if (installing.keptByLane().containsKey(lane)) {
        LaneEnding ending = records.lastEnding(lane).orElseThrow();
        ending.begin(journal.log(lane), isSeated(ending, installing));
      }
    }
    for (int partition : history.numbers(SeriesKind.ARCHIVE)) {
      Catalog archive = history.catalog(SeriesId.archive(partition));
      if (installing.archivesUntilMicros() < Micros.NEVER) {
        archive.requireLoaded();
        archive.saveFrom(installing.archivesUntilMicros(), givenUpFolder());
        archive.truncate(Boundary.ofTime(installing.archivesUntilMicros()));
        archive.noteEnd();
      }
    }
    if (!host.disk().list(givenUpFolder()).isEmpty()) {
      LOG.warn(
          "This disk had entries or windows that the cluster has gone on without. They are kept in {} until you delete it, and 'tidemark audit --given-up FILE' exports their events.",
          givenUpFolder());
    }
    journal.sync(() -> change(state.with(new LossState.Running())));
  }

  /**
   * A backup reads one file after another, so its journal may be from before a record that it has.
   * A log whose chunks were read after the record only lacks the new generation. Any other is cut,
   * by a further start, as if the node had just heard of the record.
   */
  private void catchUpWithRecords(Journal journal) throws IOException {
    Predicate<LaneEnding> isMissed =
        ending ->
            IntStream.of(journal.lanes()).anyMatch(lane -> lane == ending.lane())
                && ending.isAheadOf(journal.log(ending.lane()));
    for (LaneEnding ending : records.endings().toList()) {
      if (isMissed.test(ending) && ending.isPassedBy(journal.log(ending.lane()))) {
        ending.begin(journal.log(ending.lane()), false);
      }
    }
    if (records.endings().anyMatch(isMissed)) {
      LOG.warn(
          "This folder's journal is older than its record of a loss, which is installed again.");
      saveNow(state.with(installing(records, isMissed, false)));
      host.loop().execute(host::restart);
    }
  }

  /**
   * The folder may be a backup from the middle of the steps. The word and the fence in it are out
   * of date then, and its node may have acknowledged later entries.
   */
  private void forgetOwnPart() throws IOException {
    LossState.Stage stage =
        state.stage() instanceof LossState.Installing was
            ? new LossState.Installing(was.keptByLane(), was.archivesUntilMicros(), false)
            : new LossState.Running();
    saveNow(state.with(stage));
  }

  private void saveNow(LossState next) throws IOException {
    LossState.FILE.write(host.disk(), next);
    state = next;
    saved = next;
  }

  private String givenUpFolder() {
    return GivenUpEntries.FOLDER + "/" + records.list().size();
  }

  private boolean isSeated(LaneEnding ending, LossState.Installing installing) {
    return installing.tookPart() && ending.holders().contains(host.self());
  }

  /** Whether it is on its way into other records, and so takes no part in the next. */
  public boolean isInstalling() {
    return state.stage() instanceof LossState.Installing
        || saved.stage() instanceof LossState.Installing;
  }

  Optional<LossState.Frozen> frozen() {
    return state.stage() instanceof LossState.Frozen frozen
        ? Optional.of(frozen)
        : Optional.empty();
  }

  /** As {@link LossState#missed}. The node stands still until it installs a record. */
  Optional<RecordsNotice> missed() {
    return state.missed();
  }

  void noteMissed(RecordsNotice notice) {
    change(new LossState(records, state.stage(), Optional.of(notice)));
  }

  /** Whether a restart would find every change so far. */
  boolean isSaved() {
    return saver.isSaved();
  }

  void freeze(Ballot ballot) {
    if (isInstalling()
        || frozen().filter(old -> Ballot.ORDER.compare(old.ballot(), ballot) > 0).isPresent()) {
      throw new IllegalStateException("A node can't freeze for " + ballot + " in " + state.stage());
    }
    Optional<Ballot.Vote> vote = frozen().flatMap(LossState.Frozen::vote);
    long disk = frozen().map(LossState.Frozen::disk).orElseGet(host.random()::nextLong);
    change(state.with(new LossState.Frozen(disk, ballot, vote)));
  }

  void vote(LossRecord record) {
    LossState.Frozen was = frozen().orElseThrow();
    var vote = Optional.of(new Ballot.Vote(was.ballot(), record));
    change(state.with(new LossState.Frozen(was.disk(), was.ballot(), vote)));
  }

  /**
   * Saves records that are in force, and then restarts the engine.
   *
   * @param generationOf a lane's generation on this disk. It is ahead of the records if their file
   *     was lost, and nothing is then cut a second time
   */
  void adopt(LossRecords newer, IntUnaryOperator generationOf) {
    boolean tookPart = frozen().filter(own -> tookPart(own, newer)).isPresent();
    List<LaneEnding> installed = records.endings().toList();
    Predicate<LaneEnding> isMissed =
        ending ->
            !installed.contains(ending)
                && generationOf.applyAsInt(ending.lane()) < ending.generation();
    LOG.warn(
        "An operator has accepted the loss of saved events, in record {}. These windows are incomplete: {}.",
        newer.list().size(),
        newer.incomplete().anywhere().pairs());
    change(new LossState(newer, installing(newer, isMissed, tookPart), Optional.empty()));
  }

  private static LossState.Installing installing(
      LossRecords all, Predicate<LaneEnding> isMissed, boolean tookPart) {
    NavigableMap<Integer, Long> keptByLane = new TreeMap<>();
    long archivesUntilMicros = Micros.NEVER;
    for (LossRecord record : all.list()) {
      for (LaneEnding ending : record.endings().stream().filter(isMissed).toList()) {
        keptByLane.merge(ending.lane(), ending.kept(), Math::min);
        archivesUntilMicros = Math.min(archivesUntilMicros, record.unknownFromMicros());
      }
    }
    return new LossState.Installing(
        keptByLane, tookPart ? Micros.NEVER : archivesUntilMicros, tookPart);
  }

  /**
   * A vote does not show that. A later ballot has an emptied disk save the record too, though its
   * node may have acted on it, and acknowledged entries since.
   */
  private boolean tookPart(LossState.Frozen own, LossRecords newer) {
    int next = records.agreed().size();
    return newer.agreed().size() == next + 1
        && newer.agreed().get(next).wasMadeFrom(host.self(), own.disk());
  }

  private void change(LossState next) {
    state = next;
    saver.save(next);
  }

  private void onSaved(LossState written) {
    saved = written;
    if (!written.records().equals(records)) {
      host.restart();
    } else {
      deleteStagedIfRunning();
    }
  }

  /** A frozen node may be staging entries. Its worker is this one, so those come after. */
  private void deleteStagedIfRunning() {
    if (!isFrozen() && !records.agreed().isEmpty()) {
      String folder = LossState.FOLDER + "/staged";
      Worker.Job<Void> delete =
          () -> {
            for (String name : host.disk().list(folder)) {
              host.disk().delete(folder + "/" + name);
            }
            return null;
          };
      staging.attempt(delete, deleted -> {}, leftForTheNextStart -> {});
    }
  }

  /** The names of the files that {@link OwnerDump} had written when this engine started. */
  List<String> dumped() {
    return dumped;
  }

  /** For all work on staged entries. */
  Worker staging() {
    return staging;
  }
}
