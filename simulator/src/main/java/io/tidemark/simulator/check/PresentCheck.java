package io.tidemark.simulator.check;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.Optional;

/**
 * Requires that a window which is given as the open one had not long ended when it was asked for. A
 * node whose wall clock is right has no excuse, even if it has been suspended.
 */
record PresentCheck(World world, FaultAllowances allowances) {
  void heard(int node, Query query, long askedAtMicros, Answer answer) {
    long endMicros = endOfOpenWindow(query, answer);
    if (endMicros == Micros.NEVER
        || allowances.liars() == FaultAllowances.Liars.MAJORITY
        || allowances.mayHaveLostTime()
        || allowances.hasLiedSince(node, askedAtMicros)) {
      return;
    }
    Settings settings = world.layout().settings();
    long slackMicros = Timing.FAILOVER_MICROS + Micros.SECOND + settings.maxUncertaintyMicros();
    Promise.RIGHT_ANSWERS.require(
        endMicros > askedAtMicros - slackMicros,
        "Node %d gave as open a window that had ended %d ms before %s",
        node,
        (askedAtMicros - endMicros) / Micros.MILLI,
        query);
  }

  private static long endOfOpenWindow(Query query, Answer answer) {
    if (answer instanceof Answer.FreshResults fresh) {
      return fresh.results().stream()
          .flatMap(Optional::stream)
          .mapToLong(one -> one.result().endMicros())
          .min()
          .orElse(Micros.NEVER);
    }
    return query instanceof Query.RecentTotals totals
            && totals.window() == Query.RecentTotals.OPEN
            && answer instanceof Answer.Blocks blocks
        ? blocks.nextMicros()
        : Micros.NEVER;
  }
}
