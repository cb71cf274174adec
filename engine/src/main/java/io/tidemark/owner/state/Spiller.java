package io.tidemark.owner.state;

import io.tidemark.host.Timing;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageSpill;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Run;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.time.Loop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Moves a shard's pages and ids to its scratch file, and keeps the runs there few. */
final class Spiller {
  /** One job writes pages that take about so much of the heap, at most. */
  private static final long MAX_PAGE_BYTES = 32 << 20;

  /** The loop copies old ids from so much of their table at a time. */
  private static final long COPY_STEP_BYTES = 4 << 20;

  /** The jobs of one line. Only one runs at a time. */
  private final class Turn {
    final ShardJobs.Line line;
    boolean isRunning;

    Turn(ShardJobs.Line line) {
      this.line = line;
    }

    boolean mayStart() {
      return !isRunning && loop.nowMicros() >= retryAtMicros;
    }

    /** {@code done} is given nothing if the disk refused. */
    <T> void start(long leavingBytes, ScratchFile.Task<T> task, Consumer<Optional<T>> done) {
      isRunning = true;
      share.addLeaving(leavingBytes);
      jobs.read(
          line,
          archive -> file.tryTo(task),
          written -> {
            isRunning = false;
            share.addLeaving(-leavingBytes);
            if (written.isEmpty()) {
              retryAtMicros = loop.nowMicros() + Timing.REFRESH_MICROS;
              loop.schedule(Timing.REFRESH_MICROS, onProgress);
            }
            done.accept(written);
            onProgress.run();
          });
    }
  }

  private record Leaving(WindowState window, List<PageSlot> slots, int drops) {}

  private final PartitionState state;
  private final ShardJobs jobs;
  private final Loop loop;
  private final ScratchFile file;
  private final OwnerMemory.Share share;
  private final Runnable onProgress;
  private final Turn pages = new Turn(ShardJobs.Line.SPILL_PAGES);
  private final Turn ids = new Turn(ShardJobs.Line.SPILL_IDS);
  private final Turn merges = new Turn(ShardJobs.Line.MERGE);
  private long retryAtMicros = Long.MIN_VALUE;

  /** {@code onProgress} is called when a job has ended, or a failed one may be tried again. */
  Spiller(
      PartitionState state,
      ShardJobs jobs,
      Loop loop,
      ScratchFile file,
      OwnerMemory.Share share,
      Runnable onProgress) {
    this.state = state;
    this.jobs = jobs;
    this.loop = loop;
    this.file = file;
    this.share = share;
    this.onProgress = onProgress;
  }

  /** Whether a spill is being written, or has failed and will be tried again. */
  boolean waitsForDisk() {
    return pages.isRunning || ids.isRunning || loop.nowMicros() < retryAtMicros;
  }

  boolean maySpillPages() {
    return pages.mayStart();
  }

  boolean maySpillIds() {
    return ids.mayStart();
  }

  /** Spills about so much of these windows, in this order. Returns false if they have nothing. */
  boolean spillPages(Collection<WindowState> windows, long wantedBytes) {
    List<Leaving> leaving = new ArrayList<>();
    long bytes = 0;
    long mostBytes = Math.min(wantedBytes, MAX_PAGE_BYTES);
    for (WindowState window : windows) {
      List<PageSlot> slots = new ArrayList<>();
      for (PageSlot slot : window.pages) {
        if (slot.pendingChecks == 0 && bytes < mostBytes) {
          slot.isLeaving = true;
          window.filling = slot == window.filling ? null : window.filling;
          slots.add(slot);
          bytes += slot.chargedBytes;
        }
      }
      if (!slots.isEmpty() || !window.drops.isEmpty()) {
        leaving.add(new Leaving(window, slots, window.drops.size()));
      }
    }
    if (leaving.isEmpty()) {
      return false;
    }
    leaving.sort(Comparator.comparingLong(one -> one.window().startMicros));
    List<KeptPages.InMemory> contents = leaving.stream().map(Spiller::contentOf).toList();
    pages.start(
        bytes,
        writing -> PageSpill.write(contents, writing),
        written -> endSpill(leaving, written));
    return true;
  }

