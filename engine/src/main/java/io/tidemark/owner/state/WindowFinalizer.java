package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageSpill;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.pairs.KeyRanges;
import io.tidemark.owner.state.WindowCounter.Counted;
import io.tidemark.time.Micros;
import io.tidemark.window.IndexedResults;
import io.tidemark.window.WindowTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** About a million events. */
  private static final int VERY_MANY_PAGES = 1_000;

  private static final int UNSTORED_WINDOW_BYTES = 512;

  private final PartitionState state;
  private final PartitionMarks marks;
  private final Settings settings;
  private final ShardJobs jobs;
  private final ShardContext context;
  private final ArchiveWriter writer;
  private final ScratchFile scratch;
  private final long storeByMicros;
  private final Runnable onProgress;
  private final WindowCounter counter;

  /** The windows that have finals and are not stored yet, in order, and what those take. */
  private final ArrayDeque<WindowState> unstored = new ArrayDeque<>();

  private long unstoredBytes;

  /** What the last job came to, if that did not finish its window. */
  private @Nullable Counted partly;

  /** Where the piles of that window lie. */
  private final List<ScratchFile.Piece> piles = new ArrayList<>();

  /** A disk that has refused piles is not asked again before this. */
  private long dealAtMicros = Long.MIN_VALUE;

  private boolean counting;
  private boolean storing;
  private boolean diskFull;
  private long retryAtMicros = Long.MIN_VALUE;
  private long nextSliceAtMicros = Long.MIN_VALUE;
  private long syncedBeforeMicros;

  /** What {@link #storeFinals} has been asked for, and who waits for that. */
  private long hurriedBeforeMicros = Micros.BEGINNING;

  private final List<Runnable> awaitingStore = new ArrayList<>();

  /**
   * @param syncedBeforeMicros how far the archive is durable already
   * @param storeByMicros earlier windows are stored as soon as they are final, even if empty
   */
  public WindowFinalizer(
      PartitionState state,
      ShardJobs jobs,
      ShardContext context,
      ArchiveWriter writer,
      ScratchFile scratch,
      long syncedBeforeMicros,
      long storeByMicros,
      Runnable onProgress) {
    this.state = state;
    this.marks = state.marks;
    this.settings = state.settings;
    this.jobs = jobs;
    this.context = context;
    this.writer = writer;
    this.scratch = scratch;
    this.onProgress = onProgress;
    this.counter = new WindowCounter(context);
    this.syncedBeforeMicros = syncedBeforeMicros;
    this.storeByMicros = storeByMicros;
  }

  /** Goes on with the next window that is not final. */
  public void count() {
    if (!counting) {
      countNext();
    }
  }

  /** Whether counting the next window's end takes about as long as its last signals do to come. */
  public boolean isNextVeryLarge() {
    WindowState next = state.windows.all.get(marks.finalBeforeMicros());
    return next != null && next.pageCount >= VERY_MANY_PAGES;
  }

  /** Goes on with the next window that is not stored. */
  public void store() {
    if (!storing && context.loop.nowMicros() >= retryAtMicros) {
      storeNext();
    }
    if (!awaitingStore.isEmpty() && (diskFull || !isStillToStore(hurriedBeforeMicros))) {
      List<Runnable> waiting = List.copyOf(awaitingStore);
      awaitingStore.clear();
      waiting.forEach(Runnable::run);
    }
  }

  /**
   * Stores the windows that are final now, though empty ones would wait for a store period. It
   * calls back once they are stored, or the disk refuses them.
   */
  public void storeFinals(Runnable done) {
    if (marks.finalBeforeMicros() > marks.exactFromMicros()) {
      hurriedBeforeMicros = marks.finalBeforeMicros();
    }
    awaitingStore.add(done);
    count();
    store();
  }

  private void countNext() {
    long closedBefore = state.closedBeforeMicros();
    long unwantedBefore = Math.min(closedBefore, marks.exactFromMicros());
    if (unwantedBefore > marks.finalBeforeMicros()) {
      state
          .windows
          .all
          .subMap(marks.finalBeforeMicros(), unwantedBefore)
          .values()
          .forEach(state.windows::finish);
      state.drafts.discardBefore(unwantedBefore);
      marks.finishBefore(unwantedBefore);
      setPartly(null);
    }
    long next =
        Math.min(
            state.drafts.firstFrom(marks.finalBeforeMicros()),
            Objects.requireNonNullElse(
                state.windows.all.ceilingKey(marks.finalBeforeMicros()), Micros.NEVER));
    Range uncached = state.windows.uncached();
    marks.finishBefore(Math.min(closedBefore, Math.min(next, uncached.from())));
    if (marks.finalBeforeMicros() == closedBefore) {
      // A window keeps its totals if it turns out to miss events, but is never counted.
      WindowState open = state.windows.all.get(closedBefore);
      if (open != null && closedBefore >= marks.exactFromMicros()) {
        countEarly(counter.early.dueJob(state, open));
      }
      return;
    } else if (unstoredBytes > context.memory.unhinderedBytes()) {
      return;
    } else if (marks.finalBeforeMicros() < next) {
      findNext(Math.min(closedBefore, Math.min(next, uncached.until())));
      return;
    }
    WindowState window = state.windows.open(next);
    Drafts.Draft draft = state.drafts.of(next);
    if (draft != null) {
      countFromDraft(window, draft);
    } else if (window.hasTotals()) {
      countFromTotals(window);
    } else {
      countFromPages(window);
    }
  }

  private void countEarly(ShardJobs.@Nullable Reading<Boolean> job) {
    if (job != null) {
      counting = true;
      jobs.read(
          ShardJobs.Line.COUNT,
          job,
          goesOn -> {
            counting = false;
            onProgress.run();
          });
    }
  }

  /** Only the pages can tell which windows have events, where none is in memory. */
  private void findNext(long untilMicros) {
    long from = marks.finalBeforeMicros();
    PageScope before = state.scope(from, from - 1);
    counting = true;
    jobs.read(
        ShardJobs.Line.COUNT,
        archive -> {
          if (before.pages(archive).stream().anyMatch(view -> view.latest() >= from)) {
            return from;
          }
          List<PageView> first = before.kept().first(archive, from, untilMicros);
          return first.isEmpty() ? untilMicros : first.get(0).window();
        },
        found -> {
          counting = false;
          marks.finishBefore(found);
          if (found < untilMicros) {
            state.windows.open(found);
          }
          onProgress.run();
        });
  }

  private void countFromTotals(WindowState window) {
    WindowTotals totals = window.totals();
    long reach = totals.lastLatest() + settings.withinMicros();
    if (marks.frontier() > reach) {
      long untilMicros = Math.max(window.startMicros, reach);
      WindowFinals finals = counter.atOnce(state, window, untilMicros);
      if (finals != null) {
        finish(window, finals);
        jobs.later(0, onProgress);
        return;
      }
      IndexedResults encoded = window.finalTotals;
      PageScope scope = state.scopeToCount(window.startMicros, untilMicros);
      count(window, archive -> counter.fromTotals(totals, encoded, scope.pages(archive), archive));
    } else {
      countEarly(counter.early.closingJob(state, window));
    }
  }

  private void countFromDraft(WindowState window, Drafts.Draft draft) {
    Drafts.SpilledFinals finals = draft.finals;
    if (finals != null && marks.frontier() > draft.reachMicros) {
      state.drafts.take(draft);
      state.spilled.addAll(finals.pieces());

      finish(window, finals.inParts());
      jobs.later(0, onProgress);
    }
  }

  private void countFromPages(WindowState window) {
    Counted last = partly;
    long frontier = marks.frontier();
    if (last != null && last.finals().window() != window.startMicros) {
      throw new IllegalStateException("A window was left when only some of its keys were counted.");
    } else if (last != null && frontier < last.notBeforeMicros()) {
      return;
    } else if (last != null && last.finals().heapBytes() > mostPartlyBytes()) {
      spillParts(last);
      return;
    }
    Counted before = last != null && last.rest() != null ? last : null;
    long reach = window.endMicros + settings.maxUncertaintyMicros() / 2 + settings.withinMicros();
    PageScope scope = state.scopeToCount(window.startMicros, Math.min(reach, frontier));
    if (before != null
        && requireNonNull(before.rest()).isWorthDealing()
        && !diskFull
        && context.loop.nowMicros() >= dealAtMicros) {
      deal(before, scope);
      return;
    }
    count(
        window,
        archive ->
            counter.fromPages(window.startMicros, frontier, before, scope.pages(archive), archive));
  }

  private void deal(Counted counted, PageScope scope) {
    KeyRanges rest = requireNonNull(counted.rest());
    List<ScratchFile.Piece> pieces = new ArrayList<>();
    counting = true;
    jobs.read(
        ShardJobs.Line.COUNT,
        archive -> counter.deal(rest, scope.pages(archive), archive, scratch, pieces),
        dealt -> {
          counting = false;
          if (dealt.isPresent()) {
            piles.addAll(pieces);
            setPartly(new Counted(counted.finals(), dealt.get()));
          } else {
            dealAtMicros = context.loop.nowMicros() + Timing.GIVE_UP_MICROS;
          }
          onProgress.run();
        });
  }

  private void count(WindowState window, ShardJobs.Reading<Counted> job) {
    counting = true;
    jobs.read(
        ShardJobs.Line.COUNT,
        job,
        counted -> {
          counting = false;
          boolean isDone = counted.rest() == null && counted.notBeforeMicros() == Micros.BEGINNING;
          setPartly(isDone ? null : counted);
          if (isDone) {
            finish(window, counted.finals());
          }
          onProgress.run();
        });
  }

  private void finish(WindowState window, WindowFinals finals) {
    state.windows.finish(window);
    marks.finishBefore(window.endMicros);
    setFinals(window, finals);
    unstored.add(window);
    unstoredBytes += UNSTORED_WINDOW_BYTES + finals.heapBytes();
  }

  private void setPartly(@Nullable Counted counted) {
    state.finalsBytes +=
        (counted == null ? 0 : counted.heapBytes()) - (partly == null ? 0 : partly.heapBytes());
    partly = counted;
    if (counted == null || counted.rest() == null || counted.rest().piles().isEmpty()) {
      state.unused.addAll(piles);
      piles.clear();
    }
  }

  private void setFinals(WindowState window, WindowFinals finals) {
    state.finalsBytes +=
        finals.heapBytes() - (window.finals == null ? 0 : window.finals.heapBytes());
    window.finals = finals;
  }

  /** While the disk refuses the parts, counting goes on for as long as it hinders nobody. */
  private long mostPartlyBytes() {
    return diskFull
        ? context.memory.unhinderedBytes()
        : context.memory.evenShareOf(context.memory.workBytes() / 16);
  }

  private void spillParts(Counted counted) {
    if (context.loop.nowMicros() < retryAtMicros) {
      return;
    }
    List<PageSpill.Held> pieces = new ArrayList<>();
    counting = true;
    jobs.read(
        ShardJobs.Line.COUNT,
        archive -> scratch.tryTo(file -> PageSpill.write(counted.finals(), file, pieces)),
        spilled -> {
          counting = false;
          if (spilled.isPresent()) {
            diskFull = false;
            state.spilled.addAll(pieces);
            setPartly(new Counted(spilled.get(), counted.rest()));
          } else {
            // The piles may have taken the room that the parts need.
            setPartly(new Counted(counted.finals(), requireNonNull(counted.rest()).withoutPiles()));
            retryLater();
          }
          onProgress.run();
        });
  }

  private void storeNext() {
    WindowState window = unstored.peek();
    if (window != null) {
      store(requireNonNull(window.finals), window);
    } else if (marks.finalBeforeMicros() - marks.storedBeforeMicros()
            >= state.influence.storePeriodMicros()
        || isStillToStore(marks.exactFromMicros())
        || isStillToStore(storeByMicros)
        || isStillToStore(hurriedBeforeMicros)) {
      store(
          WindowFinals.none(state.partition, marks.finalBeforeMicros() - settings.windowMicros()),
          null);
    }
  }

  private boolean isStillToStore(long timeMicros) {
    return marks.storedBeforeMicros() < timeMicros && timeMicros <= marks.finalBeforeMicros();
  }

  /**
   * A window is written in one go if the next is final too, since the shard is behind then.
   *
   * @param window null at the end of a stretch with nothing to store
   */
  private void store(WindowFinals finals, @Nullable WindowState window) {
    long end = finals.window() + settings.windowMicros();
    int slices = marks.finalBeforeMicros() > end ? 1 : SLICES;
    long startedAtMicros = context.loop.nowMicros();
    if (slices > 1 && startedAtMicros < nextSliceAtMicros) {
      return;
    }
    KeptPages kept = window == null ? KeptPages.NONE : state.kept(List.of(window), slot -> true);
    long from = marks.storedBeforeMicros();
    long exactFrom = marks.exactFromMicros();
    storing = true;
    writer.limitSlices(context.memory.writeSliceBytes());
    jobs.read(
        ShardJobs.Line.WRITE,
        archive ->
            writer.store(
                archive,
                from,
                exactFrom,
                finals,
                kept.between(archive, finals.window(), end),
                slices),
        outcome -> {
          storing = false;
          if (outcome instanceof ArchiveWriter.Outcome.Stored stored) {
            if (window != null) {
              unstored.remove();
              unstoredBytes -= UNSTORED_WINDOW_BYTES + finals.heapBytes();
              setFinals(window, stored.finals());
            }
            diskFull = false;
            nextSliceAtMicros = Long.MIN_VALUE;
            syncedBeforeMicros = Math.max(syncedBeforeMicros, stored.syncedBeforeMicros());
            state.archived = state.archived.with(stored.readable());
            marks.storeBefore(end);
          } else if (outcome instanceof ArchiveWriter.Outcome.Unfinished) {
            nextSliceAtMicros =
                startedAtMicros + Math.min(settings.windowMicros(), Micros.SECOND) / 10;
            context.loop.schedule(
                Math.max(0, nextSliceAtMicros - context.loop.nowMicros()), onProgress);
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
    retryAtMicros = context.loop.nowMicros() + Timing.REFRESH_MICROS;
    context.loop.schedule(Timing.REFRESH_MICROS, onProgress);
  }

  /**
   * The frontier, unless a window that it passed a while ago is still to be counted. A long window
   * may take about its own length.
   */
  public long workedBeforeMicros() {
    long due =
        marks.finalBeforeMicros()
            + settings.windowMicros()
            + settings.maxUncertaintyMicros()
            + settings.withinMicros()
            + Math.max(0, settings.windowMicros() - Micros.SECOND);
    return Math.min(marks.frontier(), due);
  }

  /** The first frontier after that one which would end a window, or let its pairs be counted. */
  public long awaitedAfter(long frontier) {
    long endMicros = settings.windowOf(frontier) + settings.windowMicros();
    WindowState last = state.windows.all.get(settings.windowOf(frontier) - settings.windowMicros());
    if (last == null || !last.hasTotals()) {
      return endMicros;
    }
    long reach = last.totals().lastLatest() + settings.withinMicros();
    return reach < frontier ? endMicros : Math.min(endMicros, reach + 1);
  }

  /** Whether the disk has refused the last write. */
  public boolean isDiskFull() {
    return diskFull;
  }

  public long syncedBeforeMicros() {
    return syncedBeforeMicros;
  }
}
