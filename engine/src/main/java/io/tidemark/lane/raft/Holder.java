package io.tidemark.lane.raft;

import io.microraft.RaftEndpoint;
import java.util.ArrayList;
import java.util.List;

/** A group's member. Its hash is the same in every run, so the library's maps keep one order. */
record Holder(int node) implements RaftEndpoint {
  /**
   * A member that never answers. With an even number of members the library would commit on half of
   * them; with this one added, it needs a majority of the real ones.
   */
  static final Holder NOBODY = new Holder(-1);

  static List<RaftEndpoint> group(int[] holders) {
    List<RaftEndpoint> members = new ArrayList<>();
    for (int node : holders) {
      members.add(new Holder(node));
    }
    if (holders.length % 2 == 0) {
      members.add(NOBODY);
    }
    return members;
  }

  @Override
  public Object getId() {
    return node;
  }
}
