package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Optional;

/** How far a folder shows a lane to reach, before a start. It blocks, and changes nothing. */
public final class LaneExtent {
  private LaneExtent() {}

  /**
   * Whether the journal reaches that entry, or a later one can be read from the chunks. If neither,
   * a start without that entry's chunk would go on as if the entry had never been committed.
   */
  public static boolean isKnownToReach(Disk disk, int lane, long number) throws IOException {
    try {
      JournalReplay replay = JournalReplay.read(disk, (anyLane, anyNumber) -> Optional.empty());
      LaneState log = replay.lanes().getOrDefault(lane, new LaneState());
      // What a damaged journal has beyond its committed entries may have been replaced since.
      return (replay.damaged() ? log.committed() : log.last()) >= number
          || Chunks.lastReadable(Catalog.open(disk, SeriesId.lane(lane)), number, Micros.NEVER)
              .isPresent();
    } catch (DiskUnavailableException e) {
      return false;
    }
  }
}
