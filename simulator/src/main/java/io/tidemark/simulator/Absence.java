package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;

/** What an otherwise calm run goes without, from long before its first measured window. */
enum Absence {
  NOTHING,
  /** One node runs, but is sent no events. */
  PRODUCERS,
  NODE,
  REGION;

  boolean stops(Cluster cluster, int victim, int node) {
    return (this == NODE && node == victim)
        || (this == REGION && cluster.region(node) == cluster.region(victim));
  }

  boolean takesEvents(Cluster cluster, int victim, int node) {
    return this == PRODUCERS ? node != victim : !stops(cluster, victim, node);
  }
}
