package io.tidemark.node;

import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterStart;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Totals;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.function.Consumer;

/**
 * Says that there is no such window, where the owner would give zeros for one that ended over a
 * horizon before the cluster first started. No node can have taken an event that old. The owner is
 * still asked, so that a start that some clock got wrong can never hide a result.
 */
final class WindowsBeforeStart implements QueryTransport.Local {
  private static final Answer START_UNKNOWN =
      new Answer.Unavailable("This node has not heard from its peers yet. Ask another.");

  private final Settings settings;
  private final ClusterStart start;
  private final QueryTransport.Local owner;

  WindowsBeforeStart(Settings settings, ClusterStart start, QueryTransport.Local owner) {
    this.settings = settings;
    this.start = start;
    this.owner = owner;
  }

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    return owner.ask(query, token, waitMicros, answer -> reply.accept(checked(query, answer)));
  }

  private Answer checked(Query query, Answer answer) {
    long time = start.timeMicros();
    if (!(query instanceof Query.OfWindow one)
        || one.window() >= time - settings.horizonMicros() - settings.windowMicros()
        || !isEmpty(answer)) {
      return answer;
    }
    return time == Micros.NEVER ? START_UNKNOWN : new Answer.BeforeStart(time);
  }

  private static boolean isEmpty(Answer answer) {
    return answer instanceof Answer.Removed
        || (answer instanceof Answer.Blocks blocks
            && blocks.blocks().stream().allMatch(block -> block.bytes().length == 0))
        || (answer instanceof Answer.OneResult one && one.result().totals().equals(Totals.ZERO))
        || (answer instanceof Answer.PairPage page && page.pairs().isEmpty())
        || (answer instanceof Answer.Events events && events.events().isEmpty());
  }
}
