package io.tidemark.client;

import io.tidemark.query.NodeBackoff;
import io.tidemark.time.Loop;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;

/**
 * Chooses the node for each try of a batch: the one wanted, another in the client's region, one in
 * each other region from nearest to farthest, and round again. Failing nodes are passed over, and
 * so are those without room.
 */
final class NodeSelector {
  /** A node, and the step of the round at which it was found. */
  record Choice(int node, int step) {}

  private final SendTargets nodes;
  private final InFlightLimiter limiter;
  private final NodeBackoff backoff;
  private int[][] regions;
  private volatile int home;

  NodeSelector(SendTargets nodes, InFlightLimiter limiter, Loop loop) {
    this.nodes = nodes;
    this.limiter = limiter;
    this.backoff = new NodeBackoff(loop);
    followLayout();
    nodes.onChange(this::followLayout);
  }

  /** An active node of the nearest region. Any thread may call it. */
  int home() {
    return home;
  }

  /**
   * The home is drawn again when its region changes, so that new nodes get their share of clients.
   */
  private void followLayout() {

    int[] nearBefore = regions == null ? null : regions[0];
    regions = nodes.groupsByDistance();
    if (!Arrays.equals(nearBefore, regions[0])) {
      home = regions[0][ThreadLocalRandom.current().nextInt(regions[0].length)];
    }
  }

  Optional<Choice> first(int wanted) {
    Choice choice = new Choice(wanted, -1);
    return isActive(wanted) && limiter.hasRoom(wanted) && isFit(wanted)
        ? Optional.of(choice)
        : next(choice, node -> false);
  }

  boolean isActive(int node) {
    return nodes.isActive(node);
  }

  /** Whether a node may be sent more, as far as its own health goes. */
  boolean isWell(int node) {
    return isActive(node) && !backoff.contains(node) && nodes.forSending(node).probe();
  }

  /** That node, though it may be failing. Empty if it has no room, or is {@code busy}. */
  Optional<Choice> only(int node, IntPredicate busy) {
    return limiter.hasRoom(node) && !busy.test(node)
        ? Optional.of(new Choice(node, -1))
        : Optional.empty();
  }

  /** Empty if every node with room is {@code busy} with this batch already. */
  Optional<Choice> next(Choice last, IntPredicate busy) {
    return find(last, node -> node != last.node() && !busy.test(node) && isFit(node))
        .or(() -> find(last, node -> !busy.test(node) && nodes.forSending(node).probe()))
        .or(() -> find(last, busy.negate()));
  }

  void failed(int node) {
    backoff.failed(node);
  }

  void succeeded(int node) {
    backoff.succeeded(node);
  }

  private Optional<Choice> find(Choice last, IntPredicate acceptable) {
    for (int step = last.step() + 1; step <= last.step() + regions.length; step++) {
      int[] members = regions[step % regions.length];
      int start = ThreadLocalRandom.current().nextInt(members.length);
      for (int i = 0; i < members.length; i++) {
        int node = members[(start + i) % members.length];
        if (limiter.hasRoom(node) && acceptable.test(node)) {
          return Optional.of(new Choice(node, step));
        }
      }
    }
    return Optional.empty();
  }

  private boolean isFit(int node) {
    if (!nodes.forSending(node).probe() || backoff.isResting(node)) {
      return false;
    }
    if (backoff.contains(node)) {
      // This batch is its trial. It rests again meanwhile, so that only one batch is put at risk.
      backoff.failed(node);
    }
    return true;
  }
}
