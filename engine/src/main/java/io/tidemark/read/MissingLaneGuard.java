package io.tidemark.read;

import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Withholds provisional totals from an owner that has been given nothing of some lane since it
 * started. Events that were confirmed and shown before would be missing from them. What is final is
 * still answered, and {@link StaleTotalsGuard} judges reads of the present. See
 * journal/bugs/provisional-lacks-waiting-lanes.md.
 */
public record MissingLaneGuard(
    Settings settings, IntPredicate lacksALane, QueryTransport.Local next)
    implements QueryTransport.Local {
  private static final Answer LACKS_A_LANE =
      new Answer.Unavailable(
          "This owner has not been given every lane since it started, so a provisional result might lack saved events. Start the nodes that are down, or ask again soon.");

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (query instanceof Query.OfPresent || !lacksALane.test(query.partition())) {
      return next.ask(query, token, waitMicros, reply);
    }
    return next.ask(
        query,
        token,
        waitMicros,
        answer ->
            reply.accept(
                hasOpenTotals(query, answer) && lacksALane.test(query.partition())
                    ? LACKS_A_LANE
                    : answer));
  }

  private boolean hasOpenTotals(Query query, Answer answer) {
    return query instanceof Query.OfWindow one
        ? CompleteBefore.of(answer) - settings.windowMicros() < one.window()
        : answer instanceof Answer.Changes;
  }
}
