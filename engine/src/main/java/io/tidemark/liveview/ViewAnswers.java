package io.tidemark.liveview;

import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.LostStatements;
import io.tidemark.owner.archive.Run;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.views.ViewTotals;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the queries about views. Used on the node's loop. */
final class ViewAnswers {
  private final ViewContext context;
  private final ViewShards shards;
  private final IncompleteWindows incomplete;
  private final LostStatements lostStatements;
  private final Function<Long, @Nullable ViewPlan> plans;

  ViewAnswers(
      ViewContext context,
      ViewShards shards,
      IncompleteWindows incomplete,
      LostStatements lostStatements,
      Function<Long, @Nullable ViewPlan> plans) {
    this.context = context;
    this.shards = shards;
    this.incomplete = incomplete;
    this.lostStatements = lostStatements;
    this.plans = plans;
  }

  /** Replies once, in a later turn, unless it is cancelled first. */
  Cancellable ask(Query.OfView query, String token, long waitMicros, Consumer<Answer> reply) {
    Pending pending =
        new Pending(query, token, context.host.loop().nowMicros() + waitMicros, reply);
    context.host.loop().execute(pending::attempt);
    return pending;
  }

  private Ranges incompleteTotals(ViewOutline view, int partition) {
    return (view.followsEvents() ? incomplete.of(partition) : incomplete.anywhere()).totals();
  }

  /** No lost event of the window with that end has a lower {@code earliest}. */
  private long lostFromMicros(ViewOutline view, int partition, long endMicros) {
    long startMicros = Math.max(view.sinceMicros(), endMicros - view.sizeMicros());
    long first = incompleteTotals(view, partition).firstFrom(startMicros);
    return first < endMicros
        ? first - (context.host.layout().settings().maxUncertaintyMicros() + 1) / 2
        : Micros.NEVER;
  }

  /** The ends of the windows that a lost event could touch, or a lost HAVING have graded. */
  private Ranges incompleteEnds(ViewPlan plan, int partition) {
    ViewOutline view = plan.outline;
    Ranges windows = incompleteTotals(view, partition);
    Ranges graded =
        new Ranges(
            lostStatements.times().within(Micros.BEGINNING, plan.lastEndMicros + 1).list().stream()
                .map(
                    range ->
                        new Range(
                            view.endFrom(range.from() + 1),
                            plan.startOf(plan.openStepAt(range.until() - 1) + 1)))
                .toList());
    return new Ranges(
            windows.within(view.sinceMicros(), plan.lastEndMicros).list().stream()
                .map(
                    range ->
                        new Range(
                            view.endFrom(range.from() + 1),
                            view.endFrom(range.until() + view.sizeMicros())))
                .toList())
        .with(graded);
  }

  private final class Pending implements Cancellable {
    private final Query.OfView query;
    private final String token;
    private final long deadlineMicros;
    private final Consumer<Answer> reply;
    private Cancellable sleep = Cancellable.NOTHING;
    private Cancellable timer = Cancellable.NOTHING;

    /** Its job reads this, and does nothing. */
    private volatile boolean isOver;

    Pending(Query.OfView query, String token, long deadlineMicros, Consumer<Answer> reply) {
      this.query = query;
      this.token = token;
      this.deadlineMicros = deadlineMicros;
      this.reply = reply;
    }

    void attempt() {
      wake();
      if (isOver) {
        return;
      }
      ViewPlan plan = plans.apply(query.view());
      ViewShard live = plan == null ? null : shards.live(plan, query.partition());
      if (plan == null || plan.isOverFor(query)) {
        answer(ViewOwner.DROPPED);
      } else if (live == null) {
        decline(
            shards
                .room
                .whyStopped(query.view())
                .orElse("This node does not compute that partition, or is catching up."));
      } else if (query instanceof Query.KeyOfView one) {
        attemptKey(live, one);
      } else {
        attemptAlerts(live, ((Query.Alerts) query).from());
      }
    }

    private void attemptKey(ViewShard live, Query.KeyOfView one) {
      ViewPlan plan = live.plan();
      boolean wantsNewest = one.endMicros() == Query.KeyOfView.NEWEST;
      long end =
          wantsNewest
              ? Math.max(live.lastEndMicros(), plan.outline.firstEndMicros())
              : one.endMicros();
      if (wantsNewest && !live.isCurrent()) {
        if (!sleepUntil(live, live.lastEndMicros() + 1)) {
          decline(live.whyBehind());
        }
        return;
      }
      ViewShard shard = live.covers(end) ? live : oldShard(plan, one.key(), end);
      if (shard == null || (end > shard.lastEndMicros() && sleepUntil(shard, end))) {
        return;
      } else if (end > shard.lastEndMicros() && (shard != live || !live.isCurrent())) {
        decline(shard.whyBehind());
        return;
      }
      Status status = end > shard.lastEndMicros() ? Status.PROVISIONAL : statusAt(plan, end);
      long storedBefore = shard.storedBeforeMicros();
      long reached = plan.completeBeforeMicros(storedBefore);
      long claim = Math.min(reached, lostFromMicros(plan.outline, query.partition(), end));
      read(
          ViewJobs.Line.READ_KEYS,
          shard,
          () ->
              count(plan, shard.store(), one.key(), end, storedBefore, status)
                  .map(
                      result ->
                          new Answer.ViewResults(
                              status,
                              List.of(result),
                              // After a loss all owners claim the same, so readers compare this.
                              status == Status.PROVISIONAL
                                  ? AlertPosition.before(reached)
                                  : AlertPosition.behind(result),
                              claim)));
    }

