package io.tidemark.owner;

import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.history.Range;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Milestone;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.owner.answers.PendingQueries;
import io.tidemark.owner.answers.PendingQuery;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.SegmentSink;
import io.tidemark.owner.archive.SpillFiles;
import io.tidemark.owner.archive.StoredWindow.Author;
import io.tidemark.owner.state.Deduplicator;
import io.tidemark.owner.state.MemoryEvictor;
import io.tidemark.owner.state.PartitionState;
import io.tidemark.owner.state.PostponedEvents;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.ShardMemoryUsage;
import io.tidemark.owner.state.ShardRecovery;
import io.tidemark.owner.state.ShardRecovery.Recovered;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.WindowFinalizer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes one partition, on that partition's loop: copies in, answers out.
 *
 * <p>An exact shard follows the frontier, and stores its finals. A preview has no frontier, so
 * nothing in it is ever final; it gives up old windows instead.
 */
final class Shard {

  /**
   * How a shard stands.
   *
   * @param owedBytes work that the shard must get through before it is given more
   * @param spills whether it waits for the disk to take a spill
   * @param exactFromMicros the first window that the shard has the events to compute
   * @param postpones whether it has no room for the windows of some events
   */
  record ShardStatus(
      ShardMemoryUsage usage,
      long owedBytes,
      boolean spills,
      long frontierMicros,
      long workedBeforeMicros,
      long storedBeforeMicros,
      long syncedBeforeMicros,
      long oldestMicros,
      long exactFromMicros,
      boolean postpones) {
    static final ShardStatus NONE =
        new ShardStatus(
            ShardMemoryUsage.NONE,
            0,
            false,
            Micros.BEGINNING,
            Micros.BEGINNING,
            Micros.BEGINNING,
            Micros.BEGINNING,
            Micros.BEGINNING,
            Micros.BEGINNING,
            false);
  }

  /**
   * A shard is {@code OPENING} while it reads its archive, then {@link Open}, and {@code CLOSED}.
   */
  private sealed interface Stage {}

  private enum Idle implements Stage {
    OPENING,
    CLOSED
  }

  /** A preview has no {@code storage}. */
  private record Open(
      PartitionState state,
      Deduplicator deduplicator,
      PendingQueries queries,
      MemoryEvictor evictor,
      Optional<Storage> storage)
      implements Stage {}

  /** The parts that make windows final, and keep them on disk. */
  private record Storage(WindowFinalizer finalizer, SegmentSink sink, PostponedEvents postponed) {}

  /** A task that needs the partition state to have all copies of a range. */
  private record Wanted(long fromMicros, long untilMicros, Runnable task) {}

  private static final int SHORT_RUN_BYTES = 2048;
  private static final long MIN_CHECK_BYTES = 1 << 20;
  private static final long MIN_GROWTH_BYTES = 4 << 20;

  private final ShardContext context;
  private final ShardHandle handle;
  private final ShardJobs jobs;
  private final SpillFiles spill;
  private final long incarnation;
  private final WireWriter shortRuns = new WireWriter();
  private Stage stage = Idle.OPENING;
  private LongSupplier memoryBudgetBytes;
  private long fedBeforeMicros;
  private boolean current;

  /** What could be spilled at the last report at which spilling was not behind. */
  private long heldAtReportBytes;

  /** Whether some of the last delivery still waits. */
  private boolean leftRuns;

  /** Where the first of those runs goes on, if it has been taken in part. */
  private @Nullable EventCursor begunRun;

  private boolean reportDue;
  private @Nullable Wanted wanted;

  /** {@code incarnation} is a random number that tells this shard's tokens from any other's. */
  Shard(ShardContext context, ShardHandle handle, long incarnation) {
    this.context = context;
    this.handle = handle;
    this.incarnation = incarnation;
    this.jobs = new ShardJobs(context, this::jobFailed);
    this.spill =
        new SpillFiles(context.host.disk(), new InfluenceBounds(context.settings), incarnation);
    this.memoryBudgetBytes = context.host::memoryBudget;
  }

