package io.tidemark.cluster;

/** Who relays each row to each column. Any node can, so two nodes may disagree without harm. */
interface Relays {
  /** The node that a reader should ask, and then those to turn to. */
  int[] of(int reader, int row, int column, boolean hasPartitions, Availability available);

  /** Those of a column's partitions whose owners are usually fed by a relay on that node. */
  PartitionSet partitions(int relay, int column);

  /** The column whose relays bring the frontier to a node that owns no partition. */
  int columnOfBystander(int node);
}
