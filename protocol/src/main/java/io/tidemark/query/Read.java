package io.tidemark.query;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One query on its way round a partition's owners. See {@link Reads#ask}. */
final class Read implements Cancellable {
  /** A long wait is asked in slices, so that a lost ask or a dead owner shows. */
  static final long SLICE = 2 * Micros.SECOND;

  private static final long SILENCE = 500 * Micros.MILLI;
  private static final long PAUSE = 100 * Micros.MILLI;
  private static final long GIVE_UP = 4 * Micros.SECOND;

  /** A second owner is asked in time for its final to come this much after the usual. */
  private static final long LEEWAY = 30 * Micros.MILLI;

  /** An overdue ask is repeated but not withdrawn: its answer may only be large, or slow. */
  private static final int OPEN_ASKS = 4;

  /** How far the search has come for stand-ins and for owners that the layout does not show. */
  private enum Search {
    NOT_NEEDED,
    FIRST_ASK,
    GOING_ON
  }

  private final Reads reads;
  private final Loop loop;
  private final Suspects suspects;
  private final Query query;
  private final long deadline;
  private final Consumer<Answer> reply;
  private final List<Leg> legs = new ArrayList<>();

  /** Any owner but the last one asked answers a token at once, so such a race proves nothing. */
  private final boolean races;

  private long dueAt;
  private int started;
  private int opinions;
  private Answer best;
  private Answer.Removed removed;
  private String trouble = "None answered in time.";
  private Cancellable hedge = Cancellable.NOTHING;
  private Cancellable end = Cancellable.NOTHING;
  private Cancellable relocation = Cancellable.NOTHING;
  private Search search = Search.NOT_NEEDED;
  private boolean finished;

  Read(Reads reads, Query query, long waitMicros, Consumer<Answer> reply) {
    this.reads = reads;
    this.loop = reads.loop();
    this.suspects = reads.suspects();
    this.query = query;
    this.deadline = loop.now() + waitMicros;
    this.reply = reply;
    this.races = !(query instanceof Query.Changes);
    addLegs();
  }

  /** Adds the owners that have no leg yet, to be asked next. Returns whether there were any. */
  private boolean addLegs() {
    List<Leg> fresh =
        reads.owners(query, races ? suspects::isResting : suspects::contains).stream()
            .filter(node -> legs.stream().noneMatch(leg -> leg.node == node))
            .map(node -> new Leg(node))
            .toList();
    return legs.addAll(started, fresh);
  }

  void start(long dueIn) {
    if (waitLeft() < Micros.NEVER / 2) {
      end = loop.schedule(waitLeft() + GIVE_UP, this::settleForLess);
    }
    dueAt = loop.now() + dueIn;
    widen();
    searchIfAnOwnerHasFailed();
  }

  /** A stand-in is usually beside the owner that failed, and so quicker than the other owners. */
  private void searchIfAnOwnerHasFailed() {
    if (query instanceof Query.Finals && reads.directory().lacksStandIn(query.partition())) {
      startSearch();
    }
  }

  /** Asks one more owner. A suspect is never asked alone, so trying it again costs no time. */
  private void widen() {
    hedge.cancel();
    while (started < legs.size()) {
      Leg leg = legs.get(started++);
      leg.ask();
      if (!races || !suspects.contains(leg.node)) {
        hedge = loop.schedule(nextAskAt(leg) - loop.now(), this::onHedge);
        return;
      }
    }
    startSearch();
  }

  /**
   * If the answer is late, the other owners may be gone too, so the search does not wait for them.
   */
  private void onHedge() {
    if (loop.now() >= dueAt + Reads.HEDGE) {
      startSearch();
    }
    widen();
  }

  private void startSearch() {
    if (search == Search.NOT_NEEDED) {
      search = Search.FIRST_ASK;
      locate(OwnerDirectory.LOCATE_PERIOD_MICROS);
    }
  }

