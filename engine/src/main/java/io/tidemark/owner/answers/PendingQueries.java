package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Field;
import io.tidemark.history.Ranges;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.OpenQueries;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.ThresholdWaiters;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a shard's questions wait until their answers are final, or their time is up.
 *
 * <p>An open question is asleep, queued, or with a worker. It sleeps on a timer or a {@link
 * ThresholdWaiters}, and costs nothing meanwhile. All work on questions is done in turns between
 * the tokens' queues, and in short slices, between which the loop takes in events. So however many
 * questions one token has, they hold up neither the computing of finals nor other tokens' answers.
 *
 * <p>A read is first tried as a short job, with little memory and a limit on its steps. One that
 * needs more holds nothing until it gets its token's {@link LongTurn}, and then starts again on a
 * worker of its own. Any job stops when its reader has gone.
 */
public final class PendingQueries {
  public static final Answer.Unavailable CATCHING_UP =
      new Answer.Unavailable("This owner is catching up. Ask another, or again soon.");

  public static final Answer.Unavailable CHECKING_FOR_REPEAT =
      new Answer.Unavailable(
          "This owner waits for its disk to tell whether a copy of the event is a repeat. Ask another, or again soon.");

  private static final int MAX_QUESTIONS = 20_000;
  private static final int SMALL_ANSWER_BYTES = 4 << 10;

  /** A slice ends after this many turns or this much time, whichever comes first. */
  private static final int SLICE_TURNS = 64;

  private static final long SLICE_MICROS = Micros.MILLI;

  /**
   * What one idle poll, and each row that it reads, add to the pause between the rechecks of its
   * queue's idle polls. Both are over ten times what the work takes.
   */
  private static final long RECHECK_MICROS_PER_POLL = 50;

  private static final long RECHECK_MICROS_PER_ROW = 1;

  /** A short job looks at no more events than this. */
  private static final long SHORT_JOB_EVENTS = 1 << 19;

  /** No reader waits this long for a job, though the news that it has gone may have been lost. */
  private static final long LONG_JOB_MICROS = 80 * Micros.SECOND;

  private static final Answer TOOK_TOO_LONG =
      new Answer.Unavailable("This owner has worked on the query for too long. Ask for less.");

  /** Reads of totals have queues of their own, so that no stream waits behind a flood of them. */
  private record QueueKey(String token, ShardJobs.@Nullable Line line, boolean ofTotals) {}

  final ThresholdWaiters frontier;
  final ThresholdWaiters totalsFinalBefore;
  final ThresholdWaiters finalBefore;
  final ThresholdWaiters version;

  private final ShardContext context;
  private final PartitionView state;
  private final ShardJobs jobs;
  private final Consumer<DamagedException> onDamage;
  private final Set<PendingQuery> open = new LinkedHashSet<>();
  private final OpenQueries counts = new OpenQueries(MAX_QUESTIONS);
  private final Map<QueueKey, JobQueue> queues = new LinkedHashMap<>();

  /** The queues that may have work to begin. The one whose turn is next comes first. */
  private final Set<JobQueue> rotation = new LinkedHashSet<>();

  /** What the short jobs hold in copies and answers. */
  private long shortJobBytes;

  private boolean sliceIsScheduled;
  private final WindowAnswers windows;
  private final ChangeAnswers changes;
  private final FinalTables tables;
  private final KeyAnswers keys;
  private final TotalsAnswers totals;
  private final EventAnswers events;
  private final EventLists lists;

  public PendingQueries(
      ShardContext context,
      PartitionView state,
      ShardJobs jobs,
      long incarnation,
      Consumer<DamagedException> onDamage) {
    this.context = context;
    this.state = state;
    this.jobs = jobs;
    this.onDamage = onDamage;

    frontier = new ThresholdWaiters(state::frontier);
    totalsFinalBefore = new ThresholdWaiters(state::totalsFinalBeforeMicros);
    finalBefore = new ThresholdWaiters(state::finalBeforeMicros);
    version = new ThresholdWaiters(state::version);
    int self = context.host.self();
    windows = new WindowAnswers(this, state, self);
    changes = new ChangeAnswers(this, state, context.loop, self, incarnation);

    tables = new FinalTables(context, state);
    keys = new KeyAnswers(this, state, tables, context.loop, self);
    totals = new TotalsAnswers(this, state, tables, self);
    events = new EventAnswers(this, state);
    lists = new EventLists(this, state, context.loop);
  }