  /** Goes on from the archive. It may leave out the windows before {@code neededFromMicros}. */
  void openExact(long neededFromMicros, long idBudget) {
    ShardRecovery recovery = new ShardRecovery(context, spill, newAuthor(), idBudget);
    jobs.run(
        ShardJobs.Line.WRITE,
        () -> recovery.run(neededFromMicros),
        recovered ->
            open(recovered, new SegmentSink.End(context.catalog), context.host.counters()));
  }

  /** Computes only the windows of a gap in the archive, within a memory budget of its own. */
  void openForGap(Range gap, long budgetBytes) {
    if (stage == Idle.OPENING) {
      PartitionState empty = context.newState(budgetBytes);
      empty.warmUpFor(gap.from());

      memoryBudgetBytes = () -> budgetBytes;
      Recovered nothing = new Recovered(empty, newAuthor(), Micros.BEGINNING);
      open(nothing, new SegmentSink.Gap(context.catalog, gap), new Counters());
    }
  }

  /**
   * It spills what it holds beyond a memory budget of its own. It needs the ids of the two horizons
   * before {@code fromMicros}, and is fed those that {@code exact}, on the same loop, may lack.
   */
  void openPreview(long fromMicros, long budgetBytes, Shard exact) {
    if (stage == Idle.OPENING) {
      memoryBudgetBytes = () -> budgetBytes;
      PartitionState state = context.newState(budgetBytes);
      state.giveUpBefore(fromMicros);
      long hadBefore =
          exact.stage instanceof Open open ? open.state().settledBeforeMicros() : Micros.BEGINNING;
      long feedFrom =
          Math.min(fromMicros, Math.max(hadBefore, fromMicros - state.influence.repeatsMicros()));
      open(state, Optional.empty(), feedFrom, new Counters())
          .deduplicator()
          .consult(exact::mayHaveEarlierCopy);
    }
  }

  /** A shard that is closed can't tell. A look-up closes it if it finds the ids damaged. */
  private boolean mayHaveEarlierCopy(long tableIdentity, long earliest) {
    return (stage instanceof Open open
            && open.state().seemsToHaveEarlierCopy(tableIdentity, earliest))
        || stage == Idle.CLOSED;
  }

  private Author newAuthor() {
    return new Author(context.host.self(), incarnation);
  }

  private void open(Recovered from, SegmentSink sink, Counters counters) {
    PartitionState state = from.state();
    ArchiveWriter writer =
        new ArchiveWriter(
            context.host.disk(),
            context.host.tuning(),
            state.influence,
            sink,
            spill,
            from.author());
    WindowFinalizer finalizer =
        new WindowFinalizer(
            state,
            jobs,
            context,
            writer,
            from.syncedBeforeMicros(),
            sink.untilMicros(),
            this::advance);
    PostponedEvents postponed =
        new PostponedEvents(
            state,
            jobs,
            context.loop,
            spill.ids(),
            () -> {
              advance();
              handle.resume();
            });
    open(state, Optional.of(new Storage(finalizer, sink, postponed)), state.frontier(), counters);
  }

  private Open open(
      PartitionState state, Optional<Storage> storage, long fromMicros, Counters counters) {
    fedBeforeMicros = fromMicros;
    state.onDamage(this::idsDamaged);
    Deduplicator deduplicator =
        new Deduplicator(
            state,
            (reading, done) -> jobs.read(ShardJobs.Line.CONFIRM, reading, done),
            counters,
            () -> {
              advance();
              handle.resume();
            });
    storage.ifPresent(parts -> deduplicator.postponeTo(parts.postponed()));
    PendingQueries queries = new PendingQueries(context, state, jobs, incarnation, this::damaged);
    MemoryEvictor evictor =
        new MemoryEvictor(
            state, jobs, context.loop, context.host.tuning(), spill, this::reportSoon);
    Open open = new Open(state, deduplicator, queries, evictor, storage);
    stage = open;
    report();
    handle.opened(fromMicros);
    return open;
  }

