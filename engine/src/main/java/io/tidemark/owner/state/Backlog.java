package io.tidemark.owner.state;

import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.util.List;

/**
 * The windows that a stall has piled up: far ahead of the last final, and <em>at rest</em>, since
 * no copy has come for them lately. They leave the memory before anything that new events need. See
 * journal/counting-in-a-stall.md.
 */
final class Backlog {
  /** Finals are never this late in calm, and a lane that fails over seldom makes them so. */
  private static final long LEAST_MICROS = Timing.FAILOVER_MICROS;

  /** A window is at rest once one whole stretch of this length has brought it nothing. */
  private static final long REST_MICROS = Timing.ROUND_TRIP_MICROS;

  private final PartitionState state;
  private final Loop loop;
  private final OwnerMemory.Share share;
  private final Spiller spiller;
  private final Drafter drafter;

  /** The state's version at the start of the present stretch, and at that of the one before. */
  private long sampledVersion;

  private long restedVersion;
  private long sampledAtMicros;

  /** Whether anything may have come to rest since the last look found nothing. */
  private boolean mayHaveMore;

  /** Whether the pages that are being spilled are these windows'. */
  private boolean isSpillingPages;

  Backlog(
      PartitionState state, Loop loop, OwnerMemory.Share share, Spiller spiller, Drafter drafter) {
    this.state = state;
    this.loop = loop;
    this.share = share;
    this.spiller = spiller;
    this.drafter = drafter;
  }

  /** Call it several times in a second. */
  void tick() {
    if (loop.nowMicros() - sampledAtMicros >= state.settings.paced(REST_MICROS)) {
      sampledAtMicros = loop.nowMicros();
      restedVersion = sampledVersion;
      sampledVersion = state.windows.version;
      mayHaveMore = true;
    }
  }

  /** Starts the jobs that move some of it to the disk, and says whether any is under way. */
  boolean spill() {
    isSpillingPages &= spiller.isSpillingPages();
    long fromMicros = state.finalBeforeMicros() + state.settings.windowMicros();
    long farMicros = fromMicros + state.settings.paced(LEAST_MICROS);
    if (state.windows.all.ceilingKey(farMicros) == null) {
      return drafter.isRunning();
    }
    if (mayHaveMore && !drafter.isRunning() && spiller.maySpillPages()) {
      // The finalizer is about to count the first of those that have closed.
      List<WindowState> rested =
          restedFrom(state.closedBeforeMicros() > fromMicros ? farMicros : fromMicros);
      List<WindowState> uncounted = rested.stream().filter(WindowState::hasTotals).toList();
      isSpillingPages =
          spiller.spillPages(
              rested.stream().filter(window -> !window.hasTotals()).toList(), Long.MAX_VALUE);
      uncounted.stream()
          .filter(window -> !isWorthDrafting(window))
          .forEach(state.windows::dropTotals);
      drafter.draft(uncounted.stream().filter(WindowState::hasTotals).toList());
      mayHaveMore = isSpillingPages || !uncounted.isEmpty();
      if (spiller.maySpillIds()) {
        state.ids.old(share.sliceBytes()).ifPresent(spiller::spillOldIds);
      }
    }
    return drafter.isRunning() || isSpillingPages;
  }

  /** The list of drafts must not fill the memory either. */
  private boolean isWorthDrafting(WindowState window) {
    return state.isExactFor(window.startMicros) && state.drafts.heapBytes() < share.easyBytes() / 4;
  }

  /** It forgets those of which the heap has nothing left. */
  private List<WindowState> restedFrom(long timeMicros) {
    List<WindowState> rested =
        state.windows.all.subMap(timeMicros, state.windows.all.lastKey()).values().stream()
            .filter(window -> window.version <= restedVersion)
            .toList();
    rested.stream().filter(WindowState::isBare).forEach(state.windows::remove);
    return rested;
  }
}
