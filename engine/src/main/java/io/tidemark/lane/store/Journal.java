package io.tidemark.lane.store;

import io.tidemark.cluster.Layout;
import io.tidemark.host.CopyThrottle;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.LaneStart;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's lanes in one append-only row of segment files, so that one write and one sync serve them
 * all. After a crash or damage it may be older than it was, but never wrong. Entries that a lane
 * has skipped are fetched by {@link HistoryTransfer}, and kept beside it in {@link HistoryFile}s.
 */
public final class Journal implements LaneStore {
  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
  private static final long SEGMENT_BYTES = 64 << 20;

  /** A copied file is gathered in memory, so it is this many times smaller than a segment. */
  private static final int FILES_PER_SEGMENT = 4;

  private static final long FULL_BELOW_BYTES = 256 << 20;
  private static final long RESUME_ABOVE_FREE_BYTES = 320 << 20;
  private static final long LOOK_AFTER_BYTES = 8 << 20;
  private static final long MAINTENANCE_PERIOD_MICROS = 500 * Micros.MILLI;
  private static final long PROBE_AFTER_IDLE_MICROS = 2 * Micros.SECOND;

  private final Host host;
  private final ReadBatcher maintenance;
  private final JournalAppender appender;
  private final EntryCache cache;
  private final CopyPolicy policy;
  private final HistoryTransfer backfill;
  private final StallDetector stalls;
  private final TreeMap<Integer, LaneCopy> copies;
  private final Map<Integer, JournalLog> logs = new TreeMap<>();
  private final JournalLog.Shared shared;
  private final CopyThrottle copyThrottle;
  private final boolean hasSetAsideData;
  private IntFunction<List<MissingEntries>> lostByLane = lane -> List.of();
  private long firstSegment;
  private long removalSavedBefore;
  private long addedAtLastMaintenance;
  private long idleMicros;
  private long freedBefore;
  private long bytesAtLastLook;
  private boolean looking;
  private boolean diskFull;

  /**
   * Blocks while it reads the folder.
   *
   * @throws UnusableFolderException if the folder is another node's, or has other settings or
   *     another format
   */
  public static Journal open(Host host) throws IOException {
    return open(host, SEGMENT_BYTES);
  }

  /** With segments of another size. */
  public static Journal open(Host host, long segmentBytes) throws IOException {
    SavedCluster.of(host).claim(host.disk());
    JournalReplay replay = new JournalReplay(host.disk());
    JournalRecovery.run(host, replay);
    return new Journal(
        host,
        replay,
        new JournalAppender.Limits(
            segmentBytes, host.tuning().get(SizeLimit.JOURNAL_SEGMENT_RECORDS)));
  }

  private Journal(Host host, JournalReplay replay, JournalAppender.Limits limits)
      throws IOException {
    this.host = host;
    List<HistoryFile> redundant = new ArrayList<>();
    copies = LaneCopy.load(host.disk(), replay.lanes(), redundant::add);
    hasSetAsideData = QuarantinedSegments.exists(host.disk());
    firstSegment = replay.first();
    removalSavedBefore = firstSegment;
    stalls = new StallDetector(host);
    maintenance = new ReadBatcher(host.worker("journal-upkeep", host.loop()));
    appender = new JournalAppender(host, replay, limits, maintenance, this::afterBatch);
    cache =
        new EntryCache(
            Math.min(host.tuning().get(SizeLimit.JOURNAL_CACHE_BYTES), host.memoryBudget() / 8));
    copyThrottle = new CopyThrottle(host);
    policy = new CopyPolicy(host);
    HistoryFiles files = new HistoryFiles(host, copies, maintenance);
    redundant.forEach(files::delete);
    long fileBytes = limits.bytes() / FILES_PER_SEGMENT;
    backfill =
        new HistoryTransfer(
            new HistoryTransfer.Shared(
                host, files, policy, copyThrottle, fileBytes, this::diskFull),
            logs);
    JournalScrubber scrubber =
        new JournalScrubber(
            host, maintenance, appender, backfill::wantAgain, () -> firstSegment, replay.missing());
    shared =
        new JournalLog.Shared(
            host,
            files,
            appender,
            cache,
            maintenance,
            new ColdReader(host.disk()),
            backfill::wantAgain,
            scrubber::checkSummary,
            stalls::isStalled,
            QuarantinedSegments.lastCommittedEntries(host.disk()),
            lane -> lostByLane.apply(lane));
    for (int lane : List.copyOf(copies.keySet())) {
      dropWhatCannotBeRepaired(lane);
    }
    undoRemovalsByShorterKeep();
    noteFreeBytes(host.disk().freeBytes());
    host.loop().every(MAINTENANCE_PERIOD_MICROS, this::maintain);
    scrubber.beginPass();
  }

