package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.history.History;
import io.tidemark.history.NodeConditions;
import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's lanes on its disk. All changes go into one write-ahead log, so that one write and one
 * sync serve every lane. That log is read only at a start. After a crash or damage it may be older
 * than it was, but never wrong.
 *
 * <p>Committed entries are written again, to their lane's {@link Chunks}. When the log's segment is
 * full, the chunks are synced, and a checkpoint of what they lack begins the next segment. The old
 * one is then deleted.
 */
public final class Journal implements LaneStore {
  public static final long SEGMENT_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);

  /** None of a chunk can be read before all of it has been copied, so chunks are smaller. */
  private static final int CHUNKS_PER_SEGMENT = 4;

  /** A checkpoint repeats the uncommitted entries, so it waits until they are a small share. */
  private static final int MIN_SEGMENT_BYTES_PER_REPEATED_BYTE = 4;

  private static final long FULL_BELOW_BYTES = 256 << 20;
  private static final long RESUME_ABOVE_FREE_BYTES = 320 << 20;
  private static final long LOOK_AFTER_BYTES = 8 << 20;
  private static final long MAINTENANCE_PERIOD_MICROS = Timing.RETRY_MICROS;
  private static final long PROBE_AFTER_IDLE_MICROS = Timing.FAILOVER_MICROS;

  /** Until events are in the chunks too, damage to the log makes the disk an older one. */
  private static final long FLUSH_PERIOD_MICROS = Timing.EXPIRY_MICROS;

  private final Host host;
  private final History history;
  private final long segmentBytes;
  private final ReadBatcher maintenance;
  private final JournalAppender appender;
  private final StallDetector stalls;
  private final Map<Integer, JournalLog> logs = new TreeMap<>();
  private final JournalLog.Shared shared;
  private final ChunkRules rules;
  private final TailCheck tailCheck;
  private final boolean hasSetAsideData;
  private IntFunction<List<MissingEntries>> lostByLane = lane -> List.of();
  private long cacheBytesPerLane;
  private long addedAtLastMaintenance;
  private long idleMicros;
  private long bytesAtLastLook;
  private boolean checkpointing;
  private boolean looking;
  private boolean diskFull;

  /**
   * Blocks while it reads the folder.
   *
   * @param segmentBytes {@link #SEGMENT_BYTES}, or less so that a short run closes many files
   * @throws UnusableFolderException if the folder is another node's, or has other settings or
   *     another format
   */
  public static Journal open(Host host, History history, long segmentBytes) throws IOException {
    SavedCluster.of(host).claim(host.disk());
    JournalReplay replay =
        JournalReplay.read(
            host.disk(),
            (lane, number) ->
                Chunks.read(history.catalog(SeriesId.lane(lane)), number - 1, number, 0).stream()
                    .findFirst());
    Map<Integer, LaneState> lanes = replay.lanes();
    replay.recover(host.disk(), host.layout().cluster().replicas() > 1);
    host.counters().add(Counter.ENTRIES_REPAIRED, replay.scan().mended().size());
    return new Journal(host, history, segmentBytes, replay, lanes);
  }

  private Journal(
      Host host,
      History history,
      long segmentBytes,
      JournalReplay replay,
      Map<Integer, LaneState> lanes)
      throws IOException {
    this.host = host;
    this.history = history;
    this.segmentBytes = segmentBytes;
    hasSetAsideData = QuarantinedSegments.exists(host.disk());
    stalls = new StallDetector(host);
    maintenance = new ReadBatcher(host.worker("journal-upkeep", host.loop()));
    appender = new JournalAppender(host, replay, maintenance, this::afterBatch);
    shared =
        new JournalLog.Shared(
            host,
            appender,
            host.worker("chunks", host.loop()),
            Math.max(1, segmentBytes / CHUNKS_PER_SEGMENT),
            maintenance,
            () -> cacheBytesPerLane,
            stalls::isStalled,
            QuarantinedSegments.lastCommittedEntries(host.disk()),
            lane -> lostByLane.apply(lane));
    rules = new ChunkRules(host, history, this::logOf);
    tailCheck = new TailCheck(host, logs);
    shareCache();
    lanes.forEach((lane, state) -> logs.put(lane, newLog(lane, state)));
    history.numbers(SeriesKind.LANE).forEach(this::log);
    for (JournalLog log : logs.values()) {
      log.recover();
    }
    history.register(SeriesKind.LANE, rules);
    noteFreeBytes(host.disk().freeBytes());
    host.loop().every(MAINTENANCE_PERIOD_MICROS, this::maintain);
    host.loop()
        .every(FLUSH_PERIOD_MICROS, () -> logs.values().forEach(log -> log.chunks().flushEvents()));
  }

  @Override
  public LaneLog log(int lane) {
    return logOf(lane);
  }

  private JournalLog logOf(int lane) {
    return logs.computeIfAbsent(lane, first -> newLog(lane, new LaneState()));
  }

  private JournalLog newLog(int lane, LaneState state) {
    return new JournalLog(lane, state, history.catalog(SeriesId.lane(lane)), shared);
  }

  @Override
  public int[] lanes() {
    return logs.keySet().stream()
        .filter(lane -> logs.get(lane).isWritten())
        .mapToInt(lane -> lane)
        .toArray();
  }

  @Override
  public List<String> missingHistory() {
    IntStream.of(host.layout().lanesHeldBy(host.self())).forEach(this::log);
    return lanesInLayout().stream().flatMap(lane -> rules.missing(lane).stream()).toList();
  }

  @Override
  public List<UnavailableEntries> unavailableEntries() {
    return lanesInLayout().stream().flatMap(lane -> rules.unavailable(lane).stream()).toList();
  }

  private List<Integer> lanesInLayout() {
    return logs.keySet().stream().filter(lane -> lane < host.layout().cluster().size()).toList();
  }

  @Override
  public void takeHints(LongSupplier oldestReplayedMicros, NodeConditions conditions) {
    rules.takeHints(oldestReplayedMicros, conditions);
  }

  @Override
  public void noteAwaited(int lane, long after) {
    history.await(SeriesId.lane(lane), new Range(after, Micros.NEVER));
  }

  @Override
  public List<MissingEntries> missingEntries(int lane) {
    JournalLog log = logOf(lane);
    return log.missing().newestFirst().stream()
        .map(gap -> log.withTimes(gap.from(), gap.until()))
        .toList();
  }

  @Override
  public void takeLostEntries(IntFunction<List<MissingEntries>> lostByLane) {
    this.lostByLane = lostByLane;
  }

  @Override
  public void sync(Runnable done) {
    appender.sync(done);
  }

  @Override
  public void receive(int from, WireReader message) {
    tailCheck.receive(from, message);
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
    long bytes = appender.unwrittenBytes();
    for (JournalLog log : logs.values()) {
      bytes = Math.max(bytes, log.chunks().unwrittenBytes());
    }
    return bytes > host.tuning().get(SizeLimit.UNWRITTEN_BYTES);
  }

  @Override
  public boolean isStalled() {
    return stalls.isStalled();
  }

  @Override
  public void removeBefore(long timeMicros) {
    history.removeBefore(SeriesKind.LANE, timeMicros);
  }

  private void afterBatch() {
    stalls.written();
    if (appender.syncedBytes() - bytesAtLastLook > LOOK_AFTER_BYTES) {
      lookAtFreeSpace();
    }
    if (!checkpointing && isCheckpointDue()) {
      checkpoint();
    }
  }

  private boolean isCheckpointDue() {
    boolean isFull =
        appender.segmentBytes() >= segmentBytes
            || appender.recordsInSegment() >= host.tuning().get(SizeLimit.JOURNAL_SEGMENT_RECORDS);
    return isFull
        && appender.canStartSegment()
        && appender.segmentBytes() / MIN_SEGMENT_BYTES_PER_REPEATED_BYTE
            >= logs.values().stream().mapToLong(JournalLog::uncommittedBytes).sum();
  }

  /** The worker calls back in order, so when the sync does, all that is written is durable. */
  private void checkpoint() {
    checkpointing = true;
    writtenLogs().forEach(log -> log.chunks().flush());
    List<Catalog> changed =
        writtenLogs().stream()
            .filter(log -> log.chunks().takeUnsynced())
            .map(JournalLog::catalog)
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
              List<JournalLog> all = writtenLogs();
              // A lane that has skipped meanwhile puts the checkpoint off until the next batch.
              if (all.stream().allMatch(JournalLog::canBeRestated)) {
                appender.startSegment(
                    () -> {
                      all.forEach(JournalLog::restateState);
                      all.forEach(JournalLog::restateEntries);
                    });
              }
            });
  }

  private List<JournalLog> writtenLogs() {
    return logs.values().stream().filter(JournalLog::isWritten).toList();
  }

  private void maintain() {
    stalls.check(appender.isBusy());
    shareCache();
    logs.values().forEach(JournalLog::trim);
    tailCheck.ask();
    if (appender.added() == addedAtLastMaintenance) {
      logs.values().forEach(JournalLog::saveMark);
    }
    probeIfIdle();
    if (!appender.isSynced() && !appender.isBusy()) {
      sync(() -> {});
    }
    addedAtLastMaintenance = appender.added();
    lookAtFreeSpace();
  }

  private void shareCache() {
    long bytes =
        Math.min(host.tuning().get(SizeLimit.JOURNAL_CACHE_BYTES), host.memoryBudget() / 8);
    long held = logs.values().stream().filter(JournalLog::isHeldHere).count();
    cacheBytesPerLane = bytes / Math.max(1, held);
  }

  /**
   * A hang shows only in a write, and lanes that wait for other nodes write nothing. So an idle
   * journal repeats a committed mark, unless its disk has no room to spare.
   */
  private void probeIfIdle() {
    boolean idle = appender.added() == addedAtLastMaintenance && !appender.isBusy();
    idleMicros = idle ? idleMicros + MAINTENANCE_PERIOD_MICROS : 0;
    if (idleMicros >= PROBE_AFTER_IDLE_MICROS && !diskFull) {
      writtenLogs().stream().limit(1).forEach(JournalLog::writeMark);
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
