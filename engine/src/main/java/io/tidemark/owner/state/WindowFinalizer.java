package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.owner.pairs.WindowRecount;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns windows final in order as the frontier passes them, and then has them stored. */
public final class WindowFinalizer {

  private static final Logger LOG = LoggerFactory.getLogger(WindowFinalizer.class);

  /**
   * A window's pages are written in up to so many slices, a tenth of a window or of a second apart.
   * If all shards wrote a whole window when it ended, the lanes' syncs would queue behind them.
   */
  private static final int SLICES = 8;

  /** {@code rest} is null once all keys are counted. */
  private record Counted(WindowFinals finals, long digest, WindowRecount.@Nullable KeyRanges rest) {
    Counted(WindowFinals finals, WindowRecount.@Nullable KeyRanges rest) {
      this(finals, Digests.of(finals), rest);
    }
  }

  private final PartitionState state;
  private final ShardJobs jobs;
  private final ShardContext context;
  private final Loop loop;
  private final ArchiveWriter writer;
  private final long storeByMicros;
  private final Runnable onProgress;
  private final WindowJoin join;

  /** How far the next window has come, if it is large and lacks keys. Each job counts one round. */
  private @Nullable Counted partly;

  private boolean counting;
  private boolean storing;
  private boolean diskFull;

  private long retryAtMicros = Long.MIN_VALUE;
  private long nextSliceAtMicros = Long.MIN_VALUE;
  private long syncedBeforeMicros;

  /**
   * @param syncedBeforeMicros how far the archive is durable already
   * @param storeByMicros earlier windows are stored as soon as they are final, even if empty
   */
  public WindowFinalizer(
      PartitionState state,
      ShardJobs jobs,
      ShardContext context,
      ArchiveWriter writer,
      long syncedBeforeMicros,
      long storeByMicros,
      Runnable onProgress) {
    this.state = state;
    this.jobs = jobs;
    this.context = context;
    this.loop = context.loop;
    this.writer = writer;
    this.onProgress = onProgress;
    this.join = new WindowJoin(state.settings, state.hash);
    this.syncedBeforeMicros = syncedBeforeMicros;
    this.storeByMicros = storeByMicros;
  }

  public void advance() {
    if (!counting) {
      countNext();
    }
    if (!storing && loop.nowMicros() >= retryAtMicros) {
      storeNext();
    }
  }

  private void countNext() {
    Map.Entry<Long, WindowState> next = state.windows.ceilingEntry(state.marks.finalBeforeMicros());
    while (next != null && isComplete(next.getValue()) && !state.isExactFor(next.getKey())) {
      state.finish(next.getValue(), WindowFinals.none(state.partition, next.getKey()));
      partly = null;
      next = state.windows.ceilingEntry(state.marks.finalBeforeMicros());
    }
    state.finishBefore(
        Math.min(state.totalsFinalBeforeMicros(), next == null ? Micros.NEVER : next.getKey()));
    if (next != null && !isComplete(next.getValue())) {
      park();
      return;
    }
    if (next == null || mustStoreFirst(next.getValue())) {
      return;
    }
    Counted before = partly;
    if (before != null && before.finals().window() != next.getKey()) {
      throw new IllegalStateException("A window was left when only some of its keys were counted.");
    }
    long mostBytes = diskFull ? waitingFinalsBytes() : waitingFinalsBytes() / 4;
    if (before != null && before.finals().heapBytes() > mostBytes) {
      spill(before);
      return;
    }
    WindowState window = next.getValue();
    WindowTotals totals = window.totals();
    long within = state.settings.withinMicros();
    boolean lacksKeys = window.lacksKeys;
    long lastNeeded = lacksKeys ? window.endMicros - 1 : window.startMicros;
    PageScope scope =
        state.scope(
            Math.min(window.startMicros, window.firstEarliest - within),
            Math.max(lastNeeded, window.lastLatest + within));
    long poolBytes = context.host.memoryBudget() / 4;
    counting = true;
    jobs.read(
        ShardJobs.Line.COUNT,
        archive -> count(totals, lacksKeys, before, scope.pages(archive), archive, poolBytes),
        counted -> {
          counting = false;
          partly = counted.rest() == null ? null : counted;
          if (partly == null) {
            state.finish(window, counted.finals());
            window.digest = counted.digest();
          }
          onProgress.run();
        });
  }

