package io.tidemark.owner.answers;

import io.tidemark.host.ContainedFailure;
import io.tidemark.host.OpenQueries;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a shard's questions wait until their answers are final, or their time is up.
 *
 * <p>An open question is asleep in {@link QueryWaits}, queued in {@link QueryTurns}, or with a
 * worker of {@link QueryJobs}. In its turn, it is handed to the class that answers its kind.
 */
public final class PendingQueries {
  public static final Answer.Unavailable CATCHING_UP =
      new Answer.Unavailable("This owner is catching up. Ask another, or again soon.");

  public static final Answer.Unavailable CHECKING_FOR_REPEAT =
      new Answer.Unavailable(
          "This owner waits for its disk to tell whether a copy of the event is a repeat. Ask another, or again soon.");

  private static final int MAX_QUESTIONS = 20_000;
  private final ShardContext context;
  private final PartitionView state;
  private final QueryTurns turns;
  private final QueryWaits waits;
  private final QueryJobs jobs;
  private final Set<PendingQuery> open = new LinkedHashSet<>();
  private final OpenQueries counts = new OpenQueries(MAX_QUESTIONS);
  private final OpenSearches searches;
  private final WindowAnswers windows;
  private final ChangeAnswers changes;
  private final VanishedKeys.Answers vanished;
  private final FinalTables tables;
  private final KeyAnswers keys;
  private final TotalsAnswers totals;
  private final EventAnswers events;
  private final EventLists lists;

  public PendingQueries(
      ShardContext context,
      PartitionView state,
      ShardJobs shardJobs,
      long incarnation,
      Consumer<DamagedException> onDamage) {
    this.context = context;
    this.state = state;
    searches = new OpenSearches(context.loop);
    QueryLimits limits = new QueryLimits(context);
    turns = new QueryTurns(context, limits, this::lineFor, this::takeTurn);
    waits = new QueryWaits(context, state, turns, this::attempt);
    jobs = new QueryJobs(context, state, shardJobs, turns, limits, this::attempt, onDamage);

    int self = context.host.self();
    windows = new WindowAnswers(waits, jobs, limits, state, self);
    vanished = new VanishedKeys.Answers(waits, jobs, limits, state, self);
    changes = new ChangeAnswers(waits, jobs, limits, state, context.loop, self, incarnation);

    tables = new FinalTables(context, state);
    keys = new KeyAnswers(turns, waits, jobs, limits, state, tables, context.loop, self);
    totals = new TotalsAnswers(turns, jobs, state, tables, self);
    events = new EventAnswers(turns, waits, jobs, state, context.loop);
    lists = new EventLists(waits, jobs, limits, state, context.loop);
  }

  public void take(PendingQuery pending) {
    if (!counts.tryOpen(pending.token)) {
      pending.answer(
          new Answer.Unavailable(
              "This owner has its limit of " + MAX_QUESTIONS + " open queries. Ask another."));
      return;
    }
    boolean isSearch =
        pending.query instanceof Query.FindEvent find && events.isSearching(pending, find);
    OpenSearches.Search search = isSearch ? searches.tryBegin(pending.token) : null;
    if (isSearch && search == null) {
      counts.close(pending.token);
      pending.answer(Query.FindEvent.BUSY);
      return;
    }
    open.add(pending);
    pending.isLive = isLive(pending.query);
    pending.onEnd =
        () -> {
          if (open.remove(pending)) {
            counts.close(pending.token);
            if (search != null) {
              search.end(pending.isAnswered);
            }
          }
          pending.stopSleeping();
          pending.queue().waiting.remove(pending);
          jobs.withdraw(pending);
        };
    pending.afterAnswer = answer -> turns.countUntilTaken(pending.queue(), answer);
    turns.enqueue(pending);
    if (!pending.waitIsOver) {
      pending.timer =
          context.loop.schedule(
              pending.waitMicros,
              () -> {
                pending.waitIsOver = true;
                if (pending.sleep != null) {
                  turns.enqueue(pending);
                }
              });
    }
  }

  /** A large window may leave the memory as soon as it is stored, before a stream has asked. */
  private boolean isLive(Query query) {
    long fromMicros =
        Math.min(
            state.inMemoryFromMicros(),
            state.finalBeforeMicros() - state.settings().windowMicros() - Timing.GIVE_UP_MICROS);
    return (query instanceof Query.Finals finals && finals.fromMicros() >= fromMicros)
        || (query instanceof Query.Page page && page.window() >= fromMicros)
        || (query instanceof Query.Vanished gone && gone.fromMicros() >= fromMicros);
  }

  /** To be called when the state has changed. */
  public void wake() {
    waits.wake();
  }

  /** To be called before more events are taken. */
  public void serveStreamsNow() {
    turns.serveStreamsNow();
  }

  private void takeTurn(PendingQuery pending) {
    Runnable recheck = pending.recheck;
    Runnable count = pending.count;
    pending.recheck = null;
    pending.count = null;
    try {
      if (pending.longRead != null) {
        jobs.beginLongTurn(pending, pending.longRead);
      } else if (count != null) {
        count.run();
      } else if (recheck != null && !pending.waitIsOver) {
        recheck.run();
      } else {
        attempt(pending);
      }
    } catch (RuntimeException | StackOverflowError bug) {
      pending.answer(
          new Answer.Unavailable(
              ContainedFailure.describe(ContainedFailure.report(context.host, "A read", bug))));
    }
  }

  private void attempt(PendingQuery pending) {
    pending.frontierMicros = state.frontier();
    Query query = pending.query;
    if (query instanceof Query.OfWindow one && AbsentWindows.lacks(state, pending, one.window())) {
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
    } else if (query instanceof Query.Vanished gone) {
      vanished.answer(pending, gone);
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

  /** The worker that a query may need. Null if the loop can answer it. */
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
    return query instanceof Query.FindEvent find && events.isSearching(pending, find)
        ? ShardJobs.Line.SEARCH
        : ShardJobs.Line.QUERY;
  }

  public void close() {
    List.copyOf(open).forEach(pending -> pending.answer(CATCHING_UP));
    jobs.close();
    tables.close();
  }
}