  private static KeptPages.InMemory contentOf(Leaving leaving) {
    List<PageView> views = leaving.slots().stream().map(slot -> slot.view(false)).toList();
    return new KeptPages.InMemory(
        leaving.window().startMicros, views, leaving.window().drops.toLongArray());
  }

  private void endSpill(List<Leaving> leaving, Optional<PageSpill> written) {
    leaving.forEach(one -> one.slots().forEach(slot -> slot.isLeaving = false));
    if (written.isEmpty()) {
      return;
    }
    state.listings.replace(List.of(), written.get().listing());
    state.spilled.addAll(written.get().pieces());
    for (Leaving one : leaving) {
      WindowState window = one.window();
      // It may have been stored and forgotten meanwhile.
      if (state.windows.all.get(window.startMicros) == window) {
        state.windows.evict(window, one.slots());
        window.drops.removeElements(0, one.drops());
        window.drops.trim();
        state.windows.charge(window);
      }
    }
  }

  void spillIds() {
    RecentIds.Slice slice = state.ids.freeze(share.sliceBytes());
    long fromWindow = state.expiredBeforeMicros();
    ids.start(
        slice.heapBytes(),
        writing -> RecentIds.write(slice, fromWindow, writing),
        written -> written.ifPresent(run -> state.ids.thaw(slice, run)));
  }

  /** The table does not shrink by that, but has room for as many new ones. */
  void spillOldIds(IdTable.Oldest old) {
    ids.isRunning = true;
    if (!old.fill(COPY_STEP_BYTES)) {
      jobs.later(0, () -> spillOldIds(old));
      return;
    }
    long fromWindow = state.expiredBeforeMicros();
    ids.start(
        0,
        writing -> RecentIds.write(new RecentIds.Slice(old.copy, 0, 1), fromWindow, writing),
        written ->
            written.ifPresent(
                run -> {
                  state.ids.replace(List.of(), run);
                  old.forget();
                }));
  }

  boolean isSpillingPages() {
    return pages.isRunning;
  }

  /** Starts a merge, a new filter or a write-back if one is due. No spill waits for those. */
  void merge() {
    if (!merges.mayStart()) {
      return;
    }
    long fromWindow = state.expiredBeforeMicros();
    List<Run> listings = state.listings.toMerge();
    List<Run> ofIds = state.ids.toMerge();
    Run halved = state.ids.toRefilter(share.spareBytes()).orElse(null);
    if (halved != null) {
      merges.start(
          0,
          writing -> RecentIds.filterOf(halved),
          made -> made.ifPresent(filter -> state.ids.refilter(halved, filter)));
    } else if (ofIds.size() > listings.size()) {
      merges.start(
          0,
          state.ids.merging(ofIds, fromWindow),
          written -> written.ifPresent(run -> state.ids.replace(ofIds, run)));
    } else if (!listings.isEmpty()) {
      merges.start(
          0,
          writing -> Run.merge(listings, fromWindow, writing, key -> {}),
          written -> written.ifPresent(run -> state.listings.replace(listings, run)));
    } else if (file.needsWriteBack()) {
      merges.start(
          0,
          writing -> {
            file.writeBack();
            return true;
          },
          done -> {});
    }
  }

  /** Frees the unused pieces, once the jobs that may be reading them are over. */
  void freeUnused() {
    if (!state.unused.isEmpty()) {
      List<ScratchFile.Piece> pieces = List.copyOf(state.unused);
      state.unused.clear();
      jobs.afterRunning(
          () -> {
            if (!jobs.isClosed()) {
              // Two jobs, since only the second may be repeated.
              jobs.change(ShardJobs.Line.MERGE, () -> file.free(pieces));
              jobs.change(ShardJobs.Line.MERGE, file::shrink);
            }
          });
    }
  }
}
