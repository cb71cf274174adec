package io.tidemark.kafka;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The copies of a task's holds on the nodes to which it does not send. Every node gets them, since
 * any may come to lead a lane or be the last that takes records, and a paused task places no more.
 * They move in the background. No member is ever given up, since a hold that is left behind stalls
 * finals.
 */
final class SpareHolds {
  /** Beyond this many holds in a round the nodes take turns, so that records still get through. */
  private static final int MAX_MOVES_IN_ROUND = 4_096;

  /** One node's copies. Each move gives how far back they reach, or never if it failed. */
  private static final class Spare {
    CompletableFuture<Long> move;
    boolean isFirstMove = true;
    boolean answers;

    /** By the last move that succeeded, so that a slow answer does not make a dead letter. */
    long fromMicros = Micros.NEVER;

    Spare(CompletableFuture<Long> first) {
      move = first;
    }

    /** Waits for the move if that is under way. */
    void takeAnswer() {
      long answer = move.join();
      answers = answer != Micros.NEVER;
      fromMicros = answers ? answer : fromMicros;
      isFirstMove = false;
    }

    long reachMicros() {
      if (isFirstMove || move.isDone()) {
        takeAnswer();
      }
      return fromMicros;
    }
  }

  /** The one whose turn was longest ago comes first. */
  private final Set<Integer> nodes = new LinkedHashSet<>();

  private final Map<Integer, Spare> spares = new HashMap<>();

  void add(int... more) {
    for (int node : more) {
      nodes.add(node);
    }
  }

  /** Whether that node has the holds, or should have them. */
  boolean includes(int node) {
    return nodes.contains(node);
  }

  /** What the nodes have said no longer counts. */
  void forgetAnswers() {
    spares.clear();
  }

  /** {@code moveAt} moves {@code holds} holds on one node. */
  void move(Layout layout, int except, int holds, IntFunction<CompletableFuture<Long>> moveAt) {
    nodes.removeIf(node -> layout.state(node).compareTo(MemberState.ACTIVE) > 0);
    spares.keySet().removeIf(node -> node == except || !nodes.contains(node));
    int moves = 0;
    for (int node : List.copyOf(nodes)) {
      Spare spare = spares.get(node);
      if (node != except
          && (spare == null || (spare.move.isDone() && moves < MAX_MOVES_IN_ROUND))) {
        moves += holds;
        nodes.remove(node);
        nodes.add(node);
        var move = moveAt.apply(node).exceptionally(failure -> Micros.NEVER);
        if (spare == null) {
          spares.put(node, new Spare(move));
        } else {
          spare.takeAnswer();
          spare.move = move;
        }
      }
    }
  }

  /** Those whose last move has failed. Does not wait. */
  List<Integer> unmoved() {
    return spares.entrySet().stream()
        .filter(each -> !each.getValue().isFirstMove && !each.getValue().answers)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Does not wait. */
  boolean isKnownToReach(int node, long timeMicros) {
    Spare spare = spares.get(node);
    return spare != null && spare.answers && spare.fromMicros <= timeMicros;
  }

  /**
   * Of the nodes that reach that time, the first in that order, and then the one that reaches
   * furthest back. It is then no longer a spare.
   */
  Optional<Integer> takeOneThatReaches(long timeMicros, Comparator<Integer> order) {
    Optional<Integer> best =
        spares.entrySet().stream()
            .map(each -> Map.entry(each.getKey(), each.getValue().reachMicros()))
            .filter(each -> each.getValue() <= timeMicros)
            .min(
                Map.Entry.<Integer, Long>comparingByKey(order)
                    .thenComparing(Map.Entry.comparingByValue()))
            .map(Map.Entry::getKey);
    best.ifPresent(spares::remove);
    return best;
  }
}
