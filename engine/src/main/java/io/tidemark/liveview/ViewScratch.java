package io.tidemark.liveview;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Worker;
import io.tidemark.owner.archive.Run;
import io.tidemark.owner.archive.ScratchFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link ScratchFile} in which all views of a node keep their runs. Any job may use it. */
final class ViewScratch {
  private record Retired(long afterJob, List<ScratchFile.Piece> pieces) {}

  /** Adds entries in their order. */
  interface Content {
    void writeTo(Run.Writer run) throws IOException;
  }

  private final Disk disk;
  private final ScratchFile file;
  private final NavigableSet<Long> running = new TreeSet<>();
  private final Deque<Retired> retired = new ArrayDeque<>();
  private final AtomicLong heldBytes = new AtomicLong();
  private long jobsBegun;

  ViewScratch(Disk disk, long incarnation) {
    this.disk = disk;
    file = new ScratchFile(disk, incarnation);
  }

  /** Views never take more of the disk than they leave free, so that events can still be saved. */
  Run write(Content content) throws IOException {
    Optional<Run> written =
        disk.freeBytes() < heldBytes.get()
            ? Optional.empty()
            : file.tryTo(
                writing -> {
                  Run.Writer writer = new Run.Writer(writing);
                  content.writeTo(writer);
                  return writer.finish();
                });
    Run run =
        written.orElseThrow(
            () ->
                new DiskUnavailableException(
                    new IOException("The disk has no room for views, or fails.")));
    heldBytes.addAndGet(bytesOf(run.pieces()));
    return run;
  }

  /** Frees the run once the jobs that may be reading it have ended. */
  synchronized void retire(Run run) {
    retired.add(new Retired(jobsBegun, run.pieces()));
  }

  /** No run that the job comes upon is freed while it runs. */
  <T> @Nullable T during(Worker.Job<T> job) throws IOException {
    long number = begin();
    try {
      return job.run();
    } finally {
      free(end(number));
    }
  }

  long heldBytes() {
    return heldBytes.get();
  }

  private synchronized long begin() {
    running.add(++jobsBegun);
    return jobsBegun;
  }

  private synchronized List<ScratchFile.Piece> end(long job) {
    running.remove(job);
    List<ScratchFile.Piece> unused = new ArrayList<>();
    while (!retired.isEmpty() && running.floor(retired.element().afterJob()) == null) {
      unused.addAll(retired.remove().pieces());
    }
    return unused;
  }

  private void free(List<ScratchFile.Piece> pieces) throws IOException {
    if (!pieces.isEmpty()) {
      file.free(pieces);
      heldBytes.addAndGet(-bytesOf(pieces));
      try {
        file.shrink();
      } catch (DiskUnavailableException ignored) {
        // The next job that frees something tries again.
      }
    }
  }

  private static long bytesOf(List<ScratchFile.Piece> pieces) {
    return pieces.stream().mapToLong(ScratchFile.Piece::lengthBytes).sum();
  }
}
