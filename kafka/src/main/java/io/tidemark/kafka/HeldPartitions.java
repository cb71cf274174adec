package io.tidemark.kafka;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.MemberState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds whether each partition of the intake's topics has a hold. That it has a task does not show
 * that: the task may be dead, or wait for a node. Until then, the other holds must cover it.
 */
final class HeldPartitions {
  private final TidemarkClient client;
  private final Function<TopicPartition, String> nameOf;

  /** A hold outlives its task by a horizon, so it is enough to have seen it once. */
  private final Set<TopicPartition> seen = ConcurrentHashMap.newKeySet();

  private final AtomicInteger turn = new AtomicInteger();

  HeldPartitions(TidemarkClient client, Function<TopicPartition, String> nameOf) {
    this.client = client;
    this.nameOf = nameOf;
  }

  /**
   * Fails unless a node has shown a hold for each. It asks the task's own node, and one other in
   * turn, since other tasks may not reach that one. For any thread.
   */
  CompletableFuture<Void> require(Set<TopicPartition> all, int ownNode) {
    seen.retainAll(all);
    int[] active = client.layout().nodes(MemberState.ACTIVE);
    int other = active[Math.floorMod(turn.getAndIncrement(), active.length)];
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (TopicPartition partition : unseenAmong(all)) {
      calls.add(lookFor(partition, ownNode));
      calls.add(lookFor(partition, other));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .orTimeout(1, TimeUnit.SECONDS)
        .handle(
            (done, unanswered) -> {
              List<TopicPartition> unseen = unseenAmong(all);
              if (!unseen.isEmpty()) {
                throw new IllegalStateException("No task has a hold for " + unseen + " yet.");
              }
              return null;
            });
  }

  private List<TopicPartition> unseenAmong(Set<TopicPartition> all) {
    return all.stream().filter(partition -> !seen.contains(partition)).toList();
  }

  private CompletableFuture<?> lookFor(TopicPartition partition, int node) {
    return client
        .findHold(node, nameOf.apply(partition))
        .thenAccept(hold -> hold.ifPresent(fromMicros -> seen.add(partition)));
  }
}
