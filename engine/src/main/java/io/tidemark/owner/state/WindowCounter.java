package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.pairs.CountFromPages;
import io.tidemark.owner.pairs.KeyRanges;
import io.tidemark.owner.pairs.ParallelJoin;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.window.IndexedResults;
import io.tidemark.window.WindowTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts a window's finals, in the jobs of one worker. With running totals it only joins. Without,
 * it takes the slow path, and if the keys are too many for one block, each job counts one round of
 * them.
 */
final class WindowCounter {
  /** About what a join takes for each event of a usual window. */
  private static final long USUAL_EVENT_BYTES = 48;

  /** About what the slow path takes for an event with a long key of its own. */
  private static final long OWN_KEY_EVENT_BYTES = 1 << 10;

  /** However little the memory, finals of this size are counted as one block. */
  private static final long LEAST_BLOCK_BYTES = 64 << 10;

  /**
   * What a job has come to.
   *
   * @param rest null once all keys are counted
   * @param notBeforeMicros if above {@code BEGINNING}, nothing was counted, and the frontier must
   *     first get this far
   */
  record Counted(WindowFinals finals, @Nullable KeyRanges rest, long notBeforeMicros) {
    Counted(WindowFinals finals, @Nullable KeyRanges rest) {
      this(finals, rest, Micros.BEGINNING);
    }

    long heapBytes() {
      return finals.heapBytes() + (rest == null ? 0 : rest.borderBytes());
    }
  }

  final EarlyPairs early;

  private final ShardContext context;
  private final Settings settings;
  private final ParallelJoin join;

  WindowCounter(ShardContext context) {
    this.early = new EarlyPairs(context);
    this.context = context;
    this.settings = context.settings;
    this.join =
        new ParallelJoin(
            settings,
            context.host.tableHash(),
            context.host.forkJoin(),
            context.host.tuning().get(SizeLimit.FORK_JOIN_EVENTS));
  }

  /** {@code encoded} are the same totals, if a reader has asked for them. */
  Counted fromTotals(
      WindowTotals totals, @Nullable IndexedResults encoded, List<PageView> views, Archive archive)
      throws DamagedException {
    long window = totals.startMicros();
    return withPairs(
        totals,
        views,
        archive,
        pairs ->
            new Counted(
                totals.encodedBytes() > partBytes()
                    ? inParts(totals, pairs)
                    : WindowFinals.of(
                        context.partition,
                        window,
                        (encoded != null ? encoded : totals.encodeAll()).withPairs(pairs)),
                null));
  }

  /** On the loop: the same finals if very little is left to do for them, or else null. */
  @Nullable WindowFinals atOnce(PartitionState state, WindowState window, long reachMicros) {
    IndexedResults encoded = window.finalTotals;
    if (encoded == null || window.totals().encodedBytes() > partBytes()) {
      return null;
    }
    WindowTotals.PairWriter pairs = early.finishAtOnce(state, window, reachMicros);
    if (pairs == null) {
      return null;
    }
    join.release();
    return WindowFinals.of(context.partition, window.startMicros, encoded.withPairs(pairs));
  }

  /** The same finals, in parts however few they are. */
  WindowFinals inParts(WindowTotals totals, List<PageView> views, Archive archive)
      throws DamagedException {
    return withPairs(totals, views, archive, pairs -> inParts(totals, pairs));
  }

  private WindowFinals inParts(WindowTotals totals, WindowTotals.PairWriter pairs) {
    return plus(none(totals.startMicros()), totals.encodeInParts(pairs, partBytes()));
  }

  private <T> T withPairs(
      WindowTotals totals,
      List<PageView> views,
      Archive archive,
      Function<WindowTotals.PairWriter, T> encode)
      throws DamagedException {
    long limitBytes = Math.min(WindowJoin.mostBytes(views), context.memory.countingBytes());
    MemoryBudget.Account work = charge(views, USUAL_EVENT_BYTES, limitBytes);
    try {
      WindowTotals.PairWriter pairs = early.finish(totals, views, archive);
      if (pairs == null) {
        pairs = join.count(totals, views, archive, limitBytes);
      } else {
        join.release();
      }
      return encode.apply(pairs);
    } finally {
      work.close();
      // Between jobs its arrays are in no budget.
      if (join.peakBytes() > context.memory.evenShareOf(context.memory.workBytes() / 4)) {
        join.release();
      }
    }
  }

  /** {@code before} is what the last job of this window came to, if it left some keys. */
  Counted fromPages(
      long window, long frontier, @Nullable Counted before, List<PageView> views, Archive archive)
      throws DamagedException {
    CountFromPages count = new CountFromPages(settings, archive, window, views);
    long limitBytes = context.memory.countingBytes();
    MemoryBudget.Account work = charge(views, OWN_KEY_EVENT_BYTES, limitBytes);
    try {
      if (before != null) {
        CountFromPages.Round round =
            count.nextRound(requireNonNull(before.rest()), limitBytes, partBytes());
        return new Counted(
            plus(before.finals(), round.parts()), round.rest().isEmpty() ? null : round.rest());
      }
      long reach = count.lastLatest(frontier - settings.withinMicros()) + settings.withinMicros();
      if (reach >= frontier) {
        return new Counted(none(window), null, reach + 1);
      }
      // Each of these rounds reads the whole window, so it gives up after a few.
      long mostBytes = Math.min(partBytes(), Math.max(LEAST_BLOCK_BYTES, limitBytes / 8));
      Optional<byte[]> all =
          count.ofMany(
              new CountFromPages.Wanted(KeyFilter.ALL, true, false), limitBytes, mostBytes);
      return all.isPresent()
          ? new Counted(WindowFinals.of(block(window, all.get())), null)
          : new Counted(none(window), count.allKeys(borderBytes()));
    } finally {
      work.close();
    }
  }

  /** As {@link KeyRanges#deal}. Empty if the disk does not take the piles. */
  Optional<KeyRanges> deal(
      KeyRanges rest,
      List<PageView> views,
      Archive archive,
      ScratchFile scratch,
      List<ScratchFile.Piece> pieces)
      throws DamagedException {
    long limitBytes = context.memory.countingBytes();
    MemoryBudget.Account work = charge(views, OWN_KEY_EVENT_BYTES, limitBytes);
    try {
      return scratch.tryTo(file -> rest.deal(views, archive, limitBytes, file, pieces));
    } finally {
      work.close();
    }
  }

  private MemoryBudget.Account charge(List<PageView> views, long eventBytes, long limitBytes) {
    MemoryBudget.Account work = context.memory.openWork();
    work.set(Math.min(limitBytes, eventBytes * views.stream().mapToLong(PageView::count).sum()));
    return work;
  }

  private WindowFinals plus(WindowFinals finals, List<byte[]> more) {
    List<WindowFinals.Part> parts = new ArrayList<>(finals.parts());
    more.forEach(bytes -> parts.add(WindowFinals.Part.of(block(finals.window(), bytes))));
    return finals.withParts(parts);
  }

  /** Borders are held between jobs, by all shards at once when a window closes. */
  private long borderBytes() {
    return context.memory.evenShareOf(context.memory.workBytes() / 16);
  }

  private int partBytes() {
    return context.host.tuning().get(SizeLimit.FINALS_PART_BYTES);
  }

  private WindowFinals none(long window) {
    return WindowFinals.none(context.partition, window);
  }

  private ResultBlock block(long window, byte[] bytes) {
    return new ResultBlock(context.partition, window, Stage.FINAL, true, bytes);
  }
}
