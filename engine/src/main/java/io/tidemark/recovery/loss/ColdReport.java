package io.tidemark.recovery.loss;

import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.membership.KnownChanges;
import java.util.List;

/** What the cold store adds to the nodes' {@linkplain Report reports}, as one more disk. */
record ColdReport(List<StoredLane> lanes, ColdWindows archives, KnownChanges changes) {
  static final ColdReport NONE = new ColdReport(List.of(), ColdWindows.NONE, KnownChanges.NONE);
}
