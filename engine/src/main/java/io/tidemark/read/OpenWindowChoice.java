package io.tidemark.read;

import io.tidemark.clock.CheckedClock;
import io.tidemark.clock.Clock;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Says which window a query means by {@link Query.RecentTotals#OPEN}, so that no reader needs a
 * clock.
 */
public record OpenWindowChoice(
    Host host, LongSupplier presentMicros, ClusterProgress progress, QueryTransport.Local next)
    implements QueryTransport.Local {
  private static final Answer TIME_UNKNOWN =
      new Answer.Unavailable("This node does not know the time yet. Ask another.");

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.RecentTotals totals)
        || totals.window() != Query.RecentTotals.OPEN) {
      return next.ask(query, token, waitMicros, reply);
    }
    long nowMicros = presentMicros.getAsLong();
    if (nowMicros == Micros.BEGINNING) {
      return host.loop().schedule(0, () -> reply.accept(TIME_UNKNOWN));
    }
    long open = host.layout().settings().windowOf(Math.max(nowMicros, progress.frontier()));
    return next.ask(totals.upTo(open), token, waitMicros, reply);
  }

  /** The time that decides which window is open, or {@link Micros#BEGINNING} if none is known. */
  public static long nowMicros(Clock clock, CheckedClock checked) {
    Stamp now = clock.trusted();
    if (now != null) {
      return now.midpoint();
    }
    // That is only a lower bound, and leaves out a pause until peers have vouched for it.
    long passedMicros = clock.passedMicros();
    return checked.mayHaveSlept()
            || passedMicros < checked.estimateMicros() - Timing.FAILOVER_MICROS
        ? Micros.BEGINNING
        : passedMicros;
  }
}