  /** Makes room for the copies that the next window's pairs wait for, if there is none. */
  private void park() {
    if (state.firstUnstoredMicros() < state.marks.finalBeforeMicros()
        || loop.nowMicros() < retryAtMicros) {
      return;
    }
    List<WindowState> windows = state.windowsToPark();
    if (windows.isEmpty()) {
      return;
    }
    List<PageSlot> slots =
        windows.stream().flatMap(one -> one.pages.stream()).filter(slot -> slot.count > 0).toList();
    List<PageView> views = slots.stream().map(PageSlot::view).toList();
    counting = true;
    jobs.run(
        ShardJobs.Line.WRITE,
        () -> writer.spill(views),
        spilled -> {
          counting = false;
          if (spilled.isPresent()) {
            for (int i = 0; i < slots.size(); i++) {
              slots.get(i).location = spilled.get().get(i);
            }
            diskFull = false;
            state.park(windows);
          } else {
            retryLater();
          }
          onProgress.run();
        });
  }

  private void spill(Counted counted) {
    if (loop.nowMicros() < retryAtMicros) {
      return;
    }
    counting = true;
    jobs.run(
        ShardJobs.Line.WRITE,
        () -> writer.spill(counted.finals()),
        spilled -> {
          counting = false;
          spilled.ifPresentOrElse(
              finals -> partly = new Counted(finals, counted.rest()), this::retryLater);
          onProgress.run();
        });
  }

  /** Runs in a job. */
  private Counted count(
      WindowTotals totals,
      boolean lacksKeys,
      @Nullable Counted before,
      List<PageView> views,
      Archive archive,
      long poolBytes)
      throws DamagedException {
    long window = totals.startMicros();
    int partBytes = context.host.tuning().get(SizeLimit.FINALS_PART_BYTES);
    long shareBytes = context.shareOf(poolBytes);
    long limitBytes = context.workMemory.take(WindowJoin.mostBytes(views), poolBytes, shareBytes);
    try {
      if (lacksKeys) {
        WindowRecount recount = new WindowRecount(state.settings, archive, window, views);
        return before == null
            ? beginRecount(recount, window, limitBytes, partBytes)
            : countRound(recount, before, limitBytes, partBytes);
      }
      WindowTotals.PairWriter pairs = join.count(totals, views, archive, limitBytes);
      return new Counted(
          totals.encodedBytes() <= partBytes
              ? WindowFinals.of(block(window, totals.encode(KeyFilter.ALL, pairs)))
              : plus(
                  WindowFinals.none(state.partition, window),
                  totals.encodeInParts(pairs, partBytes)),
          null);
    } finally {
      context.workMemory.giveBack(limitBytes);
      if (join.peakBytes() > shareBytes) {
        join.release();
      }
    }
  }

  /** Counts all keys, unless they turn out to be too many for one block. */
  private Counted beginRecount(WindowRecount recount, long window, long limitBytes, int partBytes)
      throws DamagedException {
    Optional<byte[]> all =
        recount.ofMany(new WindowRecount.Wanted(KeyFilter.ALL, true, false), limitBytes, partBytes);
    return all.isPresent()
        ? new Counted(WindowFinals.of(block(window, all.get())), null)
        : new Counted(WindowFinals.none(state.partition, window), recount.allKeys());
  }

  private Counted countRound(WindowRecount recount, Counted before, long limitBytes, int partBytes)
      throws DamagedException {
    WindowRecount.Round round =
        recount.nextRound(requireNonNull(before.rest()), limitBytes, partBytes);
    return new Counted(
        plus(before.finals(), round.parts()), round.rest().isEmpty() ? null : round.rest());
  }

  private WindowFinals plus(WindowFinals finals, List<byte[]> more) {
    List<WindowFinals.Part> parts = new ArrayList<>(finals.parts());
    for (byte[] bytes : more) {
      ResultBlock block = block(finals.window(), bytes);
      parts.add(WindowFinals.Part.of(block, Digests.of(block)));
    }
    return finals.withParts(parts);
  }

  /**
   * Other finals are smaller than the totals that they replace. Those of windows that lack keys
   * could fill the memory faster than they are stored.
   */
  private boolean mustStoreFirst(WindowState window) {
    return window.lacksKeys
        && state.resultBytes(state.marks.storedBeforeMicros(), state.marks.finalBeforeMicros())
            > waitingFinalsBytes();
  }

  private long waitingFinalsBytes() {
    return context.shareOf(context.host.memoryBudget() / 4);
  }

