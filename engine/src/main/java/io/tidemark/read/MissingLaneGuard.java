package io.tidemark.read;

import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * While an owner has been given nothing of some lane, it withholds the provisional totals of the
 * windows from before it started. Events that were confirmed and shown would be missing from those.
 * See journal/bugs/provisional-lacks-waiting-lanes.md.
 *
 * @param lacksALaneBeforeMicros as {@link io.tidemark.owner.Owner#lacksALaneBeforeMicros}
 */
public record MissingLaneGuard(
    Settings settings, IntToLongFunction lacksALaneBeforeMicros, QueryTransport.Local next)
    implements QueryTransport.Local {
  private static final Answer LACKS_A_LANE =
      new Answer.Unavailable(
          "This owner has not been given every lane since it started, so that provisional result might lack saved events. Start the nodes that are down, or ask again soon.");

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (lacksALaneBeforeMicros.applyAsLong(query.partition()) == Micros.BEGINNING) {
      return next.ask(query, token, waitMicros, reply);
    }
    return next.ask(query, token, waitMicros, answer -> reply.accept(screen(query, answer)));
  }

  private Answer screen(Query query, Answer answer) {
    long beforeMicros = lacksALaneBeforeMicros.applyAsLong(query.partition());
    if (answer instanceof Answer.Changes changes && changes.fromMicros() < beforeMicros) {
      long firstWindow = settings.windowOf(beforeMicros - 1) + settings.windowMicros();
      return new Answer.Changes(
          changes.owner(),
          changes.blocks().stream().filter(block -> block.window() >= firstWindow).toList(),
          changes.token(),
          Math.min(firstWindow, Micros.NEVER),
          changes.completeBeforeMicros());
    }
    if (!(query instanceof Query.OfWindow one)
        || CompleteBefore.of(answer) - settings.windowMicros() >= one.window()) {
      return answer;
    }
    boolean mayLackEvents =
        query instanceof Query.RecentTotals totals
            ? !totals.allowsStale() && totals.firstWindow(settings) < beforeMicros
            : one.window() < beforeMicros;
    return mayLackEvents ? LACKS_A_LANE : answer;
  }
}
