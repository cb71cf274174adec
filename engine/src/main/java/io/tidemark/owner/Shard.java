package io.tidemark.owner;

import io.tidemark.batch.SavedBatch;
import io.tidemark.history.Range;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.owner.answers.FinalEvents;
import io.tidemark.owner.answers.OpenEvents;
import io.tidemark.owner.answers.PendingQueries;
import io.tidemark.owner.answers.PendingQuery;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.SegmentSink;
import io.tidemark.owner.state.Deduplicator;
import io.tidemark.owner.state.DeliveryReader;
import io.tidemark.owner.state.Intake;
import io.tidemark.owner.state.MemoryEvictor;
import io.tidemark.owner.state.OwnerMemory;
import io.tidemark.owner.state.PartitionState;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.ShardRecovery;
import io.tidemark.owner.state.ShardRecovery.Recovered;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.WindowFinalizer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Computes one partition, on that partition's loop: copies in, answers out. */
final class Shard {
  /** The least backlog that takes several threads is dealt to them in about so many parts. */
  private static final int PARTS_PER_BACKLOG = 64;

  /**
   * How a shard stands.
   *
   * @param exactFromMicros the first window that the shard has the events to compute
   */
  record ShardStatus(
      long storedBeforeMicros, long syncedBeforeMicros, long oldestMicros, long exactFromMicros) {
    static final ShardStatus NONE =
        new ShardStatus(Micros.BEGINNING, Micros.BEGINNING, Micros.BEGINNING, Micros.BEGINNING);
  }

  /**
   * A shard is {@code OPENING} while it reads its archive, then {@link Open}, and {@code CLOSED}.
   */
  private sealed interface Stage {}

  private enum Idle implements Stage {
    OPENING,
    CLOSED
  }

  private record Open(
      PartitionState state,
      Intake intake,
      DeliveryReader reader,
      Deduplicator deduplicator,
      WindowFinalizer finalizer,
      SegmentSink sink,
      PendingQueries queries,
      FinalEvents finalEvents,
      OpenEvents openEvents,
      MemoryEvictor evictor)
      implements Stage {}

  private final ShardContext context;
  private final ShardHandle handle;
  private final ShardJobs jobs;
  private final ScratchFile scratch;
  private final OwnerMemory.Share memory;
  private final long incarnation;

  private Stage stage = Idle.OPENING;
  private long fedBeforeMicros;
  private boolean current;
  private boolean reportDue;

  /** {@code incarnation} is a random number that tells this shard's tokens from any other's. */
  Shard(ShardContext context, ShardHandle handle, long incarnation) {
    this.context = context;
    this.handle = handle;
    this.incarnation = incarnation;
    this.jobs = new ShardJobs(context, this::jobFailed);
    this.scratch = new ScratchFile(context.host.disk(), incarnation, context.memory::evenShareOf);
    this.memory = context.memory.open();
  }

  /** Goes on from the archive. It may leave out the windows before {@code neededFromMicros}. */
  void openFromArchive(long neededFromMicros) {
    if (stage == Idle.OPENING) {
      ShardRecovery recovery = new ShardRecovery(context, scratch, memory);
      jobs.run(
          ShardJobs.Line.WRITE,
          () -> recovery.run(neededFromMicros),
          recovered ->
              open(recovered, new SegmentSink.End(context.catalog), context.host.counters()));
    }
  }

  /** Computes only the windows of a gap in the archive. */
  void openForGap(Range gap) {
    if (stage == Idle.OPENING) {
      PartitionState empty = context.newState();
      empty.warmUpFor(gap.from());
      open(
          new Recovered(empty, Micros.BEGINNING),
          new SegmentSink.Gap(context.catalog, gap),
          new Counters());
    }
  }

  private void open(Recovered from, SegmentSink sink, Counters counters) {
    PartitionState state = from.state();
    Host host = context.host;
    fedBeforeMicros = state.frontier();
    state.onDamage(this::idsDamaged);
    ArchiveWriter writer =
        new ArchiveWriter(host.disk(), host.tuning(), state.influence, sink, host.self());
    Deduplicator deduplicator =
        new Deduplicator(
            state,
            (reading, done) -> jobs.read(ShardJobs.Line.CONFIRM, reading, done),
            counters,
            this::goOn,
            task -> jobs.later(Deduplicator.GATHER_MICROS, task));
    Intake intake = new Intake(state, deduplicator, counters);
    stage =
        new Open(
            state,
            intake,
            new DeliveryReader(state, intake),
            deduplicator,
            new WindowFinalizer(
                state,
                jobs,
                context,
                writer,
                scratch,
                from.syncedBeforeMicros(),
                sink.untilMicros(),
                this::advance),
            sink,
            new PendingQueries(context, state, jobs, incarnation, this::damaged),
            new FinalEvents(context, state, jobs, this::damaged),
            new OpenEvents(context, state, jobs, incarnation),
            new MemoryEvictor(state, jobs, context, scratch, memory, this::goOn));
    report();
    handle.opened(fedBeforeMicros);
  }

