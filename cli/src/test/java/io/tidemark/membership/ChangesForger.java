package io.tidemark.membership;

import io.tidemark.cluster.Layout;
import io.tidemark.testkit.world.SimulatedDisk;
import java.io.IOException;

/** Writes a node's list of changes, with the right checksum. */
public final class ChangesForger {
  private ChangesForger() {}

  public static SimulatedDisk diskWith(Layout layout) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(0);
    SavedChanges.FILE.write(disk, SavedChanges.Head.of(layout, 0));
    return disk;
  }
}
