package io.tidemark.liveview;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Gives a new {@link ViewShard} a head start, with the closed steps that another owner of its
 * partition has stored. Those are one share of one view, where partials need every partition's
 * events read again. Its {@link PartialFeed} goes on from where the copy ends. Used on the node's
 * loop.
 */
final class StepCopy {
  private static final int ASKS_PER_OWNER = 3;

  private final Host host;
  private final ViewContext context;
  private final ViewPlan plan;
  private final int partition;
  private final PartialFeed feed;

  /** Those that may still have more. It asks the first. */
  private final Deque<Integer> owners;

  private StepMessages.Place place;
  private boolean isTorn;
  private int unansweredAsks;
  private long asksAtMicros = Long.MIN_VALUE;

  StepCopy(
      ViewContext context, ViewPlan plan, int partition, PartialFeed feed, List<Integer> owners) {
    this.context = context;
    this.host = context.host;
    this.plan = plan;
    this.partition = partition;
    this.feed = feed;
    this.owners = new ArrayDeque<>(owners);
    place = StepMessages.Place.startOf(plan.stepOf(feed.completeBeforeMicros()));
  }

  /**
   * Whether it has only a part of a step, whose rest nobody can give. The shard must start anew.
   */
  boolean isTorn() {
    return isTorn;
  }

  /** Whether the feed has some of a step's pieces, which its positions don't tell. */
  boolean isWithinStep() {
    return !place.isStartOfStep();
  }

  /** Those that it has not given up on. */
  List<Integer> owners() {
    return List.copyOf(owners);
  }

  /** Asks for more, if that is due. Returns whether it has ended, so that the feed may ask. */
  boolean ask() {
    if (owners.isEmpty() || isTorn) {
      return !isTorn;
    }
    long frontier = context.frontierMicros();
    if (place.isStartOfStep()
        && (place.step() >= plan.stepOf(frontier)
            || plan.isCurrent(feed.completeBeforeMicros(), frontier))) {
      owners.clear();
      return true;
    }
    long now = host.loop().nowMicros();
    if (now < asksAtMicros || feed.isFull()) {
      return false;
    }
    if (unansweredAsks++ == ASKS_PER_OWNER) {
      turnToNext();
      return ask();
    }
    asksAtMicros = now + plan.settings.paced(Timing.SILENCE_MICROS);
    host.network()
        .send(
            owners.element(),
            new StepMessages.Ask(
                    feed.id,
                    plan.outline.id(),
                    plan.generation(),
                    partition,
                    place,
                    plan.stepOf(frontier),
                    (int) context.memory.jobBytes())
                .toMessage());
    return false;
  }

  /** Without room for its pieces, it will ask for them again. */
  void take(int node, StepMessages.Reply reply, boolean hasRoom) {
    if (isTorn || owners.isEmpty() || node != owners.element() || !reply.from().equals(place)) {
      return;
    }
    if (reply.next().equals(place)) {
      turnToNext();
      return;
    }
    unansweredAsks = 0;
    if (hasRoom) {
      place = reply.next();
      asksAtMicros = Long.MIN_VALUE;
      feed.takeCopied(reply.pieces(), plan.startOf(place.step()));
    }
  }

  private void turnToNext() {
    owners.remove();
    isTorn = !place.isStartOfStep();
    unansweredAsks = 0;
    asksAtMicros = Long.MIN_VALUE;
  }
}