  /**
   * Takes events, after which all before {@code frontier} have come, or in a preview are old.
   * Returns the runs that must wait, together with the frontier, for the disk or the next report.
   * They must be the next delivery.
   */
  List<EventBatch> deliver(List<EventBatch> runs, long frontier, boolean current) {
    if (!(stage instanceof Open open)) {
      return List.of();
    }
    int taken = take(runs, open);
    this.current = current;
    leftRuns = taken < runs.size();
    if (!leftRuns) {
      fedBeforeMicros = Math.max(fedBeforeMicros, frontier);
    }
    advance();
    return stage instanceof Open ? List.copyOf(runs.subList(taken, runs.size())) : List.of();
  }

  /**
   * Joins short runs first, so that the cache misses of many events can overlap. Returns how many
   * it took in full: an event in a page, or a check that waits for the disk, is many times its size
   * in a run, and a snapshot's chunk is one run.
   */
  private int take(List<EventBatch> runs, Open open) {
    Deduplicator deduplicator = open.deduplicator();
    PostponedEvents postponed = open.storage().map(Storage::postponed).orElse(null);
    long shareBytes = context.shareOf(memoryBudgetBytes.getAsLong());
    long fromMicros =
        open.storage().isPresent()
            ? fedBeforeMicros
            : open.state().expiredBeforeMicros() - open.state().influence.repeatsMicros();
    long bytes = 0;
    int taken = 0;
    BooleanSupplier mayTake =
        () -> hasRoom(open, shareBytes) && (postponed == null || !postponed.isFull());
    while (taken < runs.size() && mayTake.getAsBoolean()) {
      EventBatch run = runs.get(taken);
      if (run.sizeBytes() > SHORT_RUN_BYTES) {
        EventCursor events = begunRun != null ? begunRun : run.cursor();
        deduplicator.take(events, fromMicros, mayTake);
        begunRun = events.hasNext() ? events : null;
        if (begunRun != null) {
          break;
        }
      } else if (run.writeTo(shortRuns).size() > 8 * SHORT_RUN_BYTES) {
        takeShortRuns(deduplicator, fromMicros);
      }
      taken++;
      bytes += run.sizeBytes();
    }
    if (bytes > 0) {
      takeShortRuns(deduplicator, fromMicros);
      context.host.counters().add(Counter.EVENT_BYTES_COMPUTED, bytes);
      handle.took(bytes);
    }
    return taken;
  }

  private boolean hasRoom(Open open, long shareBytes) {
    Tuning tuning = context.host.tuning();
    return open.deduplicator().pendingCheckBytes()
            <= tuning.slackBytes(Math.max(MIN_CHECK_BYTES, shareBytes / 4))
        && open.state().spillableBytes()
            <= heldAtReportBytes + tuning.slackBytes(Math.max(MIN_GROWTH_BYTES, shareBytes / 4));
  }

  private void takeShortRuns(Deduplicator deduplicator, long fromMicros) {
    deduplicator.take(new EventBatch(shortRuns.array(), 0, shortRuns.size()), fromMicros);
    shortRuns.clear();
  }

  private void advance() {
    if (!(stage instanceof Open open)) {
      return;
    }
    PartitionState state = open.state();
    long totalsFinalBefore = state.totalsFinalBeforeMicros();
    if (open.storage().isEmpty()) {
      state.giveUpBefore(context.settings.windowOf(fedBeforeMicros));
    } else {
      takePostponed(open, open.storage().get().postponed());
      if (stage == Idle.CLOSED) {
        // Spilled ids were damaged.
        return;
      }
      long takenBefore = Math.min(fedBeforeMicros, state.postponedFromMicros());
      state.settleBefore(Math.min(takenBefore, open.deduplicator().settledBeforeMicros()));
      open.storage().get().finalizer().advance();
    }
    open.queries().wake();
    if (current && state.totalsFinalBeforeMicros() > totalsFinalBefore) {
      context.host.reached(Milestone.COMPUTED, state.totalsFinalBeforeMicros());
    }
    reportSoon();
  }

