package io.tidemark.owner.answers;

import io.tidemark.host.OpenQueries;
import io.tidemark.host.Size;
import io.tidemark.host.Watermark;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Station;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Where a shard's questions wait until their answers are final, or their time is up.
 *
 * <p>An open question is asleep, queued, or with a worker. It sleeps on a timer or a {@link
 * Watermark}, and costs nothing meanwhile. All work on questions is done in turns between the
 * tokens' queues, and in short slices, between which the loop takes in events. So however many
 * questions one token has, they hold up neither the computing of finals nor other tokens' answers.
 */
public final class Desk {
  public static final Answer.Unavailable CATCHING_UP =
      new Answer.Unavailable("This owner is catching up. Ask another, or again soon.");

  public static final Answer.Unavailable CHECKING_FOR_REPEAT =
      new Answer.Unavailable(
          "This owner waits for its disk to tell whether a copy of the event is a repeat. Ask another, or again soon.");

  private static final int MOST_QUESTIONS = 20_000;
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

  private record QueueKey(String token, Jobs.Line line) {}

  final Watermark frontier;
  final Watermark totalsFinalBefore;
  final Watermark finalBefore;
  final Watermark version;

  private final Station station;
  private final Ledger ledger;
  private final Jobs jobs;
  private final Consumer<DamagedException> onDamage;
  private final Set<Question> open = new LinkedHashSet<>();
  private final OpenQueries counts = new OpenQueries(MOST_QUESTIONS);
  private final Map<QueueKey, JobQueue> queues = new HashMap<>();

  /** The queues that may have work to begin. The one whose turn is next comes first. */
  private final Set<JobQueue> rotation = new LinkedHashSet<>();

  private boolean sliceIsScheduled;
  private final WindowAnswers windows;
  private final ChangeAnswers changes;
  private final KeyAnswers keys;
  private final EventAnswers events;

  public Desk(
      Station station,
      Ledger ledger,
      Jobs jobs,
      long incarnation,
      Consumer<DamagedException> onDamage) {
    this.station = station;
    this.ledger = ledger;
    this.jobs = jobs;
    this.onDamage = onDamage;
    frontier = new Watermark(ledger::frontier);
    totalsFinalBefore = new Watermark(ledger::totalsFinalBefore);
    finalBefore = new Watermark(ledger::finalBefore);
    version = new Watermark(ledger::version);
    int self = station.host.self();
    windows = new WindowAnswers(this, ledger, self);
    changes = new ChangeAnswers(this, ledger, station.loop, self, incarnation);
    keys = new KeyAnswers(this, ledger, self);
    events = new EventAnswers(this, ledger);
  }

