package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.history.Ranges;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs the reads that questions need on workers, and answers a question whose read fails.
 *
 * <p>A read is first tried as a short job, with little memory and a limit on its steps. One that
 * needs more holds nothing until it gets its token's {@link LongTurn}, and then starts again on a
 * worker of its own. Any job stops when its reader has gone.
 *
 * <p>A stored window's finals are read whole, even for one key. A job that comes to large ones
 * stops before it reads them, and starts again with a claim for them.
 *
 * <p>A job can't stop while it waits for the cold store. So such jobs share neither memory nor
 * turns with the others. Nor do those of live streams, which no other read may hold up.
 */
final class QueryJobs {
  /** A short job looks at no more events than this. */
  private static final long SHORT_JOB_EVENTS = 1 << 19;

  /** No reader waits this long for a job, though the news that it has gone may have been lost. */
  private static final long LONG_JOB_MICROS = 80 * Micros.SECOND;

  private static final Answer TOOK_TOO_LONG =
      new Answer.Unavailable("This owner has worked on the query for too long. Ask for less.");

  private final ShardContext context;
  private final PartitionView state;
  private final ShardJobs jobs;
  private final QueryTurns turns;
  private final QueryLimits limits;
  private final Consumer<PendingQuery> attempt;
  private final Consumer<DamagedException> onDamage;

  /** What some short jobs hold in copies and answers. */
  private static final class ShortJobs {
    long bytes;
  }

  private final ShortJobs localJobs = new ShortJobs();
  private final ShortJobs coldJobs = new ShortJobs();
  private final ShortJobs liveJobs = new ShortJobs();

  QueryJobs(
      ShardContext context,
      PartitionView state,
      ShardJobs jobs,
      QueryTurns turns,
      QueryLimits limits,
      Consumer<PendingQuery> attempt,
      Consumer<DamagedException> onDamage) {
    this.context = context;
    this.state = state;
    this.jobs = jobs;
    this.turns = turns;
    this.limits = limits;
    this.attempt = attempt;
    this.onDamage = onDamage;
  }

  /** What the job that this question starts in its present turn may take for joining. */
  long joinBytes(PendingQuery pending) {
    return isInLongTurn(pending, LongTurn.Stage.BEGINNING)
        ? limits.longJoinBytes()
        : limits.shortJobsRoomBytes();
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
            : shortJobsLike(pending).bytes + bytes <= limits.shortJobsRoomBytes()
                && events <= SHORT_JOB_EVENTS;
    if (!fits) {
      putOffAsLong(pending, new PendingQuery.LongRead(bytes, () -> attempt.accept(pending)));
    }
    return !fits;
  }

  private ShortJobs shortJobsLike(PendingQuery pending) {
    return pending.readsCold ? coldJobs : pending.isLive ? liveJobs : localJobs;
  }

  private void putOffAsLong(PendingQuery pending, PendingQuery.LongRead read) {
    if (!pending.hasEnded()) {
      pending.longRead = read;
      turns.enqueue(pending);
    }
  }

  void beginLongTurn(PendingQuery pending, PendingQuery.LongRead read) {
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
    // Of the finals' copies only one is left when the answer is made.
    long bytes =
        Math.max(turn.bytes, pending.finalsBytes)
            + limits.longJoinBytes()
            + limits.longEvictedBytes();
    Runnable granted = () -> context.loop.execute(begin);
    turn.claim =
        pending.isLive
            ? context.memory.claimForLiveRead(pending.token, bytes, granted)
            : context.memory.claimForRead(pending.token, pending.readsCold, bytes, granted);
  }

  private void endLongTurn(LongTurn turn) {
    turn.stage = LongTurn.Stage.OVER;
    // Its answer is on the heap until the node's loop has taken it.
    context.host.loop().execute(turn.claim::cancel);
    turn.deadline.cancel();
    turn.nextCheck.cancel();
    turn.queue.turn = null;
    turns.offerTurn(turn.queue);
  }

  /** A job keeps its pages on the heap. Once many were evicted, it starts again, from the disk. */
  private void watchPages(LongTurn turn, List<PageView> pages, StepLimit steps) {
    if (state.evictedBytes(pages) > limits.longEvictedBytes()) {
      steps.stop();
    } else {
      turn.nextCheck =
          context.loop.schedule(Timing.HEARTBEAT_MICROS, () -> watchPages(turn, pages, steps));
    }
  }

  private static boolean isInLongTurn(PendingQuery pending, LongTurn.Stage stage) {
    return pending.turn != null && pending.turn.stage == stage;
  }

