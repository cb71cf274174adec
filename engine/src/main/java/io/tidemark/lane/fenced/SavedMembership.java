package io.tidemark.lane.fenced;

import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.function.IntPredicate;

/** For an audit: what some data folders together know of a lane's membership. */
public final class SavedMembership {
  private final LaneMembership merged;

  public SavedMembership(List<byte[]> memberships) {
    merged =
        memberships.stream()
            .filter(saved -> saved.length > 0)
            .map(saved -> LaneMembership.read(new WireReader(saved)))
            .reduce(LaneMembership.NONE, LaneMembership::merge);
  }

  /** Whether the lane is stopped for having gone back. */
  public boolean isRolledBack() {
    return merged.isRolledBack();
  }

  /** How many losses have been accepted. */
  public int generation() {
    return merged.configuration().generation();
  }

  public boolean isQuorum(IntPredicate nodes) {
    return merged.configuration().isQuorum(nodes);
  }
}
