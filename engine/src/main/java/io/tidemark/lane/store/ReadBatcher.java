package io.tidemark.lane.store;

import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker that runs small reads together, as a group commit does with syncs. Each stream has one
 * read under way, so if every read waited for a turn of its own, each replay would slow down all
 * other streams, however little it read. All jobs still run in the order in which they came.
 *
 * <p>Call it on the node's loop.
 */
final class ReadBatcher implements Worker {
  /** A batch holds up its first read for no longer than one large read would. */
  private static final long MAX_BYTES = SizeLimit.LANE_READ_BYTES.usual();

  private final Worker worker;

  /** The last job in the worker's queue, or null if that is no batch. */
  private @Nullable Batch last;

  ReadBatcher(Worker worker) {
    this.worker = worker;
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done) {
    last = null;
    worker.submit(job, done);
  }

  /** As {@link #attempt}, for a job that reads about so many bytes at most. */
  <T> void read(long bytes, Job<T> job, Consumer<T> done, Runnable failed) {
    Job<Runnable> read =
        () -> {
          try {
            T result = job.run();
            return () -> done.accept(result);
          } catch (DiskUnavailableException e) {
            return failed;
          }
        };
    if (last == null || !last.add(bytes, read)) {
      last = new Batch();
      last.add(bytes, read);
      worker.submit(last, replies -> replies.forEach(Runnable::run));
    }
  }

  /** The loop adds reads to it until the worker's thread begins it. */
  private static final class Batch implements Job<List<Runnable>> {
    private final List<Job<Runnable>> reads = new ArrayList<>();
    private long bytes;
    private boolean begun;

    synchronized boolean add(long moreBytes, Job<Runnable> read) {
      if (begun || (!reads.isEmpty() && bytes + moreBytes > MAX_BYTES)) {
        return false;
      }
      bytes += moreBytes;
      return reads.add(read);
    }

    @Override
    public List<Runnable> run() throws IOException {
      List<Runnable> replies = new ArrayList<>();
      for (Job<Runnable> read : begin()) {
        replies.add(read.run());
      }
      return replies;
    }

    private synchronized List<Job<Runnable>> begin() {
      begun = true;
      List<Job<Runnable>> all = List.copyOf(reads);
      reads.clear();
      return all;
    }
  }
}