  /** For a job that reads no pages. */
  void answerBy(PendingQuery pending, ShardJobs.Reading<Answer> reading) {
    read(pending, 0, List.of(), reading, pending::answer);
  }

  /** An answer that is yet to be made, and the most that it takes meanwhile. */
  record SizedAnswer(long bytes, ShardJobs.Reading<Answer> making) {}

  /**
   * For a job that reads no pages, and learns only on its way how large its answer is. If that is
   * more than it was given, it makes none, and the question starts again with enough.
   */
  void answerWithRoom(PendingQuery pending, ShardJobs.Reading<SizedAnswer> sizing) {
    if (putOffIfLong(pending, pending.answerBytes, 0)) {
      return;
    }
    long roomBytes = answerRoomBytes(pending);
    ShardJobs.Reading<Runnable> reading =
        archive -> {
          SizedAnswer sized = requireNonNull(sizing.from(archive));
          long bytes = sized.bytes();
          if (bytes > roomBytes) {
            return () -> {
              pending.answerBytes = bytes;
              turns.enqueue(pending);
            };
          }
          Answer answer = requireNonNull(sized.making().from(archive));
          return () -> pending.answer(answer);
        };
    read(pending, pending.answerBytes, List.of(), reading, Runnable::run);
  }

  /** What the answer of the job that this question starts next may take. */
  long answerRoomBytes(PendingQuery pending) {
    return Math.max(pending.answerBytes, limits.unclaimedBytes());
  }

  /** Starts a job. Unless {@code bytes} is 0, {@link #putOffIfLong} must have let it pass. */
  <T> void read(
      PendingQuery pending,
      long bytes,
      List<PageView> pages,
      ShardJobs.Reading<T> reading,
      Consumer<T> done) {
    read(
        pending,
        new PendingQuery.LongRead(bytes, () -> attempt.accept(pending)),
        pages,
        reading,
        done);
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
    long claimedBytes = isLong || pending.claim != null ? pending.finalsBytes : 0;
    long roomBytes = Math.max(claimedBytes, joinBytes(pending));
    StepLimit steps =
        new StepLimit(context.host, pending, isLong ? StepLimit.NONE : SHORT_JOB_EVENTS, roomBytes);
    Runnable ifStopped =
        () -> {
          noteNeed(pending, steps);
          if (isLong || steps.neededBytes() == 0) {
            putOffAsLong(pending, ifLong);
          } else {
            againWithClaim(pending, ifLong.again());
          }
        };
    ShardJobs.Reading<Runnable> job = steps.around(reading, done, ifStopped);
    if (isLong) {
      LongTurn turn = requireNonNull(pending.turn);
      turn.stage = LongTurn.Stage.RUNNING;
      watchPages(turn, pages, steps);
      start(pending, ShardJobs.Line.LONG_QUERY, job, () -> endLongTurn(turn));
    } else {
      ShortJobs shortJobs = shortJobsLike(pending);
      shortJobs.bytes += ifLong.bytes();
      Cancellable claim = pending.takeClaim();
      Runnable over =
          () -> {
            shortJobs.bytes -= ifLong.bytes();
            claim.cancel();
          };
      start(pending, ShardJobs.Line.QUERY, job, over);
    }
  }

  private static void noteNeed(PendingQuery pending, StepLimit steps) {
    // The next window may be a little larger.
    long bytes = steps.neededBytes() + steps.neededBytes() / 4;
    pending.finalsBytes = Math.max(pending.finalsBytes, bytes);
  }

  /**
   * It begins anew once it has the room. A job that only waited would not count as running, so its
   * pages could be used again meanwhile.
   */
  private void againWithClaim(PendingQuery pending, Runnable again) {
    withClaim(
        pending,
        () -> {
          if (!pending.hasEnded()) {
            again.run();
          }
        });
  }

  /** The claim ends with {@code task}, unless that starts a job which takes it. */
  private void withClaim(PendingQuery pending, Runnable task) {
    JobQueue queue = turns.queueOf(pending, ShardJobs.Line.QUERY);
    queue.running++;
    jobs.whenGranted(
        granted -> claimForFinals(pending, granted),
        turns.ending(
            queue,
            free -> {
              // Each large array may cost a collection. The node's loop must run between them.
              pending.claim = () -> context.host.loop().execute(free);
              task.run();
              pending.takeClaim().cancel();
            }));
  }

  private Cancellable claimForFinals(PendingQuery pending, Runnable granted) {
    if (pending.readsCold) {
      return context.memory.claimForColdFinals(pending.token, pending.finalsBytes, granted);
    }
    return pending.isLive
        ? context.memory.claimForLiveRead(pending.token, pending.finalsBytes, granted)
        : context.memory.claimForFinals(pending.token, pending.finalsBytes, granted);
  }

