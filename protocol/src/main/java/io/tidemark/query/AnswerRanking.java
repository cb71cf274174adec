package io.tidemark.query;

import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.util.Comparator;

/** Which of two owners' answers to the same query a reader would rather have. */
final class AnswerRanking {
  private AnswerRanking() {}

  /** Whether no other owner, and no more waiting, could improve on the answer. */
  static boolean settles(Query query, Answer answer) {
    if (query instanceof Query.Finals finals && answer instanceof Answer.Blocks blocks) {
      return blocks.nextMicros() > finals.fromMicros();
    }
    if (query instanceof Query.RecentTotals) {
      return CompleteBefore.of(answer) == Micros.NEVER;
    }
    return query instanceof Query.Busiest || settled(answer) == Stage.FINAL;
  }

  /**
   * The one nearer to final, or else the one that has seen more events, or else the one with the
   * later frontier, or else the newer.
   */
  static Answer better(Query query, Answer older, Answer newer) {
    if (query instanceof Query.RecentTotals) {
      // Each node has chosen the windows by its own clock, so the frontier says more than the
      // events.
      Comparator<Answer> order = Comparator.comparingLong(CompleteBefore::of);
      return order.thenComparingLong(AnswerRanking::events).compare(older, newer) > 0
          ? older
          : newer;
    }
    Comparator<Answer> order =
        Comparator.comparing(AnswerRanking::settled)
            .thenComparingLong(AnswerRanking::seen)
            .thenComparingLong(CompleteBefore::of);
    return order.compare(older, newer) > 0 ? older : newer;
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

  private static long events(Answer answer) {
    long events = 0;
    for (ResultBlock block : ((Answer.Blocks) answer).blocks()) {
      for (ResultCursor result = block.cursor(); result.next(); ) {
        events += result.count() + result.signals();
      }
    }
    return events;
  }

  private static long seen(Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      return one.result().totals().count() + one.result().totals().signals();
    }
    if (answer instanceof Answer.Blocks blocks) {
      return blocks.blocks().stream().mapToLong(block -> block.bytes().length).sum();
    }
    if (answer instanceof Answer.PairPage page) {
      return page.pairs().size();
    }
    if (answer instanceof Answer.Events list) {
      return list.events().size();
    }
    return answer instanceof Answer.NotFound ? 0 : 1;
  }
}
