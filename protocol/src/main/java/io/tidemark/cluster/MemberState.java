package io.tidemark.cluster;

/** Where a node stands in its cluster. It goes through these in order, and never back. */
public enum MemberState {
  /** Peers talk to it and its lane starts, but finals don't wait for it and it saves no events. */
  JOINING,
  /** A full member. The founders of a cluster start here. */
  ACTIVE,
  /** Its lane is closed, and its work and history move to other nodes. It still serves them. */
  LEAVING,
  /** Nobody listens to it any more, and its folder may be deleted. */
  REMOVED
}