  /** For a job that holds little beside finals, and is either a search or sure to be short. */
  <T> void compute(
      PendingQuery pending, ShardJobs.Line line, ShardJobs.Reading<T> reading, Consumer<T> done) {
    compute(pending, line, () -> attempt.accept(pending), reading, done);
  }

  private <T> void compute(
      PendingQuery pending,
      ShardJobs.Line line,
      Runnable again,
      ShardJobs.Reading<T> reading,
      Consumer<T> done) {
    StepLimit steps = stepsOfSearch(pending);
    Runnable ifStopped =
        () -> {
          if (steps.neededBytes() > 0) {
            noteNeed(pending, steps);
            againWithClaim(pending, again);
          }
        };
    Cancellable claim = pending.takeClaim();
    start(pending, line, steps.around(reading, done, ifStopped), claim::cancel);
  }

  /**
   * For a search that has no pages from the partition state, so that it can be repeated as it is.
   */
  <T> void searchArchive(PendingQuery pending, ShardJobs.Reading<T> reading, Consumer<T> done) {
    Runnable again = () -> searchArchive(pending, reading, done);
    compute(pending, ShardJobs.Line.SEARCH, again, reading, done);
  }

  /** A partition makes only one search of its disk at a time, so that needs no claim. */
  private StepLimit stepsOfSearch(PendingQuery pending) {
    long claimedBytes = pending.claim == null ? 0 : pending.finalsBytes;
    long roomBytes =
        pending.readsCold ? Math.max(claimedBytes, limits.shortJobsRoomBytes()) : StepLimit.NONE;
    return new StepLimit(context.host, pending, StepLimit.NONE, roomBytes);
  }

  /** {@code over} is called last, however the job has ended. */
  private void start(
      PendingQuery pending, ShardJobs.Line usual, ShardJobs.Reading<Runnable> job, Runnable over) {
    ShardJobs.Line line =
        pending.readsCold ? ShardJobs.Line.COLD : pending.isLive ? ShardJobs.Line.LIVE : usual;
    JobQueue queue = turns.queueOf(pending, line);
    queue.running++;
    Ranges gaps = state.gaps();
    jobs.tryToRead(
        line,
        pending.token,
        job,
        turns.ending(
            queue,
            over,
            outcome -> {
              if (!pending.hasEnded()) {
                outcome.run();
              }
            }),
        turns.ending(
            queue,
            over,
            damage -> {
              if (damage.window() < state.neededFromMicros()) {
                metRemoved(pending, damage.window());
              } else if (context.catalog.coverage().cold().contains(damage.window())) {
                metCold(pending, damage);
              } else if (gaps.contains(damage.window())) {
                pending.answer(AbsentWindows.missing(gaps, damage.window()));
              } else if (state.gaps().contains(damage.window())) {
                pending.answer(AbsentWindows.missing(state.gaps(), damage.window()));
              } else {
                pending.answer(new Answer.Unavailable(damage.getMessage() + " Ask another owner."));
                onDamage.accept(damage);
              }
            }),
        turns.ending(
            queue,
            over,
            error ->
                pending.answer(
                    new Answer.Unavailable(
                        error instanceof ColdStoreException
                            ? error.getMessage() + " Ask again."
                            : ContainedFailure.describe(error) + ". Ask another."))));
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
      turns.enqueue(pending);
    }
  }

  /**
   * A job has come to a window that only the cold store has, so the question starts again where it
   * may wait for that. Owners have compared such windows already.
   */
  private void metCold(PendingQuery pending, DamagedException damage) {
    if (pending.query instanceof Query.Digest) {
      pending.answer(AbsentWindows.missing(context.catalog.coverage().cold(), damage.window()));
    } else if (pending.readsCold) {
      pending.answer(new Answer.Unavailable(String.valueOf(damage.getMessage())));
    } else if (!pending.hasEnded()) {
      pending.readsCold = true;
      pending.isLive = false;
      turns.enqueue(pending);
    }
  }

  /** For a question that has ended. A job that runs notices that by itself. */
  void withdraw(PendingQuery pending) {
    if (isInLongTurn(pending, LongTurn.Stage.WAITING_FOR_MEMORY)) {
      endLongTurn(requireNonNull(pending.turn));
    }
  }

  void close() {
    for (JobQueue queue : turns.queues()) {
      if (queue.turn != null) {
        // Its job stops at the next page, and does not report back.
        endLongTurn(queue.turn);
      }
    }
  }
}