  /** Asks who computes the partition, again and again while the read lasts, but ever less often. */
  private void locate(long pause) {
    reads
        .directory()
        .locate(
            query.partition(),
            () -> {
              if (finished) {
                return;
              }
              search = Search.GOING_ON;
              relocation = loop.schedule(pause, () -> locate(Math.min(2 * pause, SLICE)));
              if (addLegs()) {
                widen();
              } else if (legs.stream().allMatch(leg -> leg.done)) {
                settleForLess();
              }
            });
  }

  /**
   * A window waits for hundreds of owners, so one of them is often late. A far owner would come too
   * late if it were asked only then, so for a final that is not due yet, the second stands by. A
   * suspect does not count as one of the two.
   */
  private long nextAskAt(Leg last) {
    long soonest = loop.now() + reads.roundTrip(last.node);
    boolean alone =
        legs.subList(0, started).stream()
            .allMatch(leg -> leg == last || leg.declined || suspects.contains(leg.node));
    if (races && alone && legs.size() > started && dueAt > soonest) {
      Leg second =
          legs.subList(started, legs.size()).stream()
              .filter(leg -> !suspects.contains(leg.node))
              .findFirst()
              .orElse(legs.get(started));
      return Math.max(loop.now(), dueAt + LEEWAY - reads.roundTrip(second.node));
    }
    return Math.max(dueAt, soonest) + Reads.HEDGE;
  }

  private void onAnswer(Leg leg, Answer answer) {
    leg.declined = false;
    if (answer instanceof Answer.Missing missing) {
      onDeclined(leg, missing.detail(), missing.owners());
    } else if (answer instanceof Answer.Owners owners) {
      onDeclined(leg, "It does not compute that partition.", owners.nodes());
    } else if (answer instanceof Answer.Unavailable unavailable) {
      trouble = reads.layout().cluster().name(leg.node) + ": " + unavailable.detail();
      onFailure(leg);
    } else if (answer instanceof Answer.Removed gone) {
      onRemoved(leg, gone);
      return;
    } else if (Worth.settles(query, answer)) {
      legs.subList(0, legs.indexOf(leg)).stream().filter(one -> !one.declined).forEach(Leg::beaten);
      if (races) {
        suspects.succeeded(leg.node);
        // An owner that stands by is heard out too, or its death would show only when it is needed.
        legs.subList(legs.indexOf(leg) + 1, started).stream()
            .filter(Leg::isStandingBy)
            .forEach(Leg::beaten);
      }
      finish(answer);
      return;
    } else {
      best = best == null ? answer : Worth.better(best, answer);
    }
    if (waitLeft() > 0) {
      leg.askAgainSoon();
    } else if (answer instanceof Answer.NotFound) {
      // Only an owner that is up to date says this, so it needs no second opinion.
      settleForLess();
    } else if (!leg.done) {
      onLastWord(leg, !leg.declined && !(answer instanceof Answer.Unavailable));
    }
  }

  /**
   * The node is well, so it is no suspect. It only lacks what is asked for, and may soon have it.
   */
  private void onDeclined(Leg leg, String detail, List<Integer> owners) {
    trouble = reads.layout().cluster().name(leg.node) + ": " + detail;
    leg.declined = true;
    reads.directory().learn(query.partition(), leg.node, owners);
    if (addLegs() || leg == legs.get(started - 1)) {
      widen();
    }
  }

  private void onFailure(Leg leg) {
    suspects.failed(leg.node);
    if (leg == legs.get(started - 1)) {
      widen();
    }
    searchIfAnOwnerHasFailed();
  }

  /** Owners remove windows at different times, and one with a new disk never had the old ones. */
  private void onRemoved(Leg leg, Answer.Removed gone) {
    leg.done = true;
    leg.timer.cancel();
    removed = removed != null && removed.oldestWindow() < gone.oldestWindow() ? removed : gone;
    if (legs.stream().allMatch(other -> other.done)) {
      settleForLess();
      return;
    }
    widen();
    leg.timer =
        loop.schedule(
            GIVE_UP,
            () -> {
              if (best == null) {
                settleForLess();
              }
            });
  }

