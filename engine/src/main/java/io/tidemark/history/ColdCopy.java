package io.tidemark.history;

import java.util.List;

/**
 * What the cold store had of one series at one moment. Later uploads don't change it. Its calls
 * block, and throw as those of the {@link ColdStore} do.
 */
public final class ColdCopy {
  private final Manifest manifest;
  private final ColdReader reader;

  /** Reads the newest manifest. */
  ColdCopy(ColdSeries series) {
    manifest = series.newest();
    reader = new ColdReader(series.store(), manifest);
  }

  /** Its holes are gaps. */
  public Coverage coverage() {
    return manifest.coverage();
  }

  public ClusterTimes clusterTimes() {
    return manifest.times();
  }

  /** For a position that the copy has, that follows one which it has, or at which it starts. */
  public Boundary boundaryAt(long position) {
    return position == manifest.removed().position()
        ? manifest.removed()
        : reader.boundaryAt(position);
  }

  /** The records of one block, from the first in that range on. None if the range has no more. */
  public List<HistoryRecord> firstRecordsIn(Range range) {
    Ranges wanted = manifest.ranges().within(range);
    return wanted.isEmpty()
        ? List.of()
        : reader.block(wanted.firstFrom(range.from())).decode().records().stream()
            .filter(record -> wanted.contains(record.position()))
            .toList();
  }
}
