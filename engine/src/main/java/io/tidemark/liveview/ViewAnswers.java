package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Schema;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.membership.LostStatements;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the queries about views. Used on the node's loop. */
final class ViewAnswers {
  private final ViewContext context;
  private final ViewShards shards;
  private final LostStatements lostStatements;
  private final Function<Long, @Nullable ViewPlan> plans;

  ViewAnswers(
      ViewContext context,
      ViewShards shards,
      LostStatements lostStatements,
      Function<Long, @Nullable ViewPlan> plans) {
    this.context = context;
    this.shards = shards;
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

  /** The ends of the windows that a lost event could touch, or a lost HAVING have graded. */
  private Ranges incompleteEnds(ViewPlan plan, int partition) {
    ViewOutline view = plan.outline;
    Ranges windows = context.incompleteTotals(plan, partition);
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
        .with(graded)
        .with(plan.ungradedEnds());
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
      try {
        if (!isOver) {
          answerOrWait();
        }
      } catch (RuntimeException | StackOverflowError bug) {
        answer(
            new Answer.Unavailable(
                ContainedFailure.describe(ContainedFailure.report(context.host, "A read", bug))));
      }
    }

    private void answerOrWait() {
      ViewPlan plan = plans.apply(query.view());
      if (plan == null || plan.isOverFor(query)) {
        answer(AlertSubscription.OVER);
      } else if (query instanceof Query.Alerts alerts) {
        attemptAlerts(plan, alerts.from());
      } else {
        ViewShard live = liveShard(plan);
        if (live != null && query instanceof Query.Raised raised) {
          attemptRaised(live, raised);
        } else if (live != null) {
          attemptKey(live, (Query.KeyOfView) query);
        }
      }
    }

    /** Null, having answered, if there is none. */
    private @Nullable ViewShard liveShard(ViewPlan plan) {
      ViewShard live = shards.live(plan, query.partition());
      if (live == null) {
        decline(
            shards
                .whyStopped(plan, query.partition())
                .orElse("This node does not compute that partition, or is catching up."));
      }
      return live;
    }

    private void attemptKey(ViewShard live, Query.KeyOfView one) {
      if (one.endMicros() == Query.KeyOfView.NEWEST) {
        attemptNewest(live, one.key());
        return;
      }
      ViewPlan plan = live.plan();
      long end = plan.outline.endFrom(one.endMicros());
      ViewShard shard = live.covers(end) ? live : oldShard(plan, one.key(), end);
      if (shard == null || (end > shard.lastEndMicros() && sleepUntil(shard, end))) {
        return;
      } else if (end > shard.lastEndMicros() && (shard != live || !live.isCurrent())) {
        decline(shard.whyBehind());
        return;
      }
      readKey(shard, one.key(), end, end <= shard.lastEndMicros());
    }

    /**
     * While the view has no final, that of an earlier version with the same key is the newest. With
     * neither, it gives the step of the present.
     */
    private void attemptNewest(ViewShard live, ViewKey key) {
      ViewPlan plan = live.plan();
      long firstEnd = plan.outline.firstEndMicros();
      if (!live.isCurrent()) {
        if (!sleepUntil(live, live.lastEndMicros() + 1)) {
          decline(live.whyBehind());
        }
      } else if (live.lastEndMicros() >= firstEnd) {
        attemptKey(
            live, new Query.KeyOfView(query.partition(), query.view(), key, live.lastEndMicros()));
      } else if (!sleepUntil(live, firstEnd)) {
        ViewShard earlier = withEarlierFinal(plan);
        if (earlier != null) {
          readKey(earlier, key, newestEdgeOf(earlier), true);
        } else {
          long presentMicros = Math.max(live.storedBeforeMicros(), plan.beginMicros);
          readKey(live, key, Math.min(firstEnd, plan.outline.endFrom(presentMicros + 1)), false);
        }
      }
    }

    /** Of the last version that has a final and hands its keys over. Null if it is not at hand. */
    private @Nullable ViewShard withEarlierFinal(ViewPlan later) {
      ViewShard shard =
          later.handingOver == null
              ? null
              : shards.live(planOf(later.handingOver), query.partition());
      if (shard == null
          || (!shard.isCurrent() && newestEdgeOf(shard) < shard.plan().lastEdgeMicros)) {
        return null;
      } else if (newestEdgeOf(shard) < shard.plan().outline.firstEndMicros()) {
        return withEarlierFinal(shard.plan());
      }
      return shard.covers(newestEdgeOf(shard)) ? shard : null;
    }

    private static long newestEdgeOf(ViewShard shard) {
      return Math.min(shard.lastEndMicros(), shard.plan().lastEdgeMicros);
    }

    /** In the window of the step with that end. */
    private void readKey(ViewShard shard, ViewKey key, long end, boolean isClosed) {
      ViewPlan plan = shard.plan();
      Status status = isClosed ? statusAt(plan, end) : Status.PROVISIONAL;
      long storedBefore = shard.storedBeforeMicros();
      long reached = plan.completeBeforeMicros(storedBefore);
      long claim = Math.min(reached, context.lostFromMicros(plan, query.partition(), end));
      read(
          ViewJobs.Line.READ_KEYS,
          shard,
          () ->
              KeyReader.results(context, plan, shard.store(), List.of(key), end, storedBefore)
                  .map(results -> results.get(0).with(status).cutAt(plan.lastEndMicros))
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

    private void attemptRaised(ViewShard live, Query.Raised raised) {
      ViewPlan plan = live.plan();
      long end = plan.outline.endFrom(raised.from().endMicros());
      if (!live.covers(end) || !live.alerts().keeps(end)) {
        decline(
            "This owner lists the raised keys of recent windows only. Begin again with the newest.");
      } else if (end > live.lastEndMicros()) {
        if (!sleepUntil(live, end)) {
          decline(live.whyBehind());
        }
      } else {
        long mostKeys =
            Math.max(1, pageBytes(plan) / ViewResult.memoryBytes(plan.outline.valueNames().size()));
        var job =
            live.lists.read(
                new AlertPosition(end, raised.from().after()),
                (int) Math.min(raised.limit(), mostKeys),
                incompleteEnds(plan, query.partition()));
        if (job != null) {
          Status status = statusAt(plan, end);
          read(
              ViewJobs.Line.READ_KEYS,
              live,
              () -> requireNonNull(job.run()).map(page -> plan.fromLog(page).with(status, 0)));
        } else if (!sleepFor(Timing.BATCH_MICROS, 0)) {
          decline("This owner is still listing the view's raised keys.");
        }
      }
    }

    private void attemptAlerts(ViewPlan plan, AlertPosition from) {
      long nextEnd = plan.windows.nextEndMicros(from.endMicros());
      if (nextEnd == Micros.NEVER) {
        attemptClosing(plan, from);
        return;
      }
      long end = plan.outline.endFrom(nextEnd);
      ViewKey after = nextEnd == from.endMicros() ? from.after() : null;
      // Asking for that plan keeps it computed while this waits.
      ViewPlan earlier = plan.takesOverAt(end) ? planOf(plan.handingOver) : null;
      ViewShard shard = shardWith(plan, end, end, from);
      if (shard == null) {
        return;
      }
      Status status = statusAt(plan, end);
      if (earlier != null) {
        RaisedKeys raised = raisedKeys(earlier, from);
        if (raised != null) {
          readAlerts(shard, status, () -> raised.handOver(context, plan, shard, after));
        }
        return;
      }
      Ranges lost = incompleteEnds(plan, query.partition());
      long statusChangesAt = status == Status.FINAL ? lost.firstFrom(end) : lost.skip(end);
      long last =
          Math.min(
              Math.min(shard.lastEndMicros(), plan.lastEdgeMicros),
              statusChangesAt - plan.outline.stepMicros());
      // Not the next edge, since the view may yet be replaced by one with an earlier end.
      AlertPosition beyond = AlertPosition.before(last + 1);
      if (shard.alerts().isQuiet(end, last)) {
        answer(plan.fromLog(new Answer.ViewResults(status, List.of(), beyond, 0)));
      } else {
        var start = new AlertPosition(end, after);
        long pageBytes = pageBytes(plan);
        readAlerts(
            shard,
            status,
            () -> shard.alerts().page(plan.live, start, beyond, pageBytes).map(plan::fromLog));
      }
    }

    private void attemptClosing(ViewPlan plan, AlertPosition from) {
      Schema.EndedView ended = requireNonNull(plan.ended);
      ViewPlan cleared = planOf(plan.cleared);
      // Until the frontier is there, another statement may end the view sooner.
      long aheadMicros = ended.untilMicros() - context.frontierMicros();
      if (aheadMicros > 0) {
        if (!sleepFor(Math.max(aheadMicros / 2, Timing.BATCH_MICROS), 0)) {
          answerNothingYet(from, context.frontierMicros());
        }
        return;
      }
      RaisedKeys raised = raisedKeys(cleared, from);
      if (raised != null) {
        boolean mayLackKeys =
            statusAt(cleared, cleared.lastEdgeMicros) != Status.FINAL
                || lostStatements.times().contains(ended.untilMicros() - 1);
        ViewKey after = from.endMicros() == ended.closingMicros() ? from.after() : null;
        readAlerts(
            raised.shard(),
            mayLackKeys ? Status.INCOMPLETE : Status.FINAL,
            () -> raised.close(plan, after));
      }
    }

    private ViewPlan planOf(Schema.@Nullable EndedView ended) {
      return requireNonNull(plans.apply(requireNonNull(ended).view().id()));
    }

    /** Null if it has answered, or will try again. */
    private @Nullable RaisedKeys raisedKeys(ViewPlan plan, AlertPosition from) {
      ViewShard shard = shardWith(plan, plan.lastEdgeMicros, plan.lastEdgeMicros + 1, from);
      return shard == null ? null : new RaisedKeys(plan, shard, pageBytes(plan));
    }

    /**
     * One that has the alerts with that end, and has {@linkplain ViewShard#reachedMicros come so
     * far}. Null if this has answered, or will try again.
     */
    private @Nullable ViewShard shardWith(
        ViewPlan plan, long endMicros, long reachedMicros, AlertPosition from) {
      ViewShard live = liveShard(plan);
      ViewShard shard =
          live == null || live.keepsAlerts(endMicros) ? live : oldShard(plan, null, endMicros);
      if (shard == null || shard.reachedMicros() >= reachedMicros) {
        return shard;
      } else if (!sleepUntil(shard, reachedMicros)) {
        answerNothingYet(from, plan.completeBeforeMicros(shard.storedBeforeMicros()));
      }
      return null;
    }

    private void answerNothingYet(AlertPosition from, long completeBeforeMicros) {
      answer(new Answer.ViewResults(Status.PROVISIONAL, List.of(), from, completeBeforeMicros));
    }

    /** A subscriber holds a page of every partition. */
    private long pageBytes(ViewPlan plan) {
      int shares = plan.outline.shares(context.host.layout().partitions());
      return Math.min(
          AlertSubscription.pageBytes(shares),
          context.host.tuning().get(SizeLimit.ALERT_PAGE_BYTES));
    }

    private void readAlerts(
        ViewShard shard, Status status, Worker.Job<Optional<Answer.ViewResults>> job) {
      read(
          ViewJobs.Line.READ_ALERTS,
          shard,
          () -> requireNonNull(job.run()).map(page -> page.with(status, 0)));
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
      boolean sleeps = sleepFor(Timing.REFRESH_MICROS, extraMicros);
      if (sleeps) {
        sleep = shard.lastEnd.await(endMicros, this::attempt);
      }
      return sleeps;
    }

    /** Returns false if the wait is over, even with so much more. */
    private boolean sleepFor(long micros, long extraMicros) {
      long leftMicros = deadlineMicros + extraMicros - context.host.loop().nowMicros();
      if (leftMicros > 0) {
        long pauseMicros = Math.min(leftMicros, Math.min(micros, Timing.REFRESH_MICROS));
        timer = context.host.loop().schedule(pauseMicros, this::attempt);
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
            answer(new Answer.Unavailable(ContainedFailure.describe(error)));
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
