package io.tidemark.lane.store;

import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import io.tidemark.wire.Checksums;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The journal's end, on the node's loop. One batch is on its way to the disk at a time, and the
 * next collects meanwhile, so batches grow when the disk is busy.
 */
final class JournalAppender {
  private record Waiter(long records, Runnable done) {}

  private final Host host;
  private final Worker writing;
  private final Worker maintenance;
  private final SegmentWriter writer;
  private final Runnable onBatch;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private List<JournalRecord> batch = new ArrayList<>();
  private long segment;
  private long end;
  private long recordsInSegment;
  private long added;
  private long synced;
  private long addedBytes;
  private long syncedBytes;
  private int holds;
  private boolean flushing;
  private boolean nextExists;

  JournalAppender(Host host, JournalReplay replay, Worker maintenance, Runnable onBatch) {
    this.host = host;
    this.maintenance = maintenance;
    this.onBatch = onBatch;
    writing = host.worker("journal", host.loop());
    writer = new SegmentWriter(host.disk(), host.tuning().get(SizeLimit.JOURNAL_WRITE_BYTES));
    segment = replay.segment();
    end = replay.scan().end();
    recordsInSegment = replay.scan().records().size();
    if (segment > 1 && !replay.scan().hasCheckpoint()) {
      // The rest of its checkpoint has been set aside, and must not be missed again.
      endCheckpoint();
    }
    createNext();
  }

  JournalRecord add(
      RecordHeader.Type type, int lane, long number, long term, long committed, byte[] body) {
    long batchStart = batch.isEmpty() ? end : batch.get(0).header().offset();
    RecordHeader header =
        new RecordHeader(
            segment,
            end,
            type,
            lane,
            number,
            term,
            committed,
            Math.toIntExact(end - batchStart),
            body.length,
            Checksums.of(body, 0, body.length));
    JournalRecord record = new JournalRecord(header, body);
    batch.add(record);
    addedBytes += header.end() - end;
    end = header.end();
    recordsInSegment++;
    added++;
    return record;
  }

  void addAgain(JournalRecord record) {
    RecordHeader old = record.header();
    add(old.type(), old.lane(), old.number(), old.term(), old.committed(), record.body());
  }

  void sync(Runnable done) {
    waiters.add(new Waiter(added, done));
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
    restate.run();
    endCheckpoint();
    recordsInSegment = 0;
    sync(this::deleteEarlier);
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

  private void endCheckpoint() {
    add(RecordHeader.Type.CHECKPOINT, 0, 0, 0, 0, JournalRecord.NO_BODY);
  }

  private void flushSoon() {
    if (!flushing && !waiters.isEmpty()) {
      flushing = true;
      host.loop().execute(this::flush);
    }
  }

  private void flush() {
    if (holds > 0) {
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
    batch = new ArrayList<>();
    writing.submit(
        () -> {
          writer.write(records);
          return null;
        },
        nothing -> {
          synced = upTo;
          syncedBytes = upToBytes;
          onBatch.run();
          release();
        });
  }

  private void release() {
    // Those who ask again while being called back wait for the next turn.
    for (int left = waiters.size(); left > 0 && waiters.peek().records() <= synced; left--) {
      waiters.poll().done().run();
    }
    flushing = false;
    flushSoon();
  }

  /** What can't be deleted now goes with the next checkpoint, or at the next start. */
  private void deleteEarlier() {
    long first = segment;
    maintenance.attempt(
        () -> {
          JournalSegment.deleteBefore(host.disk(), first);
          return null;
        },
        nothing -> createNext(),
        error -> createNext());
  }

  /** Creating a file syncs its folder, which no receipt should wait for. */
  private void createNext() {
    String path = JournalSegment.path(segment + 1);
    maintenance.attempt(
        () -> {
          host.disk().open(path).close();
          return null;
        },
        nothing -> nextExists = true,
        error -> host.loop().schedule(Worker.RETRY_MICROS, this::createNext));
  }
}