  public void take(PendingQuery pending) {
    if (!counts.tryOpen(pending.token)) {
      pending.answer(
          new Answer.Unavailable(
              "This owner has its limit of " + MAX_QUESTIONS + " open queries. Ask another."));
      return;
    }
    open.add(pending);
    pending.onEnd =
        () -> {
          if (open.remove(pending)) {
            counts.close(pending.token);
          }
          stopSleeping(pending);
          pending.queue().waiting.remove(pending);
          if (isInLongTurn(pending, LongTurn.Stage.WAITING_FOR_MEMORY)) {
            endLongTurn(requireNonNull(pending.turn));
          }
        };
    pending.afterAnswer = answer -> countUntilTaken(pending.queue(), answer);
    enqueue(pending);
    if (!pending.waitIsOver) {
      pending.timer =
          context.loop.schedule(
              pending.waitMicros,
              () -> {
                pending.waitIsOver = true;
                if (pending.sleep != null) {
                  enqueue(pending);
                }
              });
    }
  }

  /** Queues the questions whose watermarks have been reached, and looks at no others. */
  public void wake() {
    totalsFinalBefore.release();
    finalBefore.release();
    frontier.release();

    version.release();
  }

  void enqueue(PendingQuery pending) {
    stopSleeping(pending);
    pending.queue = queueOf(pending, lineFor(pending));
    pending.queue.waiting.add(pending);
    offerTurn(pending.queue);
  }

  private void stopSleeping(PendingQuery pending) {
    if (pending.sleep != null) {
      pending.sleep.cancel();
      pending.sleep = null;
      pending.queue().recheckRoundMicros -= pending.recheckMicros;
      pending.recheckMicros = 0;
    }
  }

  private void offerTurn(JobQueue queue) {
    if (canBegin(queue)) {
      rotation.add(queue);
      scheduleSlice();
    }
  }

