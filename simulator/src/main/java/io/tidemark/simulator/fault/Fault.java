package io.tidemark.simulator.fault;

/** All that can be done to a cluster. */
public enum Fault {
  KILL,
  CRASH,
  CRASH_WHILE_WRITING,
  REGION_CRASH,
  CLUSTER_CRASH,
  PAUSE,
  BUSY_MACHINE,
  NODE_CUT,
  REGION_CUT,
  SPLIT,
  LINK_CUT,
  ONE_WAY_CUT,
  SLOW_NODE,
  STORM,
  SLOW_DISK,
  FULL_DISK,
  FAILED_SYNC,
  WIPED_DISK,
  OLD_DISK,
  CORRUPT_DISK,
  ROTTING_DISK,
  NODE_CLOCK,
  REGION_CLOCKS,
  ALL_CLOCKS,
  FAST_STAND_IN
}