  private boolean isComplete(WindowState window) {
    return state.marks.settledBeforeMicros() >= window.endMicros
        && state.marks.settledBeforeMicros() > window.lastLatest + state.settings.withinMicros();
  }

  private void storeNext() {
    Map.Entry<Long, WindowState> next =
        state.windows.ceilingEntry(state.marks.storedBeforeMicros());
    if (next != null && next.getKey() < state.marks.finalBeforeMicros()) {
      WindowState window = next.getValue();
      window.filling = null;
      window.pages.removeIf(slot -> slot.count == 0 && state.pages.evict(slot) != null);
      store(requireNonNull(window.finals), window.pages);
    } else if (state.marks.finalBeforeMicros() - state.marks.storedBeforeMicros()
            >= state.influence.storePeriodMicros()
        || isStillToStore(state.marks.exactFromMicros())
        || isStillToStore(storeByMicros)) {
      long last = state.marks.finalBeforeMicros() - state.settings.windowMicros();
      store(WindowFinals.none(state.partition, last), List.of());
    }
  }

  private boolean isStillToStore(long timeMicros) {
    return state.marks.storedBeforeMicros() < timeMicros
        && timeMicros <= state.marks.finalBeforeMicros();
  }

  /** A window is written in one go if the next is final too, since the shard is behind then. */
  private void store(WindowFinals finals, List<PageSlot> slots) {
    long end = finals.window() + state.settings.windowMicros();
    int slices = state.marks.finalBeforeMicros() > end ? 1 : SLICES;
    if (slices > 1 && loop.nowMicros() < nextSliceAtMicros) {
      return;
    }
    PageScope.Unlisted parked =
        state.pooled(finals.window(), Math.min(end, state.marks.parkedBeforeMicros()));
    List<PageView> views = slots.stream().map(PageSlot::view).toList();
    long from = state.marks.storedBeforeMicros();
    long exactFrom = state.marks.exactFromMicros();
    long pauseMicros = Math.min(state.settings.windowMicros(), Micros.SECOND) / 10;
    long startedAtMicros = loop.nowMicros();
    storing = true;
    jobs.read(
        ShardJobs.Line.WRITE,
        archive ->
            writer.store(
                archive, from, exactFrom, finals, views.isEmpty() ? parked.read() : views, slices),
        outcome -> {
          storing = false;
          if (outcome instanceof ArchiveWriter.Outcome.Stored stored) {
            for (int i = 0; i < slots.size(); i++) {
              slots.get(i).location = stored.pages().get(i);
            }
            if (!finals.parts().isEmpty()) {
              // The spill files may go once the window is stored.
              requireNonNull(state.windows.get(finals.window())).finals = stored.finals();
            }
            diskFull = false;
            nextSliceAtMicros = Long.MIN_VALUE;
            syncedBeforeMicros = Math.max(syncedBeforeMicros, stored.syncedBeforeMicros());
            state.marks.storeBefore(end);
          } else if (outcome instanceof ArchiveWriter.Outcome.Unfinished) {
            nextSliceAtMicros = startedAtMicros + pauseMicros;
            loop.schedule(Math.max(0, nextSliceAtMicros - loop.nowMicros()), onProgress);
          } else {
            retryLater();
          }
          onProgress.run();
        });
  }

  private void retryLater() {
    if (!diskFull) {
      LOG.warn(
          "The finals of partition {} can't be written, and wait in memory. Free some disk space.",
          state.partition);
    }
    diskFull = true;
    retryAtMicros = loop.nowMicros() + Timing.REFRESH_MICROS;
    loop.schedule(Timing.REFRESH_MICROS, onProgress);
  }

  private ResultBlock block(long window, byte[] bytes) {
    return new ResultBlock(state.partition, window, Stage.FINAL, true, bytes);
  }

  /** The frontier, unless a window that it passed a while ago is still being counted. */
  public long workedBeforeMicros() {
    long due =
        state.marks.finalBeforeMicros()
            + state.settings.windowMicros()
            + state.settings.maxUncertaintyMicros()
            + state.settings.withinMicros();
    return counting || partly != null
        ? Math.min(state.marks.settledBeforeMicros(), due)
        : state.marks.settledBeforeMicros();
  }

  public long syncedBeforeMicros() {
    return syncedBeforeMicros;
  }

  /** Whether windows are waiting for a job here, and not for more events. */
  public boolean isBusy() {
    return counting || storing || diskFull || nextSliceAtMicros > Long.MIN_VALUE;
  }
}
