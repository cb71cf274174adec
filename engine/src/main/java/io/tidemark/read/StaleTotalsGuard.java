package io.tidemark.read;

import io.tidemark.host.Host;
import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Withholds recent totals and fresh results while {@linkplain LaneSilence a lane is silent}. */
public record StaleTotalsGuard(Host host, LaneSilence silence, QueryTransport.Local next)
    implements QueryTransport.Local {

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.OfPresent present) || present.allowsStale()) {
      return next.ask(query, token, waitMicros, reply);
    } else if (query instanceof Query.FreshKeys) {
      // The owners of the tails judge those. But it would wait for any that are out of reach.
      return silence.isCutOff()
          ? host.loop().schedule(0, () -> reply.accept(Query.RecentTotals.STALE))
          : next.ask(query, token, waitMicros, reply);
    }
    LongPredicate mayHideEvents = silence.mayHideEvents(query.partition());
    return next.ask(
        query,
        token,
        waitMicros,
        answer ->
            reply.accept(
                mayHideEvents.test(CompleteBefore.of(answer)) ? Query.RecentTotals.STALE : answer));
  }
}
