package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Worker;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Moves one lane's committed entries from memory to its chunks, in large writes off the loop. The
 * journal has them meanwhile, so nothing waits for these writes but the next checkpoint.
 */
final class ChunkWriter {
  private final Catalog catalog;
  private final LaneState state;
  private final Worker worker;
  private final long chunkBytes;
  private final Runnable onWritten;

  /** Where the chunks ended after the last job that has called back. */
  private Boundary written;

  /** The entries up to this one have been given to the worker. */
  private long submitted;

  /** The size of the committed entries after {@link #submitted}, as far as {@link #counted}. */
  private long waitingBytes;

  private long counted;
  private boolean hasWaitingEvents;
  private long unwrittenBytes;
  private int truncations;

  /** What a start finds in the chunks may not be durable either. */
  private boolean isUnsynced = true;

  /** The worker must run its jobs in order, and be the only one that appends to the catalog. */
  ChunkWriter(
      Catalog catalog, LaneState state, Worker worker, long chunkBytes, Runnable onWritten) {
    this.catalog = catalog;
    this.state = state;
    this.worker = worker;
    this.chunkBytes = chunkBytes;
    this.onWritten = onWritten;
    written = catalog.coverage().end();
    submitted = written.position();
  }

  /** Writes the committed entries if there are more than so many bytes, and the worker is free. */
  void flushBeyond(long bytes) {
    counted = Math.max(counted, Math.max(submitted, state.start().position()));
    while (counted < state.committed()) {
      StoredEntry entry = state.entry(++counted);
      waitingBytes += entry.sizeBytes();
      hasWaitingEvents |= entry.sectionBytes() > 0;
    }
    if (waitingBytes > bytes && unwrittenBytes == 0) {
      flush();
    }
  }

  /** Entries without events can wait for a checkpoint, and then pack much better. */
  void flushEvents() {
    if (hasWaitingEvents) {
      flush();
    }
  }

  void flush() {
    state.takeRunsBeforeSkips().forEach(this::submit);
    if (submitted < state.committed()) {
      submit(state.committedAfter(Math.max(submitted, state.start().position())));
      submitted = state.committed();
    }
    waitingBytes = 0;
    hasWaitingEvents = false;
  }

  private void submit(LaneState.Run run) {
    long bytes =
        run.entries().stream()
            .filter(entry -> entry.number() > submitted)
            .mapToLong(StoredEntry::sizeBytes)
            .sum();
    unwrittenBytes += bytes;
    isUnsynced = true;
    worker.submit(
        () -> Chunks.append(catalog, run, chunkBytes),
        end -> {
          unwrittenBytes -= bytes;
          written = truncations == 0 ? end : written;
          onWritten.run();
        });
  }

  /**
   * Writes what is committed, and then durably drops all entries after that one. The caller empties
   * the log.
   *
   * @param done takes the last entry that is left, unless another truncation follows
   */
  void truncateAfter(long number, Consumer<Optional<SkipPoint>> done) {
    flush();
    truncate(0, () -> Chunks.truncateAfter(catalog, number), done);
  }

  /** For a start at which the chunks reach beyond the log: durably drops that part. */
  void truncateToLog(Runnable done) {
    var last = new SkipPoint(hashedUpToCommitted(state.start()), state.termEnds(state.committed()));
    truncate(
        last.number(),
        () -> {
          catalog.truncate(last.boundary());
          return Optional.of(last);
        },
        any -> done.run());
  }

  private void truncate(
      long resumeAfter, Worker.Job<Optional<SkipPoint>> job, Consumer<Optional<SkipPoint>> done) {
    truncations++;
    written = SeriesKind.LANE.origin();
    submitted = resumeAfter;
    counted = resumeAfter;
    worker.submit(
        job,
        last -> {
          truncations--;
          Optional<SkipPoint> left = last.filter(any -> truncations == 0);
          left.ifPresent(point -> written = point.boundary());
          done.accept(left);
        });
  }

  /** Whether anything has been submitted since the last call. If so, the caller syncs it. */
  boolean takeUnsynced() {
    boolean was = isUnsynced;
    isUnsynced = false;
    return was;
  }

  /** Whether the chunks may still have entries that the lane has given up. */
  boolean isTruncating() {
    return truncations > 0;
  }

  /** Whether the chunks reach the entries that are in memory, with no skip still to be made. */
  boolean isContiguous() {
    return !isTruncating() && written.position() >= state.start().position();
  }

  Boundary written() {
    return written;
  }

  /** The boundary after the last committed entry. It hashes those that have not been written. */
  Boundary committedBoundary() {
    return hashedUpToCommitted(isContiguous() ? written : state.start());
  }

  private Boundary hashedUpToCommitted(Boundary from) {
    Boundary boundary = from;
    for (StoredEntry entry : state.entries(boundary.position(), state.committed())) {
      boundary = boundary.after(entry.toRecord());
    }
    return boundary;
  }

  /** The size of the entries that have been waiting for the disk. */
  long unwrittenBytes() {
    return unwrittenBytes == 0 ? 0 : unwrittenBytes + waitingBytes;
  }
}
