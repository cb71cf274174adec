package io.tidemark.client;

import io.tidemark.cluster.Schema;
import io.tidemark.time.Micros;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Asks one node after another until one is sure that it has every answered statement. A node that
 * was emptied or is cut off is not sure, so its silence about a field or a view denies nothing. Use
 * it on the loop.
 */
final class SchemaFetcher {
  private static final String UNSURE =
      "No node that this client reaches is sure which fields and views there are. Try again.";

  private static final long NEXT_NODE_MICROS = 250 * Micros.MILLI;

  /** A slow node may still answer while the later ones are asked. */
  private static final int TRIES = 20;

  private final ClientLoop loop;
  private final ClusterMetadata nodes;
  private int lastSure;

  SchemaFetcher(ClientLoop loop, ClusterMetadata nodes) {
    this.loop = loop;
    this.nodes = nodes;
    lastSure = nodes.rights().node();
  }

  CompletableFuture<Schema> fetch() {
    CompletableFuture<Schema> newest = new CompletableFuture<>();
    ask(lastSure, 1, newest);
    return newest;
  }

  private void ask(int node, int tries, CompletableFuture<Schema> newest) {
    nodes
        .confirm(node)
        .thenAccept(
            isSure -> {
              if (isSure && !newest.isDone()) {
                lastSure = node;
                newest.complete(nodes.layout().schema());
              }
            });
    var next =
        loop.schedule(
            NEXT_NODE_MICROS,
            () -> {
              if (tries == TRIES) {
                newest.completeExceptionally(new UnavailableException(UNSURE));
              } else {
                ask(nodeFor(tries - 1), tries + 1, newest);
              }
            });
    newest.thenRun(next::cancel);
  }

  /** Any node of each region in turn, the nearest first. */
  private int nodeFor(int turn) {
    int[][] regions = nodes.groupsByDistance();
    int[] members = regions[turn % regions.length];
    return members[ThreadLocalRandom.current().nextInt(members.length)];
  }
}