  /**
   * Takes events, after which all before {@code frontier} have come. Returns the batches that must
   * wait, together with the frontier, for the disk. They must be the next delivery.
   */
  List<SavedBatch> deliver(List<SavedBatch> batches, long frontier, boolean current) {
    if (!(stage instanceof Open open)) {
      return List.of();
    }
    open.queries().serveStreamsNow();
    int taken = take(batches, open);
    this.current = current;
    if (taken == batches.size()) {
      fedBeforeMicros = Math.max(fedBeforeMicros, frontier);
    }
    advance();
    return stage instanceof Open ? List.copyOf(batches.subList(taken, batches.size())) : List.of();
  }

  /** The next frontier that would bring a final, beyond that of all deliveries so far. */
  long awaitedMicros() {
    return stage instanceof Open open
        ? open.finalizer().awaitedAfter(fedBeforeMicros)
        : Micros.NEVER;
  }

  /** Returns how many it took in full. */
  private int take(List<SavedBatch> batches, Open open) {
    // Threads cost CPU, so they are only for a partition that has much to do, or is behind.
    boolean forks = context.host.forkJoin().threads() > 1 && handle.untakenBytes() >= forkBytes();
    int taken = 0;
    while (taken < batches.size() && stage == open && hasRoom(open)) {
      int next =
          forks
              ? takeForked(batches, taken, open)
              : open.reader().takeRound(batches, taken, fedBeforeMicros);
      long bytes = 0;
      while (taken < next) {
        bytes += batches.get(taken++).sizeBytes();
      }
      context.host.counters().add(Counter.EVENT_BYTES_COMPUTED, bytes);
      handle.took(bytes);
    }
    if (!batches.isEmpty()) {
      open.reader().keepBuffersWithin(context.memory.keptBuffersBytes());
    }
    return taken;
  }

  /** A round is not stopped halfway, so it must fit even if each copy needs a check on the disk. */
  private int takeForked(List<SavedBatch> batches, int first, Open open) {
    long mostBytes =
        Math.min(
            context.memory.keptBuffersBytes(),
            context.memory.unhinderedBytes() - open.deduplicator().pendingCheckBytes());
    int partBytes = 1 + forkBytes() / PARTS_PER_BACKLOG;
    return open.reader()
        .takeRound(
            batches,
            first,
            fedBeforeMicros,
            context.host.forkJoin(),
            partBytes,
            Math.max(0, mostBytes));
  }

  private int forkBytes() {
    return context.host.tuning().get(SizeLimit.FORK_BACKLOG_BYTES);
  }

  private boolean hasRoom(Open open) {
    return open.evictor().makeRoom()
        && open.deduplicator().pendingCheckBytes() <= context.memory.unhinderedBytes();
  }

  /** The disk has done something that events may have waited for. */
  private void goOn() {
    advance();
    handle.resume();
  }

  private void advance() {
    if (!(stage instanceof Open open)) {
      return;
    }
    PartitionState state = open.state();
    long totalsFinalBefore = state.totalsFinalBeforeMicros();
    state.settleBefore(Math.min(fedBeforeMicros, open.deduplicator().settledBeforeMicros()));
    // Waking a job costs the totals about 2 ms, but a long one would cost the pairs more.
    if (!open.finalizer().isNextVeryLarge()) {
      serveStreams(open);
    }
    open.finalizer().count();
    serveStreams(open);
    open.finalizer().store();
    open.finalEvents().wake();
    open.evictor().makeRoom();
    tellWhatIsOwed(open);
    if (current && state.totalsFinalBeforeMicros() > totalsFinalBefore) {
      context.host.reached(Milestone.COMPUTED, state.totalsFinalBeforeMicros());
    }
    if (!reportDue) {
      reportDue = true;
      context.loop.schedule(Timing.HEARTBEAT_MICROS, this::report);
    }
  }

  private static void serveStreams(Open open) {
    open.queries().wake();
    open.queries().serveStreamsNow();
  }

  private void tellWhatIsOwed(Open open) {
    handle.owes(open.deduplicator().pendingCheckBytes(), open.evictor().owedBytes());
    handle.worked(open.finalizer().workedBeforeMicros());
  }

  private void report() {
    reportDue = false;
    if (!(stage instanceof Open open)) {
      return;
    }
    PartitionState state = open.state();
    open.evictor().tidy(open.finalizer().isDiskFull());
    tellWhatIsOwed(open);
    handle.resume();
    handle.reported(
        new ShardStatus(
            state.storedBeforeMicros(),
            open.finalizer().syncedBeforeMicros(),
            state.oldestMicros(),
            state.exactFromMicros()));
  }

