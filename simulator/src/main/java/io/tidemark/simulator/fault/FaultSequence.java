package io.tidemark.simulator.fault;

/**
 * Faults that take many steps, each of which waits for the cluster to react to the last. A seed has
 * one sequence at most, and lasts as long as that does.
 */
public enum FaultSequence {
  NONE,
  /** See {@link OwnersStartOver}. */
  OWNERS_START_OVER,
  /** See {@link SuccessiveDiskLosses}. */
  SUCCESSIVE_DISK_LOSSES,
  /** See {@link GoneDisks#loseOne}. */
  ONE_DISK_GONE,
  /** See {@link GoneDisks#loseMajority}. */
  MOST_DISKS_GONE,
  /** See {@link Disasters}. */
  DISASTERS
}
