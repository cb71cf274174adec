package io.tidemark.read;

import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import java.util.function.Consumer;

/** Withholds recent totals and fresh results while {@linkplain LaneSilence a lane is silent}. */
public record StaleTotalsGuard(LaneSilence silence, QueryTransport.Local next)
    implements QueryTransport.Local {

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.OfPresent present) || present.allowsStale()) {
      return next.ask(query, token, waitMicros, reply);
    } else if (query instanceof Query.FreshKeys) {
      // Otherwise it would first wait for the tails of owners that are out of reach.
      return silence.mayHideEvents(silence.progress().frontier())
          ? silence.host().loop().schedule(0, () -> reply.accept(Query.RecentTotals.STALE))
          : next.ask(query, token, waitMicros, reply);
    }
    return next.ask(
        query,
        token,
        waitMicros,
        answer ->
            reply.accept(
                silence.mayHideEvents(CompleteBefore.of(answer))
                    ? Query.RecentTotals.STALE
                    : answer));
  }
}