    private Optional<ViewResult> count(
        ViewPlan plan,
        StepStore store,
        ViewKey key,
        long endMicros,
        long storedBeforeMicros,
        Status status)
        throws IOException {
      long step = plan.stepOf(endMicros) - 1;
      long firstStep = step - plan.stepsInWindow() + 1;
      long lastStored = Math.min(step, plan.stepOf(storedBeforeMicros - 1));
      Optional<List<Run>> runs = store.covering(firstStep, step);
      if (runs.isEmpty()) {
        return Optional.empty();
      }
      ViewTotals totals =
          new KeyReader(runs.get(), store.scratch())
              .count(
                  plan,
                  context.order.of(key),
                  key,
                  firstStep,
                  lastStored,
                  context.memory.keyBytes());
      return Optional.of(
          new ViewResult(
              key, endMicros, status, totals.grade(plan.ruleOf(step)), plan.view.values(totals)));
    }

    private void attemptAlerts(ViewShard live, AlertPosition from) {
      ViewPlan plan = live.plan();
      AlertPosition start = plan.toLog(from);
      long end = start.endMicros();
      ViewShard shard = live.alerts().keeps(end) ? live : oldShard(plan, null, end);
      if (shard == null) {
        return;
      } else if (end > shard.lastEndMicros()) {
        if (!sleepUntil(shard, end)) {
          answer(
              new Answer.ViewResults(
                  Status.PROVISIONAL,
                  List.of(),
                  from,
                  plan.completeBeforeMicros(shard.storedBeforeMicros())));
        }
        return;
      }
      Ranges lost = incompleteEnds(plan, query.partition());
      Status status = statusAt(plan, end);
      long statusChangesAt = status == Status.FINAL ? lost.firstFrom(end) : lost.skip(end);
      long last =
          Math.min(
              Math.min(shard.lastEndMicros(), plan.outline.endFrom(plan.lastEndMicros)),
              statusChangesAt - plan.outline.stepMicros());
      AlertPosition beyond = AlertPosition.before(last + plan.outline.stepMicros());
      if (shard.alerts().isQuiet(end, last)) {
        answer(plan.fromLog(new Answer.ViewResults(status, List.of(), beyond, 0)));
      } else {
        // A subscriber holds a page of every partition.
        long mostBytes =
            AlertSubscription.pageBytes(plan.outline.shares(context.host.layout().partitions()));
        long pageBytes = Math.min(mostBytes, context.host.tuning().get(SizeLimit.ALERT_PAGE_BYTES));
        read(
            ViewJobs.Line.READ_ALERTS,
            shard,
            () ->
                shard
                    .alerts()
                    .page(start, beyond, pageBytes)
                    .map(page -> plan.fromLog(page.with(status, 0))));
      }
    }

    private Status statusAt(ViewPlan plan, long endMicros) {
      return incompleteEnds(plan, query.partition()).contains(endMicros)
          ? Status.INCOMPLETE
          : Status.FINAL;
    }

    /** Null, having answered, if the window can't be computed again now. */
    private @Nullable ViewShard oldShard(ViewPlan plan, @Nullable ViewKey key, long endMicros) {
      ViewShard shard = shards.forOld(plan, query.partition(), key, endMicros);
      Answer.Removed removed = shard == null ? null : shard.feed().removed();
      if (shard == null) {
        decline("This owner is computing as many old windows of views as it may.");
      } else if (removed != null && endMicros > shard.lastEndMicros()) {
        answer(removed);
        return null;
      }
      return shard;
    }

    /**
     * Returns false if the wait is over. It looks again now and then, since a shard may be stuck.
     */
    private boolean sleepUntil(ViewShard shard, long endMicros) {
      // An old window is final already, so even a reader that won't wait gives it a moment.
      long extraMicros = shard.onlyKey == null ? 0 : Timing.FAILOVER_MICROS;
      long leftMicros = deadlineMicros + extraMicros - context.host.loop().nowMicros();
      if (leftMicros > 0) {
        sleep = shard.lastEnd.await(endMicros, this::attempt);
        timer =
            context
                .host
                .loop()
                .schedule(Math.min(leftMicros, Timing.REFRESH_MICROS), this::attempt);
      }
      return leftMicros > 0;
    }

    /** The job finds nothing if the shard has forgotten the window meanwhile. */
    private void read(
        ViewJobs.Line line, ViewShard shard, Worker.Job<Optional<Answer.ViewResults>> job) {
      context.jobs.<Optional<Answer.ViewResults>>run(
          line,
          token,
          () -> isOver ? Optional.empty() : job.run(),
          found -> found.ifPresentOrElse(this::answer, this::attempt),
          error -> {
            shard.readFailed(error);
            answer(
                new Answer.Unavailable(
                    "This owner could not read its disk: " + error.getMessage()));
          });
    }

    /** The node is well, so readers must not hold this against it. */
    private void decline(String why) {
      answer(
          new Answer.Missing(
              why + " Ask again, with a longer wait.",
              Micros.BEGINNING,
              Micros.BEGINNING,
              context.ownersOf(query.partition())));
    }

    private void answer(Answer answer) {
      if (!isOver) {
        cancel();
        reply.accept(answer);
      }
    }

    private void wake() {
      sleep.cancel();
      timer.cancel();
    }

    @Override
    public void cancel() {
      isOver = true;
      wake();
    }
  }
}
