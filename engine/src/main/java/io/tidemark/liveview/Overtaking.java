package io.tidemark.liveview;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * Finds out whether a live {@link ViewShard} that has fallen far behind had better start anew, with
 * a {@link StepCopy}. That is so only if another owner has kept up: after a stall of the whole
 * cluster, none has anything to give. Used on the node's loop.
 */
final class Overtaking {
  private static final long LEAST_LAG_MICROS = 60 * Micros.SECOND;

  /** A copy is of a whole window, so a longer view must lag for longer. */
  private static final int WINDOW_PER_LAG = 10;

  private final ViewContext context;
  private final ViewPlan plan;
  private final int partition;
  private final long feed;

  /** One that has never caught up goes on, or a copy that keeps failing would undo all progress. */
  private boolean wasCurrent;

  private long firstAskedStep = Long.MAX_VALUE;
  private long asksAtMicros = Long.MIN_VALUE;
  private boolean hasHappened;

  Overtaking(ViewContext context, ViewPlan plan, int partition, long feed) {
    this.context = context;
    this.plan = plan;
    this.partition = partition;
    this.feed = feed;
  }

  boolean hasHappened() {
    return hasHappened;
  }

  /** If the shard is far behind, asks the other owners for the start of a recent step. */
  void review(long storedBeforeMicros) {
    long frontier = context.frontierMicros();
    long now = context.host.loop().nowMicros();
    wasCurrent |= plan.isCurrent(storedBeforeMicros, frontier);
    long step = plan.stepOf(frontier - ViewShards.LEAD_MICROS) - 1;
    long gainMicros = plan.startOf(step + 1) - storedBeforeMicros;
    if (!wasCurrent
        || now < asksAtMicros
        || gainMicros < Math.max(LEAST_LAG_MICROS, plan.outline.sizeMicros() / WINDOW_PER_LAG)) {
      return;
    }
    asksAtMicros = now + plan.settings.paced(Timing.SILENCE_MICROS);
    firstAskedStep = Math.min(firstAskedStep, step);
    var from = StepMessages.Place.startOf(step);
    var ask =
        new StepMessages.Ask(
            feed, plan.outline.id(), plan.generation(), partition, from, step + 1, 1);
    for (int owner : context.otherOwnersOf(partition)) {
      context.host.network().send(owner, ask.toMessage());
    }
  }

  void take(StepMessages.Reply reply) {
    hasHappened |= reply.from().step() >= firstAskedStep && !reply.next().equals(reply.from());
  }
}