  /** No clock has been checked yet, so the newest frontier stands for the present. */
  private void undoRemovalsByShorterKeep() {
    long newest =
        logs.values().stream()
            .mapToLong(log -> log.frontierAt(log.last()))
            .filter(frontier -> frontier < Micros.NEVER)
            .max()
            .orElse(Micros.BEGINNING);
    logs.values()
        .forEach(log -> log.undoRemovalUnlessBefore(host.layout().settings().keptFrom(newest)));
  }

  @Override
  public List<LaneStart> laneStarts() {
    return IntStream.of(lanes()).mapToObj(lane -> copies.get(lane).start(lane)).toList();
  }

  @Override
  public void takeGoneNodes(IntPredicate isGone) {
    policy.takeGoneNodes(isGone);
  }

  @Override
  public LaneLog log(int lane) {
    return logs.computeIfAbsent(
        lane,
        first ->
            new JournalLog(
                lane, copies.computeIfAbsent(lane, none -> new LaneCopy(new LaneIndex())), shared));
  }

  @Override
  public int[] lanes() {
    return copies.keySet().stream()
        .filter(lane -> copies.get(lane).index.isWritten())
        .mapToInt(lane -> lane)
        .toArray();
  }

  @Override
  public List<String> missingHistory() {
    Layout layout = host.layout();
    IntStream.of(layout.lanesHeldBy(host.self())).forEach(this::log);
    return logs.keySet().stream()
        .filter(lane -> lane < layout.cluster().size())
        .flatMap(lane -> backfill.missing(lane).stream())
        .toList();
  }

  @Override
  public void takeHints(LongSupplier oldestReplayed, IntPredicate isAway) {
    policy.takeHints(oldestReplayed, isAway);
  }

  @Override
  public void noteAwaited(int lane, long after) {
    backfill.noteAwaited(lane, after);
  }

  @Override
  public List<UnavailableEntries> unavailableEntries() {
    return backfill.unavailableEntries();
  }

  @Override
  public List<MissingEntries> missingEntries(int lane) {
    return logs.containsKey(lane) ? backfill.missingEntries(lane) : List.of();
  }

  @Override
  public void takeLostEntries(IntFunction<List<MissingEntries>> lostByLane) {
    this.lostByLane = lostByLane;
  }

  @Override
  public CopyThrottle copyThrottle() {
    return copyThrottle;
  }

  @Override
  public void sync(Runnable done) {
    appender.sync(done);
  }

  @Override
  public void receive(int from, WireReader message) {
    backfill.receive(from, message);
  }

  @Override
  public boolean hasSetAsideData() {
    return hasSetAsideData;
  }

  @Override
  public boolean diskFull() {
    return diskFull;
  }

  @Override
  public boolean isBackedUp() {
    return appender.unwrittenBytes() > host.tuning().get(SizeLimit.UNWRITTEN_BYTES);
  }

  @Override
  public boolean isStalled() {
    return stalls.isStalled();
  }

