package io.tidemark.read;

import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import java.util.function.Consumer;

/** Withholds recent totals while this node {@linkplain LaneSilence hears from few lanes}. */
public record StaleTotalsGuard(LaneSilence silence, QueryTransport.Local next)
    implements QueryTransport.Local {

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.RecentTotals totals) || totals.allowsStale()) {
      return next.ask(query, token, waitMicros, reply);
    }
    return next.ask(
        query,
        token,
        waitMicros,
        answer ->
            reply.accept(
                silence.isOfMost(CompleteBefore.of(answer)) ? Query.RecentTotals.STALE : answer));
  }
}
