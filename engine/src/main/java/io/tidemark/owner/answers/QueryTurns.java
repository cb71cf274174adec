package io.tidemark.owner.answers;

import io.tidemark.host.SizeLimit;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a shard's questions is worked on next. The tokens' queues take turns, in short
 * slices, between which the loop takes in events. So however many questions one token has, they
 * hold up neither the computing of finals nor other tokens' answers.
 */
final class QueryTurns {
  private static final int SMALL_ANSWER_BYTES = 4 << 10;

  /** A slice ends after this many turns or this much time, whichever comes first. */
  private static final int SLICE_TURNS = 64;

  private static final long SLICE_MICROS = Micros.MILLI;

  /** Two for each stage of a window serve a reader, so this is for some dozens, or mirrors. */
  private static final int PROMPT_TURNS_PER_SECOND = 128;

  /**
   * Reads of totals have queues of their own, so that no stream waits behind a flood of them. So
   * have reads of the cold store, which may hang, each kind of live read, and streams that are
   * behind.
   */
  private record QueueKey(
      String token,
      ShardJobs.@Nullable Line line,
      boolean ofTotals,
      boolean readsCold,
      boolean ofLateStream,
      @Nullable Class<?> liveKind) {}

  private final ShardContext context;
  private final QueryLimits limits;
  private final Function<PendingQuery, ShardJobs.@Nullable Line> lineFor;
  private final Consumer<PendingQuery> work;
  private final Map<QueueKey, JobQueue> queues = new LinkedHashMap<>();

  /** The queues that may have work to begin. The one whose turn is next comes first. */
  private final Set<JobQueue> rotation = new LinkedHashSet<>();

  private boolean sliceIsScheduled;
  private int promptTurnsLeft;
  private long promptTurnsRenewAtMicros = Long.MIN_VALUE;

  /**
   * {@code lineFor} gives the worker that a question may need, or null if it needs only the loop.
   */
  QueryTurns(
      ShardContext context,
      QueryLimits limits,
      Function<PendingQuery, ShardJobs.@Nullable Line> lineFor,
      Consumer<PendingQuery> work) {
    this.context = context;
    this.limits = limits;
    this.lineFor = lineFor;
    this.work = work;
  }

  void enqueue(PendingQuery pending) {
    pending.stopSleeping();
    pending.queue = queueOf(pending, lineFor.apply(pending));
    pending.queue.waiting.add(pending);
    offerTurn(pending.queue);
  }

  boolean isAmongSearches(PendingQuery pending) {
    return pending.queue == queueOf(pending, ShardJobs.Line.SEARCH);
  }

  /** Returns true, having queued it with its token's searches, if its turn was not among those. */
  boolean putOffToSearch(PendingQuery pending) {
    pending.searchesArchive = true;
    boolean moves = !pending.readsCold && !isAmongSearches(pending);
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

  JobQueue queueOf(PendingQuery pending, ShardJobs.@Nullable Line line) {
    return queues.computeIfAbsent(
        new QueueKey(
            pending.token,
            line,
            pending.query instanceof Query.RecentTotals,
            pending.readsCold,
            line == ShardJobs.Line.QUERY && pending.isOfStream(),
            pending.isLive ? pending.query.getClass() : null),
        key -> new JobQueue());
  }

  void offerTurn(JobQueue queue) {
    if (canBegin(queue)) {
      rotation.add(queue);
      scheduleSlice();
    }
  }

  private boolean canBegin(JobQueue queue) {
    return !queue.waiting.isEmpty()
        && !queue.gathering
        && queue.turn == null
        && queue.running < limits.size(SizeLimit.QUERY_JOBS_BY_TOKEN)
        && queue.untakenBytes <= limits.untakenBytes();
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

  /**
   * Gives streams of the newest finals their turns now, ahead of more events. A slice waits behind
   * all that the loop has to do, and may serve only one reader. So behind a backlog each reader
   * would wait for that once more. See journal/finals-behind-a-backlog.md.
   */
  void serveStreamsNow() {
    if (rotation.isEmpty()) {
      return;
    }
    long nowMicros = context.loop.nowMicros();
    if (nowMicros >= promptTurnsRenewAtMicros) {
      promptTurnsRenewAtMicros = nowMicros + Micros.SECOND;
      promptTurnsLeft = PROMPT_TURNS_PER_SECOND;
    }
    Deque<JobQueue> streams = new ArrayDeque<>(rotation);
    while (promptTurnsLeft > 0 && !streams.isEmpty()) {
      JobQueue queue = streams.remove();
      if (canBegin(queue) && isForNewestFinals(queue.waiting.iterator().next())) {
        promptTurnsLeft--;
        takeTurn(removeFirst(queue.waiting));
        streams.add(queue);
      }
    }
  }

  private static boolean isForNewestFinals(PendingQuery pending) {
    return pending.isLive && pending.query instanceof Query.Finals;
  }

  private static <T> T removeFirst(Set<T> ordered) {
    T first = ordered.iterator().next();
    ordered.remove(first);
    return first;
  }

  private void takeTurn(PendingQuery pending) {
    if (pending.queue == queueOf(pending, lineFor.apply(pending))) {
      work.accept(pending);
    } else {
      // What it asks for has left the memory since it was queued.
      enqueue(pending);
    }
  }

  /**
   * An owner can make answers faster than the node's loop sends them, so it waits for that loop.
   */
  void countUntilTaken(JobQueue queue, Answer answer) {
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
  <T> Consumer<T> ending(JobQueue queue, Consumer<T> outcome) {
    return ending(queue, () -> {}, outcome);
  }

  <T> Consumer<T> ending(JobQueue queue, Runnable over, Consumer<T> outcome) {
    return value -> {
      outcome.accept(value);
      queue.running--;
      queue.gathering = false;
      offerTurn(queue);
      over.run();
    };
  }

  Collection<JobQueue> queues() {
    return queues.values();
  }
}