  /**
   * Whether a query may overtake the events that wait. One for finals that exist always may. So may
   * others while the events wait for a spill, since that takes as long as the disk is full. But a
   * look-up may not, if it could be about one of those events.
   */
  boolean answersAheadOfEvents(Query query) {
    if (!(stage instanceof Open open)) {
      return false;
    } else if (!open.evictor().waitsForDisk()) {
      return query instanceof Query.Finals finals
          && finals.fromMicros() < open.state().finalBeforeMicros();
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

  void read(FinalEvents.Request<?> request) {
    if (stage instanceof Open open) {
      open.finalEvents().take(request, current);
    } else {
      context.host.loop().execute(() -> request.declined().accept(PendingQueries.CATCHING_UP));
    }
  }

  void read(OpenEvents.Request<?> request) {
    if (stage instanceof Open open) {
      open.openEvents().take(request, current);
    } else {
      context.host.loop().execute(request::decline);
    }
  }

  /** As {@link WindowFinalizer#storeFinals}. */
  void storeFinals(Runnable done) {
    if (stage instanceof Open open) {
      open.finalizer().storeFinals(done);
    }
  }

  /** Names a time before which all its copies start, and no earlier one than its frontier. */
  void reach(LongConsumer done) {
    if (stage instanceof Open open) {
      done.accept(Math.max(fedBeforeMicros, open.intake().reachMicros() + 1));
    }
  }

  /** Names the times after its archive of which it has every copy. */
  void survey(Consumer<Range> done) {
    if (stage instanceof Open open) {
      PartitionState state = open.state();
      done.accept(
          new Range(
              Math.max(state.storedBeforeMicros(), state.exactFromMicros()), fedBeforeMicros));
    }
  }

  /**
   * Reads a snapshot of some windows, in a job. Gaps and damage make the outcome empty. The
   * snapshot is made once the node has room for the job.
   *
   * @param bytes what the job takes, beside one page. They are held until the node's loop has run
   *     what {@code done} gives it
   */
  <T> void readSnapshot(
      ShardJobs.Line line,
      Snapshot.Extent extent,
      long bytes,
      Snapshot.Reading<T> reading,
      Consumer<Optional<T>> done) {
    if (!(stage instanceof Open)) {
      return;
    }
    jobs.whenThereIsRoom(
        line,
        bytes,
        over ->
            readSnapshotNow(
                line, extent, reading, done.andThen(outcome -> context.host.loop().execute(over))));
  }

  private <T> void readSnapshotNow(
      ShardJobs.Line line,
      Snapshot.Extent extent,
      Snapshot.Reading<T> reading,
      Consumer<Optional<T>> done) {
    if (stage instanceof Open open) {
      Snapshot snapshot =
          new Snapshot(
              open.state(), incarnation, extent, fedBeforeMicros, context.memory.digestBytes());
      jobs.tryToRead(
          line,
          archive -> reading.from(snapshot, archive),
          done,
          damage -> {
            done.accept(Optional.empty());
            if (damage.window() >= open.state().storedBeforeMicros()) {
              // No catalog hears of damage to the scratch file.
              damaged(damage);
            }
          },
          error -> done.accept(Optional.empty()));
    }
  }

  /** The lanes no longer have all events before {@code timeMicros}. */
  void missesEventsBefore(long timeMicros) {
    if (stage instanceof Open open && timeMicros > fedBeforeMicros) {
      open.state().missEventsBefore(timeMicros);
    }
  }

  /**
   * Its feeds will step over lost entries, so it must not compute the stored windows that rest on
   * those. Nor those that the cold store had at a loss, since it might have fewer events for them.
   */
  void allowFor(AcceptedLosses losses, long feedsFromMicros) {
    long fromMicros = Math.max(fedBeforeMicros, feedsFromMicros);
    AcceptedLosses ahead = losses.from(fromMicros, context.settings);
    if (stage instanceof Open open) {
      open.state()
          .missEventsBefore(
              ahead.missingFromLanes().end(),
              ahead.onlyInArchives(context.partition, context.settings).end());
      long coldBeforeMicros = losses.coldBeforeMicros().applyAsLong(context.partition);
      if (coldBeforeMicros > fromMicros) {
        open.state().missEventsBefore(Micros.BEGINNING, coldBeforeMicros);
      }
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

  /** The job will never report back. */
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
    jobs.afterRunning(() -> jobs.change(ShardJobs.Line.MERGE, scratch::delete));
    if (stage instanceof Open open) {
      jobs.change(ShardJobs.Line.WRITE, open.sink()::abandon);
      open.queries().close();
      open.finalEvents().close();
      open.openEvents().close();
    }
    memory.close();
    stage = Idle.CLOSED;
    handle.resume();
  }
}
