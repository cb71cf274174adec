package io.tidemark.recovery.loss;

import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.membership.KnownChanges;
import io.tidemark.time.Micros;
import java.util.List;

/** What the cold store adds to the nodes' {@linkplain Report reports}, as one more disk. */
record ColdReport(List<StoredLane> lanes, ColdWindows archives, KnownChanges changes) {
  static final ColdReport NONE = new ColdReport(List.of(), ColdWindows.NONE, KnownChanges.NONE);

  /** As {@link Fork#laneEnds}. */
  long otherChainFrom(int lane) {
    return lanes.stream()
        .filter(copy -> copy.lane() == lane && copy.committed() < copy.last().number())
        .mapToLong(StoredLane::committed)
        .findAny()
        .orElse(Micros.NEVER);
  }
}
