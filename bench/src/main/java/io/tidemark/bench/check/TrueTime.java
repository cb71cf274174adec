package io.tidemark.bench.check;

import io.tidemark.bench.record.CopyStamp;
import io.tidemark.time.Stamp;

/** When a copy really arrived, which only the owner of the simulated clocks can know. */
public interface TrueTime {
  /** For clocks that are not ours. */
  TrueTime UNKNOWN = copy -> Stamp.midpoint(copy.earliest(), copy.latest());

  long of(CopyStamp copy);
}