  private void scheduleSlice() {
    if (!sliceIsScheduled && !rotation.isEmpty()) {
      sliceIsScheduled = true;
      context.loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long endMicros = context.loop.nowMicros() + SLICE_MICROS;
    for (int turns = 0; turns < SLICE_TURNS && !rotation.isEmpty(); turns++) {
      JobQueue queue = removeFirst(rotation);
      if (canBegin(queue)) {
        takeTurn(removeFirst(queue.waiting));
        offerTurn(queue);
      }
      if (context.loop.nowMicros() >= endMicros) {
        break;
      }
    }
    sliceIsScheduled = false;
    scheduleSlice();
  }

  private static <T> T removeFirst(Set<T> ordered) {
    T first = ordered.iterator().next();
    ordered.remove(first);
    return first;
  }

  private void takeTurn(PendingQuery pending) {
    Runnable recheck = pending.recheck;
    pending.recheck = null;
    if (pending.queue != queueOf(pending, lineFor(pending))) {
      // What it asks for has left the memory since it was queued.
      enqueue(pending);
    } else if (pending.longRead != null) {
      beginLongTurn(pending, pending.longRead);
    } else if (recheck != null && !pending.waitIsOver) {
      recheck.run();
    } else {
      attempt(pending);
    }
  }

  private void beginLongTurn(PendingQuery pending, PendingQuery.LongRead read) {
    // An open window goes on growing.
    LongTurn turn = new LongTurn(pending.queue(), read.bytes() + read.bytes() / 4);
    turn.queue.turn = turn;
    pending.turn = turn;
    pending.longRead = null;
    turn.deadline = context.loop.schedule(LONG_JOB_MICROS, () -> pending.answer(TOOK_TOO_LONG));
    Runnable begin =
        () -> {
          if (turn.stage == LongTurn.Stage.WAITING_FOR_MEMORY) {
            turn.stage = LongTurn.Stage.BEGINNING;
            read.again().run();
            if (turn.stage == LongTurn.Stage.BEGINNING) {
              endLongTurn(turn);
            }
          }
        };
    turn.claim =
        context.readMemory.claim(
            pending.token,
            turn.bytes + longJoinBytes() + longEvictedBytes(),
            longReadBytes(),
            () -> context.loop.execute(begin));
  }

  private void endLongTurn(LongTurn turn) {
    turn.stage = LongTurn.Stage.OVER;
    turn.claim.cancel();
    turn.deadline.cancel();
    turn.nextCheck.cancel();
    turn.queue.turn = null;
    offerTurn(turn.queue);
  }

  /** A job keeps its pages on the heap. Once many were evicted, it starts again, from the disk. */
  private void watchPages(LongTurn turn, List<PageView> pages, StepLimit steps) {
    if (state.evictedBytes(pages) > longEvictedBytes()) {
      steps.stop();
    } else {
      turn.nextCheck =
          context.loop.schedule(Timing.HEARTBEAT_MICROS, () -> watchPages(turn, pages, steps));
    }
  }

  private static boolean isInLongTurn(PendingQuery pending, LongTurn.Stage stage) {
    return pending.turn != null && pending.turn.stage == stage;
  }

  /** For all of the node's long reads. */
  long longReadBytes() {
    return context.memory.workBytes() / 4;
  }

  /** About the most that an event's added fields take while it is being listed. */
  long fieldsBytes() {
    return context.host.layout().schema().fields().stream()
        .mapToLong(field -> field.type() == Field.Type.STRING ? 64 + Field.MAX_TEXT_BYTES : 32)
        .sum();
  }

  private long longJoinBytes() {
    return context.memory.workBytes() / 32;
  }

  private long longEvictedBytes() {
    return context.memory.workBytes() / 64;
  }

  /** For the copies and answers of all short jobs, and as much again for the one that runs. */
  private long shortJobsRoomBytes() {
    return context.memory.evenShareOf(context.memory.workBytes() / 16);
  }

  /** For the events that {@link EventLists} has read ahead. */
  long readAheadBytes() {
    return context.memory.evenShareOf(context.memory.workBytes() / 32);
  }

  /** What the job that this question starts in its present turn may take for joining. */
  long joinBytes(PendingQuery pending) {
    return isInLongTurn(pending, LongTurn.Stage.BEGINNING) ? longJoinBytes() : shortJobsRoomBytes();
  }

  /**
   * To be called before anything is copied for a job. Returns true, having queued the question for
   * a long turn, if the job can't begin in this one.
   *
   * @param bytes what it will hold in copies and in its answer
   * @param events at least so many will it look at
   */
  boolean putOffIfLong(PendingQuery pending, long bytes, long events) {
    boolean fits =
        isInLongTurn(pending, LongTurn.Stage.BEGINNING)
            ? bytes <= requireNonNull(pending.turn).bytes
            : shortJobBytes + bytes <= shortJobsRoomBytes() && events <= SHORT_JOB_EVENTS;
    if (!fits) {
      putOffAsLong(pending, new PendingQuery.LongRead(bytes, () -> attempt(pending)));
    }
    return !fits;
  }

  private void putOffAsLong(PendingQuery pending, PendingQuery.LongRead read) {
    if (!pending.hasEnded()) {
      pending.longRead = read;
      enqueue(pending);
    }
  }

  private void attempt(PendingQuery pending) {
    pending.frontierMicros = state.frontier();
    Query query = pending.query;
    if (query instanceof Query.OfWindow one && rejects(pending, one.window())) {
      return;
    }
    if (query instanceof Query.Finals finals) {
      windows.finals(pending, finals);
    } else if (query instanceof Query.Changes since) {
      changes.answer(pending, since);
    } else if (query instanceof Query.Window window) {
      windows.window(pending, window);
    } else if (query instanceof Query.Page page) {
      windows.page(pending, page);
    } else if (query instanceof Query.Busiest busiest) {
      windows.busiest(pending, busiest);
    } else if (query instanceof Query.Digest digest) {
      windows.digest(pending, digest);
    } else if (query instanceof Query.KeyResult result) {
      keys.result(pending, result);
    } else if (query instanceof Query.RecentTotals recent) {
      totals.answer(pending, recent);
    } else if (query instanceof Query.Pairs pairs) {
      keys.pairs(pending, pairs);
    } else if (query instanceof Query.Events list) {
      lists.page(pending, list);
    } else {
      events.find(pending, (Query.FindEvent) query);
    }
  }

  /** The worker that a query may need. Null for a live stream's, which must wait for no job. */
  private ShardJobs.@Nullable Line lineFor(PendingQuery pending) {
    if (pending.longRead != null) {
      return ShardJobs.Line.LONG_QUERY;
    }
    if (pending.readsCold) {
      return ShardJobs.Line.COLD;
    }
    Query query = pending.query;
    if ((query instanceof Query.Finals finals
            && finals.fromMicros() >= state.inMemoryFromMicros()
            && windows.firstInParts(finals).isEmpty())
        || (query instanceof Query.RecentTotals && !pending.needsJob)
        || (query instanceof Query.Changes since && !since.withPairs())) {
      return null;
    }
    return query instanceof Query.FindEvent find
            && (pending.searchesArchive || events.searches(find))
        ? ShardJobs.Line.SEARCH
        : ShardJobs.Line.QUERY;
  }

  private JobQueue queueOf(PendingQuery pending, ShardJobs.@Nullable Line line) {
    return queues.computeIfAbsent(
        new QueueKey(pending.token, line, pending.query instanceof Query.RecentTotals),
        key -> new JobQueue());
  }

  private boolean canBegin(JobQueue queue) {
    return !queue.waiting.isEmpty()
        && !queue.gathering
        && queue.turn == null
        && queue.running < size(SizeLimit.QUERY_JOBS_BY_TOKEN)
        && queue.untakenBytes < 2L * size(SizeLimit.ANSWER_BYTES);
  }

  /**
   * An owner can make answers faster than the node's loop sends them, so it waits for that loop.
   */
  private void countUntilTaken(JobQueue queue, Answer answer) {
    int bytes = AnswerCodec.capacityFor(answer);
    if (bytes > SMALL_ANSWER_BYTES) {
      queue.untakenBytes += bytes;
      Runnable taken =
          () -> {
            queue.untakenBytes -= bytes;
            offerTurn(queue);
          };
      context.host.loop().execute(() -> context.loop.execute(taken));
    }
  }

  /** Counts a job as over once its outcome has been dealt with, and gives others their turn. */
  private <T> Consumer<T> ending(JobQueue queue, Consumer<T> outcome) {
    return ending(queue, () -> {}, outcome);
  }

  private <T> Consumer<T> ending(JobQueue queue, Runnable over, Consumer<T> outcome) {
    return value -> {
      outcome.accept(value);
      queue.running--;
      queue.gathering = false;
      offerTurn(queue);
      over.run();
    };
  }

  /**
   * For a question whose answer is not final. Returns true if {@code sleep} has put it to sleep, or
   * it was turned away; false if it is to be answered with what there is.
   */
  private boolean putOff(PendingQuery pending, Runnable sleep) {
    if (!pending.ownerIsCurrent) {
      pending.answer(CATCHING_UP);
    } else if (pending.waitIsOver) {
      return false;
    } else {
      sleep.run();
    }
    return true;
  }

  boolean putOffUntil(PendingQuery pending, ThresholdWaiters mark, long threshold) {
    return putOff(pending, () -> sleepUntil(pending, mark, threshold));
  }

  boolean putOffIdle(
      PendingQuery pending, ThresholdWaiters mark, long seen, BooleanSupplier hasNews) {
    return putOff(pending, () -> sleepIdleUntil(pending, mark, seen, hasNews));
  }

  /** Returns true, having queued it with its token's searches, if its turn was not among those. */
  boolean putOffToSearch(PendingQuery pending) {
    pending.searchesArchive = true;
    boolean moves = !pending.readsCold && pending.queue != queueOf(pending, ShardJobs.Line.SEARCH);
    if (moves) {
      enqueue(pending);
    }
    return moves;
  }

  /** Returns true, having queued it for a worker, if its turn was only for the loop. */
  boolean putOffToJob(PendingQuery pending) {
    boolean moves = !pending.needsJob;
    pending.needsJob = true;
    if (moves) {
      enqueue(pending);
    }
    return moves;
  }

  private void sleepUntil(PendingQuery pending, ThresholdWaiters mark, long threshold) {
    if (mark.value() >= threshold) {
      enqueue(pending);
    } else {
      pending.sleep = mark.await(threshold, () -> enqueue(pending));
    }
  }

  void sleepFor(PendingQuery pending, long pauseMicros) {
    pending.sleep = context.loop.schedule(pauseMicros, () -> enqueue(pending));
  }

  /**
   * For an idle poll: one that waits for some event, and so has to look again after any. It sleeps
   * for a pause, and then until the mark has passed {@code seen}. The pause grows with all that its
   * queue's idle polls read, so the work that a token's polls cause in a second has a fixed bound.
   *
   * @param rows how many rows it reads each time
   */
  void sleepIdle(PendingQuery pending, long rows, ThresholdWaiters mark, long seen) {
    pending.recheckMicros = RECHECK_MICROS_PER_POLL + rows * RECHECK_MICROS_PER_ROW;
    pending.queue().recheckRoundMicros += pending.recheckMicros;
    pending.sleep =
        context.loop.schedule(
            pending.queue().recheckRoundMicros, () -> sleepUntil(pending, mark, seen + 1));
  }

  /** Like {@link #sleepIdle}, but with a cheap test of whether a full attempt is worthwhile. */
  private void sleepIdleUntil(
      PendingQuery pending, ThresholdWaiters mark, long seen, BooleanSupplier hasNews) {
    pending.recheck =
        () -> {
          if (hasNews.getAsBoolean()) {
            attempt(pending);
          } else {
            sleepIdleUntil(pending, mark, mark.value(), hasNews);
          }
        };
    sleepIdle(pending, 0, mark, seen);
  }

  /** Returns true, having answered, if there is no such window or this owner does not have it. */
  boolean rejects(PendingQuery pending, long window) {
    if (window <= Micros.BEGINNING
        || window >= Micros.NEVER
        || state.settings().windowOf(window) != window) {
      pending.answer(
          new Answer.Invalid(
              window
                  + " is not the start of a window. Use a multiple of "
                  + state.settings().windowMicros()
                  + "."));
    }
    return pending.hasEnded() || lacks(pending, window);
  }

  /** Returns true, having answered, if the window has been removed or lies in a gap. */
  boolean lacks(PendingQuery pending, long window) {
    if (window < state.oldestMicros()) {
      pending.answer(new Answer.Removed(state.oldestMicros()));
    } else if (state.gaps().contains(window)) {
      pending.answer(missing(state.gaps(), window));
    }
    return pending.hasEnded();
  }

  static Answer missing(Ranges gaps, long window) {
    return new Answer.Missing(
        "This owner does not have window " + window + " yet. Ask another, or again soon.",
        window,
        gaps.skip(window),
        List.of());
  }

  /** For a job that reads no pages. */
  void answerBy(PendingQuery pending, ShardJobs.Reading<Answer> reading) {
    read(pending, 0, List.of(), reading, pending::answer);
  }

  /** Starts a job. Unless {@code bytes} is 0, {@link #putOffIfLong} must have let it pass. */
  <T> void read(
      PendingQuery pending,
      long bytes,
      List<PageView> pages,
      ShardJobs.Reading<T> reading,
      Consumer<T> done) {
    read(pending, new PendingQuery.LongRead(bytes, () -> attempt(pending)), pages, reading, done);
  }

  /**
   * A job that is stopped is not paused, but dropped with all that it holds. {@code pages} are
   * those that it has from the partition state. {@code done} must start no other job.
   */
  <T> void read(
      PendingQuery pending,
      PendingQuery.LongRead ifLong,
      List<PageView> pages,
      ShardJobs.Reading<T> reading,
      Consumer<T> done) {
    boolean isLong = isInLongTurn(pending, LongTurn.Stage.BEGINNING);
    StepLimit steps =
        new StepLimit(context.host, List.of(pending), isLong ? StepLimit.NONE : SHORT_JOB_EVENTS);
    ShardJobs.Reading<Runnable> job =
        steps.around(reading, done, () -> putOffAsLong(pending, ifLong));
    if (isLong) {
      LongTurn turn = requireNonNull(pending.turn);
      turn.stage = LongTurn.Stage.RUNNING;
      watchPages(turn, pages, steps);
      start(pending, ShardJobs.Line.LONG_QUERY, job, () -> endLongTurn(turn));
    } else {
      shortJobBytes += ifLong.bytes();
      start(pending, ShardJobs.Line.QUERY, job, () -> shortJobBytes -= ifLong.bytes());
    }
  }

  /** One search for several look-ups of one queue. They are queued again even if it fails. */
  <T> void prepare(List<PendingQuery> sharing, ShardJobs.Reading<T> reading, Consumer<T> done) {
    JobQueue queue = sharing.get(0).queue();
    queue.running++;
    sharing.forEach(queue.waiting::remove);
    Runnable again = () -> sharing.stream().filter(each -> !each.hasEnded()).forEach(this::enqueue);
    jobs.tryToRead(
        sharing.get(0).readsCold ? ShardJobs.Line.COLD : ShardJobs.Line.SEARCH,
        new StepLimit(context.host, sharing, StepLimit.NONE).around(reading, done, () -> {}),
        ending(
            queue,
            outcome -> {
              outcome.run();
              again.run();
            }),
        ending(queue, damage -> again.run()),
        ending(queue, error -> again.run()));
  }

  /** For a job that holds little, and is either a search or sure to be short. */
  <T> void compute(
      PendingQuery pending, ShardJobs.Line line, ShardJobs.Reading<T> reading, Consumer<T> done) {
    start(
        pending,
        line,
        new StepLimit(context.host, List.of(pending), StepLimit.NONE)
            .around(reading, done, () -> {}),
        () -> {});
  }

  /** {@code over} is called last, however the job has ended. */
  private void start(
      PendingQuery pending, ShardJobs.Line usual, ShardJobs.Reading<Runnable> job, Runnable over) {
    ShardJobs.Line line = pending.readsCold ? ShardJobs.Line.COLD : usual;
    JobQueue queue = queueOf(pending, line);
    queue.running++;
    Ranges gaps = state.gaps();
    jobs.tryToRead(
        line,
        pending.token,
        job,
        ending(
            queue,
            over,
            outcome -> {
              if (!pending.hasEnded()) {
                outcome.run();
              }
            }),
        ending(
            queue,
            over,
            damage -> {
              if (damage.window() < state.neededFromMicros()) {
                metRemoved(pending, damage.window());
              } else if (context.catalog.coverage().cold().contains(damage.window())) {
                metCold(pending, damage);
              } else if (gaps.contains(damage.window())) {
                pending.answer(missing(gaps, damage.window()));
              } else if (state.gaps().contains(damage.window())) {
                pending.answer(missing(state.gaps(), damage.window()));
              } else {
                pending.answer(new Answer.Unavailable(damage.getMessage() + " Ask another owner."));
                onDamage.accept(damage);
              }
            }),
        ending(
            queue,
            over,
            error ->
                pending.answer(
                    new Answer.Unavailable(
                        error instanceof ColdStoreException
                            ? error.getMessage() + " Ask again."
                            : "This owner could not read its disk: "
                                + error.getMessage()
                                + ". Ask another."))));
  }

  /**
   * A job has come to a window that {@code keep} has removed, perhaps while it ran. What a search
   * looks for may still be kept, so the question starts again from what is left.
   */
  private void metRemoved(PendingQuery pending, long window) {
    if (window < pending.knownRemovedBeforeMicros) {
      pending.answer(new Answer.Removed(state.oldestMicros()));
    } else if (!pending.hasEnded()) {
      pending.knownRemovedBeforeMicros = state.neededFromMicros();
      enqueue(pending);
    }
  }

  /**
   * A job has come to a window that only the cold store has, so the question starts again where it
   * may wait for that. Owners have compared such windows already.
   */
  private void metCold(PendingQuery pending, DamagedException damage) {
    if (pending.query instanceof Query.Digest) {
      pending.answer(missing(context.catalog.coverage().cold(), damage.window()));
    } else if (pending.readsCold) {
      pending.answer(new Answer.Unavailable(String.valueOf(damage.getMessage())));
    } else if (!pending.hasEnded()) {
      pending.readsCold = true;
      pending.searched = null;
      enqueue(pending);
    }
  }

  int size(SizeLimit size) {
    return context.host.tuning().get(size);
  }

  public void close() {
    List.copyOf(open).forEach(pending -> pending.answer(CATCHING_UP));
    tables.close();
    for (JobQueue queue : queues.values()) {
      if (queue.turn != null) {
        // Its job stops at the next page, and does not report back.
        endLongTurn(queue.turn);
      }
    }
  }
}
