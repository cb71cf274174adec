package io.tidemark.lane.store;

import static java.util.Objects.requireNonNull;

import io.tidemark.history.Catalog;
import io.tidemark.history.History;
import io.tidemark.history.NodeConditions;
import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Counter;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.Markers;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.host.Worker;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's lanes on its disk. All changes go into one write-ahead log, so that one write and one
 * sync serve every lane. That log is replayed only at a start. After a crash or damage it may be
 * older than it was, but never wrong. Damage that is found earlier is mended by a checkpoint.
 *
 * <p>Committed entries are written again, to their lane's {@link Chunks}. When the log's segment is
 * full, the chunks are synced, and a checkpoint of what they lack begins the next segment. The old
 * one is then deleted.
 */
public final class Journal {
  public static final long SEGMENT_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);

  /** None of a chunk can be read before all of it has been copied, so chunks are smaller. */
  private static final int CHUNKS_PER_SEGMENT = 4;

  /** A checkpoint repeats the uncommitted entries, so it waits until they are a small share. */
  private static final int MIN_SEGMENT_BYTES_PER_REPEATED_BYTE = 4;

  private static final long FULL_BELOW_BYTES = 256 << 20;
  private static final long RESUME_ABOVE_FREE_BYTES = 320 << 20;

  /** Archives stop at half of this, so that the rest is left for votes and frontiers. */
  private static final long NEARLY_OUT_OF_ROOM_BELOW_BYTES = 128 << 20;

  /** A segment of the usual size would take all that the archives leave. */
  private static final long OUT_OF_ROOM_SEGMENT_BYTES = NEARLY_OUT_OF_ROOM_BELOW_BYTES / 32;

  /** Some file systems tell of a lack of room only in the sync, which would halt the node. */
  private static final long RENEW_MARKER_ROOM_ABOVE_FREE_BYTES = NEARLY_OUT_OF_ROOM_BELOW_BYTES / 4;

  private static final long MARKER_ROOM_PERIOD_MICROS = 10 * Timing.REFRESH_MICROS;
  private static final long LOOK_AFTER_BYTES = 8 << 20;
  private static final long MAINTENANCE_PERIOD_MICROS = Timing.RETRY_MICROS;
  private static final long PROBE_AFTER_IDLE_MICROS = Timing.FAILOVER_MICROS;

  /** Reads queue behind each other, so they get longer than a write. */
  private static final long READ_STALL_MICROS = 2 * Timing.GIVE_UP_MICROS;

  /** Until events are in the chunks too, a damaged header in the log can lose them. */
  private static final long FLUSH_PERIOD_MICROS = Timing.EXPIRY_MICROS;

  private final Host host;
  private final History history;
  private final long segmentBytes;
  private final ReadBatcher maintenance;

  /** Makes and deletes segments, and looks at the free space. No read may hold that up. */
  private final Worker housekeeping;

  private final HeldFile clusterFile;
  private final JournalAppender appender;
  private final JournalScrubber scrubber;
  private final StallDetector writeStalls;
  private final StallDetector readStalls;
  private final Map<Integer, LaneLog> logs = new TreeMap<>();
  private final LaneLog.Shared shared;
  private final ChunkRules rules;
  private final JournalWatch.Listener listener;
  private final TailCheck tailCheck;
  private final IncarnationNotes incarnationNotes;
  private final boolean hasSetAsideData;
  private final MemoryBudget.Account unstored;
  private final MemoryBudget.Account cached;
  private IntFunction<List<MissingEntries>> lostByLane = lane -> List.of();
  private LongConsumer onWrite = delayMicros -> {};
  private BooleanSupplier isWatchedClosely = () -> false;
  private List<String> tornPaths;
  private long cacheBytesPerLane;
  private long addedAtLastMaintenance;
  private long idleMicros;
  private long bytesAtLastLook;
  private boolean checkpointing;
  private boolean looking;
  private boolean awaitsReads;
  private boolean diskFull;
  private boolean isNearlyOutOfRoom;
  private long renewsMarkerRoomAtMicros = Long.MIN_VALUE;

  /** A journal that has been read, and not yet written to. */
  public static final class Unopened {
    private final Host host;
    private final History history;
    private final JournalReplay replay;
    private final Map<Integer, LaneState> lanes;

    private Unopened(Host host, History history, JournalReplay replay) {
      this.host = host;
      this.history = history;
      this.replay = replay;
      lanes = replay.lanes();
    }

    public JournalReplay replay() {
      return replay;
    }

    /** Blocks. It takes at most one cut of a lane. */
    public Journal open(long segmentBytes, List<LogCut> cuts, JournalWatch watch)
        throws IOException {
      boolean hasOtherCopies = host.layout().cluster().replicas() > 1;
      Map<Integer, SetAsideTail> tails = replay.recover(host.disk(), hasOtherCopies);
      host.counters().add(Counter.ENTRIES_REPAIRED, replay.scan().mended().size());
      return new Journal(host, history, segmentBytes, replay, watch, lanes, tails, cuts);
    }
  }

  /**
   * Claims the folder for this node, and reads its journal. It blocks.
   *
   * @throws UnusableFolderException if the folder is another node's, or has other settings or
   *     another format
   */
  public static Unopened read(Host host, History history) throws IOException {
    history.requireLanes();
    SavedCluster.of(host).claim(host);
    JournalReplay replay =
        JournalReplay.read(
            host.disk(),
            (lane, number) ->
                Chunks.read(history.catalog(SeriesId.lane(lane)), number - 1, number, 0).stream()
                    .findFirst());
    return new Unopened(host, history, replay);
  }

  private Journal(
      Host host,
      History history,
      long segmentBytes,
      JournalReplay replay,
      JournalWatch watch,
      Map<Integer, LaneState> lanes,
      Map<Integer, SetAsideTail> tails,
      List<LogCut> cuts)
      throws IOException {
    this.host = host;
    this.history = history;
    this.segmentBytes = segmentBytes;
    unstored = host.memory().open(Use.LANES);
    cached = host.memory().open(Use.CACHES);
    hasSetAsideData = QuarantinedSegments.exists(host.disk());
    writeStalls = new StallDetector(host, "write", Timing.EXPIRY_MICROS);
    readStalls = new StallDetector(host, "read", READ_STALL_MICROS);
    maintenance = new ReadBatcher(host.worker("journal-upkeep", host.loop()));
    housekeeping = host.worker("journal-files", host.loop());
    tornPaths = QuarantinedSegments.tornPaths(host.disk());
    clusterFile = HeldFile.open(host.disk(), SavedCluster.PATH);
    incarnationNotes = new IncarnationNotes(clusterFile, housekeeping);
    appender =
        new JournalAppender(
            host,
            clusterFile,
            replay,
            watch.beginWitness(),
            housekeeping,
            this::afterBatch,
            this::replaceIfUnsound);
    scrubber = new JournalScrubber(host, clusterFile, appender, maintenance);
    shared =
        new LaneLog.Shared(
            host,
            appender,
            host.worker("chunks", host.loop()),
            Math.max(1, segmentBytes / CHUNKS_PER_SEGMENT),
            maintenance,
            host.worker("cold-entries", host.loop()),
            () -> cacheBytesPerLane,
            this::isStalled,
            QuarantinedSegments.lastCommittedEnds(host.disk()),
            lane -> lostByLane.apply(lane));
    rules = new ChunkRules(host, history, this::log, this::isNearlyOutOfRoom);
    shareCache();
    for (LogCut cut : cuts) {
      cut(cut, lanes.getOrDefault(cut.lane(), new LaneState()));
    }
    lanes.forEach((lane, state) -> logs.computeIfAbsent(lane, uncut -> newLog(lane, state)));
    history.numbers(SeriesKind.LANE).forEach(this::log);
    UnconfirmedEntries.list(host.disk()).forEach(one -> log(one.lane()).unconfirmed().add(one));
    for (LaneLog log : logs.values()) {
      log.recover();
    }
    resume(tails);
    // One file at a time, since they are never deleted, and few of their tails are still awaited.
    for (String path : QuarantinedSegments.allPaths(host.disk())) {
      resume(QuarantinedSegments.tails(host.disk(), path));
    }
    listener = watch.applyTo(logs, appender, clusterFile);
    var salvage = new GapSalvage(host, history, maintenance, this::isStalled);
    tailCheck = new TailCheck(host, logs, salvage, listener);
    scrubber.start();
    history.register(SeriesKind.LANE, rules);
    reserveMarkerRoom();
    noteFreeBytes(host.disk().freeBytes());
    host.loop().every(MAINTENANCE_PERIOD_MICROS, this::maintain);
    host.loop()
        .every(Timing.REFRESH_MICROS, () -> logs.values().forEach(LaneLog::saveSyncedByPeers));
    host.loop()
        .every(FLUSH_PERIOD_MICROS, () -> logs.values().forEach(log -> log.chunks().flushEvents()));
  }

  /** This node's copy of any lane. One that it has never held is empty. */
  public LaneLog log(int lane) {
    return logs.computeIfAbsent(lane, first -> newLog(lane, new LaneState()));
  }

  private void resume(Map<Integer, SetAsideTail> tails) {
    tails.forEach((lane, tail) -> log(lane).setAside().resume(tail));
  }

  private void cut(LogCut cut, LaneState state) throws IOException {
    Catalog catalog = history.catalog(SeriesId.lane(cut.lane()));
    if (cut.skipTo().isPresent()
        || state.isWritten()
        || catalog.coverage().end().position() > 0
        || hasSetAsideData) {
      int readBytes = host.tuning().get(SizeLimit.LANE_READ_BYTES);
      SkipPoint end = cut.applyTo(host.disk(), catalog, state, shared.chunkBytes(), readBytes);
      LaneLog log = newLog(cut.lane(), state);
      logs.put(cut.lane(), log);
      log.restartAt(end, cut.givenUpBelowTerm());
    }
  }

  private LaneLog newLog(int lane, LaneState state) {
    return new LaneLog(lane, state, history.catalog(SeriesId.lane(lane)), shared);
  }

  /** The lanes of which this node has saved anything, in ascending order. */
  public int[] lanes() {
    return logs.keySet().stream()
        .filter(lane -> requireNonNull(logs.get(lane)).isWritten())
        .mapToInt(lane -> lane)
        .toArray();
  }

  /** The entries that this node should have and does not, in words. */
  public List<String> missingHistory() {
    IntStream.of(host.layout().lanesHeldBy(host.self())).forEach(this::log);
    Stream<String> unread =
        readStalls.isStalled()
            ? Stream.of("Its disk takes writes, but has stopped finishing reads.")
            : Stream.empty();
    return Stream.concat(
            unread, lanesInLayout().stream().flatMap(lane -> rules.missing(lane).stream()))
        .toList();
  }

  /** Why a start might now find less in the journal than this node has acknowledged, in words. */
  public List<String> faults() {
    List<String> faults = new ArrayList<>();
    appender
        .fault()
        .ifPresent(fault -> faults.add("Its journal " + fault + ", and is not yet written anew."));
    if (scrubber.isFailing()) {
      faults.add("Its journal can't be read.");
    }
    for (int lane : lanesInLayout()) {
      if (log(lane).setAside().awaitsEntry()) {
        faults.add(
            "Its journal has lost entry %d of %s's lane, and no other holder has given it yet."
                .formatted(log(lane).last() + 1, host.layout().cluster().name(lane)));
      }
    }
    return faults;
  }

  /** At most one range for each lane that this node holds. */
  public List<UnavailableEntries> unavailableEntries() {
    return lanesInLayout().stream().flatMap(lane -> rules.unavailable(lane).stream()).toList();
  }

  private List<Integer> lanesInLayout() {
    return logs.keySet().stream().filter(lane -> lane < host.layout().cluster().size()).toList();
  }

  /**
   * Tells the store how to find the earliest time from which an owner may read the lanes, which is
   * {@code BEGINNING} while that is not known. A wrong time changes only when entries are copied.
   */
  public void takeHints(LongSupplier oldestReplayedMicros, NodeConditions conditions) {
    rules.takeHints(oldestReplayedMicros, conditions);
  }

  /** Notes what a reader waits for, as {@code Lane.noteAwaited}, so that it is copied first. */
  public void noteAwaited(int lane, long after, long fromMicros) {
    history.await(SeriesId.lane(lane), new Range(after, Micros.NEVER), fromMicros);
  }

  /** The committed entries of a lane that this disk has not copied, or knows to be damaged. */
  public List<MissingEntries> missingEntries(int lane) {
    LaneLog log = log(lane);
    return log.missing().newestFirst().stream()
        .map(gap -> log.reader().withTimes(gap.from(), gap.until()))
        .toList();
  }

  /**
   * Tells the store how to find the entries of a lane whose loss an operator has accepted. It still
   * copies them if they turn up, but they no longer count as {@linkplain #missingHistory missing}.
   */
  public void takeLostEntries(IntFunction<List<MissingEntries>> lostByLane) {
    this.lostByLane = lostByLane;
  }

  /** Calls back, in the order asked, once every change made before this call is on the disk. */
  public void sync(Runnable done) {
    appender.sync(done);
  }

  /** As {@link #sync}, but the write may wait that long for another to share. */
  public void syncWithin(long micros, Runnable done) {
    appender.syncWithin(micros, done);
  }

  /** Takes a message of topic {@code LANE_TAIL}. */
  public void receive(int from, WireReader message) {
    tailCheck.receive(from, message);
  }

  /** Takes the end of another holder's log, as the first report of its process gives it. */
  public void noteFirstEnd(int lane, int node, long last) {
    tailCheck.tellIfGoneBack(lane, log(lane), node, last);
  }

  /** Whether the folder has data that was set aside because it could not be read. */
  public boolean hasSetAsideData() {
    return hasSetAsideData;
  }

  /** Whether this disk has too little room to take in events. */
  public boolean diskFull() {
    return diskFull;
  }

  /** Whether other nodes' events have used up half of a full disk's reserve. */
  public boolean isNearlyOutOfRoom() {
    return isNearlyOutOfRoom;
  }

  /** Whether too much waits in memory for this disk. */
  public boolean isBackedUp() {
    return Math.max(appender.unwrittenBytes(), chunkBacklogBytes())
        > host.memory().limitBytes(Use.LANES) / 4;
  }

  /** An entry may have left its log, and still wait for the journal. */
  private void chargeMemory() {
    long unstoredBytes = 0;
    long inMemoryBytes = 0;
    for (LaneLog log : logs.values()) {
      unstoredBytes += log.unstoredBytes();
      inMemoryBytes += log.entryBytes();
    }
    unstored.set(Math.max(unstoredBytes, appender.unwrittenBytes()));
    cached.set(inMemoryBytes - unstoredBytes);
  }

  private long chunkBacklogBytes() {
    long bytes = 0;
    for (LaneLog log : logs.values()) {
      bytes += log.chunks().unwrittenBytes();
    }
    return bytes;
  }

  /**
   * Whether the disk has finished no write for several seconds, because it hangs or has no room.
   */
  public boolean isStalled() {
    return writeStalls.isStalled();
  }

  /** Whether it {@link #isStalled}, and nothing is known to be wrong but the lack of room. */
  public boolean isStalledForRoom() {
    return isStalled() && diskFull && appender.fault().isEmpty();
  }

  public IncarnationNotes incarnationNotes() {
    return incarnationNotes;
  }

  /**
   * Reports by how much the disk has delayed each write. While {@code closely} holds, an idle
   * journal writes more often, so that a slow disk's recovery soon shows.
   */
  public void watchWrites(LongConsumer delayMicros, BooleanSupplier closely) {
    onWrite = delayMicros;
    isWatchedClosely = closely;
  }

  /** How much this process has written to the journal. */
  public long syncedBytes() {
    return appender.syncedBytes();
  }

  /** Frees, when it suits, the chunks that lie wholly before that time. */
  public void removeBefore(long timeMicros) {
    history.removeBefore(SeriesKind.LANE, timeMicros);
  }

  private void afterBatch() {
    writeStalls.finished();
    listener.onBatchSynced();
    chargeMemory();
    onWrite.accept(appender.writeDelayMicros());
    if (appender.syncedBytes() - bytesAtLastLook > LOOK_AFTER_BYTES) {
      lookAtFreeSpace();
    }
    if (!checkpointing && isCheckpointDue()) {
      checkpoint();
    }
    if (chunkBacklogBytes() > host.memory().limitBytes(Use.LANES) / 2) {
      // Refusing events has not helped. Other nodes' leaders stop only when no sync is reported.
      Runnable resume = appender.hold();
      shared.chunkWriting().submit(() -> resume, Runnable::run);
    }
  }

  private void replaceIfUnsound() {
    if (!checkpointing && appender.needsCheckpoint() && appender.canStartSegment()) {
      checkpoint();
    }
  }

  /** What was taken back from them is synced first. One that stays is read again at a start. */
  private void deleteTornIfSettled() {
    if (!tornPaths.isEmpty()
        && logs.values().stream().noneMatch(log -> log.setAside().mayBeNeeded())) {
      List<String> paths = tornPaths;
      tornPaths = List.of();
      Worker.Job<Void> delete =
          () -> {
            for (String path : paths) {
              host.disk().delete(path);
            }
            return null;
          };
      sync(() -> maintenance.attempt(delete, nothing -> {}, error -> {}));
    }
  }

  private boolean isCheckpointDue() {
    // A start has the segment in memory twice.
    boolean isFull =
        appender.segmentBytes() >= Math.min(segmentBytes, host.memory().totalBytes() / 6)
            || (isNearlyOutOfRoom && appender.segmentBytes() >= OUT_OF_ROOM_SEGMENT_BYTES)
            || appender.recordsInSegment() >= host.tuning().get(SizeLimit.JOURNAL_SEGMENT_RECORDS);
    return isFull
        && appender.canStartSegment()
        && appender.segmentBytes() / MIN_SEGMENT_BYTES_PER_REPEATED_BYTE
            >= logs.values().stream().mapToLong(LaneLog::uncommittedBytes).sum();
  }

  /** The worker calls back in order, so when the sync does, all that is written is durable. */
  private void checkpoint() {
    checkpointing = true;
    writtenLogs().forEach(log -> log.chunks().flush());
    List<Catalog> changed =
        writtenLogs().stream()
            .filter(log -> log.chunks().takeUnsynced())
            .map(LaneLog::catalog)
            .toList();
    Worker.Job<Void> syncChunks =
        () -> {
          for (Catalog catalog : changed) {
            catalog.sync();
          }
          return null;
        };
    shared
        .chunkWriting()
        .submit(
            syncChunks,
            nothing -> {
              checkpointing = false;
              List<LaneLog> all = writtenLogs();
              // A lane that has skipped meanwhile puts the checkpoint off until the next batch.
              if (all.stream().allMatch(LaneLog::canBeRestated)) {
                appender.startSegment(
                    () -> {
                      all.forEach(LaneLog::restateState);
                      all.forEach(LaneLog::restateEntries);
                    });
              }
            });
  }

  private List<LaneLog> writtenLogs() {
    return logs.values().stream().filter(LaneLog::isWritten).toList();
  }

  private void maintain() {
    writeStalls.check(appender.isBusy());
    watchReads();
    shareCache();
    logs.values().forEach(LaneLog::trim);
    chargeMemory();
    tailCheck.ask();
    listener.review();
    replaceIfUnsound();
    deleteTornIfSettled();
    if (appender.added() == addedAtLastMaintenance) {
      logs.values().forEach(LaneLog::saveMark);
    }
    probeIfIdle();
    if (!appender.isSynced() && !appender.isBusy()) {
      sync(() -> {});
    }
    addedAtLastMaintenance = appender.added();
    lookAtFreeSpace();
  }

  /** An empty job waits behind all reads. */
  private void watchReads() {
    readStalls.check(awaitsReads);
    if (!awaitsReads) {
      awaitsReads = true;
      maintenance.submit(
          () -> true,
          finished -> {
            awaitsReads = false;
            readStalls.finished();
          });
    }
  }

  private void shareCache() {
    // The other half is for the relays.
    long bytes =
        Math.min(
            host.memory().limitBytes(Use.CACHES) / 2,
            Math.min(
                host.tuning().get(SizeLimit.JOURNAL_CACHE_BYTES),
                host.memory().ceilingBytes(Use.STATE) / 8));
    long held = logs.values().stream().filter(LaneLog::isHeldHere).count();
    cacheBytesPerLane = bytes / Math.max(1, held);
  }

  /**
   * A hang shows only in a write, and lanes that wait for other nodes write nothing. So an idle
   * journal repeats a committed mark, unless its disk has no room to spare.
   */
  private void probeIfIdle() {
    boolean idle = appender.added() == addedAtLastMaintenance && !appender.isBusy();
    idleMicros = idle ? idleMicros + MAINTENANCE_PERIOD_MICROS : 0;
    if (idle
        && !diskFull
        && (idleMicros >= PROBE_AFTER_IDLE_MICROS || isWatchedClosely.getAsBoolean())) {
      writtenLogs().stream().limit(1).forEach(LaneLog::writeMark);
    }
  }

  private void lookAtFreeSpace() {
    if (!looking) {
      looking = true;
      bytesAtLastLook = appender.syncedBytes();
      if (host.loop().nowMicros() < renewsMarkerRoomAtMicros) {
        housekeeping.submit(host.disk()::freeBytes, this::noteFreeBytes);
      } else {
        renewsMarkerRoomAtMicros = host.loop().nowMicros() + MARKER_ROOM_PERIOD_MICROS;
        housekeeping.submit(this::lookAndRenewMarkerRoom, this::noteFreeBytes);
      }
    }
  }

  private void noteFreeBytes(long freeBytes) {
    looking = false;
    boolean full = freeBytes < (diskFull ? RESUME_ABOVE_FREE_BYTES : FULL_BELOW_BYTES);
    if (full && !diskFull) {
      LOG.warn(
          "The disk has {} MB free. Events are refused until it has {} MB; free some, or set keep.",
          freeBytes >> 20,
          RESUME_ABOVE_FREE_BYTES >> 20);
    }
    diskFull = full;
    isNearlyOutOfRoom = full && (isNearlyOutOfRoom || freeBytes < NEARLY_OUT_OF_ROOM_BELOW_BYTES);
  }

  /** Blocks. */
  private void reserveMarkerRoom() throws IOException {
    try {
      clusterFile.requireFolder();
      Markers.reserveRoom(host.disk());
    } catch (DiskUnavailableException e) {
      // The next renewal tries again.
    }
  }

  /** Blocks. Returns the free bytes. */
  private long lookAndRenewMarkerRoom() throws IOException {
    long freeBytes = host.disk().freeBytes();
    try {
      if (freeBytes > RENEW_MARKER_ROOM_ABOVE_FREE_BYTES && !clusterFile.isDisplaced()) {
        Markers.renewRoom(host.disk());
      }
    } catch (DiskUnavailableException e) {
      // The next renewal tries again.
    }
    return freeBytes;
  }
}