  private void takePostponed(Open open, PostponedEvents postponed) {
    if (wanted != null) {
      postponed.want(wanted.fromMicros(), wanted.untilMicros());
    }
    postponed.advance(
        () -> hasRoom(open, context.shareOf(memoryBudgetBytes.getAsLong())),
        events -> open.deduplicator().take(new EventBatch(events), Micros.BEGINNING));
    if (wanted != null && wanted.untilMicros() <= open.state().postponedFromMicros()) {
      Runnable task = wanted.task();
      wanted = null;
      task.run();
    }
  }

  private void reportSoon() {
    if (!reportDue) {
      reportDue = true;
      context.loop.schedule(Timing.HEARTBEAT_MICROS, this::report);
    }
  }

  private void report() {
    reportDue = false;
    if (!(stage instanceof Open open)) {
      return;
    }
    PartitionState state = open.state();
    long budget = memoryBudgetBytes.getAsLong();
    ShardMemoryUsage nodeUsage = handle.nodeUsage();
    // The node's usage is made of earlier reports.
    ShardMemoryUsage own = leftRuns ? MemoryEvictor.usageOf(state) : ShardMemoryUsage.NONE;
    ShardMemoryUsage seen = own.totalBytes() > nodeUsage.totalBytes() ? own : nodeUsage;
    open.evictor().evict(seen, budget, context.shareOf(budget));
    if (open.storage().isEmpty() && open.deduplicator().settledBeforeMicros() == Micros.NEVER) {
      open.evictor().deleteSpillFiles();
    }
    if (!open.evictor().isWriting() || open.evictor().owedBytes(seen, budget) == 0) {
      heldAtReportBytes = state.spillableBytes();
    }
    handle.resume();
    boolean postpones = state.postponedFromMicros() != Micros.NEVER;
    if (postpones) {
      // They may have waited for room, or for empty windows to pass.
      context.loop.execute(this::advance);
    }
    Optional<WindowFinalizer> finalizer = open.storage().map(Storage::finalizer);
    ShardMemoryUsage usage = MemoryEvictor.usageOf(state);
    boolean behind =
        finalizer.filter(WindowFinalizer::isBusy).isPresent()
            && context.settings.windowOf(state.settledBeforeMicros()) - state.storedBeforeMicros()
                > 2 * context.settings.windowMicros();
    long owed =
        open.deduplicator().pendingCheckBytes()
            + open.evictor().owedBytes(seen, budget)
            + (behind && nodeUsage.unfinishedBytes() > memoryBudgetBytes.getAsLong() / 4
                ? usage.unfinishedBytes()
                : 0);
    handle.reported(
        new ShardStatus(
            usage,
            owed,
            open.evictor().waitsForDisk(),
            state.frontier(),
            finalizer.map(WindowFinalizer::workedBeforeMicros).orElse(Micros.NEVER),
            state.storedBeforeMicros(),
            finalizer.map(WindowFinalizer::syncedBeforeMicros).orElse(Micros.BEGINNING),
            state.oldestMicros(),
            state.exactFromMicros(),
            postpones),
        leftRuns);
  }

  /**
   * Whether a query may overtake the events that wait for postponed ones to be written. That takes
   * as long as the disk is full. A look-up may not, if it could be about one of those events.
   */
  boolean answersAheadOfEvents(Query query) {
    if (!(stage instanceof Open open)
        || open.storage().filter(storage -> storage.postponed().isFull()).isEmpty()) {
      return false;
    }
    return !(query instanceof Query.FindEvent find)
        || (find.sent() != null
            && find.sent() < fedBeforeMicros - context.settings.horizonMicros());
  }

  void ask(PendingQuery pending) {
    if (stage instanceof Open open) {
      open.queries().take(pending);
    } else {
      pending.answer(PendingQueries.CATCHING_UP);
    }
  }

