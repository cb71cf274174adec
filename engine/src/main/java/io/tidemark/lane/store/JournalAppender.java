package io.tidemark.lane.store;

import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The journal's end, on the node's loop. One batch is on its way to the disk at a time, and the
 * next collects meanwhile, so batches grow when the disk is busy.
 */
public final class JournalAppender {
  private static final Logger LOG = LoggerFactory.getLogger(JournalAppender.class);

  /**
   * A write is given the time that it needs at this rate. A disk that is merely busy is not slow.
   */
  private static final long BYTES_PER_MICRO = 50;

  private record Waiter(long records, long dueMicros, Runnable done) {}

  private final Host host;
  private final Worker writing;
  private final Worker housekeeping;
  private final SegmentWriter writer;
  private final HeldFile clusterFile;
  private final int salt;
  private final Runnable onBatch;
  private final Runnable onCheckpointNeeded;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Alarm alarm;

  /** The earliest of the waiters' times. */
  private long dueMicros = Micros.NEVER;

  private List<JournalRecord> batch = new ArrayList<>();
  private long segment;
  private long end;
  private long recordsInSegment;
  private long added;
  private long synced;
  private long addedBytes;
  private long syncedBytes;
  private long writeDelayMicros;
  private int holds;
  private boolean flushing;
  private boolean nextExists;
  private boolean takesPart;

  /** The segment that a start would read, and how much of it. */
  private SyncedMark syncedUpTo;

  /** The end of this process's last batch with events. */
  private SyncedMark eventsSyncedUpTo = SyncedMark.START;

  /** The newest segment that a checkpoint has to replace, or 0, and what is wrong with it. */
  private long unsoundSegment;

  private String fault = "";

  /** Whether nothing is written until the next segment begins. */
  private boolean abandoned;

  /**
   * Blocks.
   *
   * @param onCheckpointNeeded is called when an unsound segment might be replaced
   */
  JournalAppender(
      Host host,
      HeldFile clusterFile,
      JournalReplay replay,
      Optional<JournalWatch.Witness> witness,
      Worker housekeeping,
      Runnable onBatch,
      Runnable onCheckpointNeeded)
      throws IOException {
    this.host = host;
    this.clusterFile = clusterFile;
    this.housekeeping = housekeeping;
    this.onBatch = onBatch;
    this.onCheckpointNeeded = onCheckpointNeeded;
    alarm = new Alarm(host.loop(), this::flushSoon);
    writing = host.worker("journal", host.loop());
    segment = replay.segment();
    salt = JournalSalt.choose(host, segment);
    end = replay.scan().end();
    writer =
        new SegmentWriter(
            clusterFile, replay, witness, host.tuning().get(SizeLimit.JOURNAL_WRITE_BYTES));
    syncedUpTo = new SyncedMark(segment, end);
    recordsInSegment = replay.scan().records().size();
    if (replay.damaged()) {
      unsoundSegment = segment;
      fault = "is damaged";
      abandoned = true;
    }
    createNext();
  }

  JournalRecord add(
      RecordHeader.Type type, int lane, long number, long term, long committed, Slices body) {
    long batchStart = batch.isEmpty() ? end : batch.get(0).header().offset();
    RecordHeader header =
        new RecordHeader(
            segment,
            end,
            salt,
            type,
            lane,
            number,
            term,
            committed,
            Math.toIntExact(end - batchStart),
            body.sizeBytes(),
            body.checksum());
    JournalRecord record = new JournalRecord(header, body);
    batch.add(record);
    addedBytes += header.end() - end;
    end = header.end();
    recordsInSegment++;
    added++;
    return record;
  }

  /**
   * Call it before the record by which the node takes part in a lane, so that no other folder has
   * all that it did. Their outer marks go before that is written.
   */
  void noteTakingPart() {
    takesPart = true;
  }

  public void sync(Runnable done) {
    syncWithin(0, done);
  }

  /** Its write begins within that time, or sooner with one that another caller needs. */
  void syncWithin(long micros, Runnable done) {
    Waiter waiter = new Waiter(added, host.loop().nowMicros() + micros, done);
    waiters.add(waiter);
    dueMicros = Math.min(dueMicros, waiter.dueMicros());
    flushSoon();
  }

  /** Writes nothing more until the task that this returns has been run. */
  Runnable hold() {
    holds++;
    return () -> {
      holds--;
      flushSoon();
    };
  }

  /** Runs a job, if need be again and again, before any record is written that is added later. */
  <T> void beforeNextWrite(Worker.Job<T> job, Consumer<T> done) {
    writing.submit(
        () -> {
          clusterFile.requireFolder();
          return job.run();
        },
        done);
  }

  /** As {@link #distrust}, and no sync is reported until the checkpoint's. */
  void abandon(long number, String what) {
    abandoned |= number == segment;
    distrust(number, what);
  }

  /** Asks for a checkpoint in the place of that segment. Memory and the chunks have all of it. */
  void distrust(long number, String what) {
    if (number > unsoundSegment && number >= syncedUpTo.segment()) {
      LOG.warn("{} {}. A new segment takes its place.", JournalSegment.path(number), what);
      unsoundSegment = number;
      fault = what;
      onCheckpointNeeded.run();
    }
  }

  /** As {@link #distrust} of the present segment. Calls back once its successor is synced. */
  public void replace(String what, Runnable done) {
    long number = segment;
    distrust(number, what);
    whenSyncedBeyond(number, done);
  }

