package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import java.io.IOException;
import java.util.Optional;

/**
 * Says that the node has caught up in all its lanes since its machine was booted. It is an empty
 * file beside the notes in memory, which would have shown any revert since then. So a restart of
 * the process alone casts no doubt on the folder. Its calls block.
 */
final class CaughtUpNote {
  private static final String PATH = "caught-up";

  private CaughtUpNote() {}

  static boolean exists(OuterFolders outer) {
    try {
      Optional<Disk> memory = outer.notesInMemory(false);
      return memory.isPresent() && memory.get().exists(PATH);
    } catch (IOException | DiskUnavailableException e) {
      return false;
    }
  }

  static void write(OuterFolders outer) {
    try {
      Optional<Disk> memory = outer.notesInMemory(true);
      if (memory.isPresent()) {
        memory.get().open(PATH).close();
      }
    } catch (IOException | DiskUnavailableException e) {
      // A note that is missing only says less.
    }
  }
}
