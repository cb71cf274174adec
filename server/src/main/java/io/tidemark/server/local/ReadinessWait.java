package io.tidemark.server.local;

import io.tidemark.lane.UnavailableEntries;
import io.tidemark.recovery.folder.CopiedFolder;
import io.tidemark.server.runtime.RemovalMark;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/** One wait for some nodes of a local cluster to be ready. */
final class ReadinessWait {
  /** Entries that no node has offered may still turn up just after a start. */
  private static final Duration PATIENCE_FOR_ENTRIES = Duration.ofSeconds(20);

  private final LocalCluster local;
  private final Collection<Integer> nodes;

  ReadinessWait(LocalCluster local, Collection<Integer> nodes) {
    this.local = local;
    this.nodes = new ArrayList<>(nodes);
  }

  void await(Duration limit, IntConsumer progress) {
    long deadline = System.nanoTime() + limit.toNanos();
    long lackingSinceNanos = System.nanoTime();
    Map<Integer, String> waiting = ask(nodes);
    while (!waiting.isEmpty()) {
      progress.accept(nodes.size() - waiting.size());
      Optional<Integer> stopped = local.firstStopped(waiting.keySet());
      if (forgetRemoved(waiting.keySet())) {
        continue;
      }
      stopped.ifPresent(this::failAsStopped);
      if (waiting.size() == nodes.size()) {
        local.foundIfAllWait();
      }
      if (waiting.values().stream().anyMatch(why -> why.contains(CopiedFolder.TOO_MANY_COPIES))) {
        throw new OperatorNeededException(
            "Too many data folders are copies, so the nodes wait. Only you know whether they were moved, or are backups: ./tidemark recover --dir %s"
                .formatted(local.dir()));
      }
      if (!lackEntries(waiting.values())) {
        lackingSinceNanos = System.nanoTime();
      } else if (System.nanoTime() - lackingSinceNanos > PATIENCE_FOR_ENTRIES.toNanos()) {
        throw new OperatorNeededException(
            "The nodes run, but finals wait for entries that none of them has. Bring back the cold store's objects, or a folder that has them. If they are lost for good: ./tidemark recover backup --dir %s"
                .formatted(local.dir()));
      }
      if (System.nanoTime() > deadline) {
        int node = waiting.keySet().iterator().next();
        throw new SetupException(
            "%d of %d nodes are not ready after %d s. One is %s: %s. Its log is %s."
                .formatted(
                    waiting.size(),
                    nodes.size(),
                    limit.toSeconds(),
                    local.cluster().name(node),
                    waiting.get(node),
                    local.log(node)));
      }
      // Asking costs time that starting nodes need more.
      LockSupport.parkNanos((100 + 2L * waiting.size()) * 1_000_000);
      waiting = ask(waiting.keySet());
      if (waiting.isEmpty()) {
        waiting = ask(nodes);
      }
    }
    progress.accept(nodes.size());
  }

  private static boolean lackEntries(Collection<String> reasons) {
    return !reasons.contains(NodeCalls.NO_ANSWER)
        && reasons.stream().anyMatch(why -> why.contains(UnavailableEntries.NOWHERE));
  }

  /**
   * A removal that was interrupted leaves such nodes in the cluster file. Returns whether it did.
   */
  private boolean forgetRemoved(Set<Integer> waiting) {
    List<Integer> removed =
        waiting.stream().filter(node -> RemovalMark.isIn(local.dataFolder(node))).toList();
    local.forget(removed.stream().map(local.cluster()::name).toList());
    nodes.removeAll(removed);
    return waiting.removeAll(removed);
  }

  /** Those that are not ready, and why. */
  private Map<Integer, String> ask(Collection<Integer> asked) {
    Map<Integer, CompletableFuture<String>> answers = new TreeMap<>();
    asked.forEach(node -> answers.put(node, local.calls().whyNotReady(node)));
    Map<Integer, String> waiting = new TreeMap<>();
    answers.forEach((node, answer) -> waiting.compute(node, (key, none) -> answer.join()));
    return waiting;
  }

  private void failAsStopped(int node) {
    throw stopped(local, node);
  }

  /** Says that a node has stopped, with the end of its log. */
  static SetupException stopped(LocalCluster local, int node) {
    Path log = local.log(node);
    String ending;
    try {
      List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
      ending = String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
    } catch (IOException e) {
      ending = e.toString();
    }
    return new SetupException(
        local.cluster().name(node) + " has stopped. " + log + " ends:\n" + ending);
  }
}
