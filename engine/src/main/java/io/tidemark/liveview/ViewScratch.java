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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The runs of a node's views, in a {@link ScratchFile} for each view. Any job may use it. */
final class ViewScratch {
  private static final int LISTING_BYTES = 160;

  private record Retired(long afterJob, ScratchFile file, List<ScratchFile.Piece> pieces) {}

  /** Adds entries in their order. */
  interface Content {
    void writeTo(Run.Writer run) throws IOException;
  }

  private final Disk disk;
  private final long incarnation;
  private final Map<Long, ScratchFile> files = new HashMap<>();
  private final NavigableSet<Long> running = new TreeSet<>();
  private final Deque<Retired> retired = new ArrayDeque<>();
  private final AtomicLong heldBytes = new AtomicLong();
  private long jobsBegun;

  ViewScratch(Disk disk, long incarnation) {
    this.disk = disk;
    this.incarnation = incarnation;
  }

  /** For one shard of that view. */
  synchronized Share open(long view) {
    return new Share(
        files.computeIfAbsent(view, unused -> new ScratchFile(disk, incarnation + view)));
  }

  /** The others' files go with their last runs. */
  synchronized void keepOnly(Set<Long> views) {
    files.keySet().retainAll(views);
  }

  private synchronized List<ScratchFile> files() {
    return List.copyOf(files.values());
  }

  /** What would be free if the views had nothing. */
  long roomBytes() throws IOException {
    return disk.freeBytes() + heldBytes.get();
  }

  /** One shard's runs. */
  final class Share {
    private final ScratchFile file;
    private final AtomicLong diskBytes = new AtomicLong();
    private final AtomicLong heapBytes = new AtomicLong();

    private Share(ScratchFile file) {
      this.file = file;
    }

    /**
     * Views never take more of the disk than they leave free, so that events can still be saved.
     */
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
      count(run, 1);
      return run;
    }

    boolean needsWriteBack() {
      return file.needsWriteBack();
    }

    /**
     * As {@link ScratchFile#writeBack}, for jobs that no alert waits for. It takes all views'
     * files, since their own turns may be behind a long merge.
     */
    void writeBack() {
      file.writeBack();
      files().forEach(ScratchFile::writeBack);
    }

    /** Frees the run once the jobs that may be reading it have ended. */
    void retire(Run run) {
      count(run, -1);
      synchronized (ViewScratch.this) {
        retired.add(new Retired(jobsBegun, file, run.pieces()));
      }
    }

    /** Frees at once a run that only the calling job has seen. */
    void discard(Run run) {
      count(run, -1);
      file.free(run.pieces());
      heldBytes.addAndGet(-bytesOf(run.pieces()));
      synchronized (ViewScratch.this) {
        // The file shrinks then.
        retired.add(new Retired(jobsBegun, file, List.of()));
      }
    }

    long diskBytes() {
      return diskBytes.get();
    }

    /** What it takes to list the runs. */
    long heapBytes() {
      return heapBytes.get();
    }

    private void count(Run run, int sign) {
      diskBytes.addAndGet(sign * bytesOf(run.pieces()));
      heapBytes.addAndGet(sign * (LISTING_BYTES + run.heapBytes()));
    }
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

  private synchronized List<Retired> end(long job) {
    running.remove(job);
    List<Retired> unused = new ArrayList<>();
    while (!retired.isEmpty() && running.floor(retired.element().afterJob()) == null) {
      unused.add(retired.remove());
    }
    return unused;
  }

  private void free(List<Retired> unused) throws IOException {
    unused.forEach(one -> one.file().free(one.pieces()));
    for (ScratchFile file : unused.stream().map(Retired::file).distinct().toList()) {
      try {
        file.shrink();
      } catch (DiskUnavailableException triedAgain) {
        synchronized (this) {
          retired.add(new Retired(jobsBegun, file, List.of()));
        }
      }
    }
    unused.forEach(one -> heldBytes.addAndGet(-bytesOf(one.pieces())));
  }

  private static long bytesOf(List<ScratchFile.Piece> pieces) {
    return pieces.stream().mapToLong(ScratchFile.Piece::lengthBytes).sum();
  }
}