  private void whenSyncedBeyond(long number, Runnable done) {
    if (syncedUpTo.segment() > number) {
      done.run();
    } else {
      host.loop().schedule(Worker.RETRY_MICROS, () -> whenSyncedBeyond(number, done));
    }
  }

  public boolean needsCheckpoint() {
    return unsoundSegment == segment;
  }

  /** What is wrong with the segment that a start would read, in words. */
  Optional<String> fault() {
    return unsoundSegment < syncedUpTo.segment()
        ? Optional.empty()
        : Optional.of(JournalSegment.path(unsoundSegment) + " " + fault);
  }

  /** Any thread may ask. */
  int salt() {
    return salt;
  }

  public SyncedMark syncedUpTo() {
    return syncedUpTo;
  }

  public SyncedMark eventsSyncedUpTo() {
    return eventsSyncedUpTo;
  }

  boolean canStartSegment() {
    return nextExists;
  }

  /**
   * Goes on in the next segment, and deletes this one once the checkpoint is synced. Records that
   * have not been written yet are dropped, since the checkpoint has their effect.
   *
   * @param restate adds the records of the checkpoint
   */
  void startSegment(Runnable restate) {
    addedBytes -= batch.isEmpty() ? 0 : end - batch.get(0).header().offset();
    batch.clear();
    segment++;
    end = 0;
    nextExists = false;
    abandoned = false;
    restate.run();
    add(RecordHeader.Type.CHECKPOINT, 0, 0, 0, 0, new Slices());
    recordsInSegment = 0;
    long first = segment;
    sync(() -> deleteBefore(first));
  }

  long segmentBytes() {
    return end;
  }

  long recordsInSegment() {
    return recordsInSegment;
  }

  /** Records added since the start. */
  long added() {
    return added;
  }

  boolean isSynced() {
    return synced == added;
  }

  /** Whether somebody waits for the disk. */
  boolean isBusy() {
    return !waiters.isEmpty();
  }

  long unwrittenBytes() {
    return addedBytes - syncedBytes;
  }

  long syncedBytes() {
    return syncedBytes;
  }

  /** How much longer the latest write took than its size explains. */
  long writeDelayMicros() {
    return writeDelayMicros;
  }

  private void flushSoon() {
    if (flushing || waiters.isEmpty()) {
      return;
    }
    if (host.loop().nowMicros() < dueMicros) {
      alarm.ringBy(dueMicros);
    } else {
      alarm.cancel();
      flushing = true;
      host.loop().execute(this::flush);
    }
  }

  private void flush() {
    if (holds > 0 || abandoned || isOverrun()) {
      flushing = false;
      return;
    }
    if (batch.isEmpty()) {
      release();
      return;
    }
    List<JournalRecord> records = batch;
    long upTo = added;
    long upToBytes = addedBytes;
    long dueAtMicros = host.loop().nowMicros() + unwrittenBytes() / BYTES_PER_MICRO;
    batch = new ArrayList<>();
    RecordHeader last = records.get(records.size() - 1).header();
    boolean outdatesOthers = takesPart;
    writing.submit(
        () -> writer.write(records, outdatesOthers),
        isSaved -> {
          if (isSaved) {
            writeDelayMicros = Math.max(0, host.loop().nowMicros() - dueAtMicros);
            synced = upTo;
            syncedBytes = upToBytes;
            syncedUpTo = new SyncedMark(last.segment(), last.end());
            if (records.stream().anyMatch(JournalRecord::hasEvents)) {
              eventsSyncedUpTo = syncedUpTo;
            }
            onBatch.run();
          } else {
            abandon(last.segment(), "was deleted or replaced");
            if (!nextExists) {
              // That batch was a checkpoint, so its sync will not bring this about.
              createNext();
            }
          }
          release();
        });
  }

  /** Whether the segment must wait for the next one. A start reads all of it into memory. */
  private boolean isOverrun() {
    return !nextExists
        && syncedUpTo.segment() == segment
        && syncedUpTo.offset() > host.tuning().get(SizeLimit.JOURNAL_OVERRUN_BYTES);
  }

  private void release() {
    // Those who ask again while being called back wait for the next turn.
    for (int left = waiters.size(); left > 0 && waiters.peek().records() <= synced; left--) {
      waiters.poll().done().run();
    }
    dueMicros = Micros.NEVER;
    waiters.forEach(waiter -> dueMicros = Math.min(dueMicros, waiter.dueMicros()));
    flushing = false;
    flushSoon();
  }

  /** What can't be deleted now goes with the next checkpoint, or at the next start. */
  void deleteBefore(long first) {
    if (first > syncedUpTo.segment()) {
      throw new IllegalStateException(
          "The journal's segments before %d would be deleted, though a start would read segment %d."
              .formatted(first, syncedUpTo.segment()));
    }
    housekeeping.attempt(
        () -> {
          clusterFile.requireFolder();
          JournalSegment.deleteBefore(host.disk(), first);
          return null;
        },
        nothing -> createNext(),
        error -> createNext());
  }

  /** Creating a file syncs its folder, which no receipt should wait for. */
  private void createNext() {
    long next = segment + 1;
    housekeeping.attempt(
        () -> {
          clusterFile.requireFolder();
          host.disk().open(JournalSegment.path(next)).close();
          return null;
        },
        nothing -> {
          nextExists |= next == segment + 1;
          onCheckpointNeeded.run();
          flushSoon();
        },
        error -> host.loop().schedule(Worker.RETRY_MICROS, this::createNext));
  }
}