  /**
   * Runs the task once no copy before {@code untilMicros} is postponed. The shard must have been
   * given a frontier of {@code fromMicros}. Only one task may wait.
   */
  void whenTaken(long fromMicros, long untilMicros, Runnable task) {
    if (stage instanceof Open open && untilMicros > open.state().postponedFromMicros()) {
      wanted = new Wanted(fromMicros, untilMicros, task);
      advance();
    } else {
      task.run();
    }
  }

  /** Names the times after its archive of which it has every copy, once it has taken those in. */
  void survey(Consumer<Range> done) {
    if (stage instanceof Open open) {
      PartitionState state = open.state();
      long from = Math.max(state.storedBeforeMicros(), state.exactFromMicros());
      whenTaken(
          fedBeforeMicros, fedBeforeMicros, () -> done.accept(new Range(from, fedBeforeMicros)));
    }
  }

  /**
   * Reads a snapshot of the windows from {@code fromMicros} on, in a job. Gaps and damage make the
   * outcome empty.
   */
  <T> void readSnapshot(long fromMicros, Snapshot.Reading<T> reading, Consumer<Optional<T>> done) {
    if (stage instanceof Open open) {
      Snapshot snapshot = new Snapshot(open.state(), incarnation, fromMicros, fedBeforeMicros);
      jobs.tryToRead(
          ShardJobs.Line.SNAPSHOT,
          archive -> reading.from(snapshot, archive),
          done,
          damage -> {
            done.accept(Optional.empty());
            if (damage.window() >= open.state().storedBeforeMicros()) {
              // No catalog hears of damage to a spill file.
              damaged(damage);
            }
          },
          error -> done.accept(Optional.empty()));
    }
  }

  /**
   * The lanes no longer have all events before {@code timeMicros}. A preview goes on with what it
   * gets, since it promises nothing, and has no archive to turn to.
   */
  void missesEventsBefore(long timeMicros) {
    if (stage instanceof Open open && open.storage().isPresent() && timeMicros > fedBeforeMicros) {
      open.state().missEventsBefore(timeMicros);
    }
  }

  /**
   * Its feeds will step over lost entries, so it must not compute the finals that rest on those.
   */
  void allowFor(AcceptedLosses losses) {
    AcceptedLosses ahead = losses.from(fedBeforeMicros);
    if (stage instanceof Open open) {
      open.state()
          .missEventsBefore(
              ahead.missingFromLanes().end(),
              ahead.onlyInArchives(context.partition, context.settings).end());
    }
  }

  void removeBefore(long timeMicros) {
    if (stage instanceof Open open) {
      PartitionState state = open.state();
      state.removeBefore(
          Math.min(context.settings.windowOf(timeMicros), state.storedBeforeMicros()));
    }
  }

  /**
   * Damage to what the partition state still relies on takes a rebuild. The archive makes a gap of
   * older damage.
   */
  private void damaged(DamagedException damage) {
    if (stage instanceof Open open && damage.window() >= open.state().expiredBeforeMicros()) {
      handle.damaged(damage);
    }
  }

  /** The job will never report back, even if a preview has since given up the damaged window. */
  private void jobFailed(DamagedException damage) {
    if (stage instanceof Open) {
      handle.damaged(damage);
    }
  }

  /** A repeat may have been taken for new, so nothing more may come of this shard. */
  private void idsDamaged(DamagedException damage) {
    if (stage instanceof Open) {
      close();
      handle.damaged(damage);
    }
  }

  void close() {
    if (stage == Idle.CLOSED) {
      return;
    }
    jobs.close();
    jobs.write(spill.ids()::delete);
    jobs.write(() -> spill.deleteBefore(Micros.NEVER));
    if (stage instanceof Open open) {
      open.storage().ifPresent(storage -> jobs.write(storage.sink()::abandon));
      open.queries().close();
    }
    stage = Idle.CLOSED;
    handle.resume();
  }
}