  public void take(Question question) {
    if (!counts.tryOpen(question.token)) {
      question.answer(
          new Answer.Unavailable(
              "This owner has its limit of " + MOST_QUESTIONS + " open queries. Ask another."));
      return;
    }
    open.add(question);
    question.onEnd =
        () -> {
          if (open.remove(question)) {
            counts.close(question.token);
          }
          stopSleeping(question);
          question.queue.waiting.remove(question);
        };
    question.afterAnswer = answer -> countUntilTaken(question.queue, answer);
    enqueue(question);
    if (!question.waitIsOver) {
      question.timer =
          station.loop.schedule(
              question.waitMicros,
              () -> {
                question.waitIsOver = true;
                if (question.sleep != null) {
                  enqueue(question);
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

  private void enqueue(Question question) {
    stopSleeping(question);
    question.queue = queueOf(question, lineFor(question.query));
    question.queue.waiting.add(question);
    offerTurn(question.queue);
  }

  private void stopSleeping(Question question) {
    if (question.sleep != null) {
      question.sleep.cancel();
      question.sleep = null;
      question.queue.recheckRoundMicros -= question.recheckMicros;
      question.recheckMicros = 0;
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
      station.loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long endMicros = station.loop.now() + SLICE_MICROS;
    for (int turns = 0; turns < SLICE_TURNS && !rotation.isEmpty(); turns++) {
      JobQueue queue = removeFirst(rotation);
      if (canBegin(queue)) {
        takeTurn(removeFirst(queue.waiting));
        offerTurn(queue);
      }
      if (station.loop.now() >= endMicros) {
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

  private void takeTurn(Question question) {
    Runnable recheck = question.recheck;
    question.recheck = null;
    if (question.queue != queueOf(question, lineFor(question.query))) {
      // What it asks for has left the memory since it was queued.
      enqueue(question);
    } else if (recheck != null && !question.waitIsOver) {
      recheck.run();
    } else {
      attempt(question);
    }
  }

  private void attempt(Question question) {
    Query query = question.query;
    if (query instanceof Query.Finals finals) {
      windows.finals(question, finals);
    } else if (query instanceof Query.Changes since) {
      changes.answer(question, since);
    } else if (query instanceof Query.Window window) {
      windows.window(question, window);
    } else if (query instanceof Query.Busiest busiest) {
      windows.busiest(question, busiest);
    } else if (query instanceof Query.Digest digest) {
      windows.digest(question, digest);
    } else if (query instanceof Query.KeyResult result) {
      keys.result(question, result);
    } else if (query instanceof Query.Pairs pairs) {
      keys.pairs(question, pairs);
    } else if (query instanceof Query.Events list) {
      events.list(question, list);
    } else {
      events.find(question, (Query.FindEvent) query);
    }
  }

  /** The worker that a query may need. Null for a live stream's, which must wait for no job. */
  private Jobs.Line lineFor(Query query) {
    if (query instanceof Query.Finals finals && finals.from() >= ledger.inMemoryFrom()
        || query instanceof Query.Changes since && !since.withPairs()) {
      return null;
    }
    return query instanceof Query.FindEvent find && events.searches(find)
        ? Jobs.Line.SEARCH
        : Jobs.Line.QUERY;
  }

  private JobQueue queueOf(Question question, Jobs.Line line) {
    return queues.computeIfAbsent(new QueueKey(question.token, line), key -> new JobQueue());
  }

  private boolean canBegin(JobQueue queue) {
    return !queue.waiting.isEmpty()
        && queue.running < size(Size.QUERY_JOBS_BY_TOKEN)
        && queue.untakenBytes < 2L * size(Size.ANSWER_BYTES);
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
      station.host.loop().execute(() -> station.loop.execute(taken));
    }
  }

  /** Counts a job as over once its outcome has been dealt with, and gives others their turn. */
  private <T> Consumer<T> ending(JobQueue queue, Consumer<T> outcome) {
    return value -> {
      outcome.accept(value);
      queue.running--;
      offerTurn(queue);
    };
  }

  /**
   * For a question whose answer is not final. Returns true if {@code sleep} has put it to sleep, or
   * it was turned away; false if it is to be answered with what there is.
   */
  boolean putOff(Question question, Runnable sleep) {
    if (!question.ownerIsCurrent) {
      question.answer(CATCHING_UP);
    } else if (question.waitIsOver) {
      return false;
    } else {
      sleep.run();
    }
    return true;
  }

  boolean putOffUntil(Question question, Watermark mark, long threshold) {
    return putOff(question, () -> sleepUntil(question, mark, threshold));
  }

  private void sleepUntil(Question question, Watermark mark, long threshold) {
    if (mark.value() >= threshold) {
      enqueue(question);
    } else {
      question.sleep = mark.await(threshold, () -> enqueue(question));
    }
  }

  void sleepFor(Question question, long pauseMicros) {
    question.sleep = station.loop.schedule(pauseMicros, () -> enqueue(question));
  }

  /**
   * For an idle poll: one that waits for some event, and so has to look again after any. It sleeps
   * for a pause, and then until the mark has passed {@code seen}. The pause grows with all that its
   * queue's idle polls read, so the work that a token's polls cause in a second has a fixed bound.
   *
   * @param rows how many rows it reads each time
   */
  void sleepIdle(Question question, long rows, Watermark mark, long seen) {
    question.recheckMicros = RECHECK_MICROS_PER_POLL + rows * RECHECK_MICROS_PER_ROW;
    question.queue.recheckRoundMicros += question.recheckMicros;
    question.sleep =
        station.loop.schedule(
            question.queue.recheckRoundMicros, () -> sleepUntil(question, mark, seen + 1));
  }

  /** Like {@link #sleepIdle}, but with a cheap test of whether a full attempt is worthwhile. */
  void sleepIdleUntil(Question question, Watermark mark, long seen, BooleanSupplier hasNews) {
    question.recheck =
        () -> {
          if (hasNews.getAsBoolean()) {
            attempt(question);
          } else {
            sleepIdleUntil(question, mark, mark.value(), hasNews);
          }
        };
    sleepIdle(question, 0, mark, seen);
  }

  /** Returns true, having answered, if there is no such window or this owner does not have it. */
  boolean rejects(Question question, long window) {
    if (window <= Micros.BEGINNING
        || window >= Micros.NEVER
        || ledger.settings.windowOf(window) != window) {
      question.answer(
          new Answer.Invalid(
              window
                  + " is not the start of a window. Use a multiple of "
                  + ledger.settings.window()
                  + "."));
    }
    return question.hasEnded() || lacks(question, window);
  }

  /** Returns true, having answered, if the window has been removed or lies in a gap. */
  boolean lacks(Question question, long window) {
    if (window < ledger.oldest()) {
      question.answer(new Answer.Removed(ledger.oldest()));
    } else if (ledger.gaps().contains(window)) {
      question.answer(missing(ledger.gaps(), window));
    }
    return question.hasEnded();
  }

  private static Answer missing(Gaps gaps, long window) {
    return new Answer.Missing(
        "This owner does not have window " + window + " yet. Ask another, or again soon.",
        window,
        gaps.skip(window),
        List.of());
  }

  void answerBy(Question question, Jobs.Reading<Answer> reading) {
    compute(question, Jobs.Line.QUERY, reading, question::answer);
  }

  <T> void compute(Question question, Jobs.Line line, Jobs.Reading<T> reading, Consumer<T> done) {
    JobQueue queue = queueOf(question, line);
    queue.running++;
    Gaps gaps = ledger.gaps();
    jobs.tryToRead(
        line,
        reading,
        ending(
            queue,
            value -> {
              if (!question.hasEnded()) {
                done.accept(value);
              }
            }),
        ending(
            queue,
            damage -> {
              if (damage.window() < ledger.neededFrom()) {
                question.answer(new Answer.Removed(ledger.oldest()));
              } else if (gaps.contains(damage.window())) {
                question.answer(missing(gaps, damage.window()));
              } else if (ledger.gaps().contains(damage.window())) {
                question.answer(missing(ledger.gaps(), damage.window()));
              } else {
                question.answer(
                    new Answer.Unavailable(damage.getMessage() + " Ask another owner."));
                onDamage.accept(damage);
              }
            }),
        ending(
            queue,
            error ->
                question.answer(
                    new Answer.Unavailable(
                        "This owner could not read its disk: "
                            + error.getMessage()
                            + ". Ask another."))));
  }

  int size(Size size) {
    return station.host.tuning().get(size);
  }

  public void close() {
    List.copyOf(open).forEach(question -> question.answer(CATCHING_UP));
  }
}
