package io.tidemark.owner.answers;

import io.tidemark.host.Size;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Station;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Where a shard's questions wait until their answers are final, or their time is up. */
public final class Desk {
  public static final Answer.Unavailable CATCHING_UP =
      new Answer.Unavailable("This owner is catching up. Ask another, or again soon.");

  private static final int MOST_QUESTIONS = 20_000;
  private static final int MOST_JOBS = 4_096;

  private final Station station;
  private final Ledger ledger;
  private final Jobs jobs;
  private final Consumer<DamagedException> onDamage;
  private final Set<Question> open = new LinkedHashSet<>();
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
    if (open.size() >= MOST_QUESTIONS) {
      question.answer(busy("open queries", MOST_QUESTIONS));
      return;
    }
    open.add(question);
    question.onEnd = () -> open.remove(question);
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
    if (jobs.running() >= MOST_JOBS) {
      question.answer(busy("queries to compute", MOST_JOBS));
      return;
    }
    Gaps gaps = ledger.gaps();
    jobs.tryToRead(
        line,
        reading,
        value -> {
          if (!question.hasEnded()) {
            done.accept(value);
          }
        },
        damage -> {
          if (damage.window() < ledger.neededFrom()) {
            question.answer(new Answer.Removed(ledger.oldest()));
          } else if (gaps.contains(damage.window())) {
            question.answer(missing(gaps, damage.window()));
          } else {
            question.answer(new Answer.Unavailable(damage.getMessage() + " Ask another owner."));
            onDamage.accept(damage);
          }
        },
        error ->
            question.answer(
                new Answer.Unavailable(
                    "This owner could not read its disk: "
                        + error.getMessage()
                        + ". Ask another.")));
  }

  int size(Size size) {
    return station.host.tuning().get(size);
  }

  private static Answer busy(String what, int limit) {
    return new Answer.Unavailable(
        "This owner has its limit of " + limit + " " + what + ". Ask another.");
  }

  public void close() {
    List.copyOf(open).forEach(question -> question.answer(CATCHING_UP));
  }
}