  @Override
  public void removeBefore(long timeMicros) {
    policy.expire(timeMicros);
    logs.values().forEach(log -> log.expire(timeMicros));
    long needed =
        logs.values().stream()
            .mapToLong(log -> log.neededFrom(timeMicros))
            .min()
            .orElse(firstSegment);
    long first = Math.min(needed, appender.segment());
    if (first > firstSegment) {
      firstSegment = first;
      for (int lane : lanes()) {
        logs.get(lane).leaveSegmentsBefore(first);
      }
      sync(() -> deleteBefore(first));
    }
  }

  private void deleteBefore(long first) {
    removalSavedBefore = Math.max(removalSavedBefore, first);
    maintenance.attempt(
        () -> {
          JournalFolder.removeBefore(host.disk(), first);
          return null;
        },
        nothing -> lookAtFreeSpace(),
        error ->
            host.loop()
                .schedule(MAINTENANCE_PERIOD_MICROS, () -> deleteBefore(removalSavedBefore)));
  }

  /**
   * A removal is recorded before its files are deleted, but this disk has no room for the record.
   * So the expired segments go first. Their summaries stay until the record is saved, and after a
   * crash in between, the segments count as missing.
   */
  private void makeRoomToRecordRemoval() {
    long first = firstSegment;
    freedBefore = first;
    maintenance.attempt(
        () -> {
          JournalFolder.deleteSummarizedBefore(host.disk(), first);
          return null;
        },
        nothing -> {},
        error -> freedBefore = 0);
  }

  /**
   * An entry that may not be committed may exist nowhere else, so nobody must wait for its repair.
   */
  private void dropWhatCannotBeRepaired(int lane) throws IOException {
    LaneIndex index = copies.get(lane).index;
    LaneLog log = log(lane);
    if (!index.hasItsStart()) {
      log.truncateAfter(log.removed());
    }
    ColdReader cold = new ColdReader(host.disk());
    for (long number = log.committed() + 1; number <= log.last(); number++) {
      RecordHeader header = index.floor(number);
      List<LaneEntry> entry =
          header.number() == number ? cold.read(List.of(header)).entries() : List.of();
      if (!entry.isEmpty()) {
        cache.put(header, entry.get(0), 0);
        cache.trim(0);
      } else if (host.layout().cluster().replicas() > 1 || header.number() != number) {
        LOG.warn(
            "Entry {} of lane {} is damaged. The lane is fetched again from there.", number, lane);
        log.truncateAfter(number - 1);
      }
    }
  }

  private void afterBatch() {
    stalls.written();
    cache.trim(appender.synced());
    if (appender.syncedBytes() - bytesAtLastLook > LOOK_AFTER_BYTES) {
      lookAtFreeSpace();
    }
  }

  private void maintain() {
    stalls.check(appender.busy());
    if (diskFull && isStalled() && firstSegment > Math.max(removalSavedBefore, freedBefore)) {
      makeRoomToRecordRemoval();
    }
    copies.values().forEach(copy -> copy.index.thinBefore(appender.segment() - 1));
    if (appender.added() == addedAtLastMaintenance) {
      logs.values().forEach(JournalLog::saveMark);
    }
    probeIfIdle();
    if (appender.synced() < appender.added() && !appender.busy()) {
      sync(() -> {});
    }
    addedAtLastMaintenance = appender.added();
    lookAtFreeSpace();
  }

  /**
   * A hang shows only in a write, and lanes that wait for other nodes write nothing. So an idle
   * journal repeats a committed mark, unless its disk has no room to spare.
   */
  private void probeIfIdle() {
    boolean idle = appender.added() == addedAtLastMaintenance && !appender.busy();
    idleMicros = idle ? idleMicros + MAINTENANCE_PERIOD_MICROS : 0;
    if (idleMicros >= PROBE_AFTER_IDLE_MICROS && !diskFull) {
      IntStream.of(lanes()).limit(1).forEach(lane -> logs.get(lane).writeMark());
    }
  }

  private void lookAtFreeSpace() {
    if (!looking) {
      looking = true;
      bytesAtLastLook = appender.syncedBytes();
      maintenance.submit(host.disk()::freeBytes, this::noteFreeBytes);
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
  }
}
