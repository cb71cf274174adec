package io.tidemark.read;

import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Totals;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Says that there is no such window, where the owner would give zeros for one that ended over a
 * horizon before the cluster first started. No node can have taken an event that old. The owner is
 * still asked, so that a start that some clock got wrong can never hide a result.
 */
public final class WindowsBeforeStart implements QueryTransport.Local {
  private static final Answer START_UNKNOWN =
      new Answer.Unavailable(
          "This node has not heard yet when the cluster began. Ask another, or again later.");

  private final Settings settings;
  private final LongSupplier startMicros;
  private final QueryTransport.Local owner;

  /** {@code startMicros} gives {@code NEVER} while the start is not known. */
  public WindowsBeforeStart(
      Settings settings, LongSupplier startMicros, QueryTransport.Local owner) {
    this.settings = settings;
    this.startMicros = startMicros;
    this.owner = owner;
  }

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    return owner.ask(query, token, waitMicros, answer -> reply.accept(checked(query, answer)));
  }

  private Answer checked(Query query, Answer answer) {
    long time = startMicros.getAsLong();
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
