package io.tidemark.query;

import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.util.Comparator;

/** Which of two owners' answers to the same query a reader would rather have. */
public final class AnswerRanking {
  private AnswerRanking() {}

  /**
   * Whether no more waiting could improve on the answer. Nor could another owner, unless the query
   * {@linkplain Query#asksForNewest asks for the newest} window.
   */
  public static boolean settles(Query query, Answer answer) {
    if (query instanceof Query.Finals finals && answer instanceof Answer.Blocks blocks) {
      return blocks.nextMicros() > finals.fromMicros();
    }
    if (query instanceof Query.RecentTotals) {
      return CompleteBefore.of(answer) == Micros.NEVER;
    }
    return query instanceof Query.Busiest || settled(answer) == Stage.FINAL;
  }

  /**
   * The one nearer to final, or else the one that is complete up to a later time, or else the
   * newer. Size says nothing of age: a list of unpaired authorizations shrinks as signals come, and
   * a count falls when an earlier copy moves an event away.
   *
   * <p>In a stall, all owners are complete up to the same time. Only then, and only between two
   * owners, does the one win that has counted more events, since the other may be cut off.
   */
  static Answer better(Query query, Answer older, Answer newer, boolean isOfSameOwner) {
    // Each node chooses the windows of recent totals by its own clock, so stages don't compare.
    Comparator<Answer> order =
        Comparator.<Answer, Stage>comparing(
                answer -> query instanceof Query.RecentTotals ? Stage.PROVISIONAL : settled(answer))
            .thenComparing(answer -> !(answer instanceof Answer.NotFound))
            .thenComparingLong(answer -> reachMicros(query, answer))
            .thenComparingLong(answer -> viewReachMicros(query, answer))
            .thenComparingLong(answer -> isOfSameOwner ? 0 : counted(query, answer));
    return order.compare(older, newer) > 0 ? older : newer;
  }

  /** How far its owner had come: its {@code complete_before}, or the end of its newest final. */
  static long reachMicros(Query query, Answer answer) {
    if (!isNewestFinal(query, answer)) {
      return CompleteBefore.of(answer);
    }
    return answer instanceof Answer.ViewResults results
        ? results.next().endMicros()
        : ((Answer.Blocks) answer).nextMicros();
  }

  /** A view's provisional result has its owner's progress as {@code next}, even beyond a loss. */
  private static long viewReachMicros(Query query, Answer answer) {
    return query instanceof Query.KeyOfView && answer instanceof Answer.ViewResults results
        ? results.next().endMicros()
        : 0;
  }

  /** Whether it is right for its window, but another owner may have a later window. */
  static boolean isNewestFinal(Query query, Answer answer) {
    return query.asksForNewest()
        && (answer instanceof Answer.Blocks || answer instanceof Answer.ViewResults)
        && settles(query, answer);
  }

  private static Stage settled(Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      return one.result().settled();
    }
    if (answer instanceof Answer.Blocks blocks) {
      return blocks.blocks().isEmpty() ? Stage.PROVISIONAL : blocks.blocks().get(0).settled();
    }
    boolean open =
        (answer instanceof Answer.NotFound absent && !absent.isFinal())
            || (answer instanceof Answer.WithStatus whole && whole.status() == Status.PROVISIONAL);
    return open ? Stage.PROVISIONAL : Stage.FINAL;
  }

  /** 0 for an answer whose size does not grow with the events. */
  private static long counted(Query query, Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      return one.result().totals().count() + one.result().totals().signals();
    } else if (answer instanceof Answer.Blocks blocks) {
      return blocks.blocks().stream().mapToLong(AnswerRanking::events).sum();
    } else if (answer instanceof Answer.PairPage page) {
      return query instanceof Query.Pairs pairs && pairs.unpaired() ? 0 : page.pairs().size();
    }
    return answer instanceof Answer.Events list ? list.events().size() : 0;
  }

  private static long events(ResultBlock block) {
    long events = 0;
    for (ResultCursor result = block.cursor(); result.next(); ) {
      events += result.count() + result.signals();
    }
    return events;
  }
}
