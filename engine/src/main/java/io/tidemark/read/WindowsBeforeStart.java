package io.tidemark.read;

import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Says that there is no such window, where the owner would give zeros for one that ended before the
 * cluster first started. An earlier cluster may have had events then. The owner is still asked, so
 * that neither an event's own stamp nor a start that some clock got wrong can hide a result.
 */
public final class WindowsBeforeStart implements QueryTransport.Local {
  private static final Answer START_UNKNOWN =
      new Answer.Unavailable(
          "This node has not heard yet when the cluster began. Ask another, or again later.");

  private final Settings settings;
  private final LongSupplier startMicros;
  private final LongSupplier startedByMicros;
  private final QueryTransport.Local owner;

  /**
   * @param startMicros gives {@code NEVER} while the start is not known
   * @param startedByMicros gives a time that is no earlier than the start, even then
   */
  public WindowsBeforeStart(
      Settings settings,
      LongSupplier startMicros,
      LongSupplier startedByMicros,
      QueryTransport.Local owner) {
    this.settings = settings;
    this.startMicros = startMicros;
    this.startedByMicros = startedByMicros;
    this.owner = owner;
  }

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    return owner.ask(query, token, waitMicros, answer -> reply.accept(checked(query, answer)));
  }

  private Answer checked(Query query, Answer answer) {
    long time = startMicros.getAsLong();
    if (!(query instanceof Query.OfWindow one)) {
      return answer;
    } else if (time == Micros.NEVER && isSettledAfterStart(one, answer)) {
      return answer;
    } else if (endsBy(one.window(), time) && isEmpty(answer)) {
      return time == Micros.NEVER ? START_UNKNOWN : new Answer.BeforeStart(time);
    }
    return query instanceof Query.RecentTotals totals
            && answer instanceof Answer.Blocks blocks
            && endsBy(totals.firstWindow(settings), time)
        ? withoutFinalZeros(blocks, time)
        : answer;
  }

  /** A node that starts in a stall has such finals in its archives, and may be asked for hours. */
  private boolean isSettledAfterStart(Query.OfWindow query, Answer answer) {
    return !endsBy(query.window(), startedByMicros.getAsLong())
        && !(query instanceof Query.RecentTotals)
        && !(answer instanceof Answer.Removed)
        && CompleteBefore.of(answer) == Micros.NEVER;
  }

  private boolean endsBy(long window, long timeMicros) {
    return window <= timeMicros - settings.windowMicros();
  }

  /** A new cluster's scorers are served at once, so the windows that it lacks stay provisional. */
  private Answer withoutFinalZeros(Answer.Blocks answer, long startMicros) {
    long frontier = Math.min(CompleteBefore.of(answer), answer.nextMicros());
    List<ResultBlock> blocks = new ArrayList<>();
    for (ResultBlock block : answer.blocks()) {
      blocks.add(
          endsBy(block.window(), startMicros) && block.bytes().length == 0
              ? new ResultBlock(
                      block.partition(), block.window(), Stage.PROVISIONAL, false, block.bytes())
                  .completeBefore(frontier)
              : block);
    }
    return new Answer.Blocks(answer.owner(), blocks, answer.nextMicros(), answer.incomplete());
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
