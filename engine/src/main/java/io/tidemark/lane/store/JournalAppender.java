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
  static final byte[] NO_BODY = new byte[0];

  /** A segment is closed when it has reached either. */
  record Limits(long bytes, int records) {}

  private record Waiter(long records, Runnable done) {}

  private final Host host;
  private final Limits limits;
  private final Worker writing;
  private final Worker maintenance;
  private final SegmentWriter writer;
  private final Runnable onBatch;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private List<RecordHeader> headers;
  private List<byte[]> bodies = new ArrayList<>();
  private long segment;
  private long end;
  private long batchStart;
  private long added;
  private long synced;
  private long addedBytes;
  private long syncedBytes;
  private boolean busy;
  private boolean nextExists;

  JournalAppender(
      Host host, JournalReplay replay, Limits limits, Worker maintenance, Runnable onBatch) {
    this.host = host;
    this.limits = limits;
    this.maintenance = maintenance;
    this.onBatch = onBatch;
    writing = host.worker("journal", host.loop());
    writer = new SegmentWriter(host.disk(), host.tuning().get(SizeLimit.JOURNAL_WRITE_BYTES));
    segment = replay.tail();
    headers = new ArrayList<>(replay.tailScan().headers());
    end = replay.tailScan().end();
    batchStart = end;
    createNext();
  }

  RecordHeader add(
      RecordHeader.Type type,
      int lane,
      long number,
      long term,
      long frontier,
      long reachMicros,
      long committed,
      byte[] body) {
    RecordHeader header =
        new RecordHeader(
            segment,
            end,
            type,
            lane,
            number,
            term,
            frontier,
            reachMicros,
            committed,
            Math.toIntExact(end - batchStart),
            body.length,
            Checksums.of(body, 0, body.length));
    headers.add(header);
    bodies.add(body);
    end = header.end();
    added++;
    addedBytes += header.end() - header.offset();
    return header;
  }

  void sync(Runnable done) {
    waiters.add(new Waiter(added, done));
    if (!busy) {
      busy = true;
      host.loop().execute(this::flush);
    }
  }

  /** The segment that takes new records. */
  long segment() {
    return segment;
  }

  /** A copy of that segment's headers so far. */
  List<RecordHeader> headers() {
    return List.copyOf(headers);
  }

  /** Records added since the start; {@link #synced} counts those of them that are on the disk. */
  long added() {
    return added;
  }

  long synced() {
    return synced;
  }

  boolean busy() {
    return busy;
  }

  long unwrittenBytes() {
    return addedBytes - syncedBytes;
  }

  long syncedBytes() {
    return syncedBytes;
  }

  private void flush() {
    if (bodies.isEmpty()) {
      release();
      return;
    }
    boolean closes = nextExists && (end >= limits.bytes() || headers.size() >= limits.records());
    if (closes) {
      add(RecordHeader.Type.END, -1, 0, 0, 0, 0, 0, NO_BODY);
    }
    List<RecordHeader> all = headers;
    List<RecordHeader> batch = List.copyOf(all.subList(all.size() - bodies.size(), all.size()));
    List<byte[]> batchBodies = bodies;
    long bytes = end - batchStart;
    if (closes) {
      segment++;
      headers = new ArrayList<>();
      end = 0;
      nextExists = false;
    }
    bodies = new ArrayList<>();
    batchStart = end;
    writing.submit(
        () -> {
          writer.write(batch, batchBodies);
          return null;
        },
        nothing -> {
          synced += batch.size();
          syncedBytes += bytes;
          if (closes) {
            summarize(all);
          }
          onBatch.run();
          release();
        });
  }

  private void release() {
    // Those who ask again while being called back wait for the next turn.
    for (int left = waiters.size(); left > 0 && waiters.peek().records() <= synced; left--) {
      waiters.poll().done().run();
    }
    busy = !waiters.isEmpty();
    if (busy) {
      host.loop().execute(this::flush);
    }
  }

  /** If the summary can't be written now, the scrub or the next start writes it. */
  private void summarize(List<RecordHeader> closed) {
    maintenance.attempt(
        () -> {
          SegmentSummary.write(host.disk(), closed.get(0).segment(), closed);
          return null;
        },
        nothing -> createNext(),
        error -> createNext());
  }

  /** Creating a file syncs its folder, which no receipt should wait for. */
  private void createNext() {
    String path = JournalFolder.segment(segment + 1);
    maintenance.attempt(
        () -> {
          host.disk().open(path).close();
          return null;
        },
        nothing -> nextExists = true,
        error -> host.loop().schedule(Worker.RETRY_MICROS, this::createNext));
  }
}
