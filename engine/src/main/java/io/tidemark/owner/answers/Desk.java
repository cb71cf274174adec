package io.tidemark.owner.answers;

import io.tidemark.host.OpenQueries;
import io.tidemark.host.Size;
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

/** Where a shard's questions wait until their answers are final, or their time is up. */
public final class Desk {
  public static final Answer.Unavailable CATCHING_UP =
      new Answer.Unavailable("This owner is catching up. Ask another, or again soon.");

  public static final Answer.Unavailable CHECKING_FOR_REPEAT =
      new Answer.Unavailable(
          "This owner waits for its disk to tell whether a copy of the event is a repeat. Ask another, or again soon.");

  private static final int MOST_QUESTIONS = 20_000;
  private static final int SMALL_ANSWER_BYTES = 4 << 10;

  private record QueueKey(String token, Jobs.Line line) {}

  private final Station station;
  private final Ledger ledger;
  private final Jobs jobs;
  private final Consumer<DamagedException> onDamage;
  private final Set<Question> open = new LinkedHashSet<>();
  private final OpenQueries counts = new OpenQueries(MOST_QUESTIONS);
  private final Map<QueueKey, JobQueue> queues = new HashMap<>();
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
          if (question.queue != null) {
            question.queue.waiting.remove(question);
          }
        };
    question.afterAnswer = answer -> countUntilTaken(question.queue, answer);
    attempt(question);
    if (!question.hasEnded() && !question.waitIsOver) {
      question.timer =
          station.loop.schedule(
              question.waitMicros,
              () -> {
                question.waitIsOver = true;
                if (question.ready != null) {
                  attempt(question);
                }
              });
    }
  }

  /** Tries again the questions for which something has changed. */
  public void wake() {
    if (!open.isEmpty()) {
      open.stream()
          .filter(question -> question.ready != null && question.ready.getAsBoolean())
          .toList()
          .forEach(this::attempt);
    }
  }

  private void attempt(Question question) {
    question.ready = null;
    Query query = question.query;
    question.queue = queueOf(question, lineFor(query));
    if (isFull(question.queue)) {
      question.queue.waiting.add(question);
      return;
    }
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

  private boolean isFull(JobQueue queue) {
    return queue.running >= size(Size.QUERY_JOBS_BY_TOKEN)
        || queue.untakenBytes >= 2L * size(Size.ANSWER_BYTES);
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
            beginWaiting(queue);
          };
      station.host.loop().execute(() -> station.loop.execute(taken));
    }
  }

  private void beginWaiting(JobQueue queue) {
    while (!isFull(queue) && !queue.waiting.isEmpty()) {
      Question next = queue.waiting.iterator().next();
      queue.waiting.remove(next);
      attempt(next);
    }
  }

  /** Counts a job as over once its outcome has been dealt with, and gives others their turn. */
  private <T> Consumer<T> ending(JobQueue queue, Consumer<T> outcome) {
    return value -> {
      outcome.accept(value);
      queue.running--;
      beginWaiting(queue);
    };
  }

  /**
   * For a question whose answer is not final. Returns true if it now waits until {@code ready}, or
   * was turned away; false if it is to be answered with what there is.
   */
  boolean putOff(Question question, BooleanSupplier ready) {
    if (!question.ownerIsCurrent) {
      question.answer(CATCHING_UP);
    } else if (question.waitIsOver) {
      return false;
    } else if (ready.getAsBoolean()) {
      attempt(question);
    } else {
      question.ready = ready;
    }
    return true;
  }

  boolean putOffUntil(Question question, long frontier) {
    return putOff(question, () -> ledger.frontier() >= frontier);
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