  /** One owner may be cut off without knowing it, so a provisional answer gets a second opinion. */
  private void onLastWord(Leg leg, boolean isOpinion) {
    leg.done = true;
    leg.timer.cancel();
    if (isOpinion) {
      opinions++;
    }
    Optional<Leg> hope =
        legs.stream()
            .filter(other -> !other.done && (opinions == 0 || !suspects.isResting(other.node)))
            .findFirst();
    if (hope.isEmpty() && opinions == 0 && search != Search.GOING_ON) {
      startSearch();
    } else if (opinions == 2 || hope.isEmpty()) {
      settleForLess();
    } else if (isOpinion) {
      if (legs.indexOf(hope.get()) >= started) {
        widen();
      }
      end.cancel();
      end =
          loop.schedule(
              reads.roundTrip(hope.get().node) + Reads.HEDGE,
              () -> {
                suspects.failed(hope.get().node);
                settleForLess();
              });
    }
  }

  private void settleForLess() {
    best = best == null ? removed : best;
    finish(
        best != null
            ? best
            : new Answer.Unavailable(
                "No owner of partition %d can answer now; try again. %s"
                    .formatted(query.partition(), trouble)));
  }

  private void finish(Answer answer) {
    cancel();
    reply.accept(answer);
  }

  @Override
  public void cancel() {
    finished = true;
    relocation.cancel();
    hedge.cancel();
    end.cancel();
    legs.stream().filter(leg -> !leg.trailing).forEach(Leg::withdraw);
  }

  private long waitLeft() {
    return Math.max(0, deadline - loop.now());
  }

  /** The asks to one owner. */
  private final class Leg {
    private final int node;
    private final Deque<Cancellable> open = new ArrayDeque<>(OPEN_ASKS);
    private Cancellable timer = Cancellable.NOTHING;
    private long askedAt;
    private boolean done;

    /** Its last answer was that it does not have what is asked for. */
    private boolean declined;

    /** It has lost the race, but is not late yet. */
    private boolean trailing;

    Leg(int node) {
      this.node = node;
    }

    void ask() {
      if (open.size() == OPEN_ASKS) {
        open.remove().cancel();
      }
      long wait = Math.min(waitLeft(), SLICE);
      askedAt = loop.now();
      long extra = query instanceof Query.FindEvent ? Query.FindEvent.CONFIRMATION_MICROS : 0;
      timer = loop.schedule(wait + extra + reads.roundTrip(node) + SILENCE, this::onSilence);
      // An asker may reply before it returns, and nothing here expects that.
      open.add(reads.asker().ask(node, query, wait, answer -> loop.execute(() -> deliver(answer))));
    }

    private void deliver(Answer answer) {
      if (!finished) {
        onAnswer(this, answer);
      } else if (trailing && Worth.settles(query, answer)) {
        suspects.succeeded(node);
        trailing = false;
        withdraw();
      }
    }

    /** Whether it was asked for a final before that was due, and can still answer in time. */
    boolean isStandingBy() {
      return !declined && !done && askedAt < dueAt && loop.now() < dueAt + LEEWAY;
    }

    /** Only an owner that is really late becomes a suspect: other reads avoid those too. */
    void beaten() {
      long timeLeft = dueAt + Reads.HEDGE - loop.now();
      timer.cancel();
      trailing = timeLeft > 0;
      if (trailing) {
        timer = loop.schedule(Math.min(timeLeft, Reads.HEDGE), this::failed);
      } else {
        failed();
      }
    }

    private void failed() {
      suspects.failed(node);
      reads.directory().locate(query.partition(), () -> {});
      trailing = false;
      withdraw();
    }

    private void onSilence() {
      onFailure(this);
      ask();
    }

    void askAgainSoon() {
      timer.cancel();
      timer =
          loop.schedule(Math.min(waitLeft(), Math.max(0, askedAt + PAUSE - loop.now())), this::ask);
    }

    void withdraw() {
      timer.cancel();
      open.forEach(Cancellable::cancel);
      open.clear();
    }
  }
}
