package io.tidemark.owner.answers;

import io.tidemark.cluster.Settings;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.ThresholdWaiters;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.query.Answer;
import io.tidemark.time.Cancellable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets views read the events of a partition's final windows, in jobs. Used on the partition's loop.
 */
public final class FinalEvents {
  /** The windows did not become final within the wait. */
  public static final Answer NOT_YET = new Answer.Unavailable("Those windows are not final yet.");

  /** What a job does. */
  public interface Reading<T> {
    /**
     * The scope has all events that touch the time from the request's start up to {@code
     * untilMicros}.
     */
    T from(Archive archive, PageScope scope, long untilMicros) throws IOException;
  }

  /**
   * Exactly one of the last three is called, on the node's loop.
   *
   * @param neededBeforeMicros it waits until the windows before this are final
   * @param wantedBeforeMicros it reads those before this too, as far as they are final and here
   * @param waitMicros 0 for old windows, whose jobs hold up none that were waited for
   * @param urgency a small number. Of those that wait for the same windows, the highest goes first
   * @param needsSignals whether the scope must also have all signals that can pair with its events
   */
  public record Request<T>(
      long fromMicros,
      long neededBeforeMicros,
      long wantedBeforeMicros,
      long waitMicros,
      int urgency,
      boolean needsSignals,
      Reading<T> reading,
      Consumer<T> done,
      Consumer<Answer> declined,
      Consumer<ContainedFailure> failed) {}

  private final ShardContext context;
  private final PartitionView state;
  private final ShardJobs jobs;
  private final Consumer<DamagedException> onDamage;
  private final ThresholdWaiters finalBefore;

  /** Every copy with a lower {@code earliest} is here, or in a gap, and known to count or not. */
  private final ThresholdWaiters settledBefore;

  private final Map<Request<?>, Cancellable> open = new LinkedHashMap<>();

  public FinalEvents(
      ShardContext context,
      PartitionView state,
      ShardJobs jobs,
      Consumer<DamagedException> onDamage) {
    this.context = context;
    this.state = state;
    this.jobs = jobs;
    this.onDamage = onDamage;
    finalBefore = new ThresholdWaiters(state::finalBeforeMicros);
    settledBefore =
        new ThresholdWaiters(() -> Math.max(state.finalBeforeMicros(), state.frontier()));
  }

  public void take(Request<?> request, boolean ownerIsCurrent) {
    open.put(request, Cancellable.NOTHING);
    if (finalBefore.value() >= request.neededBeforeMicros()
        && settledBefore.value() >= neededSettledMicros(request)) {
      read(request);
    } else if (!ownerIsCurrent || request.waitMicros() == 0) {
      decline(request, PendingQueries.CATCHING_UP);
    } else {
      long threshold = request.neededBeforeMicros() - request.urgency();
      Cancellable[] sleep = {Cancellable.NOTHING};
      Runnable awaitSignals =
          () -> sleep[0] = settledBefore.await(neededSettledMicros(request), () -> read(request));
      if (finalBefore.value() >= request.neededBeforeMicros()) {
        awaitSignals.run();
      } else {
        sleep[0] =
            finalBefore.await(
                threshold, request.needsSignals() ? awaitSignals : () -> read(request));
      }
      Runnable giveUp =
          () -> {
            sleep[0].cancel();
            decline(request, NOT_YET);
          };
      open.put(request, context.loop.schedule(request.waitMicros(), giveUp));
    }
  }

  public void wake() {
    finalBefore.release();
    settledBefore.release();
  }

  /**
   * How far events must be settled, once the needed windows are final. The pages in memory tell how
   * far their stamps reach, which is mostly much less than the widest stamp could.
   */
  private long neededSettledMicros(Request<?> request) {
    long end = request.neededBeforeMicros();
    if (!request.needsSignals()) {
      return end;
    }
    PageScope across = state.scope(end, end - 1);
    boolean isKnown =
        across.isAllKnown()
            && across.fromMicros() >= state.exactFromMicros()
            && state.frontier() >= end;
    long latest =
        isKnown
            ? across.known().stream().mapToLong(PageView::latest).max().orElse(end)
            : end + state.settings().maxUncertaintyMicros();
    return latest + state.settings().withinMicros() + 1;
  }

  public void close() {
    List.copyOf(open.keySet()).forEach(request -> decline(request, PendingQueries.CATCHING_UP));
  }

  private <T> void read(Request<T> request) {
    open.getOrDefault(request, Cancellable.NOTHING).cancel();
    Settings settings = state.settings();
    long reach =
        request.needsSignals() ? settings.maxUncertaintyMicros() + settings.withinMicros() : 0;
    long first = settings.windowOf(request.fromMicros() - reach - settings.maxUncertaintyMicros());
    long gap = state.gaps().firstFrom(first);
    long settled = Math.min(settledBefore.value(), gap);
    long until =
        Math.min(
            Math.min(finalBefore.value(), request.wantedBeforeMicros()),
            Math.max(request.neededBeforeMicros(), settings.windowOf(settled - reach)));
    long scopeUntil = Math.min(settled, until + reach);
    if (request.fromMicros() < state.oldestMicros()) {
      decline(request, new Answer.Removed(state.oldestMicros()));
      return;
    } else if (until < request.neededBeforeMicros() || settled < neededSettledMicros(request)) {
      decline(
          request,
          gap > settled && request.needsSignals()
              ? NOT_YET
              : AbsentWindows.missing(state.gaps(), gap));
      return;
    }
    PageScope all = state.scope(request.fromMicros() - reach, scopeUntil - 1);
    long keptFrom = Math.min(scopeUntil, Math.max(all.keptFromMicros(), state.exactFromMicros()));
    PageScope scope = new PageScope(first, keptFrom, scopeUntil, all.kept());
    boolean isCold = !context.catalog.coverage().cold().within(first, scopeUntil).isEmpty();
    // With too many views, the queue holds many seconds of work that was urgent when it came.
    long urgentUntilMicros =
        context.loop.nowMicros() + Math.min(request.waitMicros(), Timing.REFRESH_MICROS);
    jobs.tryToRead(
        isCold
            ? ShardJobs.Line.COLD
            : request.waitMicros() > 0 ? ShardJobs.Line.VIEWS : ShardJobs.Line.OLD_VIEWS,
        archive -> {
          Runnable pace = context.host.beginViewWork(context.loop.nowMicros() < urgentUntilMicros);
          archive.beforeEachStep(events -> pace.run());
          T value = request.reading().from(archive, scope, until);
          pace.run();
          return value;
        },
        (T value) -> end(request, () -> request.done().accept(value)),
        damage -> {
          decline(request, new Answer.Unavailable(String.valueOf(damage.getMessage())));
          if (!isCold
              && damage.window() >= state.neededFromMicros()
              && !state.gaps().contains(damage.window())
              && !context.catalog.coverage().cold().contains(damage.window())) {
            onDamage.accept(damage);
          }
        },
        error -> {
          if (error instanceof ContainedFailure failure) {
            end(request, () -> request.failed().accept(failure));
          } else {
            decline(request, new Answer.Unavailable(String.valueOf(error.getMessage())));
          }
        });
  }

  private void decline(Request<?> request, Answer why) {
    end(request, () -> request.declined().accept(why));
  }

  private void end(Request<?> request, Runnable reply) {
    Cancellable timer = open.remove(request);
    if (timer != null) {
      timer.cancel();
      context.host.loop().execute(reply);
    }
  }
}
