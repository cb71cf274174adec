package io.tidemark.membership;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Disk;
import java.io.IOException;

/** Writes what a {@link ChangeLog} would have saved. */
public final class SampleChanges {
  private SampleChanges() {}

  public static void write(Disk disk, Layout layout, long knownBeforeMicros) throws IOException {
    SavedChanges.FILE.write(disk, SavedChanges.Head.of(layout, knownBeforeMicros));
  }
}
