package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Worker;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves one lane's committed entries from memory to its chunks, in large writes off the loop. The
 * journal has them meanwhile, so nothing waits for these writes but the next checkpoint.
 */
final class ChunkWriter {
  private final Catalog catalog;
  private final LaneState state;
  private final Worker worker;
  private final long chunkBytes;
  private final int readBytes;
  private final Runnable onWritten;

  /** Where the chunks ended after the last job that has called back. */
  private Boundary written;

  /** The entries up to this one have been given to the worker. */
  private long submitted;

  /** How many of {@link LaneState#committedBytes} have been submitted, and written. */
  private long submittedBytes;

  private long writtenBytes;

  /** What a start has found in the journal alone, until that is written. */
  private long replayedBytes;

  private boolean truncating;

  /** What a start finds in the chunks may not be durable either. */
  private boolean isUnsynced = true;

  /** The worker must run its jobs in order, and be the only one that appends to the catalog. */
  ChunkWriter(
      Catalog catalog,
      LaneState state,
      Worker worker,
      long chunkBytes,
      int readBytes,
      Runnable onWritten) {
    this.catalog = catalog;
    this.state = state;
    this.worker = worker;
    this.chunkBytes = chunkBytes;
    this.readBytes = readBytes;
    this.onWritten = onWritten;
    written = catalog.coverage().end();
    submitted = written.position();
    submittedBytes = state.committedBytes();
    writtenBytes = submittedBytes;
    replayedBytes = waiting().entries().stream().mapToLong(StoredEntry::sizeBytes).sum();
  }

  /** Writes the committed entries if there are more than so many bytes, and the worker is free. */
  void flushBeyond(long bytes) {
    if (writtenBytes == submittedBytes && state.committedBytes() - submittedBytes > bytes) {
      flush();
    }
  }

  /** Entries without events can wait for a checkpoint, and then pack much better. */
  void flushEvents() {
    if (waiting().entries().stream().anyMatch(entry -> entry.sectionBytes() > 0)) {
      flush();
    }
  }

  void flush() {
    List<LaneState.Run> runs = new ArrayList<>(state.takeRunsBeforeSkips());
    if (submitted < state.committed()) {
      runs.add(waiting());
      submitted = state.committed();
    }
    if (runs.isEmpty()) {
      return;
    }
    long upToBytes = state.committedBytes();
    submittedBytes = upToBytes;
    isUnsynced = true;
    worker.submit(
        () -> Chunks.append(catalog, runs, chunkBytes, readBytes),
        end -> {
          writtenBytes = upToBytes;
          replayedBytes = 0;
          written = isTruncating() ? written : end;
          onWritten.run();
        });
  }

  private LaneState.Run waiting() {
    long after = Math.max(submitted, state.start().position());
    return state.committedAfter(Math.min(after, state.committed()));
  }

  /** For a start at which the chunks reach beyond the log: durably drops that part. */
  void truncateToLog(Runnable done) {
    long committed = state.committed();
    Boundary last = hashed(state.start(), committed);
    truncating = true;
    written = SeriesKind.LANE.origin();
    submitted = committed;
    worker.submit(
        () -> {
          catalog.truncate(last);
          return last;
        },
        end -> {
          truncating = false;
          written = end;
          done.run();
        });
  }

  /** Whether anything has been submitted since the last call. If so, the caller syncs it. */
  boolean takeUnsynced() {
    boolean was = isUnsynced;
    isUnsynced = false;
    return was;
  }

  /** Whether the chunks may still have entries beyond the log. */
  boolean isTruncating() {
    return truncating;
  }

  /** Whether the chunks reach the entries that are in memory, with no skip still to be made. */
  boolean isContiguous() {
    return !isTruncating() && written.position() >= state.start().position();
  }

  Boundary written() {
    return written;
  }

  /**
   * The boundary after the last committed entry or a later one. It hashes those that have not been
   * written. At a start, the chunks may be ahead of the log.
   */
  Boundary boundaryAt(long number) {
    boolean followsChunks = isContiguous() && written.position() <= state.committed();
    return hashed(followsChunks ? written : state.start(), number);
  }

  private Boundary hashed(Boundary from, long upTo) {
    Boundary boundary = from;
    for (StoredEntry entry : state.entries(boundary.position(), upTo)) {
      boundary = boundary.after(entry.toRecord());
    }
    return boundary;
  }

  /** The size of the committed entries that are not written yet. */
  long unstoredBytes() {
    return replayedBytes + state.committedBytes() - writtenBytes;
  }

  /** The size of the entries that have been waiting for the disk. */
  long unwrittenBytes() {
    return writtenBytes == submittedBytes ? 0 : state.committedBytes() - writtenBytes;
  }
}
