package io.tidemark.testkit.world;

/** What a machine has used of something, over all its processes. Bytes are real bytes. */
public enum MachineUsage {
  /** By the node's process. */
  CPU_NANOS,
  NETWORK_CPU_NANOS,
  BYTES_SENT,
  /** Without those of {@link #BYTES_SCRUBBED}. */
  DISK_BYTES_READ,
  /** Read only to look for damage. That comes in bursts, whatever else happens. */
  BYTES_SCRUBBED,
  DISK_BYTES_WRITTEN,
  /** Read for relays, be it from the disk or from the cache. */
  LANE_BYTES_READ
}
