package io.tidemark.owner.state;

import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageSpill;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.state.Drafts.SpilledFinals;
import io.tidemark.window.WindowTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Turns windows' totals into {@link Drafts}, in one job at a time. */
final class Drafter {
  /** Small windows share a job, up to so many of them or so much of their totals. */
  private static final int MOST_WINDOWS = 64;

  private static final long ENOUGH_BYTES = 1 << 20;

  /** The loop has given these totals up, and the pages have marks of their own. */
  private record Order(Drafts.Draft draft, WindowTotals totals, PageScope scope) {}

  private final PartitionState state;
  private final ShardJobs jobs;
  private final ShardContext context;
  private final ScratchFile scratch;
  private final OwnerMemory.Share share;
  private final Runnable onProgress;
  private boolean isRunning;

  Drafter(
      PartitionState state,
      ShardJobs jobs,
      ShardContext context,
      ScratchFile scratch,
      OwnerMemory.Share share,
      Runnable onProgress) {
    this.state = state;
    this.jobs = jobs;
    this.context = context;
    this.scratch = scratch;
    this.share = share;
    this.onProgress = onProgress;
  }

  boolean isRunning() {
    return isRunning;
  }

  /**
   * Starts a job for the first of these windows, if there are any. No job may be reading their
   * totals.
   */
  void draft(List<WindowState> windows) {
    List<Order> orders = new ArrayList<>();
    long bytes = 0;
    for (WindowState window : windows) {
      if (orders.size() == MOST_WINDOWS || bytes >= ENOUGH_BYTES) {
        break;
      }
      WindowTotals totals = window.totals();
      Drafts.Draft draft = state.drafts.begin(window, totals.lastLatest());
      orders.add(
          new Order(
              draft,
              totals,
              state.scopeToCount(window.startMicros, draft.reachMicros).withOwnMarks()));
      bytes += totals.memoryBytes();
      state.windows.dropTotals(window);
    }
    if (!orders.isEmpty()) {
      start(orders, bytes);
    }
  }

  private void start(List<Order> orders, long totalsBytes) {
    isRunning = true;
    state.draftingBytes = totalsBytes;
    share.addLeaving(totalsBytes);
    jobs.read(
        ShardJobs.Line.DRAFT,
        archive -> write(orders, archive),
        written -> {
          isRunning = false;
          state.draftingBytes = 0;
          share.addLeaving(-totalsBytes);
          for (int i = 0; i < orders.size(); i++) {
            state.drafts.end(
                orders.get(i).draft(), written.isPresent() ? written.get().get(i) : null);
          }
          onProgress.run();
        });
  }

  /** Runs in the job. */
  private Optional<List<SpilledFinals>> write(List<Order> orders, Archive archive)
      throws DamagedException {
    return scratch.tryTo(
        file -> {
          file.requireSpareRoom();
          WindowCounter counter = new WindowCounter(context);
          List<SpilledFinals> all = new ArrayList<>();
          for (Order order : orders) {
            WindowFinals finals =
                counter.inParts(order.totals(), order.scope().pages(archive), archive);
            List<PageSpill.Held> pieces = new ArrayList<>();
            all.add(new SpilledFinals(PageSpill.write(finals, file, pieces), pieces));
          }
          return all;
        });
  }
}
