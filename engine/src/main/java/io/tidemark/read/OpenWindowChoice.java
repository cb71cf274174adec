package io.tidemark.read;

import io.tidemark.clock.Clock;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Host;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.function.Consumer;

/**
 * Says which window a query means by {@link Query.RecentTotals#OPEN}, so that no reader needs a
 * clock.
 */
public record OpenWindowChoice(
    Host host, Clock clock, ClusterProgress progress, QueryTransport.Local next)
    implements QueryTransport.Local {
  private static final Answer TIME_UNKNOWN =
      new Answer.Unavailable("This node does not know the time yet. Ask another.");

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.RecentTotals totals)
        || totals.window() != Query.RecentTotals.OPEN) {
      return next.ask(query, token, waitMicros, reply);
    }
    long nowMicros = nowMicros(clock);
    if (nowMicros == Micros.BEGINNING) {
      return host.loop().schedule(0, () -> reply.accept(TIME_UNKNOWN));
    }
    long open = host.layout().settings().windowOf(Math.max(nowMicros, progress.frontier()));
    return next.ask(totals.upTo(open), token, waitMicros, reply);
  }

  /** The time that decides which window is open, or {@link Micros#BEGINNING} if none is known. */
  public static long nowMicros(Clock clock) {
    Stamp now = clock.trusted();
    return now == null ? clock.passedMicros() : now.midpoint();
  }
}
